package dev.keymine.storage.lake;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keymine.storage.ShardChecksums;
import dev.keymine.storage.Storage;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DeleteFile;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shards with different rows must differ in their checksums and in their content ids. */
class ShardIdentityTest {
  private static final TableColumn A = createColumn("a", 1);
  private static final TableColumn B = createColumn("b", 2);
  private static final TableSchema SCHEMA = TableSchema.ofFields(List.of(A, B));

  @TempDir Path directory;

  @Test
  void distinguishesAllDeletesAndPartitionValuesOfOneFile() throws SQLException {
    FileReference rows = writeFile("rows", "('7', '1'), ('8', '2'), ('3', '7'), ('4', '8')");
    FileReference seven = writeFile("seven", "('7', '7')");
    FileReference eight = writeFile("eight", "('8', '8')");
    List<ShardFile> shards = new ArrayList<>();
    for (List<DeleteFile> deletes :
        List.of(
            List.<DeleteFile>of(),
            List.of(createDelete(seven, A)),
            List.of(createDelete(seven, B)),
            List.of(createDelete(seven, A), createDelete(eight, B)),
            List.of(createDelete(eight, A), createDelete(seven, B)))) {
      for (List<ShardFile.Constant> constants :
          List.of(
              List.<ShardFile.Constant>of(),
              List.of(new ShardFile.Constant("#1", "null")),
              List.of(new ShardFile.Constant("#2", "null")),
              List.of(new ShardFile.Constant("#1", null)))) {
        shards.add(new ShardFile(rows, 0, Long.MAX_VALUE, constants, deletes, null));
      }
    }
    assertThat(shards.stream().map(this::computeChecksum)).hasSize(20).doesNotHaveDuplicates();
    assertThat(shards.stream().map(ShardFile::computeContentId)).doesNotHaveDuplicates();
  }

  @Test
  void matchesTheChecksumThatAnEarlierReleaseStored() throws SQLException {
    FileReference rows = writeFile("rows", "('7', '1'), ('8', '2')");
    List<ShardFile.Constant> constants = List.of(new ShardFile.Constant("#2", "x"));
    List<DeleteFile> deletes = List.of(createDelete(writeFile("seven", "('7', '7')"), A));
    String actual =
        computeChecksum(new ShardFile(rows, 0, Long.MAX_VALUE, constants, deletes, null));
    String withoutDeletes =
        ShardChecksums.computeFileChecksum(createStorage().openFile(rows)) + "/78";
    String stored =
        withoutDeletes + "-" + HexFormat.of().toHexDigits(Hashing.xxh3_64().hashCharsToLong("1:7"));
    assertThat(Checksum.matchesStored(actual, stored)).isTrue();
    assertThat(Checksum.matchesStored(actual, withoutDeletes)).isFalse();
  }

  private static TableColumn createColumn(String name, int fieldId) {
    return TableColumn.ofField(
        name, DataType.TEXT, new StoredField(fieldId, List.of(List.of(name)), null));
  }

  private static DeleteFile createDelete(FileReference file, TableColumn keyColumn) {
    return new DeleteFile(DeleteFile.Kind.EQUALITY, file, 0, "", List.of(keyColumn));
  }

  private String computeChecksum(ShardFile shard) {
    return ShardChecksums.computeChecksum(createStorage(), shard, SCHEMA);
  }

  private Storage createStorage() {
    return new Storage(DirectoryDataRoot.createConfined(directory), directory, null);
  }

  private FileReference writeFile(String name, String values) throws SQLException {
    TestTables.writeParquet(directory.resolve(name), "FROM (VALUES " + values + ") t(a, b)", "");
    return createStorage().getFile(name);
  }
}
