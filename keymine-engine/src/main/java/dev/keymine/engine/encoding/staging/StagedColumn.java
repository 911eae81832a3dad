package dev.keymine.engine.encoding.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.encoding.values.ColumnSummary;
import dev.keymine.engine.encoding.values.ColumnSummary.Form;
import dev.keymine.engine.encoding.values.DigitTemplates;
import dev.keymine.engine.encoding.values.DistinctSketch;
import dev.keymine.engine.encoding.values.LengthStatistics;
import dev.keymine.engine.encoding.values.NumberRanges;
import dev.keymine.engine.encoding.values.PackedValues;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.WordPlanes;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Stages the blocks of one column of a shard, from any number of threads, and holds the tables that
 * they refer to. The tables are immutable once the shard is staged.
 */
public final class StagedColumn {
  /** Larger tables of values leave the CPU cache, and templates are then cheaper. */
  private static final long MAX_VALUE_TABLE_BYTES = 512 << 10;

  private static final long MAX_TEMPLATE_TABLE_BYTES = 4 << 20;

  /** A table with this many entries, nearly all seen once, is certain to overflow. */
  private static final int DISTINCT_SAMPLE_SIZE = 4096;

  private static final byte[] NO_BODY = {};

  private final ValueHasher hasher;
  private final long unsketchedBytes;
  private final StagingTable values;
  private final StagingTable templates;
  private volatile Form textForm = Form.VALUES;

  @GuardedBy("this")
  private final NumberRanges ranges = new NumberRanges();

  @GuardedBy("this")
  private ColumnSummary summary = ColumnSummary.EMPTY;

  @GuardedBy("this")
  private long templatedValueCount;

  StagedColumn(
      ValueHasher hasher,
      MemoryAccount memory,
      long maxTableBytes,
      BooleanSupplier budgetExhausted) {

    this.hasher = hasher;
    // A small column needs no estimate, and a truncated hash would give one that is far too low.
    unsketchedBytes = hasher.mask() == -1 ? maxTableBytes : Long.MAX_VALUE;
    LongConsumer reserve = memory::reserve;
    values =
        new StagingTable(
            hasher, Math.min(maxTableBytes, MAX_VALUE_TABLE_BYTES), reserve, budgetExhausted);
    templates =
        new StagingTable(
            hasher, Math.min(maxTableBytes, MAX_TEMPLATE_TABLE_BYTES), reserve, budgetExhausted);
  }

  public ValueBuffer getValues() {
    return values.getEntries();
  }

  public ValueBuffer getTemplates() {
    return templates.getEntries();
  }

  public synchronized long[] copyTemplateBounds() {
    ranges.ensureCapacity(getTemplates().getCount());
    return ranges.copyBounds(getTemplates().getCount());
  }

  public synchronized ColumnSummary getSummary() {
    if (summary.form() != Form.VALUES) {
      return summary;
    }
    long entryBytes = getValues().getDataBytes();
    return new ColumnSummary(
        Form.VALUES,
        summary.nullCount(),
        summary.valueBytes(),
        summary.maxValueBytes(),
        getValues().getCount() - 1,
        entryBytes,
        entryBytes,
        summary.minimum(),
        summary.maximum(),
        DistinctSketch.EMPTY);
  }

  StagedBlock stageBlock(ColumnValues column, int count, StagingBuffers buffers) {
    return column instanceof ColumnValues.Bytes text
        ? stageText(text, count, buffers)
        : stageLongs((ColumnValues.Longs) column, count, buffers);
  }

  private StagedBlock stageText(ColumnValues.Bytes text, int count, StagingBuffers buffers) {
    int[] lengths = text.lengths();
    LengthStatistics statistics = LengthStatistics.computeStatistics(lengths, count);
    int nullCount = statistics.nullCount();
    int maxLength = statistics.maxLength();
    Form form = textForm;
    if (form == Form.VALUES && !lookUpValues(text, count, maxLength, buffers)) {
      form = advanceTo(Form.TEMPLATES);
    }
    if (form == Form.TEMPLATES
        && !(lookUpTemplates(text, count, maxLength, buffers)
            && addRanges(count, count - nullCount, buffers))) {
      form = advanceTo(Form.RAW);
    }
    int valueBytes = statistics.valueBytes();
    DistinctSketch sketch =
        form == Form.RAW && getSummary().valueBytes() > unsketchedBytes
            ? DistinctSketch.create(text, count, statistics, hasher)
            : DistinctSketch.EMPTY;
    addToSummary(
        form, count, nullCount, valueBytes, maxLength, Long.MAX_VALUE, Long.MIN_VALUE, sketch);
    if (form == Form.RAW) {
      byte[] data = concatenate(text, count, valueBytes);
      byte[] packedLengths = BitPacking.pack(lengths, count, buffers.scratch);
      return new StagedBlock(form, count, valueBytes, packedLengths, data);
    }
    return packIndexes(form, count, valueBytes, buffers);
  }

  private static byte[] concatenate(ColumnValues.Bytes text, int count, int valueBytes) {
    byte[] data = new byte[valueBytes + Words.PADDING_BYTES];
    int position = 0;
    for (int i = 0; i < count; i++) {
      int length = text.lengths()[i];
      Words.copy(
          text.data(), Words.getReadableStart(text.starts()[i], length), data, position, length);
      position += Math.max(length, 0);
    }
    return data;
  }

  private StagedBlock stageLongs(ColumnValues.Longs column, int count, StagingBuffers buffers) {
    long[] numbers = buffers.numbers;
    boolean[] nulls = column.nulls();
    System.arraycopy(column.values(), 0, numbers, 0, count);
    Arrays.fill(buffers.indexes, 0, count, 1);
    int nullCount = nulls == null ? 0 : replaceNulls(nulls, count, buffers);
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    if (nullCount < count) {
      for (int i = 0; i < count; i++) {
        minimum = Math.min(minimum, numbers[i]);
        maximum = Math.max(maximum, numbers[i]);
      }
    }
    int valueBytes = (count - nullCount) * Long.BYTES;
    addToSummary(
        Form.NUMBERS,
        count,
        nullCount,
        valueBytes,
        Long.BYTES,
        minimum,
        maximum,
        DistinctSketch.EMPTY);
    return packIndexes(Form.NUMBERS, count, valueBytes, buffers);
  }

  /** Gives NULLs index 0 and a number that does not widen the block, and returns their count. */
  private static int replaceNulls(boolean[] nulls, int count, StagingBuffers buffers) {
    int firstPresent = 0;
    while (firstPresent < count && nulls[firstPresent]) {
      firstPresent++;
    }
    long replacement = firstPresent < count ? buffers.numbers[firstPresent] : 0;
    int nullCount = 0;
    for (int i = 0; i < count; i++) {
      int isNull = nulls[i] ? 1 : 0;
      buffers.indexes[i] = 1L - isNull;
      buffers.numbers[i] ^= (buffers.numbers[i] ^ replacement) & -isNull;
      nullCount += isNull;
    }
    return nullCount;
  }

  private static StagedBlock packIndexes(
      Form form, int count, int valueBytes, StagingBuffers buffers) {
    return new StagedBlock(
        form,
        count,
        valueBytes,
        BitPacking.packIndexes(buffers.indexes, count),
        form == Form.VALUES ? NO_BODY : BitPacking.pack(buffers.numbers, count));
  }

  private boolean lookUpValues(
      ColumnValues.Bytes text, int count, int maxLength, StagingBuffers buffers) {
    int missCount;
    if (maxLength <= WordPlanes.MAX_VALUE_BYTES) {
      buffers.planes.load(text, count, maxLength);
      missCount = values.findShort(count, buffers);
    } else {
      missCount = buffers.markAllMissed(count);
    }
    return values.addMissed(buffers.selectMissed(text, missCount), missCount, buffers);
  }

  private boolean lookUpTemplates(
      ColumnValues.Bytes text, int count, int maxLength, StagingBuffers buffers) {
    boolean transposed = maxLength <= WordPlanes.MAX_VALUE_BYTES;
    if (transposed) {
      buffers.planes.load(text, count, maxLength);
      transposed =
          DigitTemplates.trySplitPlanes(buffers.planes, count, buffers.numbers, buffers.scratch);
    }
    int missCount = transposed ? templates.findShort(count, buffers) : buffers.markAllMissed(count);
    DigitTemplates.splitAll(
        buffers.selectMissed(text, missCount),
        missCount,
        buffers.missedTemplates,
        transposed ? buffers.scratch : buffers.numbers);
    return templates.addMissed(buffers.missedTemplates.getValues(), missCount, buffers);
  }

  /** Adds a block's numbers to the ranges, and returns whether templates still suit the column. */
  private boolean addRanges(int count, int presentCount, StagingBuffers buffers) {
    long[] indexes = buffers.indexes;
    long[] numbers = buffers.numbers;
    long minIndex = Long.MAX_VALUE;
    long maxIndex = 0;
    long minNumber = Long.MAX_VALUE;
    long maxNumber = 0;
    for (int i = 0; i < count; i++) {
      minIndex = Math.min(minIndex, indexes[i]);
      maxIndex = Math.max(maxIndex, indexes[i]);
      minNumber = Math.min(minNumber, numbers[i]);
      maxNumber = Math.max(maxNumber, numbers[i]);
    }
    synchronized (this) {
      ranges.ensureCapacity((int) maxIndex + 1);
      if (minIndex == maxIndex) {
        ranges.add((int) minIndex, minNumber, maxNumber);
      } else {
        ranges.addAll(indexes, numbers, count);
      }
      templatedValueCount += presentCount;
      return maxIndex < DISTINCT_SAMPLE_SIZE || maxIndex < 0.9 * templatedValueCount;
    }
  }

  private synchronized Form advanceTo(Form form) {
    if (form.compareTo(textForm) > 0) {
      textForm = form;
    }
    return textForm;
  }

  private synchronized void addToSummary(
      Form form,
      int count,
      int nullCount,
      int valueBytes,
      int maxValueBytes,
      long minimum,
      long maximum,
      DistinctSketch sketch) {
    long shardBytes = summary.valueBytes() + valueBytes;
    summary =
        summary.merge(
            new ColumnSummary(
                form,
                nullCount,
                valueBytes,
                maxValueBytes,
                count - nullCount,
                valueBytes,
                shardBytes,
                minimum,
                maximum,
                sketch));
  }

  /** Appends the values of {@code block} to {@code target}; fixed-width ones as 8 bytes. */
  public void restoreValues(StagedBlock block, ValueBuffer target) {
    int count = block.rowCount();
    byte[] head = block.head();
    if (block.form() == Form.RAW) {
      target.appendAll(new PackedValues(count, head, block.body()));
      return;
    }
    long[] indexes = BitPacking.unpack(head, count);
    long[] numbers =
        block.form() == Form.VALUES ? new long[count] : BitPacking.unpack(block.body(), count);
    if (block.form() == Form.NUMBERS) {
      for (int i = 0; i < count; i++) {
        int position = target.allocate(indexes[i] == 0 ? -1 : Long.BYTES);
        Words.set(target.getData(), position, numbers[i]);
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
    BitPacking.unpack(block.head(), count, scratch, 0);
    if (block.form() == Form.VALUES) {
      long[] valueCodes = mapping.valueCodes();
      for (int i = 0; i < count; i++) {
        codes[offset + i] = valueCodes[(int) scratch[i]];
      }
      return;
    }
    BitPacking.unpack(block.body(), count, codes, offset);
    long[] bases = mapping.bases();
    for (int i = 0; i < count; i++) {
      long presentMask = -scratch[i] >> 63;
      codes[offset + i] = (codes[offset + i] + bases[(int) scratch[i]]) & presentMask;
    }
  }

  /**
   * Translates staged indexes to the codes of one encoding.
   *
   * @param valueCodes by index in the table of values
   * @param bases by index in the table of templates; added to a number, it gives the code
   */
  public record CodeMapping(long[] valueCodes, long[] bases) {}
}
