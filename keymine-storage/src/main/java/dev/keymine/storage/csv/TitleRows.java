package dev.keymine.storage.csv;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.CsvSample.Row;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;

/** Finds the rows above a header that are not part of the table. */
final class TitleRows {
  private static final int MAX_TITLE_ROW_COUNT = 10;

  private TitleRows() {}

  /** Returns the index of the first full-width row with two values, or 0 if it is not near. */
  static int findHeaderCandidate(CsvSample sample) {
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
  static int countTitleRows(DataFile file, CsvSample sample) {
    int headerIndex = findHeaderCandidate(sample);
    if (headerIndex == 0) {
      if (hasSecondHeader(sample)) {
        throw createAmbiguousTitleError(file, sample, 1);
      }
      return 0;
    }
    Row header = sample.rows().get(headerIndex);
    HeaderEvidence evidence = HeaderEvidence.collectEvidence(sample.dropRows(headerIndex));
    Row first = sample.rows().getFirst();
    boolean fullWidth = first.fields().size() == header.fields().size();
    boolean hasSecondHeader = hasSecondHeader(sample.dropRows(headerIndex));
    if (evidence.suggestsData()) {
      // pandas writes an empty name above its index, as in ",value".
      boolean namesIndex = first.fields().size() == 2 && !first.fields().getLast().isBlank();
      if (fullWidth && !namesIndex) {
        throw createAmbiguousTitleError(file, sample, headerIndex + (hasSecondHeader ? 1 : 0));
      }
      return 0;
    }
    if (hasSecondHeader) {
      throw createAmbiguousTitleError(file, sample, headerIndex + 1);
    }
    boolean sparse = true;
    boolean singleValues = true;
    for (Row row : sample.rows().subList(0, headerIndex)) {
      sparse &= row.countValues() <= Math.max(1, header.fields().size() / 2);
      singleValues &= row.countValues() <= 1;
    }
    boolean separated =
        header.afterBlankLine() || sample.rows().get(headerIndex - 1).countValues() == 0;
    boolean declaresDelimiter = headerIndex == 1 && first.fields().getFirst().equals("sep=");
    if (declaresDelimiter
        || (evidence.suggestsHeader() && (singleValues || separated))
        || (sparse && header.afterBlankLine())) {
      return headerIndex;
    }
    if (!fullWidth) {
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
      DataFile file, CsvSample sample, int headerIndex) {
    Row first = sample.rows().getFirst();
    Row header = sample.rows().get(headerIndex);
    return InputErrors.createInvalidInput(
        file,
        "line %d could be a title or the header; pass --skip-lines %d if line %d is the header, or else --skip-lines 0"
            .formatted(first.lineIndex() + 1, header.lineIndex(), header.lineIndex() + 1));
  }
}
