package dev.keymine.storage.csv;

import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.InputOptions;
import java.util.ArrayList;
import java.util.List;

/** Chooses the delimiter that divides a file's first records best. */
final class DelimiterInference {
  /** The last two are Hive's default and ASCII's unit separator. */
  private static final byte[] CANDIDATE_DELIMITERS = {',', ';', '\t', '|', 0x01, 0x1f};

  /** Characters that join words, and so are not reported as delimiters. */
  private static final String WORD_SYMBOLS = "_-.'\"()[]\r\n";

  /** Ratings above every count of sampled rows. */
  private static final int REGULAR_BELOW_TITLE = 1000;

  private static final int REGULAR = 1001;

  private DelimiterInference() {}

  static CsvSample chooseDelimiter(
      DataFile file, InputOptions options, boolean carriageReturnIsText) {
    List<CsvSample> bestSamples = new ArrayList<>();
    int bestRating = -1;
    for (byte delimiter : CANDIDATE_DELIMITERS) {
      CsvSample sample = CsvSample.readSample(file, delimiter, options, carriageReturnIsText);
      int rating = scoreSample(sample);
      if (rating > bestRating) {
        bestSamples.clear();
        bestRating = rating;
      }
      if (rating == bestRating) {
        bestSamples.add(sample);
      }
    }
    return bestRating < REGULAR_BELOW_TITLE ? bestSamples.getFirst() : breakTie(file, bestSamples);
  }

  /**
   * Returns the sample whose delimiter is over twice as frequent as each other one. A lower ratio
   * proves nothing: {@code 1,5;2,5} has more decimal commas than delimiters.
   */
  private static CsvSample breakTie(DataFile file, List<CsvSample> samples) {
    CsvSample best = samples.getFirst();
    for (CsvSample sample : samples.subList(1, samples.size())) {
      best = sample.findUsualFieldCount() > best.findUsualFieldCount() ? sample : best;
    }
    for (CsvSample other : samples) {
      if (other.delimiter() != best.delimiter()
          && 2 * (other.findUsualFieldCount() - 1) >= best.findUsualFieldCount() - 1) {
        throw InputErrors.createInvalidInput(
            file,
            "both %s and %s could be the delimiter; pass --delimiter"
                .formatted(
                    Delimiters.formatDelimiter(best.delimiter()),
                    Delimiters.formatDelimiter(other.delimiter())));
      }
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
    CsvSample body = sample.dropRows(TitleRows.findHeaderCandidate(sample));
    return sample.error() == null
            && body.countRows(fieldCount) == body.rows().size()
            && !HeaderEvidence.collectEvidence(body).suggestsData()
        ? REGULAR_BELOW_TITLE
        : regularRowCount;
  }

  /** Refuses a sample of one column if a symbol that is no candidate occurs in all its rows. */
  static void checkSingleColumn(DataFile file, CsvSample sample) {
    if (sample.rows().size() < 2) {
      return;
    }
    for (int symbol :
        sample.rows().getFirst().fields().getFirst().codePoints().distinct().toArray()) {
      boolean joinsWords =
          (Character.isLetterOrDigit(symbol) && symbol != 'þ') || WORD_SYMBOLS.indexOf(symbol) >= 0;
      if (!joinsWords
          && symbol != sample.delimiter()
          && sample.rows().stream().allMatch(row -> row.fields().getFirst().indexOf(symbol) >= 0)) {
        throw InputErrors.createInvalidInput(
            file,
            "every row has %s; pass --delimiter with it if it is the delimiter, which must be one ASCII character, or --delimiter ',' if the table has one column"
                .formatted(
                    symbol < 0x80
                        ? Delimiters.formatDelimiter((byte) symbol)
                        : "'" + Character.toString(symbol) + "'"));
      }
    }
  }
}
