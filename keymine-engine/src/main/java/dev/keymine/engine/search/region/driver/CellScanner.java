package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.region.protocol.MeasureCell;
import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Counts the rows of cells, and finds their constant columns. Thread-safe. */
record CellScanner(ClusterSession session, SearchState state) {
  /** {@code constants} are the columns on which any two of the cell's rows agree. */
  record Measurement(RegionTask cell, long rowCount, ColumnSet constants) {}

  /**
   * Measures all {@code cells} in one scan, and adds the agree sets of their examples to the cover.
   * Those refute every RHS for a cell's constants, unless it is one of them.
   */
  List<Measurement> measureCells(RegionTask cells) {
    int[] comparedIndexes = state.space.listFirstMembers();
    int[] digestIndexes = Objects.requireNonNullElse(state.findDigestColumnIndexes(), new int[0]);
    int[] columnIndexes =
        IntStream.concat(Arrays.stream(comparedIndexes), Arrays.stream(digestIndexes))
            .distinct()
            .sorted()
            .toArray();
    List<MeasureCell.Reply> replies =
        session.stages.scanTable(splitIds ->
            new MeasureCell(
                session.tag, session.table.getDataId(), splitIds, cells.scope(), columnIndexes));
    List<Measurement> measurements = new ArrayList<>();
    for (long key : cells.getCellKeys()) {
      List<long[]> examples = new ArrayList<>();
      long rowCount = 0;
      for (MeasureCell.Reply reply : replies) {
        MeasureCell.Cell part = reply.cells().get(measurements.size());
        rowCount += part.rowCount();
        part.examples().forEach(row -> MeasureCell.offerExample(examples, row));
      }
      ColumnSet constants = state.universe;
      if (rowCount > 1) {
        Witnesses pairs =
            Witnesses.compareRows(
                readRows(
                    examples.stream().skip(1).map(_ -> examples.getFirst()).toList(),
                    columnIndexes),
                readRows(examples.subList(1, examples.size()), columnIndexes),
                comparedIndexes,
                digestIndexes,
                session.options.nullsDistinct());
        state.recordWitnesses(pairs);
        for (int i = 0; i < pairs.size(); i++) {
          constants = constants.intersect(ColumnSet.read(pairs.agreeSets(), i));
        }
        state.addAgreeSets(pairs.agreeSets());
      }
      measurements.add(new Measurement(cells.replaceCells(key), rowCount, constants));
    }
    return measurements;
  }

  private static CodeSource readRows(List<long[]> rows, int[] sortedColumnIndexes) {
    return CodeSource.of(
        rows.size(),
        columnIndex -> {
          int field = Arrays.binarySearch(sortedColumnIndexes, columnIndex);
          return rows.stream().mapToLong(row -> row[field]).toArray();
        });
  }
}
