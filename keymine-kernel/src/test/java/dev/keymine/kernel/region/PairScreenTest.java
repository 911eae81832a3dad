package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Screens random groups with the scalar and the vector kernel. */
class PairScreenTest {
  private final SearchKernel vector = KernelSelector.loadVectorKernel();

  @ParameterizedTest
  @ValueSource(ints = {7, 18, 70})
  void dropsOnlyPairsThatRefuteNothingNew(int columnCount) {
    int droppedCount = 0;
    int refutingCount = 0;
    for (int seed = 0; seed < 60; seed++) {
      RandomStream stream = new RandomStream(seed, columnCount, 70, 56);

      PairRegion region =
          PairRegion.createRoot(
              stream.drawSet(seed % 4 == 0 ? 20 : 3),
              stream.drawSet(1 + seed % 12),
              PairRegion.UNLIMITED);
      Map<Long, ColumnSet> agreeSets = new TreeMap<>();
      for (int i = 0; i < stream.rows.size(); i++) {
        for (int j = 0; j < i; j++) {
          agreeSets.put(
              (long) i << 32 | j, stream.computeAgreeSet(stream.rows.get(i), stream.rows.get(j)));
        }
      }
      List<ColumnSet> cover =
          agreeSets.values().stream().filter(_ -> stream.random.nextInt(4) == 0).toList();
      RoundTask task = stream.createTask(region, stream.empty, cover, 1, RoundLimits.DEFAULT);

      Set<Long> passing = screenRows(stream, task, new ScalarKernel());

      assertThat(screenRows(stream, task, vector)).isEqualTo(passing);
      for (Map.Entry<Long, ColumnSet> pair : agreeSets.entrySet()) {
        ColumnSet lhs = pair.getValue().intersect(region.allowed());
        if (!pair.getValue()
            .containsAll(SearchKernelTest.findUnrefuted(cover, lhs, region.rhs()))) {
          assertThat(passing.contains(pair.getKey())).as("seed %d, pair %s", seed, pair).isTrue();
          refutingCount++;
        }
      }
      droppedCount += agreeSets.size() - passing.size();
    }
    assertThat(refutingCount).isGreaterThan(100);
    assertThat(droppedCount).isGreaterThan(refutingCount);
  }

  private static Set<Long> screenRows(RandomStream stream, RoundTask task, SearchKernel kernel) {
    KernelSelector kernels = new KernelSelector(kernel);
    RowComparator comparator = new RowComparator(kernels, task, /* aligned= */ false);
    RecordArray records = new RecordArray(stream.packRecords(stream.rows), comparator, null);
    int size = stream.rows.size();
    GroupStack stack =
        new GroupStack(
            0, IntStream.range(0, size).map(i -> i * comparator.recordWordCount).toArray());
    Plan plan =
        new Plan(
            task.region(),
            ColumnOrder.of(task.region().allowed()),
            stream.empty,
            List.of(),
            stream.empty);
    PlanNode node = new PlanTree(comparator.setWordCount, 0).addNode(plan, null, 0, 0, 0);
    GroupScan scan = new GroupScan(comparator, size);
    var _ =
        scan.scanGroup(
            records, stack, new GroupStack.Group(node, 0, 0, 0, size, stream.empty, 0, 0));
    scan.compareRemainingRows();
    PairScreen screen =
        new ScreenPlanner(
                kernels,
                new SetIndex(kernels, task.agreeSets(), task.region().allowed()),
                task.closures())
            .planScreen(plan, records, scan.samplePairs(PairFilter.BATCH_SIZE));
    screen.computeSignatures(records.words, stack.rows, 0, scan.signatures);
    int end = Math.ceilDiv(size, Signatures.BLOCK_SIZE) * Signatures.BLOCK_SIZE;
    long[] pairs = new long[end * size];
    int count = kernel.screenPairs(screen, scan.signatures, 0, end, pairs);
    return new HashSet<>(Arrays.stream(pairs, 0, count).boxed().toList());
  }
}
