package dev.keymine.storage.csv;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.ColumnNames;
import dev.keymine.storage.CsvDialect;
import dev.keymine.storage.InputErrors;
import dev.keymine.storage.InputOptions;
import dev.keymine.storage.TableColumn;
import dev.keymine.storage.TableSchema;
import dev.keymine.storage.csv.CsvSample.Row;
import java.nio.file.Path;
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
  private static final byte[] CANDIDATE_DELIMITERS = {',', ';', '\t', '|'};
  private static final int MAX_TITLE_ROW_COUNT = 10;

  /** Ratings above every count of sampled rows. */
  private static final int REGULAR_BELOW_TITLE = 1000;

  private static final int REGULAR = 1001;

  private CsvSchemaInference() {}

  /** Returns null if the file has only blank lines. */
  public static @Nullable TableSchema inferSchema(Path file, InputOptions options) {
    int skipLineCount = Math.max(0, options.skipLineCount());
    CsvSample sample =
        options.delimiter() == null
            ? chooseDelimiter(file, skipLineCount)
            : CsvSample.readSample(
                file, Delimiters.parseDelimiter(options.delimiter()), skipLineCount);
    if (sample.rows().isEmpty()) {
      if (sample.error() != null) {
        throw sample.error();
      }
      return null;
    }
    checkText(file, sample.rows().getFirst());
    boolean header = !Boolean.FALSE.equals(options.header());
    if (header && options.skipLineCount() < 0) {
      int titleRowCount = countTitleRows(file, sample);
      sample = sample.dropRows(titleRowCount);
      skipLineCount = titleRowCount == 0 ? 0 : sample.rows().getFirst().lineIndex();
    }
    Row first = sample.rows().getFirst();
    InputErrors.checkColumnCount(file, first.fields().size());
    if (options.header() == null && HeaderEvidence.collectEvidence(sample).suggestsData()) {
      throw InputErrors.createInvalidInput(
          file,
          "line %d resembles data, not column names; pass --no-header if it is data, or --header if it is the header"
              .formatted(first.lineIndex() + 1));
    }
    List<TableColumn> columns = new ArrayList<>();
    for (String name :
        ColumnNames.makeUnique(
            header ? first.fields() : Collections.nCopies(first.fields().size(), ""))) {
      columns.add(new TableColumn(name, "text", null));
    }
    String delimiter = String.valueOf((char) sample.delimiter());
    String nullValue = Objects.requireNonNullElse(options.nullValue(), "");
    checkNullValue(nullValue, delimiter);
    return new TableSchema(columns, new CsvDialect(delimiter, header, skipLineCount, nullValue));
  }

  private static void checkText(Path file, Row row) {
    for (String field : row.fields()) {
      if (field.indexOf('\0') >= 0) {
        throw InputErrors.createInvalidInput(
            file,
            "line %d has a NUL byte; expected Parquet, or plain or gzip CSV (UTF-16 needs a byte order mark)"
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

  private static CsvSample chooseDelimiter(Path file, int skipLineCount) {
    CsvSample best = CsvSample.readSample(file, CANDIDATE_DELIMITERS[0], skipLineCount);
    int bestRating = scoreSample(best);
    CsvSample rival = null;
    for (int i = 1; i < CANDIDATE_DELIMITERS.length; i++) {
      CsvSample sample = CsvSample.readSample(file, CANDIDATE_DELIMITERS[i], skipLineCount);
      int rating = scoreSample(sample);
      if (rating > bestRating) {
        best = sample;
        bestRating = rating;
        rival = null;
      } else if (rating == bestRating && rating >= REGULAR_BELOW_TITLE) {
        rival = sample;
      }
    }
    if (rival != null) {
      throw InputErrors.createInvalidInput(
          file,
          "both %s and %s could be the delimiter; pass --delimiter"
              .formatted(
                  Delimiters.formatDelimiter(best.delimiter()),
                  Delimiters.formatDelimiter(rival.delimiter())));
    }
    return best;
  }

  /** Rates how well a delimiter divides the records; 0 if it does not divide them. */
  private static int scoreSample(CsvSample sample) {
    int fieldCount = sample.findUsualFieldCount();
    if (fieldCount < 2) {
      // A delimiter in the header alone still wins over none, so that the short rows are reported.
      return fieldCount == 1 && sample.rows().getFirst().fields().size() > 1 ? 1 : 0;
    }
    int regularRowCount = sample.countRows(fieldCount);
    if (sample.error() == null && regularRowCount == sample.rows().size()) {
      return REGULAR;
    }
    CsvSample body = sample.dropRows(findHeaderCandidate(sample));
    return sample.error() == null
            && body.countRows(fieldCount) == body.rows().size()
            && !HeaderEvidence.collectEvidence(body).suggestsData()
        ? REGULAR_BELOW_TITLE
        : regularRowCount;
  }

  /** Returns the index of the first full-width row with two values, or 0 if it is not near. */
  private static int findHeaderCandidate(CsvSample sample) {
    int fieldCount = sample.findUsualFieldCount();
    for (int i = 0; i < Math.min(sample.rows().size(), MAX_TITLE_ROW_COUNT + 1); i++) {
      Row row = sample.rows().get(i);
      if (row.fields().size() == fieldCount && row.countValues() >= 2) {
        return i;
      }
    }
    return 0;
  }

  /** Returns the number of rows above the header, if they cannot be part of the table. */
  private static int countTitleRows(Path file, CsvSample sample) {
    int headerIndex = findHeaderCandidate(sample);
    if (headerIndex == 0) {
      if (hasSecondHeader(sample)) {
        throw createAmbiguousTitleError(file, sample, 1);
      }
      return 0;
    }
    Row header = sample.rows().get(headerIndex);
    HeaderEvidence evidence = HeaderEvidence.collectEvidence(sample.dropRows(headerIndex));
    if (evidence.suggestsData()) {
      return 0;
    }
    boolean sparse = true;
    for (Row row : sample.rows().subList(0, headerIndex)) {
      sparse &= row.countValues() <= Math.max(1, header.fields().size() / 2);
    }
    Row first = sample.rows().getFirst();
    boolean separated =
        header.afterBlankLine() || sample.rows().get(headerIndex - 1).countValues() == 0;
    boolean declaresDelimiter = headerIndex == 1 && first.fields().getFirst().equals("sep=");
    if (declaresDelimiter
        || (evidence.suggestsHeader() && (sparse || separated))
        || (sparse && header.afterBlankLine())) {
      return headerIndex;
    }
    if (first.fields().size() != header.fields().size()) {
      // The parser reports the first row whose field count differs, and names the options.
      return 0;
    }
    throw createAmbiguousTitleError(file, sample, headerIndex);
  }

  /** Returns whether names follow a first row that has gaps, as merged spreadsheet cells leave. */
  private static boolean hasSecondHeader(CsvSample sample) {
    if (sample.rows().size() < 2) {
      return false;
    }
    Row first = sample.rows().getFirst();
    Row second = sample.rows().get(1);
    return (first.countValues() < first.fields().size() || second.afterBlankLine())
        && second.countValues() == first.fields().size()
        && HeaderEvidence.collectEvidence(sample.dropRows(1)).suggestsHeader();
  }

  private static KeymineException createAmbiguousTitleError(
      Path file, CsvSample sample, int headerIndex) {
    Row first = sample.rows().getFirst();
    Row header = sample.rows().get(headerIndex);
    return InputErrors.createInvalidInput(
        file,
        "line %d could be a title or the header; pass --skip-lines %d if line %d is the header, or else --skip-lines 0"
            .formatted(first.lineIndex() + 1, header.lineIndex(), header.lineIndex() + 1));
  }
}
