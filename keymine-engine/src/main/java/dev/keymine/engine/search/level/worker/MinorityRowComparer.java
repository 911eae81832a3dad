package dev.keymine.engine.search.level.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.CompareMinorityRows;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.Comparison;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.Row;
import dev.keymine.engine.shuffle.worker.RowSelection;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.AgreeSetCollector;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.MaximalSetFilter;
import dev.keymine.lattice.SetList;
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
  void compareRows(RowSelection rows, int[] groups, long[] rhsCodes) {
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

  /** Most pairs repeat an agree set, so only the others get digests. */
  private void comparePairs(RowSelection rows, int[] positions, int[] minorityRows, int count) {
    long[][] sets =
        Witnesses.compareRows(
                CodeSource.gather(rows::readColumn, positions, count),
                gatherMinorityRows(minorityRows, count),
                columnIndexes,
                /* digestColumnIndexes= */ new int[0],
                request.groups().nullsDistinct())
            .agreeSets();
    SetList added = new SetList(sets.length);
    for (int i = 0; i < count; i++) {
      if (agreeSets.add(ColumnSet.read(sets, i).words())) {
        positions[added.size()] = positions[i];
        minorityRows[added.size()] = minorityRows[i];
        added.add(sets, i);
      }
    }
    int addedCount = added.size();
    Witnesses pairs = new Witnesses(added.toArrays(), new long[addedCount], new long[addedCount]);
    int[] digestIndexes = request.digestColumnIndexes();
    Witnesses.computeDigests(
        rows.gatherRows(positions, addedCount), digestIndexes, pairs.firstDigests());
    Witnesses.computeDigests(
        gatherMinorityRows(minorityRows, addedCount), digestIndexes, pairs.secondDigests());
    setCount.addAndGet(witnesses.addAll(pairs, _ -> true));
    memory.reserve((long) BYTES_PER_SET_WORD * sets.length * addedCount);
  }

  private CodeSource gatherMinorityRows(int[] minorityRows, int count) {
    return CodeSource.gather(column -> minorityRowCodes[column], minorityRows, count);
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
