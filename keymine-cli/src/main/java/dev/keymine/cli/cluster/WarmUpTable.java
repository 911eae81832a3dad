package dev.keymine.cli.cluster;

import dev.keymine.cli.generate.Distribution;
import dev.keymine.cli.generate.Mixing;
import dev.keymine.client.format.ParquetRows;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageTypeParser;
import org.jspecify.annotations.Nullable;

/**
 * The table of one job of {@link EngineWarmUp}. Every seed gives other columns, since compiled code
 * is discarded at a branch that it has not seen.
 */
final class WarmUpTable {
  private static final int MAX_SHARD_ROW_COUNT = 24_000;
  private static final int COLUMN_COUNT = 18;

  private final List<Column> columns;
  private final int shardRowCount;

  /** The current row: its number, and then the value id of each column. */
  private final long[] ids = new long[COLUMN_COUNT + 1];

  WarmUpTable(long seed) {
    Random random = new Random(Mixing.hash(seed, 0));
    columns = IntStream.range(0, COLUMN_COUNT).mapToObj(i -> Column.create(random, i)).toList();
    shardRowCount = random.nextInt(MAX_SHARD_ROW_COUNT / 8, MAX_SHARD_ROW_COUNT);
  }

  /** Writes the next shard. */
  void writeCsv(Path file) throws IOException {
    StringBuilder text = new StringBuilder("id");
    IntStream.range(0, COLUMN_COUNT).forEach(i -> text.append(",c").append(i));
    for (int row = 0; row < shardRowCount; row++) {
      advanceRow();
      text.append('\n').append(ids[0]);
      for (int i = 0; i < COLUMN_COUNT; i++) {
        columns.get(i).appendValue(ids[i + 1], text.append(','));
      }
    }
    Files.writeString(file, text.append('\n'));
  }

  /** Writes the next shard. */
  void writeParquet(Path file) throws IOException {
    String schema =
        IntStream.range(0, COLUMN_COUNT)
            .mapToObj(i ->
                (columns.get(i).isNumber()
                        ? "optional int64 c%d;"
                        : "optional binary c%d (STRING);")
                    .formatted(i))
            .collect(Collectors.joining("", "message row { required int64 id;", "}"));
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file));
        ParquetWriter<@Nullable Object[]> writer =
            ParquetRows.openWriter(output, MessageTypeParser.parseMessageType(schema))) {
      @Nullable Object[] values = new Object[ids.length];
      for (int row = 0; row < shardRowCount; row++) {
        advanceRow();
        values[0] = ids[0];
        for (int i = 0; i < COLUMN_COUNT; i++) {
          values[i + 1] = columns.get(i).createValue(ids[i + 1]);
        }
        writer.write(values);
      }
    }
  }

  private void advanceRow() {
    ids[0]++;
    for (int i = 0; i < COLUMN_COUNT; i++) {
      Column column = columns.get(i);
      ids[i + 1] =
          column.distribution().sampleId(Mixing.hash(i, ids[column.source()] / column.divisor()));
    }
  }

  /** A function of the value of column {@code source}, where column 0 is the row id. */
  private record Column(int source, int divisor, Distribution distribution, int format) {
    static Column create(Random random, int index) {
      return new Column(
          random.nextBoolean() ? 0 : random.nextInt(index + 1),
          random.nextBoolean() ? 1 : 4,
          Distribution.createZipf(2L << random.nextInt(18))
              .withNulls(random.nextInt(4) == 0 ? 0.7 : 0),
          random.nextInt(4));
    }

    boolean isNumber() {
      return format < 2;
    }

    @Nullable Object createValue(long id) {
      if (id == Distribution.NULL_ID) {
        return null;
      }
      StringBuilder text = new StringBuilder();
      appendValue(id, text);
      return isNumber() ? id : Binary.fromCharSequence(text);
    }

    void appendValue(long id, StringBuilder text) {
      if (id != Distribution.NULL_ID) {
        switch (format) {
          case 0 -> text.append(id);
          case 1 -> text.append("2020-").append(id).append(".5");
          case 2 -> text.append('K').append(Long.toString(id, Character.MAX_RADIX));
          default ->
              text.append("text ").append(Long.toString(Mixing.hash(0, id), Character.MAX_RADIX));
        }
      }
    }
  }
}
