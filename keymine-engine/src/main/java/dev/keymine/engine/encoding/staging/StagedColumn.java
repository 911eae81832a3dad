package dev.keymine.engine.encoding.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.encoding.values.ColumnSummary;
import dev.keymine.engine.encoding.values.ColumnSummary.Form;
import dev.keymine.engine.encoding.values.DecimalScale;
import dev.keymine.engine.encoding.values.DigitTemplates;
import dev.keymine.engine.encoding.values.NumberRanges;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.ValueTable;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The tables that the staged blocks of one column of a shard refer to, and the column's statistics.
 * All threads of the scan share it. It is immutable once the shard is staged.
 */
public final class StagedColumn {
  /** Larger tables of values leave the CPU cache, and templates are then cheaper. */
  private static final long MAX_VALUE_TABLE_BYTES = 512 << 10;

  private static final long MAX_TEMPLATE_TABLE_BYTES = 4 << 20;

  /** A table with this many entries, nearly all seen once, is certain to overflow. */
  private static final int DISTINCT_SAMPLE_SIZE = 4096;

  /** Replaces each table without values, which would take about 250 bytes. It is never modified. */
  private static final ValueBuffer EMPTY_ENTRIES =
      new ValueTable(ValueHasher.withBits(Long.SIZE), 0, _ -> {}).getEntries();

  private final ValueHasher hasher;
  private final long unsketchedBytes;
  private ValueBuffer valueEntries;
  private ValueBuffer templateEntries;
  private final AtomicLong templatedValueCount = new AtomicLong();
  private final AtomicLong rawBytes = new AtomicLong();
  private volatile Form textForm = Form.VALUES;

  // Null once the shard is staged, since a table and its lock take about 300 bytes.
  private @Nullable StagingTable values;
  private @Nullable StagingTable templates;

  @GuardedBy("this")
  private final NumberRanges ranges = new NumberRanges();

  @GuardedBy("this")
  private ColumnSummary summary = ColumnSummary.EMPTY;

  StagedColumn(
      ValueHasher hasher,
      MemoryAccount memory,
      long maxTableBytes,
      BooleanSupplier budgetExhausted) {

    this.hasher = hasher;
    // A small column needs no estimate, and a truncated hash would give one that is far too low.
    unsketchedBytes = hasher.mask() == -1 ? maxTableBytes : Long.MAX_VALUE;
    values =
        new StagingTable(
            hasher, Math.min(maxTableBytes, MAX_VALUE_TABLE_BYTES), memory, budgetExhausted);
    templates =
        new StagingTable(
            hasher, Math.min(maxTableBytes, MAX_TEMPLATE_TABLE_BYTES), memory, budgetExhausted);
    valueEntries = values.getEntries();
    templateEntries = templates.getEntries();
  }

  public ValueBuffer getValues() {
    return valueEntries;
  }

  public ValueBuffer getTemplates() {
    return templateEntries;
  }

  public synchronized long[] copyTemplateBounds() {
    ranges.ensureCapacity(getTemplates().getCount());
    return ranges.copyBounds(getTemplates().getCount());
  }

  public synchronized ColumnSummary getSummary() {
    boolean tabulated = summary.form() == Form.VALUES;
    long entryBytes = tabulated ? getValues().getDataBytes() : summary.valueBytes();
    return new ColumnSummary(
        summary.form(),
        summary.nullCount(),
        summary.valueBytes(),
        summary.maxValueBytes(),
        tabulated ? getValues().getCount() - 1 : summary.entryCount(),
        entryBytes,
        entryBytes,
        summary.minimum(),
        summary.maximum(),
        summary.decimalExponent(),
        summary.sketch());
  }

  ValueHasher getHasher() {
    return hasher;
  }

  StagingTable getValueTable() {
    return Objects.requireNonNull(values);
  }

  StagingTable getTemplateTable() {
    return Objects.requireNonNull(templates);
  }

  /** Returns the form in which the next block of text is tried first. */
  Form getTextForm() {
    return textForm;
  }

  synchronized Form advanceTo(Form form) {
    if (form.compareTo(textForm) > 0) {
      textForm = form;
      (form == Form.TEMPLATES ? getValueTable() : getTemplateTable()).seal();
    }
    return textForm;
  }

  /** Frees what only the scan needs. */
  void finishStaging() {
    getValueTable().finishStaging();
    getTemplateTable().finishStaging();
    values = null;
    templates = null;
    valueEntries = internIfEmpty(valueEntries);
    templateEntries = internIfEmpty(templateEntries);
  }

  private static ValueBuffer internIfEmpty(ValueBuffer entries) {
    return entries.getCount() == EMPTY_ENTRIES.getCount() ? EMPTY_ENTRIES : entries;
  }

  /** Returns what the tables still reserve after {@link #finishStaging}. */
  long countTableBytes() {
    return valueEntries.getSizeBytes()
        + templateEntries.getSizeBytes()
        - 2 * EMPTY_ENTRIES.getSizeBytes();
  }

  /** Counts a block's values that are not NULL, and returns whether templates still suit them. */
  boolean addTemplatedValues(int presentCount) {
    int templateCount = getTemplateTable().getSize();
    // No table reaches this size, so threads stop writing to the counter.
    if (templatedValueCount.get() > MAX_TEMPLATE_TABLE_BYTES / Long.BYTES) {
      return true;
    }
    long valueCount = templatedValueCount.addAndGet(presentCount);
    return templateCount <= DISTINCT_SAMPLE_SIZE || templateCount < 0.9 * valueCount;
  }

  /** Counts the bytes of a block in form {@code RAW}, and returns whether it must be sketched. */
  boolean addRawBytes(int valueBytes) {
    if (rawBytes.get() > unsketchedBytes) {
      return true;
    }
    rawBytes.addAndGet(valueBytes);
    return false;
  }

  /** Adds what one thread has staged. {@code bounds} has a minimum and a maximum by template. */
  synchronized void addStatistics(ColumnSummary part, long[] bounds) {
    ranges.ensureCapacity(bounds.length / 2);
    for (int i = 0; i < bounds.length; i += 2) {
      ranges.add(i / 2, bounds[i], bounds[i + 1]);
    }
    summary = summary.merge(part);
  }

  /** Appends the values of {@code block} to {@code target}; fixed-width ones as 8 bytes. */
  public void restoreValues(StagedBlock block, ValueBuffer target) {
    int count = block.rowCount();
    if (block.form() == Form.RAW) {
      target.appendPacked(block.data(), block.start(), count, block.end());
      return;
    }
    long[] indexes = new long[count];
    long[] numbers = new long[count];
    BitPacking.unpackFrom(block.data(), block.start(), count, 0, indexes, 0);
    if (block.form() != Form.VALUES) {
      BitPacking.unpackFrom(block.data(), block.getBodyStart(), count, 0, numbers, 0);
    }
    if (block.form() == Form.NUMBERS) {
      long unit = DecimalScale.getPowerOfTen(block.decimalExponent());
      for (int i = 0; i < count; i++) {
        int position = target.allocate(indexes[i] == 0 ? -1 : Long.BYTES);
        Words.set(target.getData(), position, numbers[i] * unit);
      }
      return;
    }
    ColumnValues.Bytes entries =
        (block.form() == Form.VALUES ? getValues() : getTemplates()).getValues();
    for (int i = 0; i < count; i++) {
      int length = entries.lengths()[(int) indexes[i]];
      int position = target.getDataBytes();
      target.append(entries.data(), entries.starts()[(int) indexes[i]], length);
      DigitTemplates.restoreDigits(target.getData(), position, length, numbers[i]);
    }
  }

  /** Writes the codes of a block that is not {@code RAW} to {@code codes}, from {@code offset}. */
  public static void writeCodes(
      StagedBlock block, CodeMapping mapping, long[] codes, int offset, long[] scratch) {
    int count = block.rowCount();
    byte[] data = block.data();
    if (block.form() == Form.VALUES) {
      BitPacking.unpackFrom(data, block.start(), count, 0, scratch, 0);
      mapIndexes(scratch, count, mapping.valueCodes(), codes, offset);
      return;
    }
    long onlyIndex = BitPacking.getConstant(data, block.start(), 0);
    long factor = DecimalScale.getPowerOfTen(block.decimalExponent() - mapping.decimalExponent());
    if (onlyIndex > 0 && factor == 1) {
      long base = mapping.bases()[(int) onlyIndex];
      BitPacking.unpackFrom(data, block.getBodyStart(), count, base, codes, offset);
      return;
    }
    BitPacking.unpackFrom(data, block.start(), count, 0, scratch, 0);
    BitPacking.unpackFrom(data, block.getBodyStart(), count, 0, codes, offset);
    for (int i = offset; factor != 1 && i < offset + count; i++) {
      codes[i] *= factor;
    }
    addBases(scratch, count, mapping.bases(), codes, offset);
  }

  private static void mapIndexes(
      long[] indexes, int count, long[] valueCodes, long[] codes, int offset) {
    for (int i = 0; i < count; i++) {
      codes[offset + i] = valueCodes[(int) indexes[i]];
    }
  }

  private static void addBases(long[] indexes, int count, long[] bases, long[] codes, int offset) {
    for (int i = 0; i < count; i++) {
      long presentMask = -indexes[i] >> 63;
      codes[offset + i] = (codes[offset + i] + bases[(int) indexes[i]]) & presentMask;
    }
  }

  /**
   * Translates staged indexes to the codes of one encoding.
   *
   * @param valueCodes by index in the table of values
   * @param bases by index in the table of templates; added to a number, it gives the code
   * @param decimalExponent of the unit of the numbers; at most that of any block
   */
  public record CodeMapping(long[] valueCodes, long[] bases, int decimalExponent) {}
}
