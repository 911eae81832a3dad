package dev.keymine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DeleteFile;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.testsupport.SmallHeap;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

/**
 * Opens as many shards at once as a snapshot does, in a JVM whose heap holds only a few readers.
 */
class ReaderMemoryTest {
  private static final int SHARD_COUNT = 16;

  @TempDir Path directory;

  @Test
  void readsXzFilesWithLargeDictionaries() throws Exception {
    LZMA2Options options = new LZMA2Options(0);
    options.setDictSize(16 << 20);
    try (OutputStream output =
        new XZOutputStream(Files.newOutputStream(directory.resolve("data")), options)) {
      output.write(("x".repeat(1000) + "\n").repeat(100).getBytes(StandardCharsets.UTF_8));
    }
    assertThat(runScans("xz")).endsWith("rowCount=1600");
  }

  @Test
  void readsShardsWithLargeEqualityDeletes() throws Exception {
    TestTables.writeParquet(directory.resolve("data"), "SELECT range id FROM range(-2, 2)", "");
    for (int i = 0; i < SHARD_COUNT; i++) {
      TestTables.writeParquet(
          directory.resolve("deletes-" + i), "SELECT range id FROM range(130000)", "");
    }
    assertThat(runScans("deletes")).endsWith("rowCount=32");
  }

  private String runScans(String kind) throws Exception {
    return SmallHeap.runMain(directory, "128m", Scans.class, directory.toString(), kind);
  }

  static final class Scans {
    private Scans() {}

    @SuppressWarnings("SystemOut")
    static void main(String[] arguments) {
      Path directory = Path.of(arguments[0]);
      Storage storage = new Storage(DirectoryDataRoot.createConfined(directory), directory, null);
      boolean isXz = arguments[1].equals("xz");
      List<TableColumn> columns =
          List.of(
              TableColumn.ofField(
                  "id",
                  isXz ? DataType.TEXT : DataType.INT64,
                  new StoredField(1, List.of(List.of("id")), null)));
      TableSchema schema =
          isXz
              ? new TableSchema(columns, new CsvDialect(",", false, 0, ""))
              : TableSchema.ofParquet(columns);
      CountDownLatch openedShards = new CountDownLatch(SHARD_COUNT);
      AtomicLong rowCount = new AtomicLong();
      Futures.runForEach(
          IntStream.range(0, SHARD_COUNT).boxed().toList(),
          SHARD_COUNT,
          index -> {
            List<DeleteFile> deletes =
                isXz
                    ? List.of()
                    : List.of(
                        new DeleteFile(
                            DeleteFile.Kind.EQUALITY,
                            storage.getFile("deletes-" + index),
                            0,
                            "",
                            columns));
            ShardFile file =
                new ShardFile(storage.getFile("data"), 0, Long.MAX_VALUE, List.of(), deletes, null);
            ShardReader reader = ShardReaders.openShard(storage, file, schema, SplitSizing.DEFAULT);
            openedShards.countDown();
            try {
              // Keeps the reader open while the others open theirs, unless they have to wait.
              var _ = openedShards.await(500, TimeUnit.MILLISECONDS);
            } catch (InterruptedException e) {
              throw KeymineException.from(e);
            }
            rowCount.addAndGet(TestTables.readRows(reader, schema).size());
          });
      System.out.println("rowCount=" + rowCount);
    }
  }
}
