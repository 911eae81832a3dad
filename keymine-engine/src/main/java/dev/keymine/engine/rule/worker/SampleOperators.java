package dev.keymine.engine.rule.worker;

import dev.keymine.common.Hashes;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.rule.protocol.SampleGroups;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.worker.LongIndex;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.rpc.RequestRouter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The worker's side of the sample that proposes rules. */
public record SampleOperators(WorkerContext context, ShuffleOperators shuffles) {
  public void registerHandlers(RequestRouter router) {
    router.register(SampleGroups.class, this::sampleGroups);
    router.register(SampleGroups.CountValues.class, this::countValues);
  }

  private List<SampleGroups.Rows> sampleGroups(SampleGroups request) {
    List<Chunk> chunks =
        shuffles.listChunks(request.tag(), request.encodingId(), request.shardIndexes());
    long[] firstRows = Chunk.listFirstRows(chunks);
    Map<Integer, Long> seeds = new HashMap<>();
    for (int i = 0; i < request.seeds().length; i++) {
      seeds.put(request.shardIndexes()[i], request.seeds()[i]);
    }
    List<LongIndex> indexes =
        request.values().stream().map(values -> new LongIndex(values.codes())).toList();
    SampleGroups.Rows[] samples = new SampleGroups.Rows[chunks.size()];
    context
        .getCompute(request.tag())
        .runAll(
            chunks.size(),
            i -> {
              long seed = Objects.requireNonNull(seeds.get(chunks.get(i).splitId()));
              samples[i] = sampleChunk(request, indexes, chunks.get(i), seed + firstRows[i]);
            });
    return Arrays.stream(samples).filter(rows -> rows.draws().length > 0).toList();
  }

  private static SampleGroups.Rows sampleChunk(
      SampleGroups request, List<LongIndex> indexes, Chunk chunk, long firstSeed) {
    boolean[] selected = new boolean[chunk.getRowCount()];
    long[] codes = new long[indexes.isEmpty() ? 0 : selected.length];
    for (int i = 0; i < indexes.size(); i++) {
      SampleGroups.Values values = request.values().get(i);
      readFoldedCodes(chunk, values.columnIndexes(), codes);
      selectValues(codes, indexes.get(i), values.rates(), firstSeed, selected);
    }
    int[] rows = listRows(selected, request.rate(), firstSeed);
    long[][] gathered = new long[request.columnIndexes().length][rows.length];
    for (int i = 0; i < gathered.length && rows.length > 0; i++) {
      chunk
          .shard()
          .gatherCodes(
              chunk.chunkIndex(), request.columnIndexes()[i], rows, rows.length, gathered[i]);
    }
    double[] draws = new double[rows.length];
    Arrays.setAll(draws, i -> computeDraw(firstSeed + rows[i]));
    return new SampleGroups.Rows(draws, gathered);
  }

  private static void readFoldedCodes(Chunk chunk, int[] columnIndexes, long[] codes) {
    chunk.shard().readCodes(chunk.chunkIndex(), columnIndexes[0], codes);
    long[] nextCodes = new long[columnIndexes.length > 1 ? codes.length : 0];
    for (int i = 1; i < columnIndexes.length; i++) {
      chunk.shard().readCodes(chunk.chunkIndex(), columnIndexes[i], nextCodes);
      for (int row = 0; row < codes.length; row++) {
        codes[row] = SampleGroups.Values.appendCode(codes[row], nextCodes[row]);
      }
    }
  }

  private static void selectValues(
      long[] codes, LongIndex index, double[] rates, long firstSeed, boolean[] selected) {
    for (int row = 0; row < selected.length; row++) {
      int position = index.find(codes[row]);
      if (position >= 0 && computeDraw(firstSeed + row) < rates[position]) {
        selected[row] = true;
      }
    }
  }

  /** Returns the {@code selected} rows, and those whose draw is below {@code rate}. */
  private static int[] listRows(boolean[] selected, double rate, long firstSeed) {
    int[] rows = new int[selected.length];
    int count = 0;
    for (int row = 0; row < selected.length; row++) {
      if (selected[row] || computeDraw(firstSeed + row) < rate) {
        rows[count++] = row;
      }
    }
    return Arrays.copyOf(rows, count);
  }

  private static double computeDraw(long seed) {
    return (Hashes.mixBits(seed) >>> 11) * 0x1p-53;
  }

  private int[][] countValues(SampleGroups.CountValues request) {
    List<Chunk> chunks =
        shuffles.listChunks(request.tag(), request.encodingId(), request.shardIndexes());
    List<LongIndex> indexes = Arrays.stream(request.codes()).map(LongIndex::new).toList();
    List<AtomicLongArray> totals =
        Arrays.stream(request.codes()).map(codes -> new AtomicLongArray(codes.length)).toList();
    context
        .getCompute(request.tag())
        .runAll(
            chunks.size(),
            chunkIndex -> {
              Chunk chunk = chunks.get(chunkIndex);
              long[] codes = new long[chunk.getRowCount()];
              for (int i = 0; i < indexes.size(); i++) {
                chunk.shard().readCodes(chunk.chunkIndex(), request.columnIndexes()[i], codes);
                addCounts(codes, indexes.get(i), totals.get(i));
              }
            });
    return totals.stream()
        .map(counts ->
            IntStream.range(0, counts.length())
                .filter(i -> counts.get(i) > 0)
                .flatMap(i -> IntStream.of(i, Math.clamp(counts.get(i), 0, Integer.MAX_VALUE)))
                .toArray())
        .toArray(int[][]::new);
  }

  private static void addCounts(long[] codes, LongIndex index, AtomicLongArray totals) {
    // Element 0 counts the codes that are not in the index.
    int[] counts = new int[totals.length() + 1];
    for (long code : codes) {
      counts[index.find(code) + 1]++;
    }
    for (int i = 0; i < totals.length(); i++) {
      if (counts[i + 1] > 0) {
        totals.addAndGet(i, counts[i + 1]);
      }
    }
  }
}
