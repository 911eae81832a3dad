package dev.keymine.engine.incremental.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.incremental.protocol.FindWitnessRows;
import dev.keymine.engine.shuffle.protocol.CodeSource;
import dev.keymine.engine.shuffle.protocol.Witnesses;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the rows of earlier witnesses in the job's snapshot, wherever they are now, and compares
 * them again.
 */
final class WitnessVerifier {
  /**
   * A worker may return this many times its even share of the rows, since few tables repeat whole
   * rows.
   */
  private static final int ROW_LIMIT_FACTOR = 4;

  private static final int MIN_ROW_LIMIT = 1 << 13;

  /** A worker's index of the digests of one witness. */
  private static final int WORKER_BYTES_PER_WITNESS = 4096;

  private WitnessVerifier() {}

  /**
   * Returns a witness for each of {@code group} whose two digests belong to two rows of the
   * snapshot.
   */
  static Baseline.WitnessGroup verifyWitnesses(
      ClusterSession session, int[] selectedColumns, Baseline.WitnessGroup group) {
    Witnesses previous = group.witnesses();
    int count =
        (int)
            Math.min(
                previous.size(), session.workers.getMinMemoryBytes() / WORKER_BYTES_PER_WITNESS);
    long[] digests =
        LongStream.concat(
                Arrays.stream(previous.firstDigests(), 0, count),
                Arrays.stream(previous.secondDigests(), 0, count))
            .distinct()
            .toArray();
    int rowLimit =
        Math.max(
            MIN_ROW_LIMIT,
            ROW_LIMIT_FACTOR
                * digests.length
                / session.table.holders.getShardIndexesByWorker().size());
    SetList rows = new SetList(selectedColumns.length);
    Map<Long, List<Integer>> rowsByDigest = new HashMap<>();
    for (FindWitnessRows.Reply reply :
        session.table.callShardHolders(shardIndexes ->
            new FindWitnessRows(
                session.tag,
                session.table.getEncoding().id(),
                shardIndexes,
                group.digestColumnIndexes(),
                digests,
                selectedColumns,
                rowLimit))) {
      for (int i = 0; i < reply.digests().length; i++) {
        rowsByDigest
            .computeIfAbsent(reply.digests()[i], _ -> new ArrayList<>())
            .add(rows.size() + i);
      }
      rows.addAll(reply.codes(), reply.digests().length);
    }
    IntStream.Builder firstRows = IntStream.builder();
    IntStream.Builder secondRows = IntStream.builder();
    for (int i = 0; i < count; i++) {
      List<Integer> first = rowsByDigest.get(previous.firstDigests()[i]);
      List<Integer> second = rowsByDigest.get(previous.secondDigests()[i]);
      if (first != null && second != null && !first.getFirst().equals(second.getLast())) {
        firstRows.add(first.getFirst());
        secondRows.add(second.getLast());
      }
    }
    Witnesses found =
        Witnesses.compareRows(
            selectRows(rows, selectedColumns, firstRows.build().toArray()),
            selectRows(rows, selectedColumns, secondRows.build().toArray()),
            selectedColumns,
            group.digestColumnIndexes(),
            session.options.nullsDistinct());
    List<int[]> classes = new ArrayList<>(List.of(new int[0]));
    Arrays.stream(selectedColumns).forEach(column -> classes.add(new int[] {column}));
    ColumnMapping mapping =
        new ColumnMapping(classes, new int[0], session.snapshot.schema().columns().size());
    return new Baseline.WitnessGroup(
        group.digestColumnIndexes(),
        new Witnesses(
            mapping.expandSets(found.agreeSets()), found.firstDigests(), found.secondDigests()));
  }

  private static CodeSource selectRows(SetList rows, int[] selectedColumns, int[] rowIndexes) {
    return CodeSource.gather(
        columnIndex -> rows.getWords()[Arrays.binarySearch(selectedColumns, columnIndex)],
        rowIndexes,
        rowIndexes.length);
  }
}
