package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.region.protocol.MeasureCell;
import dev.keymine.engine.search.state.PairScope;
import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.protocol.TuplePlan;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches a <em>cell</em>, which is the rows of one heavy value of a route, in blocks or by a
 * split. Thread-safe.
 */
record CellSearch(
    ClusterSession session, SearchState state, RowSample sample, RegionTaskShuffler shuffler) {

  /** {@code constants} are the columns on which any two of the cell's rows agree. */
  private record Measurement(long rowCount, ColumnSet constants) {}

  /** Returns the branches that are left. A task of a stage should not exceed {@code rowLimit}. */
  @Nullable RegionSplit searchCell(RegionTask cell, double rowLimit) {
    state.reader.prepareSubregions(cell.region());
 session.statistics.addCount("cells", 1);
    Measurement measurement = measureCell(cell);
    long rowCount = measurement.rowCount;
    if (rowCount < 2 || !measurement.constants.intersect(cell.region().excluded()).isEmpty()) {
      return null;
    }
    if (!measurement.constants.containsAll(cell.region().path())) {
      // Several values share the hash of the route, and the reducers separate them.
      shuffler.searchBlocks(cell, TuplePlan.Partners.ALL, rowCount, rowLimit);
      return null;
    }
    RegionTask task = addConstants(cell, measurement.constants);
    PairScope scope = shuffler.needsOldPairs(task.region()) ? null : shuffler.findPairScope();
    long newRowCount = scope == null ? rowCount : scope.countNewRows(task.scope());
    if (newRowCount == 0 || task.region().rhs().isEmpty()) {
      return null;
    }
    CellPlanner planner =
        new CellPlanner(session, state.space, sample, task, rowCount, newRowCount, rowLimit);
    int[] order = planner.orderColumns();
    while (true) {
      List<Branch> branches = state.planBranches(task.region(), order);
      if (branches.isEmpty()) {
        return null;
      }
      task = task.withRhs(CellPlanner.uniteRhs(branches));
      CellPlanner.Blocks blocks = planner.chooseBlocks(branches, shuffler.listOpenColumns(task));
      if (blocks == null) {
        session.statistics.addCount("heavy_splits", 1);
        return new RegionSplit(state, task, order);
      }
      session.statistics.addCount(
          "partner_shuffles", Integer.signum(blocks.partners().columnIndexes().length));
      shuffler.searchBlocks(task.withRhs(blocks.rhs()), blocks.partners(), rowCount, rowLimit);
      if (blocks.rhs().equals(task.region().rhs())) {
        return null;
      }
      session.statistics.addCount("divided_cells", 1);
      task = task.withRhs(task.region().rhs().minus(blocks.rhs()));
    }
  }

  /**
   * Scans the cell, and adds the agree sets of its examples to the cover. Those refute every RHS
   * for the constants, unless it is one of them.
   */
  private Measurement measureCell(RegionTask cell) {
    int[] comparedIndexes = state.space.listFirstMembers();
    int[] digestIndexes = Objects.requireNonNullElse(state.findDigestColumnIndexes(), new int[0]);
    int[] columnIndexes =
        IntStream.concat(Arrays.stream(comparedIndexes), Arrays.stream(digestIndexes))
            .distinct()
            .sorted()
            .toArray();
    List<long[]> examples = new ArrayList<>();
    long rowCount = 0;
    for (MeasureCell.Reply reply :
        session.stages.scanTable(splitIds ->
            new MeasureCell(
                session.tag, session.table.getDataId(), splitIds, cell.scope(), columnIndexes))) {
      rowCount += reply.selectedRowCount();
      reply.examples().forEach(row -> MeasureCell.offerExample(examples, row));
    }
    ColumnSet constants = state.universe;
    if (rowCount > 1) {
      Witnesses pairs =
          Witnesses.compareRows(
              readRows(
                  examples.stream().skip(1).map(_ -> examples.getFirst()).toList(), columnIndexes),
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
    return new Measurement(rowCount, constants);
  }

  /**
   * A pair that violates an LHS also violates that LHS with the constants, so they join the path,
   * at no cost to a limit. But the lost sets of a baseline with a limit may lack them.
   */
  private RegionTask addConstants(RegionTask cell, ColumnSet constants) {
    PairRegion region = cell.region();
    ColumnSet added = constants.intersect(region.allowed());
    if (added.isEmpty()
        || (region.isLimited()
            && shuffler.findPairScope() != null
            && shuffler.needsOldPairs(region))) {
      return cell.withRhs(region.rhs().minus(constants));
    }
    session.statistics.addCount("constant_heavy_parts", 1);
    ColumnSet closure = state.space.computeClosure(added);
    return new RegionTask(
        new PairRegion(
            region.path().union(closure),
            region.allowed().minus(closure),
            region.excluded(),
            region.rhs().minus(constants),
            region.extensionLimit()),
        cell.route().union(added),
        cell.scope(),
        /* isCell= */ true);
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
