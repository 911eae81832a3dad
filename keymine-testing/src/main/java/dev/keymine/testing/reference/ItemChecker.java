package dev.keymine.testing.reference;

import dev.keymine.common.Futures;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * Checks items for validity and minimality on all rows of a CSV table of any size, exactly and in
 * bounded memory. One pass over the table writes each item's columns to a scratch file. Each check
 * then groups that file's rows by value, one hash range at a time.
 */
public final class ItemChecker {
  /** An upper bound on the heap that a map entry of two strings takes, beyond its characters. */
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private static final int NULL_LENGTH = -1;
  private static final int BUFFER_BYTES = 1 << 16;

  private final boolean nullsDistinct;
  private final long memoryBytes;
  private final int threadCount;

  /** The grouping tables of all threads together take about {@code memoryBytes} at most. */
  public ItemChecker(boolean nullsDistinct, long memoryBytes, int threadCount) {
    this.nullsDistinct = nullsDistinct;
    this.memoryBytes = memoryBytes;
    this.threadCount = threadCount;
  }

  /** Returns a checker that uses up to eight cores and half of the heap. */
  public static ItemChecker createForThisMachine(boolean nullsDistinct) {
    Runtime runtime = Runtime.getRuntime();
    return new ItemChecker(
        nullsDistinct, runtime.maxMemory() / 2, Math.min(8, runtime.availableProcessors()));
  }

  /** The rows of one table file, projected on an item's left-hand side and then its right. */
  private record Projection(Path file, long rowCount) {}

  /** Returns a message for each item that does not hold or is not minimal. */
  public List<String> checkItems(List<Item> items, List<Path> tableFiles, Path scratchDirectory)
      throws IOException {
    Path directory = Files.createTempDirectory(scratchDirectory, "keymine-check");
    try {
      if (tableFiles.size() > 1) {
        checkHeaders(tableFiles);
      }
      List<List<Projection>> projections =
          runAll(tableFiles, file -> projectFile(file, items, directory));
      List<Optional<String>> faults =
          runAll(
              IntStream.range(0, items.size()).boxed().toList(),
              index ->
                  checkItem(
                      items.get(index),
                      projections.stream().map(list -> list.get(index)).toList()));
      return faults.stream().flatMap(Optional::stream).toList();
    } finally {
      FileUtils.deleteDirectory(directory.toFile());
    }
  }

  private static void checkHeaders(List<Path> tableFiles) throws IOException {
    Set<List<@Nullable String>> headers = new HashSet<>();
    for (Path file : tableFiles) {
      try (ReferenceCsv csv = new ReferenceCsv(file)) {
        headers.add(csv.getHeader());
      }
      if (headers.size() > 1) {
        throw new IOException(
            "The header of " + file + " differs from that of " + tableFiles.getFirst());
      }
    }
  }

  private Optional<String> checkItem(Item item, List<Projection> projections) throws IOException {
    if (!holdsOnAllRows(item, -1, projections)) {
      return Optional.of(item + " does not hold");
    }
    for (int omitted = 0; omitted < item.lhs().size(); omitted++) {
      if (holdsOnAllRows(item, omitted, projections)) {
        return Optional.of(
            item + " is not minimal: it holds without column " + item.lhs().get(omitted));
      }
    }
    return Optional.empty();
  }

  /** Returns whether the item holds without its LHS column at {@code omitted}, or -1 for none. */
  private boolean holdsOnAllRows(Item item, int omitted, List<Projection> projections)
      throws IOException {
    long tableBytes = 1;
    for (Projection projection : projections) {
      tableBytes += Files.size(projection.file()) + projection.rowCount() * ENTRY_OVERHEAD_BYTES;
    }
    int rangeCount = Math.toIntExact(Math.ceilDiv(tableBytes * threadCount, memoryBytes));
    for (int range = 0; range < rangeCount; range++) {
      Map<String, Optional<String>> rhsByLhs = new HashMap<>();
      for (Projection projection : projections) {
        try (var input =
            new DataInputStream(
                new BufferedInputStream(Files.newInputStream(projection.file()), BUFFER_BYTES))) {
          for (long row = 0; row < projection.rowCount(); row++) {
            String lhs = readLhs(input, item.lhs().size(), omitted);
            Optional<String> rhs = item.isKey() ? Optional.empty() : readValue(input);
            if (lhs != null && selectRange(lhs, rangeCount) == range) {
              Optional<String> earlier = rhsByLhs.putIfAbsent(lhs, rhs);
              if (earlier != null
                  && (item.isKey() || !earlier.equals(rhs) || (nullsDistinct && rhs.isEmpty()))) {
                return false;
              }
            }
          }
        }
      }
    }
    return true;
  }

  private static int selectRange(String lhs, int rangeCount) {
    return (int) Math.unsignedMultiplyHigh(lhs.hashCode() * 0x9e3779b97f4a7c15L, rangeCount);
  }

  /** Returns an unambiguous text of the LHS values, or null if they equal no other row's. */
  private @Nullable String readLhs(DataInputStream input, int size, int omitted)
      throws IOException {
    StringBuilder text = new StringBuilder();
    boolean hasNull = false;
    for (int i = 0; i < size; i++) {
      Optional<String> value = readValue(input);
      if (i != omitted) {
        hasNull |= value.isEmpty();
        text.append(value.map(String::length).orElse(NULL_LENGTH))
            .append(':')
            .append(value.orElse(""));
      }
    }
    return hasNull && nullsDistinct ? null : text.toString();
  }

  private static Optional<String> readValue(DataInputStream input) throws IOException {
    int length = input.readInt();
    return length == NULL_LENGTH
        ? Optional.empty()
        : Optional.of(new String(input.readNBytes(length), StandardCharsets.ISO_8859_1));
  }

  private static void writeValue(@Nullable String value, DataOutputStream output)
      throws IOException {
    output.writeInt(value == null ? NULL_LENGTH : value.length());
    if (value != null) {
      output.write(value.getBytes(StandardCharsets.ISO_8859_1));
    }
  }

  private static List<Projection> projectFile(Path tableFile, List<Item> items, Path directory)
      throws IOException {
    List<Path> files = new ArrayList<>();
    List<DataOutputStream> outputs = new ArrayList<>();
    try (ReferenceCsv csv = new ReferenceCsv(tableFile)) {
      for (int i = 0; i < items.size(); i++) {
        files.add(Files.createTempFile(directory, "projection", ""));
        outputs.add(
            new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(files.getLast()), BUFFER_BYTES)));
      }
      long rowCount = 0;
      for (var row = csv.readRow(); row != null; row = csv.readRow()) {
        rowCount++;
        for (int i = 0; i < items.size(); i++) {
          Item item = items.get(i);
          for (int column : item.lhs()) {
            writeValue(row.get(column), outputs.get(i));
          }
          if (!item.isKey()) {
            writeValue(row.get(item.rhs()), outputs.get(i));
          }
        }
      }
      long finalRowCount = rowCount;
      return files.stream().map(file -> new Projection(file, finalRowCount)).toList();
    } finally {
      for (DataOutputStream output : outputs) {
        output.close();
      }
    }
  }

  private interface FileTask<T, R> {
    R run(T input) throws IOException;
  }

  private <T, R> List<R> runAll(List<T> inputs, FileTask<T, R> task) {
    return Futures.mapConcurrently(
        inputs,
        threadCount,
        input -> {
          try {
            return task.run(input);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
