package dev.keymine.storage.delta;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keymine.storage.parquet.NestedRecordReader;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.defaults.engine.DefaultExpressionHandler;
import io.delta.kernel.defaults.engine.DefaultFileSystemClient;
import io.delta.kernel.defaults.engine.DefaultJsonHandler;
import io.delta.kernel.defaults.internal.data.DefaultJsonRow;
import io.delta.kernel.defaults.internal.data.DefaultRowBasedColumnarBatch;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.engine.ExpressionHandler;
import io.delta.kernel.engine.FileReadResult;
import io.delta.kernel.engine.FileSystemClient;
import io.delta.kernel.engine.JsonHandler;
import io.delta.kernel.engine.ParquetHandler;
import io.delta.kernel.expressions.Column;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.DataFileStatus;
import io.delta.kernel.utils.FileStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Delta Kernel's default handlers, except for Parquet, whose default handler needs Hadoop. */
record KernelEngine(KernelFileIo files) implements Engine, ParquetHandler {
  private static final int BATCH_ROW_COUNT = 1024;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Override
  public ExpressionHandler getExpressionHandler() {
    return new DefaultExpressionHandler();
  }

  @Override
  public JsonHandler getJsonHandler() {
    return new DefaultJsonHandler(files);
  }

  @Override
  public FileSystemClient getFileSystemClient() {
    return new DefaultFileSystemClient(files);
  }

  @Override
  public ParquetHandler getParquetHandler() {
    return this;
  }

  /** Reads checkpoints, whose rows are the actions of the JSON log. {@code predicate} is a hint. */
  @Override
  public CloseableIterator<FileReadResult> readParquetFiles(
      CloseableIterator<FileStatus> checkpoints, StructType schema, Optional<Predicate> predicate) {
    return new CloseableIterator<>() {
      private @Nullable NestedRecordReader reader;
      private String location = "";

      @Override
      public boolean hasNext() {
        while (reader == null || !reader.hasRecord()) {
          closeReader();
          if (!checkpoints.hasNext()) {
            return false;
          }
          location = checkpoints.next().getPath();
          try {
            reader =
                new NestedRecordReader(
                    files.openFile(location), path -> containsPath(schema, path));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
        return true;
      }

      @Override
      public FileReadResult next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        NestedRecordReader current = Objects.requireNonNull(reader);
        List<Row> rows = new ArrayList<>();
        while (rows.size() < BATCH_ROW_COUNT && current.hasRecord()) {
          rows.add(new DefaultJsonRow(MAPPER.valueToTree(current.readRecord()), schema));
        }
        return new FileReadResult(new DefaultRowBasedColumnarBatch(schema, rows), location);
      }

      private void closeReader() {
        if (reader != null) {
          reader.close();
          reader = null;
        }
      }

      @Override
      public void close() throws IOException {
        closeReader();
        checkpoints.close();
      }
    };
  }

  private static boolean containsPath(DataType type, List<String> path) {
    if (path.isEmpty() || !(type instanceof StructType struct)) {
      return true;
    }
    int index = struct.indexOf(path.getFirst());
    return index >= 0 && containsPath(struct.at(index).getDataType(), path.subList(1, path.size()));
  }

  @Override
  public CloseableIterator<DataFileStatus> writeParquetFiles(
      String directory,
      CloseableIterator<FilteredColumnarBatch> batches,
      List<Column> statisticsColumns) {
    throw KernelFileIo.createReadOnlyError();
  }

  @Override
  public void writeParquetFileAtomically(
      String location, CloseableIterator<FilteredColumnarBatch> batches) {
    throw KernelFileIo.createReadOnlyError();
  }
}
