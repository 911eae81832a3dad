package dev.keymine.testing.history.table;

import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * The tables of a run, and the workers that hold their shards. Every machine derives the same
 * catalog from the seed and the number of workers.
 */
public final class TableCatalog {
  private static final int[] ROW_COUNTS = {
    400, 3000, 20_000, 20_000, 100_000, 200_000, 500_000, 1_000_000
  };

  /** The tables that are in the catalog a second time, with a further shard. */
  private static final int[] NEXT_NIGHT_INDEXES = {1, 3, 4};

  private final long seed;
  private final List<String> workerIds;
  private final List<HistoryTable> tables = new ArrayList<>();

  /** By the index of each table with a late shard, that of the table without it. */
  private final Map<Integer, Integer> firstNightIndexes = new HashMap<>();

  /** A copy of a shard. {@code path} is relative to the worker's data root. */
  public record Location(String workerId, String path) {}

  public TableCatalog(long seed, List<String> workerIds) {
    if (workerIds.size() < 2) {
      throw new IllegalArgumentException("Replicas need at least two workers: " + workerIds);
    }
    this.seed = seed;
    this.workerIds = List.copyOf(workerIds);
    Random random = new Random(seed);
    for (int rowCount : ROW_COUNTS) {
      tables.add(
          new SeededTable(
              random.nextLong(), random.nextInt(3, 11), rowCount / SeededTable.BLOCK_ROWS));
    }
    for (int tableIndex : NEXT_NIGHT_INDEXES) {
      addNextNight(tableIndex, getSeededTable(tableIndex).createNextNight());
    }
    tables.add(new SkewedTable(seed, SkewedTable.Night.FIRST));
    addNextNight(tables.size() - 1, new SkewedTable(seed, SkewedTable.Night.APPENDED));
    tables.add(new SkewedTable(seed, SkewedTable.Night.REWRITTEN));
  }

  public static TableCatalog parseJson(JsonObject json) {
    return new TableCatalog(json.getLong("seed"), json.getStrings("workers"));
  }

  public JsonObject toJson() {
    return new JsonObject().set("seed", seed).set("workers", workerIds);
  }

  public long getSeed() {
    return seed;
  }

  public List<String> getWorkerIds() {
    return workerIds;
  }

  /** Returns the number of tables whose search ends. */
  public int getTableCount() {
    return tables.size();
  }

  /** Returns the index of the {@link SkewedTable} of {@code night} 0, 1 or 2. */
  public int getSkewedTableIndex(int night) {
    return tables.size() - SkewedTable.Night.values().length + night;
  }

  public int getFlagTableIndex() {
    return tables.size();
  }

  public HistoryTable getTable(int tableIndex) {
    return tableIndex == getFlagTableIndex() ? new FlagTable(seed) : tables.get(tableIndex);
  }

  public SeededTable getSeededTable(int tableIndex) {
    return (SeededTable) tables.get(tableIndex);
  }

  /** Returns the glob of the primary copies, or of both copies. */
  public String getGlob(int tableIndex, boolean replicated) {
    return getDirectory(tableIndex)
        + (isNextNight(tableIndex) ? "/*" : "/shard-*")
        + (replicated ? ".csv" : "-primary.csv");
  }

  /** Returns the primary copy and, if {@code replicated}, the replica on the next worker. */
  public List<Location> listLocations(int tableIndex, int shardIndex, boolean replicated) {
    List<String> copyNames = replicated ? List.of("primary", "replica") : List.of("primary");
    return IntStream.range(0, copyNames.size())
        .mapToObj(copyIndex ->
            new Location(
                workerIds.get(
                    (3 * getPlacementIndex(tableIndex) + shardIndex + copyIndex)
                        % workerIds.size()),
                getDirectory(tableIndex)
                    + (isLateShard(tableIndex, shardIndex) ? "/late-" : "/shard-")
                    + shardIndex
                    + "-"
                    + copyNames.get(copyIndex)
                    + ".csv"))
        .toList();
  }

  /** Writes the files of {@code workerId} below {@code dataRoot}. */
  public void writeShards(String workerId, Path dataRoot) throws IOException {
    for (int tableIndex = 0; tableIndex <= getFlagTableIndex(); tableIndex++) {
      HistoryTable table = getTable(tableIndex);
      Files.createDirectories(dataRoot.resolve(getDirectory(tableIndex)));
      for (int shardIndex = 0; shardIndex < table.getShardCount(); shardIndex++) {
        for (Location location : listLocations(tableIndex, shardIndex, true)) {
          if (location.workerId().equals(workerId)
              && (!isNextNight(tableIndex) || isLateShard(tableIndex, shardIndex))) {
            Path file = dataRoot.resolve(location.path());
            table.writeShard(shardIndex, file);
            // A source file that a real power cut truncates is lost through no fault of the
            // product.
            try (FileChannel channel = FileChannel.open(file)) {
              channel.force(true);
            }
          }
        }
      }
    }
  }

  private void addNextNight(int firstNightIndex, HistoryTable table) {
    firstNightIndexes.put(tables.size(), firstNightIndex);
    tables.add(table);
  }

  private String getDirectory(int tableIndex) {
    return "history-" + seed + "/table-" + getFirstNight(tableIndex);
  }

  /** Returns the index of the table whose files the given one has. */
  private int getFirstNight(int tableIndex) {
    return firstNightIndexes.getOrDefault(tableIndex, tableIndex);
  }

  /** A rewritten table has a directory of its own, but its files stay on their workers. */
  private int getPlacementIndex(int tableIndex) {
    return tableIndex == getSkewedTableIndex(2)
        ? getSkewedTableIndex(0)
        : getFirstNight(tableIndex);
  }

  private boolean isNextNight(int tableIndex) {
    return firstNightIndexes.containsKey(tableIndex);
  }

  private boolean isLateShard(int tableIndex, int shardIndex) {
    return isNextNight(tableIndex) && shardIndex == getTable(tableIndex).getShardCount() - 1;
  }
}
