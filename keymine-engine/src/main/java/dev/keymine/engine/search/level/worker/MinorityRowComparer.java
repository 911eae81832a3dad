package dev.keymine.engine.search.level.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.CompareMinorityRows;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.Comparison;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.Row;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.AgreeSetCollector;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.MaximalSetFilter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** One execution of {@link CompareMinorityRows}. Thread-safe. */
final class MinorityRowComparer {
  private static final int BYTES_PER_SET_WORD = 128;

  private final CompareMinorityRows request;
  private final MemoryAccount memory;
  private final int[] columnIndexes;

  /** By group, the indexes of its minority rows. */
  private final int[][] minorityRowsByGroup;

  /** By table index, the code of each minority row. */
  private final long[][] minorityRowCodes;

  private final AgreeSetCollector agreeSets;
  private final Witnesses.Builder witnesses;
  private final AtomicInteger setCount = new AtomicInteger();

  MinorityRowComparer(CompareMinorityRows request, MemoryAccount memory) {
    this.request = request;
    this.memory = memory;
    columnIndexes = request.groups().columnIndexes();
    List<Row> minorityRows = request.minorityRows();
    minorityRowsByGroup = new int[request.groups().lhsValues().length][];
    Arrays.setAll(
        minorityRowsByGroup,
        group ->
            IntStream.range(0, minorityRows.size())
                .filter(i -> minorityRows.get(i).group() == group)
                .toArray());
    minorityRowCodes = new long[Arrays.stream(columnIndexes).max().orElseThrow() + 1][];
    IntStream.range(0, columnIndexes.length)
        .forEach(field ->
            minorityRowCodes[columnIndexes[field]] =
                minorityRows.stream().mapToLong(row -> row.codes()[field]).toArray());
    agreeSets = new AgreeSetCollector(request.coverRhs().words().length);
    witnesses = new Witnesses.Builder(request.coverRhs().words().length);
  }

  /** Compares each of {@code rows} with the minority rows of its group that have another RHS. */
  void compareRows(CodeSource rows, int[] groups, long[] rhsCodes) {
    long[] minorityRowRhs = minorityRowCodes[columnIndexes[request.groups().rhsBit() - 1]];
    int[] positions = new int[groups.length];
    int[] minorityRows = new int[groups.length];
    int count = 0;
    for (int i = 0; i < groups.length && setCount.get() <= request.setLimit(); i++) {
      for (int minorityRow : minorityRowsByGroup[groups[i]]) {
        if (count == positions.length) {
          comparePairs(rows, positions, minorityRows, count);
          count = 0;
        }
        positions[count] = i;
        minorityRows[count] = minorityRow;
        count += minorityRowRhs[minorityRow] == rhsCodes[i] ? 0 : 1;
      }
    }
    comparePairs(rows, positions, minorityRows, count);
  }

  private void comparePairs(CodeSource rows, int[] positions, int[] minorityRows, int count) {
    Witnesses pairs =
        Witnesses.compareRows(
            CodeSource.gather(rows::readColumn, positions, count),
            CodeSource.gather(column -> minorityRowCodes[column], minorityRows, count),
            columnIndexes,
            request.digestColumnIndexes(),
            request.groups().nullsDistinct());
    int addedCount = witnesses.addAll(pairs, agreeSets::add);
    setCount.addAndGet(addedCount);
    memory.reserve((long) BYTES_PER_SET_WORD * pairs.agreeSets().length * addedCount);
  }

  /** Returns the maximal sets, once no thread compares rows. */
  Comparison createReply(long rowCount, Compute compute) {
    Witnesses all = witnesses.build();
    long[][] maximalSets =
        MaximalSetFilter.retainMaximal(agreeSets.toArrays(), request.coverRhs(), compute);
    Set<ColumnSet> maximal = new HashSet<>();
    for (int i = 0; i < maximalSets[0].length; i++) {
      maximal.add(ColumnSet.read(maximalSets, i));
    }
    Witnesses.Builder kept = new Witnesses.Builder(maximalSets.length);
    kept.addAll(all, set -> maximal.contains(new ColumnSet(set)));
    return new Comparison(kept.build(), setCount.get() <= request.setLimit(), rowCount);
  }
}
