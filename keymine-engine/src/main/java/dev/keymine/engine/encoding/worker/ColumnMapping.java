package dev.keymine.engine.encoding.worker;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.dictionary.CodeShifts;
import dev.keymine.engine.encoding.staging.StagedColumn.CodeMapping;
import java.util.ArrayList;
import java.util.List;

/** Turns the staged indexes and numbers of a column into its codes. */
record ColumnMapping(CodeMapping mapping, CodeShifts shifts) {
  private static final long[] NO_CODES = {};

  static ColumnMapping ofValues(long[] valueCodes) {
    return new ColumnMapping(new CodeMapping(valueCodes, NO_CODES), CodeShifts.NONE);
  }

  /** A fixed-width column is staged as if it had one template after that of NULL. */
  static ColumnMapping ofOffsets(ColumnHeader header) {
    long[] bounds = header.offsetBounds();
    List<long[]> generations = new ArrayList<>();
    for (int i = 0; i < bounds.length; i += 2) {
      generations.add(new long[] {0, 0, bounds[i], bounds[i + 1]});
    }
    long[] bases = {0, 1 - bounds[bounds.length - 2]};
    return new ColumnMapping(
        new CodeMapping(NO_CODES, bases), CodeShifts.computeShifts(generations, bases));
  }
}
