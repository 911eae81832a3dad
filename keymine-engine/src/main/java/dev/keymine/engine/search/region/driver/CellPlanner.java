package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.shuffle.driver.BlockDesign;
import dev.keymine.engine.shuffle.driver.Frequencies;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.protocol.TuplePlan;
import dev.keymine.engine.shuffle.protocol.TuplePlan.Partners;
import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses from a cell's sampled rows whether it is sent in blocks or split by its branches. Every
 * choice is exact, whatever the sample. Costs are in sent records. Not thread-safe.
 */
final class CellPlanner {
  private static final int MAX_SAMPLE_ROW_COUNT = 1 << 14;

  /** What the search of a record costs for each branch, relative to sending it. */
  private static final double BRANCH_COST = 0.1;

  /**
   * The minority rows of right-hand sides that are searched apart may fill this share of a task.
   */
  private static final double MAX_MINORITY_SHARE = 0.25;

  /**
   * A split finds sets that remove later branches, unless it leaves its rows together. So a value
   * is assumed to keep the branches by this power of its share of the cell.
   */
  private static final int BRANCH_DECAY_EXPONENT = 8;

  private final ClusterSession session;
  private final SearchSpace space;
  private final RowSample rows;
  private final PairRegion region;
  private final long rowCount;
  private final long newRowCount;
  private final BlockDesign design;

  /** The rows of the cell for each sampled row. */
  private final double scale;

  private final Map<Integer, Frequencies> frequenciesByBit = new HashMap<>();

  /** By sampled row, the records that it stands for once the holders have combined them. */
  private double[] weights = {};

  private double recordCount;

  /** A shuffle of blocks, which finishes {@code rhs}. */
  record Blocks(ColumnSet rhs, Partners partners, double cost) {}

  /** The sampled {@code rows} that lack {@code usualCode} in the column of {@code bit}. */
  private record Minority(int bit, long usualCode, BitSet rows) {}

  /** {@code newRowCount} is {@code rowCount} if the pairs of old rows are needed. */
  CellPlanner(
      ClusterSession session,
      SearchSpace space,
      RowSample sample,
      RegionTask cell,
      long rowCount,
      long newRowCount,
      double rowLimit) {
    this.session = session;
    this.space = space;
    this.rowCount = rowCount;
    this.newRowCount = newRowCount;
    region = cell.region();
    rows = sample.selectRows(cell.scope(), MAX_SAMPLE_ROW_COUNT);
    design = new BlockDesign(rowLimit);
    scale = (double) rowCount / Math.max(1, rows.getRowCount());
  }

  static ColumnSet uniteRhs(List<Branch> branches) {
    return branches.stream().map(Branch::rhs).reduce(ColumnSet::union).orElseThrow();
  }

  /** Returns the allowed columns, from the least to the most selective within the cell. */
  int[] orderColumns() {
    return Arrays.stream(region.allowed().toArray())
        .boxed()
        .sorted(Comparator.comparingLong(bit -> -countValues(bit).pairCount()))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /**
   * Returns blocks for all or some right-hand sides of {@code branches}, or null if a split costs
   * less.
   *
   * @param tupleColumnIndexes the table columns by which the holders combine rows
   */
  @Nullable Blocks chooseBlocks(List<Branch> branches, int[] tupleColumnIndexes) {
    weighRows(tupleColumnIndexes);
    ColumnSet rhs = uniteRhs(branches);
    List<Minority> minorities = findMinorities(rhs);
    Blocks whole = chooseWholeBlocks(branches, minorities);
    double splitCost = estimateSplitCost(branches);
    int count = 0;
    while (count < minorities.size()
        && countRecords(minorities.subList(0, count + 1))
            <= MAX_MINORITY_SHARE * design.taskSize()) {
      count++;
    }
    ColumnSet nearlyConstant =
        space
            .getEmptySet()
            .with(minorities.stream().limit(count).mapToInt(Minority::bit).toArray());
    List<Branch> otherBranches =
        branches.stream().filter(branch -> !nearlyConstant.containsAll(branch.rhs())).toList();
    if (count > 0 && !otherBranches.isEmpty()) {
      Blocks part = planBlocks(nearlyConstant, minorities.subList(0, count), branches.size());
      if (part.cost + estimateSplitCost(otherBranches) < Math.min(whole.cost, splitCost)) {
        return part;
      }
    }
    return whole.cost < splitCost ? whole : null;
  }

  /**
   * A pair matters only if it differs on an RHS, differs on each excluded column, and has a new
   * row. Each of these conditions gives partners.
   */
  private Blocks chooseWholeBlocks(List<Branch> branches, List<Minority> rhsMinorities) {
    ColumnSet rhs = uniteRhs(branches);
    int branchCount = branches.size();
    List<Blocks> choices = new ArrayList<>();
    choices.add(new Blocks(rhs, Partners.ALL, estimateBlockCost(recordCount, branchCount)));
    if (newRowCount < rowCount) {
      double partnerCount = Math.min(recordCount, (double) newRowCount);
      choices.add(new Blocks(rhs, Partners.NEW_ROWS, estimateBlockCost(partnerCount, branchCount)));
    }
    if (rhsMinorities.size() == rhs.size()) {
      choices.add(planBlocks(rhs, rhsMinorities, branchCount));
    }
    for (Minority minority : findMinorities(region.excluded())) {
      choices.add(planBlocks(rhs, List.of(minority), branchCount));
    }
    return choices.stream().min(Comparator.comparingDouble(Blocks::cost)).orElseThrow();
  }

  private Blocks planBlocks(ColumnSet rhs, List<Minority> minorities, int branchCount) {
    Partners partners =
        new Partners(
            minorities.stream().mapToInt(minority -> getColumnIndex(minority.bit)).toArray(),
            minorities.stream().mapToLong(Minority::usualCode).toArray());
    return new Blocks(rhs, partners, estimateBlockCost(countRecords(minorities), branchCount));
  }

  /** Each copy of a partner is searched for all branches. */
  private double estimateBlockCost(double partnerCount, int branchCount) {
    return design.computeSentSize(partnerCount, Math.max(0, recordCount - partnerCount))
        * (1 + BRANCH_COST * branchCount * partnerCount / recordCount);
  }

  /** A value that is still heavy is split again, or sent in blocks. */
  private double estimateSplitCost(List<Branch> branches) {
    int branchCount = branches.size();
    double cost = branchCount * recordCount * (1 + BRANCH_COST);
    for (Branch branch : branches) {
      for (double valueCount : countValues(branch.column()).sumByValue(weights)) {
        if (valueCount > design.taskSize()) {
          double depth =
              Math.log(valueCount / design.taskSize())
                  / Math.max(1e-3, Math.log(recordCount / valueCount));
          double laterBranchCount =
              1 + (branchCount - 1) * Math.pow(valueCount / recordCount, BRANCH_DECAY_EXPONENT);
          double splitCost =
              valueCount * Math.pow(laterBranchCount, Math.ceil(depth)) * (1 + BRANCH_COST);
          double blockCost =
              design.computeSentSize(valueCount, 0) * (1 + BRANCH_COST * branchCount);
          cost += Math.min(splitCost, blockCost) - valueCount * (1 + BRANCH_COST);
        }
      }
    }
    return cost;
  }

  private void weighRows(int[] tupleColumnIndexes) {
    double keptCount = TuplePlan.KEPT_ROW_COUNT * session.placement.getSplitsByWorker().size();
    int[] tupleRowCounts = rows.countValues(tupleColumnIndexes).countEqualRows();
    weights =
        Arrays.stream(tupleRowCounts)
            .mapToDouble(count -> count == 1 ? scale : Math.min(scale, keptCount / count))
            .toArray();
    recordCount = weights.length == 0 ? (double) rowCount : Arrays.stream(weights).sum();
  }

  /** Returns those of {@code columns} that have a repeated value, the smallest minority first. */
  private List<Minority> findMinorities(ColumnSet columns) {
    List<Minority> minorities = new ArrayList<>();
    for (int bit : columns.intersect(space.getRepeatingColumns()).toArray()) {
      int[] occurrences = countValues(bit).occurrences();
      int usualRow = 0;
      for (int row = 0; row < occurrences.length; row++) {
        usualRow = occurrences[row] > occurrences[usualRow] ? row : usualRow;
      }
      // A distinct NULL never repeats, so any two rows with the usual code agree.
      if (occurrences.length > 0 && occurrences[usualRow] > 0) {
        long[] codes = rows.readColumn(getColumnIndex(bit));
        BitSet differing = new BitSet();
        for (int row = 0; row < occurrences.length; row++) {
          differing.set(row, codes[row] != codes[usualRow]);
        }
        minorities.add(new Minority(bit, codes[usualRow], differing));
      }
    }
    minorities.sort(Comparator.comparingInt(minority -> minority.rows.cardinality()));
    return minorities;
  }

  private double countRecords(List<Minority> minorities) {
    BitSet union = new BitSet();
    minorities.forEach(minority -> union.or(minority.rows));
    return union.stream().mapToDouble(row -> weights[row]).sum();
  }

  private Frequencies countValues(int bit) {
    return frequenciesByBit.computeIfAbsent(bit, _ -> rows.countValues(getColumnIndex(bit)));
  }

  private int getColumnIndex(int bit) {
    return space.getRepresentatives(space.getEmptySet().with(bit), session.table.getEncoding())[0];
  }
}
