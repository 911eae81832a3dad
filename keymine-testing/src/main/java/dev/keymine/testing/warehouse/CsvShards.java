package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.CsvBuffer;
import dev.keymine.testing.warehouse.values.Formats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Writes shards as CSV. All threads format and write chunks of the same file. */
final class CsvShards {
  private static final int UNITS_PER_CHUNK = 256;
  private static final ThreadLocal<CsvBuffer> BUFFERS = ThreadLocal.withInitial(CsvBuffer::new);

  private final int threadCount;
  private final Deque<CompletableFuture<Void>> pendingChunks = new ArrayDeque<>();

  CsvShards(int threadCount) {
    this.threadCount = threadCount;
  }

  void writeFiles(List<ShardFile> files) throws IOException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (ShardFile file : files) {
        submitFile(executor, file);
      }
      pendingChunks.forEach(CompletableFuture::join);
    }
  }

  /**
   * The executor starts chunks in order, so a chunk waits only for chunks that are already running.
   */
  private void submitFile(ExecutorService executor, ShardFile file) throws IOException {
    byte[] header = Formats.encodeText(file.table().getSchema().formatHeader());
    Files.write(file.path(), header);
    CompletableFuture<Long> previousEndOffset =
        CompletableFuture.completedFuture((long) header.length);
    long unitCount = file.countUnits();
    for (long unitIndex = 0; unitIndex < unitCount; unitIndex += UNITS_PER_CHUNK) {
      long startUnit = unitIndex;
      long endUnit = Math.min(unitCount, unitIndex + UNITS_PER_CHUNK);
      CompletableFuture<Long> startOffset = previousEndOffset;
      CompletableFuture<Long> endOffset = new CompletableFuture<>();
      pendingChunks.add(
          CompletableFuture.runAsync(
              () -> {
                try {
                  ByteBuffer chunk = formatChunk(file, startUnit, endUnit);
                  endOffset.complete(startOffset.join() + chunk.remaining());
                  writeChunk(file.path(), chunk, startOffset.join());
                } catch (RuntimeException | Error failure) {
                  endOffset.completeExceptionally(failure);
                  throw failure;
                }
              },
              executor));
      previousEndOffset = endOffset;
      if (pendingChunks.size() > 4 * threadCount) {
        pendingChunks.remove().join();
      }
    }
  }

  private static ByteBuffer formatChunk(ShardFile file, long startUnit, long endUnit) {
    CsvBuffer buffer = BUFFERS.get();
    buffer.clear();
    file.visitRows(startUnit, endUnit, new RowEncoder(file.table().getSchema(), buffer)::appendRow);
    return buffer.toByteBuffer();
  }

  private static void writeChunk(Path path, ByteBuffer chunk, long offset) {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      while (chunk.hasRemaining()) {
        channel.write(chunk, offset + chunk.position());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "Cannot write %s at offset=%d".formatted(path, offset), failure);
    }
  }
}
