package dev.keymine.engine.validation.count;

import dev.keymine.common.Compute;
import dev.keymine.common.Hashes;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.shuffle.worker.Exchange;
import dev.keymine.engine.validation.protocol.CountViolations;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Executes {@link CountViolations}. */
public final class ViolationCounter {
  /** Records are boxed, at some hundred bytes each, about this many at a time. */
  private static final int PARTITION_RECORD_COUNT = 1 << 10;

  private static final int MAX_PARTITION_COUNT = 1 << 14;

  private ViolationCounter() {}

  public static CountViolations.Reply countViolations(
      Exchange exchange, CountViolations request, Compute compute) {
    int partitionCount =
        Math.clamp(request.recordCount() / PARTITION_RECORD_COUNT, 1, MAX_PARTITION_COUNT);
    long[][] partitions =
        exchange.getPartitions(request.input(), request.recordCount(), partitionCount, compute);
    CountViolations.Reply[] replies = new CountViolations.Reply[partitions.length];
    compute.runAll(
        partitions.length,
        i -> {
          Collection<CountViolations.Group> groups = collectGroups(partitions[i], request);
          replies[i] =
              request.spread()
                  ? new CountViolations.Reply(0, 0, List.copyOf(groups))
                  : CountViolations.Reply.summarizeGroups(groups);
        });
    if (request.spread()) {
      return new CountViolations.Reply(
          0, 0, Arrays.stream(replies).flatMap(reply -> reply.groups().stream()).toList());
    }
    return Arrays.stream(replies).reduce(CountViolations.Reply::add).orElseThrow();
  }

  private static Collection<CountViolations.Group> collectGroups(
      long[] records, CountViolations request) {
    RecordLayout layout = request.input().layout();
    int wordCount = layout.getWordCount();
    // A frequent LHS value makes its partition large, so records are chained by a hash of all
    // codes.
    int[] nextRecords = new int[(records.length - 1) / wordCount];
    int[] firstRecords = new int[nextRecords.length / PARTITION_RECORD_COUNT + 1];
    Arrays.fill(firstRecords, -1);
    for (int record = 0; record < nextRecords.length; record++) {
      long hash = 0;
      for (int field = 1; field < layout.columnIndexes().length; field++) {
        hash = Hashes.mixBits(hash + layout.readField(records, record * wordCount, field));
      }
      int chain = Math.floorMod(hash, firstRecords.length);
      nextRecords[record] = firstRecords[chain];
      firstRecords[chain] = record;
    }
    Map<List<Long>, CountViolations.Group> groups = new HashMap<>();
    for (int firstRecord : firstRecords) {
      mergeChain(records, nextRecords, firstRecord, request, groups);
    }
    return groups.values();
  }

  private static void mergeChain(
      long[] records,
      int[] nextRecords,
      int firstRecord,
      CountViolations request,
      Map<List<Long>, CountViolations.Group> groups) {
    RecordLayout layout = request.input().layout();
    int codeCount = layout.columnIndexes().length - 1;
    Map<List<Long>, Long> rowCountsByCodes = new HashMap<>();
    for (int record = firstRecord; record >= 0; record = nextRecords[record]) {
      int start = record * layout.getWordCount();
      Long[] codes = new Long[codeCount];
      for (int i = 0; i < codeCount; i++) {
        codes[i] = layout.readField(records, start, i + 1);
      }
      rowCountsByCodes.merge(List.of(codes), layout.readField(records, start, 0), Long::sum);
    }
    boolean isKey = codeCount == request.lhsColumnCount();
    rowCountsByCodes.forEach((codes, rowCount) -> {
      List<Long> lhsCodes = List.copyOf(codes.subList(0, request.lhsColumnCount()));
      long rhsCode = isKey ? EncodedShard.NULL_CODE : codes.getLast();
      boolean rowsDiffer = isKey || (request.nullsDistinct() && rhsCode == EncodedShard.NULL_CODE);
      if (!request.nullsDistinct() || !lhsCodes.contains(EncodedShard.NULL_CODE)) {
        groups.merge(
            lhsCodes,
            new CountViolations.Group(
                lhsCodes, rowCount, rowsDiffer ? 1 : rowCount, rhsCode, rhsCode),
            CountViolations.Group::merge);
      }
    });
  }
}
