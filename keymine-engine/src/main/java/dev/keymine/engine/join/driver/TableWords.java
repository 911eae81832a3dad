package dev.keymine.engine.join.driver;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The words in the names of one table and its columns, which hint at what a column refers to. */
final class TableWords {
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("[^\\p{L}]+|(?<=\\p{Ll})(?=\\p{Lu})");
  private static final Pattern IDENTIFIER_SUFFIX = Pattern.compile("(?<=...)(key|id|no|nr|code)$");
  private static final Pattern TABLE_PREFIX = Pattern.compile("\\p{L}{1,3}_");
  private static final int MIN_ABBREVIATION_LENGTH = 3;

  /** Words that do not say which entity is meant. */
  private static final Set<String> GENERIC_WORDS =
      Set.of(
          "id key sk pk fk no nr num number code ref uuid guid dim fact tbl col column".split(" "));

  private static final Pattern MEASURE_WORD =
      Pattern.compile(
          ".*(qty|quantity|amount|amt|price|cost|total|size|weight|volume)|count|age|year|month|day|hour|minute|second|score|rating|rank|percent|pct|length|width|height|cm|kg");

  private final List<String> nameWords;

  /** Of a prefix that all columns have, as {@code l_} in TPC-H. */
  private final int prefixLength;

  TableWords(String tableName, List<String> columnNames) {
    nameWords = splitName(tableName);
    Matcher prefix = TABLE_PREFIX.matcher(columnNames.size() < 2 ? "" : columnNames.getFirst());
    prefixLength =
        prefix.lookingAt() && columnNames.stream().allMatch(name -> name.startsWith(prefix.group()))
            ? prefix.end()
            : 0;
  }

  /** Returns whether a column's name ends in a word for a quantity. */
  static boolean namesMeasure(String columnName) {
    List<String> words = WORD_BOUNDARY.splitAsStream(columnName).toList();
    return !words.isEmpty() && MEASURE_WORD.matcher(convertToSingular(words.getLast())).matches();
  }

  /**
   * Returns, from 0 to 1, how well a column of this table is named for {@code referencedName}.
   *
   * @param isPrimary whether that column identifies the rows of its table, so that the table's name
   *     counts too
   */
  double compareNames(
      String name, TableWords referencedTable, String referencedName, boolean isPrimary) {
    List<String> words = splitName(name.substring(prefixLength));
    return Math.max(
        measureAgreement(words, splitName(referencedName.substring(referencedTable.prefixLength))),
        isPrimary ? measureAgreement(words, referencedTable.nameWords) : 0);
  }

  /** Returns whether a column is named only for this table, as {@code item_id} in {@code items}. */
  boolean namesOwnId(String name) {
    List<String> words = splitName(name.substring(prefixLength));
    return !words.isEmpty()
        && words.stream()
            .allMatch(word -> nameWords.stream().anyMatch(own -> areSimilar(own, word)));
  }

  /** Further words, as in {@code origin_depot}, cost less than missing ones. */
  private static double measureAgreement(List<String> words, List<String> expectedWords) {
    double commonCount =
        expectedWords.stream()
            .filter(expected -> words.stream().anyMatch(word -> areSimilar(word, expected)))
            .count();
    return commonCount == 0
        ? 0
        : commonCount
            / expectedWords.size()
            * (0.8 + 0.2 * Math.min(1, commonCount / words.size()));
  }

  private static boolean areSimilar(String first, String second) {
    return first.equals(second)
        || (Math.min(first.length(), second.length()) >= MIN_ABBREVIATION_LENGTH
            && (first.startsWith(second) || second.startsWith(first)));
  }

  private static List<String> splitName(String name) {
    return WORD_BOUNDARY
        .splitAsStream(name)
        .map(word -> IDENTIFIER_SUFFIX.matcher(convertToSingular(word)).replaceFirst(""))
        .filter(word -> word.length() > 1 && !GENERIC_WORDS.contains(word))
        .toList();
  }

  private static String convertToSingular(String word) {
    String lowerCase = word.toLowerCase(Locale.ROOT);
    if (lowerCase.endsWith("ies")) {
      return lowerCase.substring(0, lowerCase.length() - "ies".length()) + "y";
    }
    return lowerCase.endsWith("s") ? lowerCase.substring(0, lowerCase.length() - 1) : lowerCase;
  }
}
