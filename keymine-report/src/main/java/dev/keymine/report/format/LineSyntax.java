package dev.keymine.report.format;

import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.Names;
import java.util.List;

/**
 * The text of a format with one line per item. A line is its start, the LHS tokens, the LHS end
 * and, for a dependency, the RHS token. The last of these includes the line terminator.
 */
interface LineSyntax {
  default String formatHeader() {
    return "";
  }

  String formatStart(ItemKind kind);

  String formatLhsColumn(int column, boolean first);

  String formatLhsEnd(ItemKind kind, int level);

  String formatRhsColumn(int column);

  /** {@code UCC 0,3} and {@code FD 0,3->7}. */
  record Canonical() implements LineSyntax {
    @Override
    public String formatStart(ItemKind kind) {
      return kind == ItemKind.KEY ? "UCC " : "FD ";
    }

    @Override
    public String formatLhsColumn(int column, boolean first) {
      return (first ? "" : ",") + column;
    }

    @Override
    public String formatLhsEnd(ItemKind kind, int level) {
      return kind == ItemKind.KEY ? "\n" : "->";
    }

    @Override
    public String formatRhsColumn(int column) {
      return column + "\n";
    }
  }

  /** One {@code ResultItem} per line. */
  record JsonLines(List<String> columnNames) implements LineSyntax {
    @Override
    public String formatStart(ItemKind kind) {
      return "{\"kind\":\"" + kind + "\",\"lhs\":[";
    }

    @Override
    public String formatLhsColumn(int column, boolean first) {
      return (first ? "" : ",") + Names.quote(columnNames.get(column));
    }

    @Override
    public String formatLhsEnd(ItemKind kind, int level) {
      return kind == ItemKind.KEY ? "]}\n" : "],\"rhs\":";
    }

    @Override
    public String formatRhsColumn(int column) {
      return Names.quote(columnNames.get(column)) + "}\n";
    }
  }

  /** RFC 4180 records, with the LHS as a list in one field. */
  record Csv(List<String> columnNames) implements LineSyntax {
    @Override
    public String formatHeader() {
      return "kind,lhs,level,rhs\n";
    }

    @Override
    public String formatStart(ItemKind kind) {
      return kind + ",\"";
    }

    @Override
    public String formatLhsColumn(int column, boolean first) {
      return (first ? "" : ", ") + Names.formatCsvName(columnNames.get(column));
    }

    @Override
    public String formatLhsEnd(ItemKind kind, int level) {
      return "\"," + level + (kind == ItemKind.KEY ? ",\n" : ",");
    }

    @Override
    public String formatRhsColumn(int column) {
      return "\"" + Names.formatCsvName(columnNames.get(column)) + "\"\n";
    }
  }
}
