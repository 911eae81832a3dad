package dev.keymine.storage.csv;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.ColumnNames;
import dev.keymine.storage.CsvDialect;
import dev.keymine.storage.InputErrors;
import dev.keymine.storage.RowBatch;
import dev.keymine.storage.ShardReader;
import dev.keymine.storage.SplitSizing;
import dev.keymine.storage.TableSchema;
import dev.keymine.storage.csv.CsvChunker.Chunk;
import dev.keymine.storage.csv.CsvChunker.OversizedRecordException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a CSV shard. Reading a split only finds its last record boundary; parsing is separate. */
public final class CsvShardReader implements ShardReader {
  private static final int HEADER_BUFFER_BYTES = 16 << 10;
  private static final int MIN_SPLIT_BYTES = 256 << 10;
  private static final int MAX_READ_AHEAD_BYTES = 8 << 20;
  private static final int SPLITS_PER_THREAD = 2;
  private static final SplitSizing DIAGNOSIS_SIZING = new SplitSizing(1, 1 << 20);

  private final Path file;
  private final TableSchema schema;
  private final CsvDialect dialect;
  private final TextInput input;
  private final CsvChunker chunker;
  private final Queue<Workspace> idleWorkspaces = new ConcurrentLinkedQueue<>();
  private final ReentrantLock diagnosisLock = new ReentrantLock();
  private final int splitBytes;
  private int[] fieldIndexes;
  private long headerLineCount;
  private int nextSplitIndex;
  private boolean finished;

  // Guarded by diagnosisLock.
  private @Nullable KeymineException firstError;

  /** The memory of one split. */
  private record Workspace(byte[] buffer, CsvParser parser) {}

  public CsvShardReader(Path file, TableSchema schema, SplitSizing sizing) {
    this.file = file;
    this.schema = schema;
    dialect = Objects.requireNonNull(schema.csvDialect());
    fieldIndexes = new int[schema.columns().size()];
    for (int i = 0; i < fieldIndexes.length; i++) {
      fieldIndexes[i] = i;
    }
    input = new TextInput(file, (int) Math.min(MAX_READ_AHEAD_BYTES, 2L * sizing.maxSplitBytes()));
    chunker = new CsvChunker(input, (byte) dialect.delimiter().charAt(0));
    try {
      splitBytes = chooseSplitBytes(readHeader(), sizing);
    } catch (RuntimeException e) {
      chunker.close();
      throw e instanceof OversizedRecordException oversized
          ? oversized.createLocatedError(file, headerLineCount)
          : e;
    }
  }

  /** Consumes the title and the header, and returns the mean length of the first lines. */
  private int readHeader() {
    chunker.skipLines(dialect.skipLineCount());
    headerLineCount = dialect.skipLineCount();
    byte[] buffer = CsvChunker.allocateBuffer(HEADER_BUFFER_BYTES);
    for (Chunk chunk; (chunk = chunker.readChunk(buffer)) != null; ) {
      RecordScanner scanner =
          new RecordScanner(chunk.data(), chunk.end(), (byte) dialect.delimiter().charAt(0));
      boolean complete = !dialect.header();
      try {
        while (!complete && scanner.hasRecord()) {
          complete = matchHeader(scanner);
        }
      } catch (MalformedRecordException e) {
        throw e.createLocatedError(file, chunk.data(), headerLineCount);
      }
      headerLineCount += CsvBytes.countLineBreaks(chunk.data(), 0, scanner.getOffset());
      if (complete) {
        chunker.unread(chunk, scanner.getOffset());
        return chunk.end() / CsvBytes.countLineBreaks(chunk.data(), 0, chunk.end());
      }
    }
    return 1;
  }

  /** Reads one record, and returns false if it is a blank line. */
  private boolean matchHeader(RecordScanner scanner) {
    int offset = scanner.getOffset();
    List<String> names = scanner.readRecord();
    if (names.isEmpty()) {
      return false;
    }
    InputErrors.checkColumnCount(file, names.size());
    try {
      fieldIndexes = ColumnNames.matchColumns(names, schema.columns());
    } catch (IllegalArgumentException e) {
      throw new MalformedRecordException(
          offset,
          e.getMessage()
              + "; all shards need the same format and delimiter, and shards without a header need --no-header");
    }
    return true;
  }

  private int chooseSplitBytes(int lineBytes, SplitSizing sizing) {
    long fileBytes = input.getEstimatedBytes();
    long sharedBytes = fileBytes / ((long) sizing.threadCount() * SPLITS_PER_THREAD);
    long preferredBytes =
        Math.max(
            MIN_SPLIT_BYTES,
            Math.min(sharedBytes, (long) lineBytes * SplitSizing.PREFERRED_ROW_COUNT));
    return Math.clamp(
        Math.min(Math.min(preferredBytes, fileBytes + 1), sizing.maxSplitBytes()),
        1,
        CsvChunker.MAX_RECORD_BYTES);
  }

  @Override
  public @Nullable Split readSplit() {
    if (finished) {
      return null;
    }
    Workspace workspace = acquireWorkspace();
    Chunk chunk;
    try {
      chunk = chunker.readChunk(workspace.buffer());
    } catch (OversizedRecordException e) {
      throw findFirstError();
    }
    finished = chunk == null;
    return chunk == null ? null : new CsvSplit(nextSplitIndex++, chunk, workspace);
  }

  private Workspace acquireWorkspace() {
    Workspace workspace = idleWorkspaces.poll();
    return workspace != null
        ? workspace
        : new Workspace(
            CsvChunker.allocateBuffer(splitBytes), new CsvParser(dialect, fieldIndexes));
  }

  private final class CsvSplit implements Split {
    private final int index;
    private final Chunk chunk;
    private final Workspace workspace;

    CsvSplit(int index, Chunk chunk, Workspace workspace) {
      this.index = index;
      this.chunk = chunk;
      this.workspace = workspace;
    }

    @Override
    public int getIndex() {
      return index;
    }

    @Override
    public void parse(Consumer<RowBatch> consumer) {
      try {
        workspace.parser().parse(chunk, consumer);
      } catch (MalformedRecordException e) {
        throw findFirstError();
      }
      idleWorkspaces.add(workspace);
    }
  }

  /**
   * Parses the file again in order. A split knows neither its line number nor whether an earlier
   * malformed quote caused its own error, and counting lines would slow every valid file.
   */
  private KeymineException findFirstError() {
    diagnosisLock.lock();
    try {
      if (firstError == null) {
        try (CsvShardReader reader = new CsvShardReader(file, schema, DIAGNOSIS_SIZING)) {
          firstError = reader.parseUntilError();
        }
      }
      return firstError;
    } finally {
      diagnosisLock.unlock();
    }
  }

  private KeymineException parseUntilError() {
    Workspace workspace = acquireWorkspace();
    long lineCount = headerLineCount;
    try {
      for (Chunk chunk; (chunk = chunker.readChunk(workspace.buffer())) != null; ) {
        try {
          workspace.parser().parse(chunk, _ -> {});
        } catch (MalformedRecordException e) {
          return e.createLocatedError(file, chunk.data(), lineCount);
        }
        lineCount += CsvBytes.countLineBreaks(chunk.data(), 0, chunk.end());
      }
    } catch (OversizedRecordException e) {
      return e.createLocatedError(file, lineCount);
    }
    return new KeymineException(ErrorCode.SHARD_UNAVAILABLE, file + " changed while it was read");
  }

  @Override
  public long getSizeBytes() {
    return input.getChecksum().getSizeBytes();
  }

  @Override
  public String getChecksum() {
    return input.getChecksum().formatValue();
  }

  @Override
  public void close() {
    idleWorkspaces.clear();
    chunker.close();
  }
}
