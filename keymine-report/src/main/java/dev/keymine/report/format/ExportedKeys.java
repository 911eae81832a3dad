package dev.keymine.report.format;

import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.KeyRanker;
import dev.keymine.report.rank.Summary;
import java.util.ArrayList;
import java.util.List;

/**
 * The top-ranked keys of an export.
 *
 * @param realKeys those to enforce
 * @param notes the lines of the opening comment, which lists the accidental ones
 */
record ExportedKeys(List<Summary.Key> realKeys, List<String> notes) {
  static ExportedKeys select(ResultReader reader, int count) {
    List<Summary.Key> keys = new KeyRanker(reader).findTopKeys(count);
    ExportedKeys exported = new ExportedKeys(new ArrayList<>(), new ArrayList<>());
    exported.notes.add(Phrases.describeExportedKeys(reader, keys));
    for (Summary.Key key : keys) {
      if (key.accidental()) {
        exported.notes.add(
            "Not enforced, because chance explains it: " + Names.formatNames(key.columns()));
      } else if (!key.columns().isEmpty()) {
        exported.realKeys.add(key);
      }
    }
    return exported;
  }

  static ColumnStatistics findColumn(ResultReader reader, String name) {
    return reader.getHeader().columns().get(reader.getColumnNames().indexOf(name));
  }

  static boolean hasStructField(ResultReader reader, List<String> names) {
    return names.stream().anyMatch(name -> findColumn(reader, name).isStructField());
  }
}
