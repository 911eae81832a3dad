package dev.keymine.api;

import dev.keymine.api.join.ForeignKeySearch;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.TableReference;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.expression.RowCondition;
import dev.keymine.storage.expression.RowOrdering;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a job computes instead of the exact profile. Exactly one of the nullable components is
 * present.
 *
 * @param listedRule the rule whose violating rows are listed
 * @param join the columns of a join, as those of a foreign key
 */
public record RuleTask(
    @Nullable Contract contract,
    @Nullable Rule listedRule,
    @Nullable ErrorLimit maxError,
    ListingOptions listing,
    @Nullable Rule join,
    @Nullable Inclusions inclusions) {
  /** The largest LHS of an approximate search, unless the job has a {@code maxLhs}. */
  public static final int DEFAULT_MAX_LHS = 3;

  /** A search for the inclusions that have at most {@code maxError} orphan rows. */
  public record Inclusions(ForeignKeySearch search, ErrorLimit maxError) {}

  public RuleTask {
    // Absent from the jobs that release 0.1.0 stored.
    listing = Objects.requireNonNullElse(listing, ListingOptions.DEFAULT);
    if (Stream.of(contract, listedRule, maxError, join, inclusions).filter(Objects::nonNull).count()
        != 1) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The options 'contract', 'violations', 'max_error', 'join' and 'foreign_keys' exclude each other");
    }
  }

  public RuleTask(
      @Nullable Contract contract,
      @Nullable Rule listedRule,
      @Nullable ErrorLimit maxError,
      ListingOptions listing) {
    this(contract, listedRule, maxError, listing, null, null);
  }

  public static RuleTask ofJoin(Rule join) {
    return new RuleTask(null, null, null, ListingOptions.DEFAULT, join, null);
  }

  public static RuleTask ofInclusions(ForeignKeySearch search, ErrorLimit maxError) {
    return new RuleTask(
        null, null, null, ListingOptions.DEFAULT, null, new Inclusions(search, maxError));
  }

  public static RuleTask ofContract(Contract contract) {
    return new RuleTask(contract, null, null, ListingOptions.DEFAULT);
  }

  public static RuleTask ofViolations(Rule rule) {
    return new RuleTask(null, rule, null, ListingOptions.DEFAULT);
  }

  public static RuleTask ofMaxError(ErrorLimit maxError) {
    return new RuleTask(null, null, maxError, ListingOptions.DEFAULT);
  }

  /**
   * Returns {@code schema} with only the columns of the stated rules scanned, and at least one. The
   * rules must fit it.
   */
  public TableSchema projectSchema(TableSchema schema) {
    if (inclusions != null) {
      return schema;
    }
    List<Rule> rules =
        contract == null
            ? List.of(Objects.requireNonNull(join != null ? join : listedRule))
            : Stream.of(contract.rules(), contract.listNotNullRules(schema), contract.foreignKeys())
                .flatMap(List::stream)
                .toList();
    BitSet scanned = new BitSet();
    for (Rule rule : rules) {
      Arrays.stream(JobOptions.findColumns(schema, rule.lhs())).forEach(scanned::set);
      Arrays.stream(rule.findRhsColumns(schema)).forEach(scanned::set);
      if (rule.settings().where() != null) {
        new RowCondition(rule.settings().where(), schema).getColumnIndexes().forEach(scanned::set);
      }
    }
    if (listing.keepBy() != null) {
      Arrays.stream(new RowOrdering(listing.keepBy(), schema).listColumnIndexes())
          .forEach(scanned::set);
    }
    return selectScanned(schema, scanned);
  }

  /** The same for the referenced snapshot {@code name}, whose columns are checked later. */
  public TableSchema projectReferencedSchema(String name, TableSchema schema) {
    BitSet scanned = new BitSet();
    for (Rule rule : listReferencingRules()) {
      TableReference reference = Objects.requireNonNull(rule.references());
      if (name.equals(reference.snapshot())) {
        reference.columns().stream()
            .mapToInt(schema.listNames()::indexOf)
            .filter(index -> index >= 0)
            .forEach(scanned::set);
      }
    }
    return inclusions != null ? schema : selectScanned(schema, scanned);
  }

  private static TableSchema selectScanned(TableSchema schema, BitSet scanned) {
    List<TableColumn> columns = new ArrayList<>();
    for (TableColumn column : schema.columns()) {
      if (scanned.isEmpty() && column.unsupportedReason() == null) {
        scanned.set(columns.size());
      }
      columns.add(scanned.get(columns.size()) ? column : column.markUnscanned());
    }
    return schema.withColumns(columns);
  }

  /** Returns the rules that pair columns with those of a table. */
  public List<Rule> listReferencingRules() {
    return contract != null
        ? contract.foreignKeys()
        : Stream.ofNullable(join != null ? join : listedRule)
            .filter(rule -> rule.references() != null)
            .toList();
  }

  /** Returns the snapshots that the task reads beside the job's own, which is {@code ownName}. */
  public List<String> listSnapshotNames(String ownName) {
    Stream<String> names =
        inclusions != null
            ? inclusions.search.tables().stream().map(ForeignKeySearch.Table::snapshot)
            : listReferencingRules().stream()
                .flatMap(rule ->
                    Stream.ofNullable(Objects.requireNonNull(rule.references()).snapshot()));
    return names.filter(name -> !name.equals(ownName)).distinct().toList();
  }

  /** Throws unless what the task says of other tables fits {@code snapshots}. */
  public void checkReferences(JobSnapshots snapshots) {
    if (inclusions != null) {
      inclusions.search.checkTables(snapshots);
    }
    for (Rule rule : listReferencingRules()) {
      var _ = Objects.requireNonNull(rule.references()).findDomains(rule.lhs(), snapshots);
    }
  }

  /** Returns false if the task reads only the shard files. */
  public boolean needsEncoding() {
    return contract != null
        ? contract.needsEncoding() || contract.foreignKeys().isEmpty()
        : inclusions == null && listReferencingRules().isEmpty();
  }

  public JobType getType() {
    if (join != null || inclusions != null) {
      return join != null ? JobType.JOIN : JobType.FOREIGN_KEYS;
    }
    if (listedRule != null || listing.listsContract()) {
      return JobType.VIOLATIONS;
    }
    return contract != null ? JobType.CHECK : JobType.APPROXIMATE;
  }
}
