package dev.keymine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A schema as release 0.3.0 stored it, without the paths of its fields. */
class StoredSchemaTest {
  @Test
  @ExpectedFailure(bug = "W86", message = "the fields of struct a")
  void tellsAFlatDottedColumnFromAField() {
    TableColumn field = new TableColumn("a.b", "int64", null);
    TableColumn flatColumn = new TableColumn("a.c", "int64", null);
    TableSchema schema =
        new TableSchema(List.of(field, flatColumn), TableSchema.Format.PARQUET, null, null);

    assertThat(schema.columns().stream().filter(column -> schema.isStructField(column, "a")))
        .as("the fields of struct a")
        .containsExactly(field);
  }
}
