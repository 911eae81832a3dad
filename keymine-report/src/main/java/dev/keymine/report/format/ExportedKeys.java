package dev.keymine.report.format;

import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.KeyRanker;
import dev.keymine.report.rank.Summary;
import dev.keymine.report.rank.TableRules;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of an export.
 *
 * @param realKeys those to enforce, which hold
 * @param notes the lines of the opening comment, which lists the broken and accidental ones
 */
record ExportedKeys(TableRules rules, List<Key> realKeys, List<String> notes) {

  /**
   * A real key that holds.
   *
   * @param skipsNulls whether rows with a NULL in it may be equal
   */
  record Key(List<String> columns, List<String> nullableColumns, boolean skipsNulls) {}

  /** Selects the best {@code count} real keys, and as many minimal keys for the notes. */
  static ExportedKeys select(ResultReader reader, int count) {
    TableRules rules = new TableRules(reader);
    ExportedKeys exported =
        new ExportedKeys(rules, new ArrayList<>(), createNotes(rules.findKeyOmission()));
    List<Summary.Rule> keys = rules.listKeys();
    for (Summary.Rule key : keys) {
      if (key.violationCount() > 0) {
        exported.notes.add(
            "Real, but not enforced, because %s it: %s"
                .formatted(
                    Phrases.formatCount(key.violationCount(), "row breaks", "rows break"),
                    Names.formatNames(key.lhs())));
      } else if (exported.realKeys.size() < count) {
        exported.realKeys.add(
            new Key(
                key.lhs(),
                key.lhs().stream()
                    .filter(name -> findColumn(reader, name).nullCount() > 0)
                    .toList(),
                key.skipsNulls() || reader.getHeader().nullsDistinct()));
      } else {
        exported.notes.add("Real, but beyond --top " + count + ": " + Names.formatNames(key.lhs()));
      }
    }
    List<Summary.Key> minimalKeys = new KeyRanker(reader, rules).findTopKeys(count);
    // With an order's number in place of its id, a key is real too.
    minimalKeys.stream()
        .filter(key ->
            !key.accidental()
                && !key.columns().isEmpty()
                && keys.stream().noneMatch(rule -> rule.lhs().equals(key.columns())))
        .limit(count - exported.realKeys.size())
        .forEach(key ->
            exported.realKeys.add(
                new Key(key.columns(), key.nullableColumns(), reader.getHeader().nullsDistinct())));
    exported.notes.addAll(describeOtherKeys(reader, rules, minimalKeys));
    return exported;
  }

  /**
   * Returns a modifiable list with the note on {@code omission}, which is why rules may be missing.
   */
  static List<String> createNotes(@Nullable String omission) {
    return Stream.ofNullable(omission)
        .map(reason -> "INCOMPLETE: real rules may be missing, because " + reason + ".")
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns the notes on the accidental ones among the top-ranked minimal {@code keys}. */
  static List<String> describeOtherKeys(
      ResultReader reader, TableRules rules, List<Summary.Key> keys) {
    List<String> notes = new ArrayList<>();
    if (reader.getHeader().rowCount() < 2) {
      notes.add("The table has fewer than two rows, so there is no constraint to export.");
    } else if (keys.isEmpty() && rules.listKeys().isEmpty() && !reader.getHeader().hasOnlyRules()) {
      notes.add(Phrases.describeMissingKey(reader.isComplete()));
    }
    for (Summary.Key key : keys) {
      if (key.accidental()) {
        notes.add("Not enforced, because chance explains it: " + Names.formatNames(key.columns()));
      }
    }
    if (keys.size() < reader.getCounts().keyCount()) {
      notes.add(
          "These are the top %d of %s minimal keys; --top N changes the number."
              .formatted(keys.size(), Phrases.formatCount(reader.getCounts().keyCount())));
    }
    return notes;
  }

  static ColumnStatistics findColumn(ResultReader reader, String name) {
    return reader.getHeader().columns().get(reader.getColumnNames().indexOf(name));
  }

  static boolean hasStructField(ResultReader reader, List<String> names) {
    return names.stream().anyMatch(name -> findColumn(reader, name).isStructField());
  }
}
