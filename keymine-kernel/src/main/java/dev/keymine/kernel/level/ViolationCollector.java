package dev.keymine.kernel.level;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.AgreeSetCollector;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the violating pairs of a round, within its limits. Thread-safe. */
abstract class ViolationCollector {
  final RecordLayout layout;
  final Witnesses.Builder witnesses;
  final AtomicInteger reportCount = new AtomicInteger();

  final Queue<CandidateResult.Difference> samples = new ConcurrentLinkedQueue<>();

  /** By candidate. */
  private final AtomicIntegerArray pairCounts;

  private final CandidateTask task;

  ViolationCollector(RecordLayout layout, CandidateTask task) {
    this.layout = layout;
    this.task = task;
    witnesses = new Witnesses.Builder(task.candidates().wordCount());
    pairCounts = new AtomicIntegerArray(task.candidates().size());
  }

  /** Reports the pair of records that violates {@code candidate}, and possibly others. */
  abstract void reportPair(
      int candidate, long[] records, int firstRow, int secondRow, long[] agreeSet);

  /** Returns {@link CandidateResult#reports}, once no thread adds any. */
  long[][] listReports() {
    return new long[1][0];
  }

  /** Returns whether a pair counts only for the first candidate that it violates. */
  boolean countsPairsOnce() {
    return true;
  }

  /** Counts a pair that violates {@code candidate}, and returns whether that reaches a limit. */
  final boolean countViolation(int candidate) {
    return pairCounts.incrementAndGet(candidate) >= task.pairLimits()[candidate]
        || reportCount.get() >= task.reportLimit();
  }

  final CandidateResult createResult(CandidateTree tree, long workCount) {
    ItemBlock candidates = task.candidates();
    IntStream.Builder indexes = IntStream.builder();
    SetList abandonedRhs = new SetList(candidates.wordCount());
    for (int i = 0; i < candidates.size(); i++) {
      ColumnSet abandoned = ColumnSet.read(candidates.rhs(), i).minus(tree.getOpenRhs(i));
      if (!abandoned.isEmpty()) {
        indexes.add(i);
        abandonedRhs.add(abandoned.words());
      }
    }
    return new CandidateResult(
        listReports(),
        List.copyOf(samples),
        witnesses.build(),
        indexes.build().toArray(),
        abandonedRhs.toArrays(),
        workCount);
  }

  /** For {@link CandidateTask.AgreeSets}. */
  static final class AgreeSets extends ViolationCollector {
    private final int @Nullable [] digestFields;
    private final AgreeSetCollector agreeSets;

    AgreeSets(RecordLayout layout, CandidateTask task, int @Nullable [] columnIndexes) {
      super(layout, task);
      digestFields =
          columnIndexes == null
              ? null
              : Arrays.stream(columnIndexes).map(layout::findField).toArray();
      agreeSets = new AgreeSetCollector(task.candidates().wordCount());
    }

    @Override
    void reportPair(int candidate, long[] records, int firstRow, int secondRow, long[] agreeSet) {
      if (agreeSets.add(agreeSet)) {
        reportCount.incrementAndGet();
        if (digestFields != null) {
          witnesses.addWitness(
              agreeSet,
              computeDigest(records, firstRow, digestFields),
              computeDigest(records, secondRow, digestFields));
        }
      }
    }

    @Override
    boolean countsPairsOnce() {
      return false;
    }

    @Override
    long[][] listReports() {
      return agreeSets.toArrays();
    }

    private long computeDigest(long[] records, int row, int[] fields) {
      return Arrays.stream(fields)
          .mapToLong(field -> layout.readField(records, row, field))
          .reduce(0, Witnesses::extendDigest);
    }
  }

  /** For {@link CandidateTask.RowKeys}. */
  static final class RowKeys extends ViolationCollector {
    private final List<ShuffleKey> keys;

    @GuardedBy("this")
    private final IdentityHashMap<long[], BitSet> rowsByPartition = new IdentityHashMap<>();

    RowKeys(RecordLayout layout, CandidateTask task, List<ShuffleKey> keys) {
      super(layout, task);
      this.keys = keys;
    }

    @Override
    synchronized void reportPair(
        int candidate, long[] records, int firstRow, int secondRow, long[] agreeSet) {
      BitSet rows = rowsByPartition.computeIfAbsent(records, _ -> new BitSet());
      // A pair of known rows counts too, since few rows can have a billion pairs.
      reportCount.addAndGet(rows.get(firstRow) || rows.get(secondRow) ? 1 : 2);
      rows.set(firstRow);
      rows.set(secondRow);
    }

    @Override
    synchronized long[][] listReports() {
      SetList values = new SetList(keys.size());
      rowsByPartition.forEach((records, marked) -> {
        int[] rows = marked.stream().toArray();
        CodeSource codes =
            CodeSource.of(
                rows.length, column -> readCodes(records, rows, layout.findField(column)));
        long[][] words = new long[keys.size()][rows.length];
        for (int k = 0; k < words.length; k++) {
          keys.get(k).computeKeys(codes, words[k], null);
        }
        values.addAll(words, rows.length);
      });
      return values.toArrays();
    }

    private long[] readCodes(long[] records, int[] rows, int field) {
      long[] codes = new long[rows.length];
      Arrays.setAll(codes, i -> layout.readField(records, rows[i], field));
      return codes;
    }
  }

  /** For {@link CandidateTask.Differences}. */
  static final class Differences extends ViolationCollector {
    private final CandidateTask.Differences report;
    private final int[] sentColumns;

    private final AtomicIntegerArray reportedCounts;

    Differences(RecordLayout layout, CandidateTask task, CandidateTask.Differences report) {
      super(layout, task);
      this.report = report;
      reportedCounts = new AtomicIntegerArray(report.items().size());
      sentColumns = task.sentColumns().toArray();
    }

    @Override
    void reportPair(int candidate, long[] records, int firstRow, int secondRow, long[] agreeSet) {
      // Pair 2^k stands for the pairs up to the next sample, which is right on average.
      int count = reportedCounts.incrementAndGet(candidate);
      if (Integer.bitCount(count) > 1) {
        return;
      }
      IntUnaryOperator findWidth =
          column -> {
            int field = Arrays.binarySearch(sentColumns, column);
            long difference =
                layout.readField(records, firstRow, field)
                    ^ layout.readField(records, secondRow, field);
            return difference == 0 ? 0 : Long.numberOfTrailingZeros(difference) + 1;
          };
      Item item = Item.read(report.items(), candidate);
      boolean equalRhs =
          !item.isKey() && Arrays.stream(item.rhs().toArray()).map(findWidth).sum() == 0;
      samples.add(
          new CandidateResult.Difference(
              candidate,
              Math.max(1, count * Math.log(2)),
              Arrays.stream(item.lhs().toArray()).map(findWidth).toArray(),
              equalRhs));
    }
  }
}
