package dev.keymine.storage.csv;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.CsvSample.Row;
import dev.keymine.storage.csv.stream.TextInput;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides the dialect and the columns of a CSV file from its first records. Where two readings are
 * plausible it refuses the file and names the option that selects one.
 */
public final class CsvSchemaInference {
  private CsvSchemaInference() {}

  /** Returns null if the file has only blank lines. */
  public static @Nullable TableSchema inferSchema(DataFile file, InputOptions options) {
    int skipLineCount = Math.max(0, options.skipLineCount());
    if (options.escape() == CsvDialect.Escape.MYSQL && options.quote() != CsvDialect.Quote.NONE) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "--escape mysql needs --quote none");
    }
    OtherFormats.checkFormat(file, options);
    boolean carriageReturnIsText = LineEnds.isCarriageReturnText(file, options);
    CsvSample sample =
        options.delimiter() == null
            ? DelimiterInference.chooseDelimiter(file, options, carriageReturnIsText)
            : CsvSample.readSample(
                file,
                Delimiters.parseDelimiter(options.delimiter()),
                options,
                carriageReturnIsText);
    if (sample.rows().isEmpty()) {
      if (sample.error() != null) {
        throw sample.error();
      }
      return null;
    }
    checkText(file, sample.rows().getFirst());
    boolean header = !Boolean.FALSE.equals(options.header());
    if (header && options.layoutRows() != CsvDialect.LayoutRows.KEEP) {
      // The reader refuses or omits that row, in every file.
      sample =
          sample.dropTypeRow(
              options.skipLineCount() < 0 ? TitleRows.findHeaderCandidate(sample) : 0);
    }
    if (header && options.skipLineCount() < 0) {
      int titleRowCount = TitleRows.countTitleRows(file, sample);
      if (options.header() == null) {
        TitleRows.checkNotData(file, sample, titleRowCount);
      }
      sample = sample.dropRows(titleRowCount);
      skipLineCount = titleRowCount == 0 ? 0 : sample.rows().getFirst().lineIndex();
    }
    Row first = sample.rows().getFirst();
    InputErrors.checkColumnCount(file, first.fieldCount());
    if (header && options.encoding() == null) {
      checkHeaderEncoding(file, sample);
    }
    if (options.delimiter() == null && first.fieldCount() == 1) {
      DelimiterInference.checkSingleColumn(file, sample);
    }
    if (header) {
      checkHeaderWidth(file, sample);
    }
    if (options.header() == null && HeaderEvidence.collectEvidence(sample).suggestsData()) {
      throw InputErrors.createInvalidInput(
          file,
          "line %d resembles data, not column names; pass --no-header if it is data, or --header if it is the header"
              .formatted(first.lineIndex() + 1));
    }
    List<TableColumn> columns = new ArrayList<>();
    for (String name :
        TableColumn.makeNamesUnique(
            header
                ? LineEnds.trimHeader(first.fields(), carriageReturnIsText)
                : Collections.nCopies(first.fields().size(), ""))) {
      columns.add(new TableColumn(name, DataType.TEXT, null));
    }
    return new TableSchema(
        columns,
        createDialect(sample.delimiter(), header, skipLineCount, carriageReturnIsText, options));
  }

  private static CsvDialect createDialect(
      byte delimiterByte,
      boolean header,
      int skipLineCount,
      boolean carriageReturnIsText,
      InputOptions options) {
    String delimiter = String.valueOf((char) delimiterByte);
    boolean escaped = options.escape() != CsvDialect.Escape.NONE;
    if (escaped && delimiterByte == CsvBytes.BACKSLASH) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "--delimiter cannot be a backslash with --escape backslash");
    }
    if (carriageReturnIsText && delimiterByte == 'r') {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "--delimiter cannot be r with --quote none --escape backslash");
    }
    // Where every backslash is an escape, the text \N is written \\N.
    boolean isEscapedText = escaped && options.quote() == CsvDialect.Quote.NONE;
    String nullValue = Objects.requireNonNullElse(options.nullValue(), isEscapedText ? "\\N" : "");
    checkNullValue(nullValue, delimiter);
    if (isEscapedText && nullValue.replace("\\\\", "").endsWith("\\")) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "--null-value must be written as in the file, where its last backslash would escape the delimiter: '"
              + nullValue
              + "'");
    }
    return new CsvDialect(
        delimiter,
        header,
        skipLineCount,
        nullValue,
        options.quote(),
        options.escape(),
        options.skipFooterLineCount(),
        options.encoding() == null ? null : TextInput.parseEncoding(options.encoding()).name(),
        options.layoutRows(),
        /* refusesNullMarker= */ options.nullValue() == null && nullValue.isEmpty(),
        carriageReturnIsText,
        /* refusesAmbiguousRows= */ true);
  }

  /** Refuses a header whose field count differs from that of all sampled rows below it. */
  private static void checkHeaderWidth(DataFile file, CsvSample sample) {
    Row header = sample.rows().getFirst();
    CsvSample body = sample.dropRows(1);
    if (body.rows().size() < 2) {
      return;
    }
    int fieldCount = body.rows().getFirst().fieldCount();
    if (fieldCount == header.fieldCount()
        || Math.min(fieldCount, header.fieldCount()) == 1
        || body.countRows(fieldCount) < body.rows().size()) {
      return;
    }
    String difference =
        "%d fields, but the header has %d".formatted(fieldCount, header.fieldCount());
    if (fieldCount == header.fieldCount() + 1) {
      difference =
          body.rows().stream().allMatch(row -> row.fields().getLast().isEmpty())
              ? "one field more than the header, and ends with a delimiter"
              : "one field more than the header, as with the row names of R's write.table (col.names = NA adds their name)";
    }
    int lineIndex = body.rows().getFirst().lineIndex();
    throw InputErrors.createInvalidInput(
        file,
        "every row from line %d to line %d has %s; correct the header, or pass --no-header --skip-lines %d to read the rows without it"
            .formatted(
                lineIndex + 1, body.rows().getLast().lineIndex() + 1, difference, lineIndex));
  }

  private static void checkHeaderEncoding(DataFile file, CsvSample sample) {
    Row header = sample.rows().getFirst();
    if (String.join("", header.fields()).indexOf('\uFFFD') >= 0) {
      // The signatures of PNG and HDF5 have two line ends before the first NUL byte.
      sample.rows().stream().limit(3).forEach(row -> checkText(file, row));
      throw InputErrors.createInvalidInput(
          file,
          "line %d: the header is not UTF-8; pass --encoding with its character set, such as windows-1252"
              .formatted(header.lineIndex() + 1));
    }
  }

  private static void checkText(DataFile file, Row row) {
    for (String field : row.fields()) {
      if (field.indexOf('\0') >= 0) {
        throw InputErrors.createInvalidInput(
            file,
            "line %d has a NUL byte; expected Parquet, or CSV, plain or compressed with gzip, zlib, zstd, bzip2, xz or zip (UTF-16 needs a byte order mark or --encoding)"
                .formatted(row.lineIndex() + 1));
      }
    }
  }

  private static void checkNullValue(String nullValue, String delimiter) {
    if (nullValue.contains(delimiter)
        || nullValue.startsWith("\"")
        || nullValue.contains("\n")
        || nullValue.contains("\r")) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "--null-value must be an unquoted field, without the delimiter or a line break: '"
              + nullValue
              + "'");
    }
  }
}
