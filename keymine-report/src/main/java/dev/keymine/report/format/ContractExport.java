package dev.keymine.report.format;

import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.RealDependencies;
import dev.keymine.report.rank.Summary;
import java.util.Arrays;
import java.util.List;

/** The real keys and dependencies as a first contract for {@code keymine check}. */
final class ContractExport {
  private static final int DEFAULT_KEY_COUNT = 20;

  private ContractExport() {}

  static String format(ResultReader reader, FormatOptions options) {
    ProfileResult header = reader.getHeader();
    ExportedKeys keys =
        ExportedKeys.select(reader, options.top() == 0 ? DEFAULT_KEY_COUNT : options.top());
    for (Summary.DependencyGroup group : Summary.create(reader, options.top()).dependencies()) {
      if (group.accidental()) {
        keys.notes()
            .add(
                "Not enforced, because chance explains it: %s -> %s"
                    .formatted(Names.formatNames(group.lhs()), Names.formatNames(group.rhs())));
      }
    }
    if (!header.keysOnly()) {
      keys.notes().add("Of the accidental dependencies, only top-ranked ones are named.");
    }
    RealDependencies.Cover cover = new RealDependencies(reader).findCover();
    for (RealDependencies.Dependency dependency : cover.inverted()) {
      keys.notes()
          .add(
              "Real, but not enforced, because it may invert a formula or start from a measure: %s -> %s"
                  .formatted(
                      Names.formatNames(dependency.lhs()), Names.formatNames(dependency.rhs())));
    }
    if (cover.truncated()) {
      keys.notes()
          .add(
              "INCOMPLETE: the result has too many real dependencies, so those with the largest LHS"
                  + " or the least evidence are missing. Profile fewer columns at a time.");
    }
    // A result without a checked level has no counts of NULLs either.
    List<String> notNull =
        Arrays.stream(header.selectedColumns())
            .mapToObj(header.columns()::get)
            .filter(column -> column.nullCount() == 0 && header.checkedLevel() >= 0)
            .map(ColumnStatistics::name)
            .toList();
    StringBuilder yaml =
        new StringBuilder(Phrases.formatExportHeader(reader, "#", keys.notes()))
            .append(ContractLines.formatHeader(header.rowCount(), header.nullsDistinct()))
            .append("not_null: " + ContractLines.formatList(notNull) + "\nkeys:\n");
    keys.realKeys()
        .forEach(key -> yaml.append(ContractLines.formatRule(key.columns(), List.of(), 0)));
    yaml.append("dependencies:\n");
    for (RealDependencies.Dependency dependency : cover.enforced()) {
      yaml.append(ContractLines.formatRule(dependency.lhs(), dependency.rhs(), 0));
    }
    return yaml.toString();
  }
}
