package dev.keymine.cli.generate;

import dev.keymine.common.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** Writes a shard as CSV with a header. Chunks are formatted in parallel and written in order. */
final class CsvShardWriter {
  private static final int CHUNK_ROW_COUNT = 2048;
  private static final int CHUNK_CAPACITY_BYTES = 1 << 20;

  private CsvShardWriter() {}

  static void writeShard(GeneratedTable table, int shardIndex, Path file, int threadCount)
      throws IOException {
    long rowCount = table.getRowCount(shardIndex);
    Deque<Future<AsciiBuffer>> pendingChunks = new ArrayDeque<>();
    try (OutputStream output = Files.newOutputStream(file);
        ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      String header =
          table.getColumns().stream()
              .map(GeneratedColumn::name)
              .collect(Collectors.joining(",", "", "\n"));
      output.write(header.getBytes(StandardCharsets.UTF_8));
      for (long row = 0; row < rowCount; row += CHUNK_ROW_COUNT) {
        long startRow = row;
        long endRow = Math.min(rowCount, row + CHUNK_ROW_COUNT);
        AsciiBuffer buffer =
            pendingChunks.size() <= 2 * threadCount
                ? new AsciiBuffer(CHUNK_CAPACITY_BYTES)
                : writeChunk(pendingChunks.removeFirst(), output);
        pendingChunks.addLast(
            executor.submit(
                () -> table.writeRows(shardIndex, startRow, endRow, new CsvRowSink(buffer)),
                buffer));
      }
      for (Future<AsciiBuffer> chunk : pendingChunks) {
        writeChunk(chunk, output);
      }
    }
  }

  /** Writes the chunk, and returns its emptied buffer for reuse. */
  private static AsciiBuffer writeChunk(Future<AsciiBuffer> chunk, OutputStream output)
      throws IOException {
    AsciiBuffer buffer = Futures.await(chunk);
    output.write(buffer.getBytes(), 0, buffer.getLength());
    buffer.truncate(0);
    return buffer;
  }
}
