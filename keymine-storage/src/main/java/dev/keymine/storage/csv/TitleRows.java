package dev.keymine.storage.csv;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.CsvSample.Row;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import java.util.List;
import java.util.Set;

/** Finds the rows above a header that are not part of the table. */
final class TitleRows {
  private static final int MAX_HEADER_ROW_COUNT = 4;
  private static final int MIN_BODY_ROW_COUNT = 3;

  private TitleRows() {}

  /**
   * Returns the index of the first row that has the usual field count and over half as many values
   * as the fullest such row, or 0 if there is none.
   */
  static int findHeaderCandidate(CsvSample sample) {
    int fieldCount = sample.findUsualFieldCount();
    int maxValueCount = 0;
    for (Row row : sample.rows()) {
      if (row.fields().size() == fieldCount) {
        maxValueCount = Math.max(maxValueCount, row.countValues());
      }
    }
    if (fieldCount < 2) {
      return 0;
    }
    for (int i = 0; i < sample.rows().size(); i++) {
      Row row = sample.rows().get(i);
      // pandas writes empty names above its index, as in ",value".
      if (row.fields().size() == fieldCount
          && (2 * row.countValues() > maxValueCount || (i == 0 && namesLastColumnsOnly(row)))) {
        return i;
      }
    }
    return 0;
  }

  private static boolean namesLastColumnsOnly(Row row) {
    int valueCount = row.countValues();
    return valueCount > 0 && row.findFirstValue() + valueCount == row.fields().size();
  }

  /**
   * Returns the number of rows above the header, if they cannot be part of the table. Throws {@code
   * INVALID_INPUT} if two rows could be the header.
   */
  static int countTitleRows(DataFile file, CsvSample sample) {
    int headerIndex = findHeaderCandidate(sample);
    CsvSample table = sample.dropRows(headerIndex);
    Row first = sample.rows().getFirst();
    Row header = table.rows().getFirst();
    int laterIndex = findLaterHeader(table);
    int continuationCount = findLastHeaderRow(table.dropRows(laterIndex));
    if (laterIndex + continuationCount > 0) {
      CsvSample lower = table.dropRows(laterIndex + continuationCount);
      throw createAmbiguityError(
          file, header, lower, continuationCount > 0 ? describeContinuation(lower) : "");
    }
    if (headerIndex == 0) {
      return 0;
    }
    int maxValueCount = 0;
    boolean hasTableAbove = false;
    for (int i = 0; i < headerIndex; i++) {
      int valueCount = sample.rows().get(i).countValues();
      maxValueCount = Math.max(maxValueCount, valueCount);
      hasTableAbove |=
          i > 0
              && Math.min(valueCount, sample.rows().get(i - 1).countValues()) > 1
              && hasNumber(sample.rows().get(i));
    }
    int fieldCount = header.fields().size();
    boolean padded = first.fields().size() == fieldCount;
    HeaderEvidence evidence = HeaderEvidence.collectEvidence(table);
    boolean isTitle =
        evidence.suggestsHeader()
            ? maxValueCount <= 1 || followsEmptyRow(sample, headerIndex)
            : !evidence.suggestsData()
                && ((padded && maxValueCount <= 1 && header.countValues() > 2)
                    || (header.afterBlankLine() && 2 * maxValueCount <= fieldCount));
    if ((isTitle && !hasTableAbove)
        || maxValueCount == 0
        || (headerIndex == 1 && first.fields().getFirst().equals("sep="))) {
      return headerIndex;
    }
    if (padded || evidence.suggestsHeader()) {
      throw createAmbiguityError(file, first, table, "");
    }
    // The rows differ in their field count, which is reported as such.
    return 0;
  }

  /**
   * Refuses title rows that could be the first rows of a file without a header: they have the
   * table's field count, no empty row sets them off, and their values fit their columns.
   */
  static void checkNotData(DataFile file, CsvSample sample, int titleRowCount) {
    if (titleRowCount == 0 || followsEmptyRow(sample, titleRowCount)) {
      return;
    }
    Row header = sample.rows().get(titleRowCount);
    List<Row> body = sample.dropRows(titleRowCount + 1).rows();
    for (Row title : sample.rows().subList(0, titleRowCount)) {
      if (title.fieldCount() != header.fieldCount() || !fitsColumn(title, body)) {
        return;
      }
    }
    throw InputErrors.createInvalidInput(
        file,
        "line %d could be a title or data; pass --skip-lines %d if line %d is the header, or --no-header if the file has none"
            .formatted(
                sample.rows().getFirst().lineIndex() + 1,
                header.lineIndex(),
                header.lineIndex() + 1));
  }

  private static boolean fitsColumn(Row title, List<Row> body) {
    int index = title.findFirstValue();
    if (index == title.fields().size() || title.fields().get(index).equals("sep=")) {
      return false;
    }
    FieldKind kind = FieldKind.of(title.fields().get(index));
    return body.stream()
        .anyMatch(
            row -> index < row.fields().size() && FieldKind.of(row.fields().get(index)) == kind);
  }

  private static boolean followsEmptyRow(CsvSample sample, int rowIndex) {
    return sample.rows().get(rowIndex).afterBlankLine()
        || sample.rows().get(rowIndex - 1).countValues() == 0;
  }

  /**
   * Returns the index of a row that resembles a header and has more values than every row above it,
   * as below lines of a name and a value, or that starts a numeric table; or 0 if there is none.
   */
  private static int findLaterHeader(CsvSample table) {
    Row first = table.rows().getFirst();
    int maxValueCount = first.countValues();
    for (int i = 1; i < table.rows().size(); i++) {
      Row row = table.rows().get(i);
      if (row.fieldCount() == first.fieldCount() && row.countValues() > maxValueCount) {
        maxValueCount = row.countValues();
        if (followsEmptyRow(table, i)
            || HeaderEvidence.collectEvidence(table.dropRows(i)).suggestsHeader()) {
          return i;
        }
      }
      if (startsNumericTable(table, i)) {
        return i;
      }
    }
    return 0;
  }

  /**
   * Returns whether the row at {@code rowIndex} has distinct names above numbers, as below a title
   * that has the table's field count. Unless it follows an empty row, every field must be one.
   */
  private static boolean startsNumericTable(CsvSample table, int rowIndex) {
    Row first = table.rows().getFirst();
    Row row = table.rows().get(rowIndex);
    if (rowIndex + MIN_BODY_ROW_COUNT >= table.rows().size()
        || row.fieldCount() != first.fieldCount()
        || hasNumber(row)
        || !hasNumber(table.rows().get(rowIndex + 1))
        || Set.copyOf(row.fields()).size() < Math.max(2, row.fieldCount())
        || RowValidation.isHeader(row.fields(), first.fields())) {
      return false;
    }
    HeaderEvidence evidence = HeaderEvidence.collectEvidence(table.dropRows(rowIndex));
    return followsEmptyRow(table, rowIndex)
        ? evidence.suggestsHeader()
        : evidence.nameCount() == row.fieldCount();
  }

  /** Returns the index of the last row of the header that starts {@code table}. */
  private static int findLastHeaderRow(CsvSample table) {
    int lastIndex = 0;
    for (int i = 1; i < Math.min(MAX_HEADER_ROW_COUNT, table.rows().size() - 1); i++) {
      if (continuesHeader(table.rows().get(lastIndex), table.dropRows(i))) {
        lastIndex = i;
      } else if (hasNumber(table.rows().get(i))) {
        break;
      }
    }
    return lastIndex;
  }

  /**
   * Returns whether the first row of {@code body} has two traits of a row of subheadings or units.
   * Each trait alone is common in data.
   */
  private static boolean continuesHeader(Row header, CsvSample body) {
    Row row = body.rows().getFirst();
    if (row.fieldCount() != header.fieldCount() || row.countValues() == 0) {
      return false;
    }
    int traitCount =
        (hasNumber(row) ? 0 : 1)
            + (fillsMergedCell(row, header) ? 1 : 0)
            + (lacksIdentifier(body.rows()) ? 1 : 0);
    return traitCount > 1
        || (traitCount == 1 && HeaderEvidence.collectEvidence(body).suggestsHeader());
  }

  private static boolean hasNumber(Row row) {
    for (String field : row.fields()) {
      if (FieldKind.of(field).isNumeric()) {
        return true;
      }
    }
    return false;
  }

  /** A merged spreadsheet cell leaves empty fields after its value. */
  private static boolean fillsMergedCell(Row row, Row header) {
    for (int i = header.findFirstValue(); i < header.fields().size(); i++) {
      if (header.fields().get(i).isBlank() && !row.fields().get(i).isBlank()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the first field is empty in the first of {@code rows}, and in no other. */
  private static boolean lacksIdentifier(List<Row> rows) {
    for (Row row : rows.subList(1, rows.size())) {
      if (row.findFirstValue() > 0 && row.countValues() > 0) {
        return false;
      }
    }
    return rows.getFirst().findFirstValue() > 0;
  }

  /** Returns the advice for the case that the first row of {@code table} only ends the header. */
  private static String describeContinuation(CsvSample table) {
    return "; if line %d has units or subheadings, delete it to keep the names above it, or pass --skip-lines %d --no-header to read the data without names"
        .formatted(table.rows().getFirst().lineIndex() + 1, table.rows().get(1).lineIndex());
  }

  /** Either {@code upper} or the first row of {@code table} is the header. */
  private static KeymineException createAmbiguityError(
      DataFile file, Row upper, CsvSample table, String furtherAdvice) {
    Row lower = table.rows().getFirst();
    String widths =
        lower.fieldCount() == upper.fieldCount()
            ? ""
            : "line %d: the row has %d fields, expected %d, so "
                .formatted(lower.lineIndex() + 1, lower.fieldCount(), upper.fieldCount());
    return InputErrors.createInvalidInput(
        file,
        "%sline %d could be a title or the header; pass --skip-lines %d%s if the data starts below line %d, or --skip-lines %d if it starts below line %d%s"
            .formatted(
                widths,
                upper.lineIndex() + 1,
                lower.lineIndex(),
                HeaderEvidence.collectEvidence(table).suggestsData() ? " --header" : "",
                lower.lineIndex() + 1,
                upper.lineIndex(),
                upper.lineIndex() + 1,
                furtherAdvice));
  }
}
