package dev.keymine.client.json;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.ListingOptions;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.RuleTask;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of a job's options that make up its {@link RuleTask}. */
final class RuleTaskJson {
  private RuleTaskJson() {}

  /** Adds no field for an exact profile. */
  static JsonObject addTask(JsonObject options, @Nullable RuleTask task) {
    if (task == null) {
      return options;
    } else if (task.contract() != null) {
      options.set("contract", ContractJson.encodeContract(task.contract()));
      return task.listing().listsContract()
          ? options.set("violations", encodeRowLimits(task.listing()))
          : options;
    } else if (task.listedRule() != null) {
      return addListing(options, task.listedRule(), task.listing());
    } else if (task.join() != null) {
      return options.set("join", JoinJson.encodeJoin(task.join()));
    } else if (task.inclusions() != null) {
      return JoinJson.addSearch(options, task.inclusions());
    }
    return options.set("max_error", Objects.requireNonNull(task.maxError()).text());
  }

  /**
   * Returns {@code options} with a contract's YAML text parsed, and its {@code nulls} moved out.
   */
  static JsonObject normalizeContract(JsonObject options) {
    if (options.get("contract") instanceof String text) {
      options.set("contract", ContractJson.parseYaml(text));
    }
    String nulls = options.getObject("contract").findString("nulls");
    if (nulls == null) {
      return options;
    }
    if (options.hasValue("nulls") && !nulls.equals(options.getString("nulls"))) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The contract has nulls=%s, but the options have nulls=%s"
              .formatted(nulls, options.getString("nulls")));
    }
    return options.set("nulls", nulls);
  }

  static @Nullable RuleTask decodeTask(JsonObject options) {
    JsonObject tables = options.getObject("tables");
    if (Stream.of("contract", "violations", "max_error", "join", "foreign_keys")
        .noneMatch(options::hasValue)) {
      JoinJson.checkTablesUsed(tables, null);
      return null;
    }
    JsonObject listing =
        options
            .getObject("violations")
            .allowOnly(
                "lhs",
                "rhs",
                "not_null",
                "where",
                "minority_only",
                "limit",
                "keep_by",
                "references");
    boolean listsContract = options.hasValue("contract") && options.hasValue("violations");
    if (listsContract
        && Stream.of("lhs", "rhs", "not_null", "where", "keep_by", "references")
            .anyMatch(listing::hasValue)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "With a 'contract', 'violations' takes only 'minority_only' and 'limit'");
    }
    boolean listsRule = options.hasValue("violations") && !listsContract;
    boolean listsNulls = listing.hasValue("not_null");
    if (listsNulls && Stream.of("lhs", "rhs", "keep_by").anyMatch(listing::hasValue)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "'not_null' excludes 'lhs', 'rhs' and 'keep_by'");
    }
    if (listing.hasValue("references")
        && Stream.of("not_null", "rhs", "keep_by").anyMatch(listing::hasValue)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "'references' excludes 'not_null', 'rhs' and 'keep_by'");
    }
    // A job's own options have only the two modes that a search supports.
    RuleSettings.NullMode nulls = skipsNulls(options) ? RuleSettings.NullMode.SKIP : null;
    RuleTask task =
        new RuleTask(
            options.hasValue("contract")
                ? ContractJson.decodeContract(options.getObject("contract"), nulls, tables)
                : null,
            listsRule
                ? new Rule(
                    ContractJson.decodeNames(listing, listsNulls ? "not_null" : "lhs"),
                    listing.findString("rhs"),
                    ErrorLimit.ZERO,
                    new RuleSettings(
                        null, RuleSettings.Severity.FAIL, nulls, listing.findString("where")),
                    listing.hasValue("references")
                        ? JoinJson.decodeReference(listing, "lhs", tables)
                        : null)
                : null,
            options.hasValue("max_error") ? ContractJson.decodeLimit(options, "max_error") : null,
            new ListingOptions(
                listsRule && !options.hasValue("nulls"),
                listsNulls,
                listing.getBoolean("minority_only"),
                listing.getLong("limit", 1, Long.MAX_VALUE - 1, 0),
                listing.findString("keep_by"),
                listsContract),
            options.hasValue("join")
                ? JoinJson.decodeJoin(options.getObject("join"), tables)
                : null,
            options.hasValue("foreign_keys")
                ? JoinJson.decodeSearch(options.getObject("foreign_keys"), tables)
                : null);
    JoinJson.checkTablesUsed(tables, task);
    return task;
  }

  /** Returns whether the stated rules of a job have the mode {@code skip} by default. */
  static boolean skipsNulls(JsonObject options) {
    return (options.hasValue("contract") || options.hasValue("violations"))
        && options.getEnum("nulls", RuleSettings.NullMode.EQUAL) == RuleSettings.NullMode.SKIP;
  }

  /** Adds the fields that make a job list the violations of {@code rule}. */
  static JsonObject addListing(JsonObject options, Rule rule, ListingOptions listing) {
    if (listing.refusesNullKeys()) {
      options.remove("nulls");
    } else if (rule.settings().nulls() != null) {
      options.set("nulls", rule.settings().nulls());
    }
    JsonObject fields =
        encodeRowLimits(listing)
            .set("where", rule.settings().where())
            .set("keep_by", listing.keepBy());
    return options.set(
        "violations",
        listing.listsNulls()
            ? fields.set("not_null", rule.lhs())
            : JoinJson.addReference(fields.set("lhs", rule.lhs()).set("rhs", rule.rhs()), rule));
  }

  private static JsonObject encodeRowLimits(ListingOptions listing) {
    return new JsonObject()
        .set("minority_only", listing.minorityOnly())
        .set("limit", listing.rowLimit() == 0 ? null : listing.rowLimit());
  }
}
