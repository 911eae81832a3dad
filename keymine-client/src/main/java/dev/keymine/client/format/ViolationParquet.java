package dev.keymine.client.format;

import dev.keymine.api.result.ViolationFile;
import dev.keymine.storage.parquet.ValueType;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link ViolationFile} as Parquet, in the types of the table. */
public final class ViolationParquet {
  private ViolationParquet() {}

  /** Writes {@code rows}, and leaves {@code output} open. */
  public static void writeRows(
      ViolationFile file, RowSubset rows, long rowGroupBytes, OutputStream output)
      throws IOException {
    List<ParquetColumn> columns = new ArrayList<>();
    for (ValueType type : file.getTypes()) {
      columns.add(ParquetColumn.ofType(type, file.getHeader().traits().get(columns.size())));
    }
    Iterator<String> names = ViolationCsv.listColumns(file.getHeader().columns()).iterator();
    List<Type> fields = new ArrayList<>();
    fields.add(Types.required(PrimitiveTypeName.INT64).named(names.next()));
    fields.add(
        Types.required(PrimitiveTypeName.BINARY)
            .as(LogicalTypeAnnotation.stringType())
            .named(names.next()));
    fields.add(Types.required(PrimitiveTypeName.INT64).named(names.next()));
    fields.add(Types.required(PrimitiveTypeName.BOOLEAN).named(names.next()));
    columns.forEach(column -> fields.add(column.type().named(names.next())));
    try (ParquetWriter<@Nullable Object[]> writer =
        ParquetRows.openListingWriter(output, new MessageType("row", fields), rowGroupBytes)) {
      rows.copyRows(
          file,
          row -> {
            List<@Nullable Object> values = new ArrayList<>(fields.size());
            Collections.addAll(
                values, row.group(), Binary.fromString(row.shard()), row.row(), row.keep());
            for (int i = 0; i < columns.size(); i++) {
              byte[] value = row.values().get(i);
              values.add(value == null ? null : columns.get(i).converter().apply(value));
            }
            writer.write(values.toArray());
          });
    }
  }
}
