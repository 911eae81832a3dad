package dev.keymine.report.format;

import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.Summary;
import dev.keymine.report.rank.TableRules;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * The real dependencies as extended statistics, which correct PostgreSQL's row estimates. They
 * enforce nothing, so broken rules have them too.
 */
final class StatisticsExport {
  /** PostgreSQL allows 8, but the time of ANALYZE doubles with each column. */
  private static final int MAX_COLUMN_COUNT = 5;

  private StatisticsExport() {}

  static String format(ResultReader reader, FormatOptions options) {
    SqlIdentifiers identifiers = new SqlIdentifiers(reader);
    String table = SqlIdentifiers.quote(options.getTable());
    TableRules rules = new TableRules(reader);
    List<TableRules.Group> groups =
        TableRules.groupDependencies(rules.listRules()).stream()
            .filter(group -> !group.lhs().isEmpty())
            .toList();
    int count =
        Math.min(groups.size(), options.top() == 0 ? Summary.DEFAULT_GROUP_COUNT : options.top());
    List<String> notes = ExportedKeys.createNotes(rules.findOmission());
    notes.add(
        "Statistics on the top %d of %d real left-hand sides; --top N changes their number."
            .formatted(count, groups.size()));
    StringBuilder sql = new StringBuilder(Phrases.formatExportHeader(reader, "--", notes));
    for (TableRules.Group group : groups.subList(0, count)) {
      List<String> rhs = group.listRhs();
      int rhsLimit = MAX_COLUMN_COUNT - group.lhs().size();
      for (int start = 0; start < rhs.size() && rhsLimit > 0; start += rhsLimit) {
        List<String> columns = new ArrayList<>(group.lhs());
        columns.addAll(rhs.subList(start, Math.min(start + rhsLimit, rhs.size())));
        // The name depends on the columns, so a later export adds only what is new.
        String name =
            SqlIdentifiers.truncate(
                options.getTable().getSimpleName() + "_" + columns.getFirst(),
                "_" + HexFormat.of().toHexDigits(List.of(table, columns).hashCode()));
        sql.append(
            "CREATE STATISTICS IF NOT EXISTS %s (dependencies, ndistinct) ON %s FROM %s;\n"
                .formatted(
                    SqlIdentifiers.quote(options.getTable().withSimpleName(name)),
                    identifiers.formatExpressions(columns),
                    table));
      }
    }
    return sql + "ANALYZE " + table + ";\n";
  }
}
