package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.SequentialCompute;
import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BranchPlannerTest {
  private static final int BIT_COUNT = 7;
  private static final ColumnSet EMPTY = ColumnSet.empty(BIT_COUNT);
  private static final ColumnSet RHS = EMPTY.with(6);

  private final List<ColumnSet> closures =
      new ArrayList<>(IntStream.range(0, BIT_COUNT).mapToObj(EMPTY::with).toList());
  private final List<ColumnSet> proxies = new ArrayList<>(Collections.nCopies(BIT_COUNT, EMPTY));
  private final List<Item> decidedItems = new ArrayList<>();

  @Test
  void omitsTheBranchesOfADecidedRule() {
    ColumnSet[] sets = {EMPTY.with(1), EMPTY.with(2, 3, 4)};
    assertThat(listBranches(EMPTY, sets)).containsExactly(2, 3, 4, 5);

    decidedItems.add(new Item(EMPTY.with(1), RHS));

    assertThat(listBranches(EMPTY, sets)).containsExactly(5);
  }

  @Test
  void appliesACompositeRuleOnlyBelowItsOtherColumn() {
    ColumnSet[] sets = {EMPTY.with(1, 5), EMPTY.with(2, 3, 4, 5)};
    decidedItems.add(new Item(EMPTY.with(1, 5), RHS));

    assertThat(listBranches(EMPTY, sets)).containsExactly(2, 3, 4);
    assertThat(listBranches(EMPTY.with(5), sets)).isEmpty();
  }

  @Test
  void leavesAColumnToTheBranchOfItsProxy() {
    closures.set(5, EMPTY.with(3, 5));
    assertThat(listBranches(EMPTY, EMPTY.with(1, 2))).containsExactly(3, 4, 5);

    proxies.set(5, EMPTY.with(3));

    assertThat(listBranches(EMPTY, EMPTY.with(1, 2))).containsExactly(3, 4);
  }

  private List<Integer> listBranches(ColumnSet path, ColumnSet... sets) {
    ColumnSet allowed = EMPTY.with(1, 2, 3, 4, 5).minus(path);
    return BranchPlanner.planBranches(
            new KernelSelector(new ScalarKernel()),
            new long[][] {Arrays.stream(sets).mapToLong(set -> set.words()[0]).toArray()},
            new PairRegion(path, allowed, EMPTY, RHS, PairRegion.UNLIMITED),
            allowed.toArray(),
            closures,
            new Implications(decidedItems, proxies),
            new SequentialCompute())
        .stream()
        .map(Branch::column)
        .toList();
  }
}
