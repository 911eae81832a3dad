package dev.keymine.engine.encoding.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DeleteFile;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardContentTest {
  @Test
  void distinguishesStoredShardsWhoseChecksumsOmitTheKeyColumns() {
    assertThat(computeRowsId("xxh128:01-07", "a"))
        .isNotEqualTo(computeRowsId("xxh128:01-07", "b"))
        .isEqualTo(computeRowsId("xxh128:01-07", "a"));
  }

  @Test
  void distinguishesANullDefaultFromTheTextNull() {
    assertThat(computeSchemaKey(null)).isNotEqualTo(computeSchemaKey("null"));
  }

  private static String computeSchemaKey(String defaultText) {
    return ShardContent.computeSchemaKey(
        TableSchema.ofFields(
            List.of(
                TableColumn.ofField(
                    "a", DataType.TEXT, new StoredField(1, List.of(), defaultText)))));
  }

  private static String computeRowsId(String checksum, String keyName) {
    FileReference file = new FileReference("t/file", 10, "1");
    DeleteFile delete =
        new DeleteFile(
            DeleteFile.Kind.EQUALITY,
            file,
            0,
            "",
            List.of(new TableColumn(keyName, DataType.INT64, null)));
    return ShardContent.computeRowsId(
        new Shard(
            "s",
            List.of(),
            10,
            checksum,
            5,
            new ShardFile(file, 0, Long.MAX_VALUE, List.of(), List.of(delete), null)));
  }
}
