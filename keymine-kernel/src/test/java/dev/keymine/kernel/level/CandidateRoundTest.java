package dev.keymine.kernel.level;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.testsupport.CountingMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares a reducer's round with a comparison of all pairs of its rows. */
class CandidateRoundTest {
  private static final int UNLIMITED = Integer.MAX_VALUE;

  @Test
  void reportsEveryViolatingPairOrAbandonsARefutedRhs() {
    int reportCount = 0;
    int abandonedCount = 0;
    try (ComputePool pool = new ComputePool(3)) {
      for (int seed = 0; seed < 300; seed++) {
        Case rows = new Case(new SplittableRandom(seed));
        int pairLimit = seed % 2 == 0 ? UNLIMITED : 3;
        CandidateResult reply = rows.runRound(pairLimit, pool.getShare("test", 1, false));
        Set<ColumnSet> reported = new HashSet<>();
        for (int i = 0; i < reply.reports()[0].length; i++) {
          reported.add(ColumnSet.read(reply.reports(), i));
        }
        List<Item> decided = new ArrayList<>(rows.candidates);
        for (int i = 0; i < reply.abandonedIndexes().length; i++) {
          Item item = decided.get(reply.abandonedIndexes()[i]);
          ColumnSet abandoned = ColumnSet.read(reply.abandonedRhs(), i);
          decided.set(
              reply.abandonedIndexes()[i], new Item(item.lhs(), item.rhs().minus(abandoned)));
          for (int bit : abandoned.toArray()) {
            assertThat(reported)
                .as("seed=%d", seed)
                .anyMatch(new Item(item.lhs(), rows.empty.with(bit))::isRefutedBy);
          }
        }
        assertThat(reported.containsAll(rows.listViolations(decided)))
            .as("complete, seed=%d", seed)
            .isTrue();
        assertThat(rows.listViolations(rows.candidates).containsAll(reported))
            .as("sound, seed=%d", seed)
            .isTrue();
        assertThat(pairLimit < UNLIMITED || decided.equals(rows.candidates))
            .as("nothing abandoned, seed=%d", seed)
            .isTrue();
        reportCount += reported.size();
        abandonedCount += reply.abandonedIndexes().length;
      }
    }
    assertThat(reportCount).isGreaterThan(1000);
    assertThat(abandonedCount).isGreaterThan(100);
  }

  /** Random records, of which some fields are compared only in their low bits. */
  private static final class Case {
    final ColumnSet empty;
    final List<Item> candidates = new ArrayList<>();

    private final int rowCount;
    private final int chunkRowCount;
    private final int[] codeBits;
    private final int[] widths;
    private final long[][] codes;
    private final ColumnSet route;
    private final ColumnSet distinctNullColumns;
    private final Set<ColumnSet> agreeSets = new HashSet<>();

    Case(SplittableRandom random) {
      int columnCount = random.nextInt(4) == 0 ? random.nextInt(60, 140) : random.nextInt(2, 12);
      rowCount = random.nextInt(2, 120);
      chunkRowCount = 1 << random.nextInt(6);
      empty = ColumnSet.empty(columnCount + 1);
      codeBits = random.ints(columnCount, 0, CodeSource.MAX_CODE_BITS + 1).toArray();
      widths =
          Arrays.stream(codeBits).map(bits -> Math.min(bits, 1 << random.nextInt(10))).toArray();
      codes = new long[columnCount][];
      for (int field = 0; field < columnCount; field++) {
        long[] values = random.longs(1 << random.nextInt(1, 8), 0, 1L << codeBits[field]).toArray();
        Arrays.fill(
            values,
            0,
            random.nextInt(values.length),
            random.nextBoolean() ? CodeSource.NULL_CODE : values[0]);
        codes[field] = random.ints(rowCount, 0, values.length).mapToLong(i -> values[i]).toArray();
      }
      route = empty.with(random.ints(random.nextInt(2), 1, columnCount + 1).toArray());
      distinctNullColumns =
          empty.with(
              random.ints(random.nextBoolean() ? 0 : columnCount, 1, columnCount + 1).toArray());
      for (int i = random.nextInt(1, 30); i > 0; i--) {
        ColumnSet lhs = route.with(random.ints(random.nextInt(1, 6), 1, columnCount + 1).toArray());
        candidates.add(
            new Item(
                lhs,
                empty
                    .with(random.ints(random.nextInt(1, 4), 0, columnCount + 1).toArray())
                    .minus(lhs)));
      }
      for (int second = 1; second < rowCount; second++) {
        for (int first = 0; first < second; first++) {
          agreeSets.add(compareRows(first, second));
        }
      }
    }

    private ColumnSet compareRows(int first, int second) {
      return empty.with(
          IntStream.rangeClosed(1, codes.length)
              .filter(bit -> {
                long modulus = 1L << widths[bit - 1];
                long code = codes[bit - 1][first] % modulus;
                return code == codes[bit - 1][second] % modulus
                    && (code != 0 || !distinctNullColumns.contains(bit));
              })
              .toArray());
    }

    Set<ColumnSet> listViolations(List<Item> items) {
      Set<ColumnSet> violations = new HashSet<>(agreeSets);
      violations.removeIf(set -> items.stream().noneMatch(item -> item.isRefutedBy(set)));
      return violations;
    }

    CandidateResult runRound(int pairLimit, Compute compute) {
      RecordLayout layout =
          RecordLayout.create(0, IntStream.range(0, codes.length).toArray(), codeBits);
      long[][] words = new long[layout.getWordCount() + 1][rowCount];
      layout.packCodes(CodeSource.of(rowCount, field -> codes[field]), words, 0);
      long[] records = new long[rowCount * layout.getWordCount() + 1];
      for (int i = 0; i < records.length - 1; i++) {
        records[i] = words[i % layout.getWordCount()][i / layout.getWordCount()];
      }
      CandidateTask task =
          new CandidateTask(
              Item.toBlock(empty.words().length, candidates),
              route,
              route,
              empty.with(IntStream.rangeClosed(1, codes.length).toArray()),
              widths,
              distinctNullColumns,
              chunkRowCount,
              candidates.stream().mapToInt(_ -> pairLimit).toArray(),
              UNLIMITED,
              new CandidateTask.AgreeSets(null));
      return CandidateRound.checkPartitions(
          task, layout, new long[][] {records}, UNLIMITED, new CountingMemory(1L << 30), compute);
    }
  }
}
