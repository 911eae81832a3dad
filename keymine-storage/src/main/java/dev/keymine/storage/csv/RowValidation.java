package dev.keymine.storage.csv;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.CsvDialect.Escape;
import dev.keymine.storage.spi.CsvDialect.LayoutRows;
import dev.keymine.storage.spi.CsvDialect.Quote;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.RowBatch;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides on the records of one file that have two readings. A decision that depends on the whole
 * file costs another pass over it, at most once, and only if such a record occurs. Thread-safe.
 */
final class RowValidation {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final DataFile file;
  private final CsvDialect dialect;
  private final List<String> header;
  private final List<String> typeRow;
  private final int fieldCount;
  private final Decision unquotedReading = new Decision(this::tryUnquotedReadings);
  private final Decision padding = new Decision(this::findPadding);
  private final Decision singleCharacterSet = new Decision(this::requireSingleCharacterSet);

  /** A value that is computed once. A failure is thrown to every caller. */
  private static final class Decision {
    private final ReentrantLock lock = new ReentrantLock();
    private final BooleanSupplier computation;
    private volatile @Nullable Boolean value;

    @GuardedBy("lock")
    private @Nullable RuntimeException failure;

    Decision(BooleanSupplier computation) {
      this.computation = computation;
    }

    boolean get() {
      Boolean known = value;
      return known != null ? known : compute();
    }

    private boolean compute() {
      lock.lock();
      try {
        if (failure != null) {
          throw failure;
        }
        if (value == null) {
          value = computation.getAsBoolean();
        }
        return value;
      } catch (RuntimeException e) {
        failure = e;
        throw e;
      } finally {
        lock.unlock();
      }
    }
  }

  /** {@code header} has the names as the file has them, and {@code typeRow} its types, or none. */
  RowValidation(
      DataFile file,
      CsvDialect dialect,
      List<String> header,
      List<String> typeRow,
      int fieldCount) {
    this.typeRow = typeRow;
    this.file = file;
    this.dialect = dialect;
    this.header = header;
    this.fieldCount = fieldCount;
  }

  CsvDialect getDialect() {
    return dialect;
  }

  List<String> getHeader() {
    return header;
  }

  List<String> getTypeRow() {
    return typeRow;
  }

  int getFieldCount() {
    return fieldCount;
  }

  /** Refuses the quoted field at {@code offset}, which has a line break, if it may be rows. */
  void checkMultilineField(int offset) {
    if (unquotedReading.get()) {
      throw new MalformedRecordException(
          offset,
          "a quoted field spans lines that are also valid rows; pass --quote none if quotes are ordinary text, as in PostgreSQL's and MySQL's text formats, or else --quote double");
    }
  }

  /**
   * Refuses a file that has both valid and invalid UTF-8 sequences, if it has two character sets.
   */
  void checkCharacterSets() {
    if (dialect.refusesAmbiguousRows()) {
      var _ = singleCharacterSet.get();
    }
  }

  /** Returns whether the file's records of delimiters alone are dropped. */
  boolean shouldSkipEmptyRows() {
    return dialect.layoutRows() == LayoutRows.SKIP || padding.get();
  }

  /**
   * Returns whether the record at {@code offset} repeats or underlines the header, or names its
   * types.
   *
   * @throws MalformedRecordException if it does, and no option says whether it is data
   */
  boolean shouldSkipRow(List<String> fields, int offset) {
    boolean repeated = isHeader(fields, header);
    boolean hasTypes = fields.equals(typeRow);
    if (!repeated && !hasTypes && !isUnderline(fields, header)) {
      return false;
    }
    if (dialect.layoutRows() == LayoutRows.SKIP) {
      return true;
    }
    throw new MalformedRecordException(
        offset,
        "the row %s; pass --layout-rows skip to omit such rows, or --layout-rows keep if they are data"
            .formatted(
                repeated
                    ? "repeats the header"
                    : hasTypes ? "has only the names of types" : "has only dashes"));
  }

  /** Refuses the record at {@code offset} if its unquoted {@code firstField} starts a file. */
  void checkByteOrderMark(String firstField, int offset) {
    if (dialect.refusesAmbiguousRows() && firstField.startsWith(BYTE_ORDER_MARK)) {
      throw new MalformedRecordException(
          offset,
          "the row starts with a byte order mark, as in concatenated files; pass the original files or remove the mark, or pass --layout-rows keep if it is part of the value");
    }
  }

  /** A concatenated file's byte order mark precedes its first name, and that name's quotes. */
  static boolean isHeader(List<String> fields, List<String> header) {
    return fields.size() == header.size()
        && fields.subList(1, fields.size()).equals(header.subList(1, header.size()))
        && List.of(
                header.getFirst(),
                BYTE_ORDER_MARK + header.getFirst(),
                BYTE_ORDER_MARK + '"' + header.getFirst() + '"')
            .contains(fields.getFirst());
  }

  /** Returns whether each field is a run of dashes at least as long as its column's name. */
  static boolean isUnderline(List<String> fields, List<String> header) {
    if (fields.size() != header.size()) {
      return false;
    }
    for (int i = 0; i < fields.size(); i++) {
      String field = fields.get(i);
      if (field.length() < Math.max(1, header.get(i).length())
          || !field.replace("-", "").isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private boolean tryUnquotedReadings() {
    return tryParse(Quote.NONE, Escape.NONE, _ -> {})
        || tryParse(Quote.NONE, Escape.BACKSLASH, _ -> {});
  }

  private boolean requireSingleCharacterSet() {
    MixedCharacterSets.checkFile(file, dialect);
    return true;
  }

  private boolean findPadding() {
    EmptyRowCensus census = new EmptyRowCensus(fieldCount);
    Quote quote = dialect.quote() == Quote.NONE ? Quote.NONE : Quote.DOUBLE;
    // If the file is malformed, the main pass reports it.
    return tryParse(quote, dialect.escape(), census::addRows)
        && census.isPadding(file, dialect.refusesAmbiguousRows());
  }

  /** Returns whether the file is well-formed, with the same header, in another syntax. */
  private boolean tryParse(Quote quote, Escape escape, Consumer<RowBatch> consumer) {
    CsvDialect other = dialect.createUnchecked(quote, escape);
    CsvParser parser =
        new CsvParser(
            new RowValidation(file, other, header, List.of(), fieldCount),
            IntStream.range(0, fieldCount).toArray());
    try (CsvBody body = new CsvBody(file, other, 0)) {
      return body.getHeader().equals(header) && body.parseUntilError(parser, consumer) == null;
    }
  }
}
