package dev.keymine.testing;

import static dev.keymine.testing.EngineScenario.chooseElement;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.storage.spi.ShardLocation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table in CSV files on the workers of a test, which changes at random from night to night. */
final class ChangingTable {
  private final SplittableRandom random;
  private final Path directory;
  private final int workerCount;
  private final int copyCount;

  /** The rows that the table has not had yet. They follow the same rules as its first rows. */
  private final Deque<List<String>> unusedRows;

  private final List<ShardFile> files = new ArrayList<>();
  private int columnCount;
  private int createdFileCount;

  private record ShardFile(String name, int workerIndex, List<List<String>> rows) {}

  enum Change {
    APPEND_FILE,
    /** A new file with a copy of an old row, in which up to two values differ. */
    APPEND_NEAR_DUPLICATE,
    COPY_FILE,
    MOVE_FILE,
    DELETE_FILE,
    DELETE_ROWS,
    /** Two rows exchange a value, and the file keeps its size and modification time. */
    EXCHANGE_VALUES,
    ADD_COLUMN
  }

  ChangingTable(SplittableRandom random, Path directory, int workerCount, RandomTable source)
      throws IOException {
    this.random = random;
    this.directory = directory;
    this.workerCount = workerCount;
    copyCount = random.nextInt(1, Math.min(2, workerCount) + 1);
    columnCount = source.columnCount();
    List<List<String>> rows = new ArrayList<>(source.rows());
    Collections.shuffle(rows, random);
    unusedRows = new ArrayDeque<>(rows);
    int fileCount = random.nextInt(1, 7);
    for (int i = 0; i < fileCount; i++) {
      addFile(takeRows(1 + rows.size() * 3 / 4 / fileCount));
    }
  }

  RandomTable getTable() {
    return new RandomTable(
        columnCount, files.stream().flatMap(file -> file.rows.stream()).toList());
  }

  List<SnapshotDefinition.ManifestShard> listShards() {
    return files.stream()
        .map(file -> new SnapshotDefinition.ManifestShard(file.name, listLocations(file)))
        .toList();
  }

  void applyChange(Change change) throws IOException {
    int fileIndex = random.nextInt(files.size());
    ShardFile file = files.get(fileIndex);
    switch (change) {
      case APPEND_FILE ->
          addFile(takeRows(chooseElement(random, 0, 1, 3, 1 + unusedRows.size() / 4)));
      case APPEND_NEAR_DUPLICATE -> addFile(createNearDuplicates());
      case COPY_FILE -> addFile(file.rows);
      case MOVE_FILE -> addFile(files.remove(fileIndex).rows);
      case DELETE_FILE -> {
        if (files.size() > 1) {
          files.remove(fileIndex);
        }
      }
      case DELETE_ROWS -> {
        int rowsPerDeletion = chooseElement(random, 2, 10, 50);
        file.rows.removeIf(_ -> random.nextInt(rowsPerDeletion) == 0);
        writeFile(file);
      }
      case EXCHANGE_VALUES -> exchangeValues(file);
      case ADD_COLUMN -> addColumn();
    }
  }

  private List<List<String>> takeRows(int count) {
    return Stream.generate(unusedRows::remove).limit(Math.min(count, unusedRows.size())).toList();
  }

  private List<List<String>> createNearDuplicates() {
    List<List<String>> rows = getTable().rows();
    if (rows.isEmpty()) {
      return rows;
    }
    List<String> copy = new ArrayList<>(rows.get(random.nextInt(rows.size())));
    for (int changeCount = random.nextInt(3); changeCount > 0; changeCount--) {
      int column = random.nextInt(columnCount);
      copy.set(
          column,
          random.nextBoolean()
              ? "new" + createdFileCount
              : rows.get(random.nextInt(rows.size())).get(column));
    }
    return List.of(copy);
  }

  private void exchangeValues(ShardFile file) throws IOException {
    for (int i = 0; i < 3 && !file.rows.isEmpty(); i++) {
      List<String> first = file.rows.get(random.nextInt(file.rows.size()));
      List<String> second = file.rows.get(random.nextInt(file.rows.size()));
      int column = random.nextInt(columnCount);
      first.set(column, second.set(column, first.get(column)));
    }
    writeFile(file);
  }

  private void addColumn() throws IOException {
    columnCount++;
    List<List<String>> extended = unusedRows.stream().<List<String>>map(ArrayList::new).toList();
    unusedRows.clear();
    unusedRows.addAll(extended);
    unusedRows.forEach(row -> row.add("v" + random.nextInt(3)));
    for (ShardFile file : files) {
      file.rows.forEach(row -> row.add("v" + random.nextInt(3)));
      writeFile(file);
    }
  }

  /**
   * Rewrites all files but the largest as one, in another order and on any worker, with some rows
   * deleted, updated and repeated.
   */
  void compactFiles() throws IOException {
    files.sort(Comparator.comparingInt(file -> -file.rows.size()));
    List<List<String>> rows = new ArrayList<>(takeRows(2));
    rows.addAll(createNearDuplicates());
    while (files.size() > 1) {
      rows.addAll(files.removeLast().rows);
    }
    Collections.shuffle(rows, random);
    rows.subList(0, Math.min(rows.size() - 1, random.nextInt(4))).clear();
    rows.add(rows.getFirst());
    addFile(rows);
  }

  void removeFile(List<List<String>> rows) {
    files.removeIf(file -> file.rows.equals(rows));
  }

  void addFile(List<List<String>> rows) throws IOException {
    ShardFile file =
        new ShardFile(
            "file-" + createdFileCount++,
            random.nextInt(workerCount),
            rows.stream().<List<String>>map(ArrayList::new).collect(Collectors.toList()));
    files.add(random.nextInt(files.size() + 1), file);
    writeFile(file);
  }

  /** Every version of a file has the same modification time. */
  private void writeFile(ShardFile file) throws IOException {
    ShardTexts texts =
        new ShardTexts(
            IntStream.range(0, columnCount).mapToObj(RandomTable::getColumnName).toList(), 1);
    file.rows.forEach(row -> texts.addRow(0, row));
    byte[] content =
        Files.readAllBytes(texts.writeFiles(directory, StandardCharsets.UTF_8).getFirst());
    for (ShardLocation location : listLocations(file)) {
      Files.setLastModifiedTime(
          Files.write(Path.of(location.path()), content), FileTime.fromMillis(1_000_000_000_000L));
    }
  }

  private List<ShardLocation> listLocations(ShardFile file) {
    return IntStream.range(0, copyCount)
        .mapToObj(copy -> FaultyCluster.getWorkerId((file.workerIndex + copy) % workerCount))
        .map(workerId ->
            new ShardLocation(
                workerId, directory.resolve(workerId + "-" + file.name + ".csv").toString()))
        .toList();
  }
}
