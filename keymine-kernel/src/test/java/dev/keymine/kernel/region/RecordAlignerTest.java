package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.kernel.region.GroupStack.Group;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway") // A copy reads neither the node nor the constants of a group.
class RecordAlignerTest {
  private static final SearchKernel KERNEL = KernelSelector.loadVectorKernel();

  @Test
  void copiesEachCodeAndKnowsItsRowInThePartition() {
    for (int seed = 0; seed < 200; seed++) {
      RandomStream stream = new RandomStream(seed, 1 + seed % 100, 150, 56);
      int size = stream.rows.size();
      int wordCount = stream.layout.getWordCount();
      int newEnd = seed % size * wordCount;
      GroupStack stack = listRowsInReverse(stream);

      Group group =
          createAligner(stream)
              .copyGroup(
                  KERNEL,
                  stream.packRecords(stream.rows),
                  stack,
                  new Group(null, 0, 1, 0, size, null, 0, newEnd, 0));

      RecordArray copy = Objects.requireNonNull(stack.getCopy());
      int[] sourceRows = new int[group.getSize()];
      long[] code = new long[1];
      for (int i = 0; i < sourceRows.length; i++) {
        int row = stack.rows[group.start() + i];
        long pair = copy.findPartitionRows((long) row << 32 | row);
        sourceRows[i] = (int) pair;
        assertThat(pair >>> 32).isEqualTo(sourceRows[i]);
        assertThat(row < group.newEnd()).as("whether it is new").isEqualTo(sourceRows[i] < newEnd);
        for (int column = 1; column <= stream.columnCount; column++) {
          copy.readCodes(stack.rows, group.start() + i, 1, column, code);
          assertThat(code[0]).isEqualTo(stream.rows.get(sourceRows[i] / wordCount)[column]);
        }
      }
      assertThat(sourceRows).containsExactlyInAnyOrder(listRowsInReverse(stream).rows);
    }
  }

  @Test
  void keepsACopyThatAnotherThreadHasTakenOver() {
    RandomStream stream = new RandomStream(1, 10, 150, 56);
    long[] records = stream.packRecords(stream.rows);
    RecordAligner aligner = createAligner(stream);
    Group whole = new Group(null, 0, 4, 0, stream.rows.size(), null, 0, 0, 0);
    GroupStack stack = listRowsInReverse(stream);
    stack.push(aligner.copyGroup(KERNEL, records, stack, whole));
    GroupStack other = Objects.requireNonNull(stack.splitOffHalf(1, Integer.MAX_VALUE));
    long[] expected = stack.getCopy().words.clone();

    var _ = aligner.copyGroup(KERNEL, new long[records.length], listRowsInReverse(stream), whole);

    var _ = other.pop();
    assertThat(other.getCopy().words).isEqualTo(expected);
  }

  private static GroupStack listRowsInReverse(RandomStream stream) {
    int size = stream.rows.size();
    return new GroupStack(
        0,
        IntStream.rangeClosed(1, size)
            .map(i -> (size - i) * stream.layout.getWordCount())
            .toArray());
  }

  private static RecordAligner createAligner(RandomStream stream) {
    PairRegion region =
        PairRegion.createRoot(stream.sentColumns, stream.sentColumns, PairRegion.UNLIMITED);
    RoundTask task = stream.createTask(region, stream.empty, List.of(), 1, RoundLimits.DEFAULT);
    RowComparator comparator =
        new RowComparator(new KernelSelector(new ScalarKernel()), task, /* aligned= */ true);
    return new RecordAligner(stream.layout, comparator, stream.rows.size());
  }
}
