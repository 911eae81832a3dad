package dev.keymine.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.kernel.region.PairRegion;
import org.junit.jupiter.api.Test;

class SearchPlannerTest {
  @Test
  void singleLevelsReachTheTargetAtTheColumnCount() {
    SearchPlanner planner = new SearchPlanner(1000, 5, PairRegion.UNLIMITED, 0, 0, 0);

    assertThat(planner.planBoundedPass(4, "").level()).isEqualTo(4);
    assertThat(planner.planBoundedPass(5, "").level()).isEqualTo(PairRegion.UNLIMITED);
  }

  @Test
  void mainPassResumesAfterTheLowLevelsEvenIfBandsCountNoWork() {
    SearchPlanner planner = new SearchPlanner(1000, 50, PairRegion.UNLIMITED, 1e10, 1e10, 0);
    SearchPlanner.Work work = SearchPlanner.Work.NONE.addMain(1e11).addBoundedPass(0);

    assertThat(planner.planPass(3, work, true).level()).isEqualTo(4);
    assertThat(planner.planPass(4, work, true).level()).isEqualTo(PairRegion.UNLIMITED);
    assertThat(planner.planPass(4, work.addMain(1e11), true).level()).isEqualTo(5);
  }
}
