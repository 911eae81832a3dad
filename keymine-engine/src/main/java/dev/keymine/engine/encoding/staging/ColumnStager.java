package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.values.ColumnSummary;
import dev.keymine.engine.encoding.values.ColumnSummary.Form;
import dev.keymine.engine.encoding.values.DecimalScale;
import dev.keymine.engine.encoding.values.DigitTemplates;
import dev.keymine.engine.encoding.values.DistinctSketch;
import dev.keymine.engine.encoding.values.LengthStatistics;
import dev.keymine.engine.encoding.values.NumberRanges;
import dev.keymine.engine.encoding.values.WordPlanes;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * Stages blocks of one column for one thread at a time. It keeps its own statistics, so that a
 * block without new values takes no lock and writes no memory that other threads use.
 */
final class ColumnStager {
  private final StagedColumn column;
  private final boolean hasDoubles;
  private final NumberRanges ranges = new NumberRanges();
  private DistinctSketch.@Nullable Builder sketch;
  private int templateCount;
  private Form generalForm = Form.VALUES;
  private long rowCount;
  private long nullCount;
  private long valueBytes;
  private int maxValueBytes;
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;
  private int decimalExponent = DecimalScale.MAX_EXPONENT;

  ColumnStager(StagedColumn column, boolean hasDoubles) {
    this.hasDoubles = hasDoubles;
    this.column = column;
  }

  /** Appends one block of {@code count > 0} values to {@code output}. */
  void stageBlock(ColumnValues values, int count, StagingBuffers buffers, SectionWriter output) {
    if (values instanceof ColumnValues.Bytes text) {
      stageText(text, null, count, buffers, output);
    } else {
      stageLongs((ColumnValues.Longs) values, count, buffers, output);
    }
  }

  /** As {@link #stageBlock}, with one lookup for each entry that the block uses. */
  void stageIndexed(
      RowBatch.IndexedValues values, int count, StagingBuffers buffers, SectionWriter output) {
    stageText(
        buffers.locateValues(values, count),
        buffers.equalRows.findEntries(values, count),
        count,
        buffers,
        output);
  }

  /** As {@link #stageBlock} for NULLs, in a time that does not depend on {@code count}. */
  void stageNulls(int count, StagingBuffers buffers, SectionWriter output) {
    buffers.setIndexRange(0, 0);
    buffers.minNumber = 0;
    buffers.maxNumber = 0;
    addToSummary(Form.NUMBERS, count, new LengthStatistics(count, 0, Long.BYTES));
    output.appendIndexes(Form.NUMBERS, decimalExponent, count, 0, buffers);
  }

  void publishStatistics() {
    column.addStatistics(
        new ColumnSummary(
            generalForm,
            nullCount,
            valueBytes,
            maxValueBytes,
            rowCount - nullCount,
            valueBytes,
            valueBytes,
            minimum,
            maximum,
            decimalExponent,
            sketch == null ? DistinctSketch.EMPTY : sketch.build()),
        ranges.copyBounds(templateCount));
  }

  private void addToSummary(Form form, int count, LengthStatistics lengths) {
    if (form.compareTo(generalForm) > 0) {
      generalForm = form;
    }
    rowCount += count;
    nullCount += lengths.nullCount();
    valueBytes += lengths.valueBytes();
    maxValueBytes = Math.max(maxValueBytes, lengths.maxLength());
  }

  /**
   * {@code knownGroups} has the value of each group in {@code buffers.equalRows}, if the rows are
   * grouped.
   */
  private void stageText(
      ColumnValues.Bytes text,
      ColumnValues.@Nullable Bytes knownGroups,
      int count,
      StagingBuffers buffers,
      SectionWriter output) {
    LengthStatistics lengths = LengthStatistics.computeStatistics(text.lengths(), count);
    Form form = column.getTextForm();
    ColumnValues.Bytes groups =
        knownGroups == null && form != Form.RAW && lengths.maxLength() > WordPlanes.MAX_VALUE_BYTES
            ? buffers.equalRows.findRuns(text, count)
            : knownGroups;
    if (form == Form.VALUES && !lookUpValues(text, groups, count, lengths.maxLength(), buffers)) {
      form = column.advanceTo(Form.TEMPLATES);
    }
    if (form == Form.TEMPLATES
        && !(lookUpTemplates(text, groups, count, lengths, buffers)
            // Values of a file's dictionary repeat later, however distinct the first blocks are.
            && (column.addTemplatedValues(count - lengths.nullCount()) || knownGroups != null))) {
      form = column.advanceTo(Form.RAW);
    }
    addToSummary(form, count, lengths);
    if (form != Form.RAW) {
      output.appendIndexes(form, 0, count, lengths.valueBytes(), buffers);
      return;
    }
    output.appendRaw(text, count, lengths.valueBytes(), buffers.scratch);
    if (column.addRawBytes(lengths.valueBytes())) {
      if (sketch == null) {
        sketch = new DistinctSketch.Builder(column.getHasher());
      }
      sketch.addValues(text, count, lengths);
    }
  }

  private void stageLongs(
      ColumnValues.Longs values, int count, StagingBuffers buffers, SectionWriter output) {
    boolean[] nulls = values.nulls();
    if (hasDoubles) {
      DecimalScale.mapDoubles(values.values(), count, buffers.numbers);
    } else {
      System.arraycopy(values.values(), 0, buffers.numbers, 0, count);
    }
    int presentCount = count - (nulls == null ? 0 : replaceNulls(nulls, count, buffers));
    buffers.setIndexRange(presentCount == count ? 1 : 0, presentCount % count == 0 ? 0 : 1);
    while (decimalExponent > 0
        && !DecimalScale.tryDivideAll(buffers.numbers, count, decimalExponent, buffers.scratch)) {
      decimalExponent--;
    }
    if (decimalExponent > 0) {
      System.arraycopy(buffers.scratch, 0, buffers.numbers, 0, count);
    }
    buffers.computeNumberRange(count);
    if (presentCount > 0) {
      long unit = DecimalScale.getPowerOfTen(decimalExponent);
      minimum = Math.min(minimum, buffers.minNumber * unit);
      maximum = Math.max(maximum, buffers.maxNumber * unit);
    }
    int blockBytes = presentCount * Long.BYTES;
    addToSummary(
        Form.NUMBERS, count, new LengthStatistics(count - presentCount, blockBytes, Long.BYTES));
    output.appendIndexes(Form.NUMBERS, decimalExponent, count, blockBytes, buffers);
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

  private boolean lookUpValues(
      ColumnValues.Bytes text,
      ColumnValues.@Nullable Bytes groups,
      int count,
      int maxLength,
      StagingBuffers buffers) {
    StagingTable table = column.getValueTable();
    if (groups == null) {
      return table.addValues(text, count, maxLength, buffers);
    }
    boolean added = table.addValues(groups, buffers.equalRows.getGroupCount(), maxLength, buffers);
    buffers.equalRows.expandGroups(buffers.indexes, count);
    return added;
  }

  private static boolean addTemplates(
      StagingTable table,
      ColumnValues.Bytes text,
      ColumnValues.@Nullable Bytes groups,
      int count,
      int maxLength,
      StagingBuffers buffers) {
    if (groups == null) {
      return table.addTemplates(text, count, maxLength, buffers);
    }
    boolean added =
        table.addTemplates(groups, buffers.equalRows.getGroupCount(), maxLength, buffers);
    buffers.equalRows.expandGroups(buffers.indexes, count);
    buffers.equalRows.expandGroups(buffers.numbers, count);
    return added;
  }

  private boolean lookUpTemplates(
      ColumnValues.Bytes text,
      ColumnValues.@Nullable Bytes groups,
      int count,
      LengthStatistics lengths,
      StagingBuffers buffers) {
    StagingTable table = column.getTemplateTable();
    int maxLength = lengths.maxLength();
    boolean uniform =
        lengths.nullCount() == 0
            && lengths.valueBytes() == (long) count * maxLength
            && DigitTemplates.trySplitUniform(text, count, maxLength, buffers.numbers);
    if (!addTemplates(
        table, text, uniform ? null : groups, uniform ? 1 : count, maxLength, buffers)) {
      return false;
    }
    templateCount = table.getSize();
    ranges.ensureCapacity(templateCount);
    buffers.computeNumberRange(count);
    if (uniform) {
      buffers.setIndexRange(buffers.indexes[0], 0);
      ranges.add((int) buffers.indexes[0], buffers.minNumber, buffers.maxNumber);
    } else {
      ranges.addAll(buffers.indexes, buffers.numbers, count);
    }
    return true;
  }
}
