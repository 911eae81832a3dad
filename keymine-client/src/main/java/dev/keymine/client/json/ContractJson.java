package dev.keymine.client.json;

import dev.keymine.api.Contract;
import dev.keymine.api.ErrorLimit;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleSettings;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.representer.Representer;
import org.yaml.snakeyaml.resolver.Resolver;

/** The JSON and YAML forms of a {@link Contract}, which have the same fields. */
public final class ContractJson {
  /**
   * The count that a profile found. It informs the reader of a contract, and a check ignores it.
   */
  private static final String NOTED_COUNT = "violation_count";

  /** Above the size of a request, so that only aliases reach it. */
  private static final int MAX_EXPANDED_LENGTH = 5 << 20;

  private ContractJson() {}

  /** Resolves every scalar to a string, so that a column may be called {@code no} or {@code 1}. */
  private static final class StringResolver extends Resolver {
    @Override
    protected void addImplicitResolvers() {}
  }

  public static JsonObject parseYaml(String text) {
    LoaderOptions options = new LoaderOptions();
    options.setAllowDuplicateKeys(false);
    DumperOptions unused = new DumperOptions();
    try {
      Yaml yaml =
          new Yaml(
              new SafeConstructor(options),
              new Representer(unused),
              unused,
              options,
              new StringResolver());
      checkExpandedLength(yaml.compose(new StringReader(text)));
      Object document = yaml.load(text);
      if (document instanceof Map<?, ?> fields) {
        JsonObject contract = new JsonObject();
        // A heading such as "keys:" may have only comments below it.
        fields.forEach(
            (name, value) -> contract.set(String.valueOf(name), "".equals(value) ? null : value));
        return contract;
      }
    } catch (YAMLException e) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "The contract is not valid YAML: " + e.getMessage(), e);
    }
    throw new KeymineException(
        ErrorCode.INVALID_ARGUMENT,
        "A contract is a mapping with min_rows, row_count_change, not_null, keys, dependencies or foreign_keys");
  }

  /** Counts a node again for each alias of it, so a node that contains itself is refused too. */
  private static void checkExpandedLength(@Nullable Node root) {
    Deque<Node> pending = new ArrayDeque<>(root == null ? List.of() : List.of(root));
    long length = 0;
    while (!pending.isEmpty()) {
      int pendingCount = pending.size() - 1;
      switch (pending.removeLast()) {
        case ScalarNode scalar -> length += scalar.getValue().length();
        case SequenceNode sequence -> pending.addAll(sequence.getValue());
        case MappingNode mapping ->
            mapping
                .getValue()
                .forEach(
                    entry -> pending.addAll(List.of(entry.getKeyNode(), entry.getValueNode())));
        default -> {}
      }
      length += pending.size() - pendingCount;
      if (length > MAX_EXPANDED_LENGTH) {
        throw new KeymineException(
            ErrorCode.LIMIT_EXCEEDED,
            "A contract has at most %d characters with its aliases expanded"
                .formatted(MAX_EXPANDED_LENGTH));
      }
    }
  }

  /**
   * Ignores {@code nulls} and {@code column_types}, which belong to the job's options. {@code
   * defaultNulls} is given to each key and dependency without a mode. {@code tables} has the
   * snapshot of each referenced table.
   */
  static Contract decodeContract(
      JsonObject contract, RuleSettings.@Nullable NullMode defaultNulls, JsonObject tables) {
    contract.allowOnly(
        "min_rows",
        "row_count_change",
        "not_null",
        "keys",
        "dependencies",
        "foreign_keys",
        ColumnTypeJson.FIELD_NAME,
        "nulls");
    List<Rule> rules = new ArrayList<>();
    for (JsonObject key : getRules(contract, "keys", "{columns: [order_id, line_number]}")) {
      key.allowOnly("columns", "max_violations", "name", "severity", "where", "nulls", NOTED_COUNT);
      rules.add(decodeRule(key, "columns"));
    }
    long nameCount = 0;
    for (JsonObject dependency :
        getRules(contract, "dependencies", "{lhs: [postcode], rhs: [city]}")) {
      dependency.allowOnly(
          "lhs", "rhs", "max_violations", "name", "severity", "where", "nulls", NOTED_COUNT);
      List<String> lhs = decodeNames(dependency, "lhs");
      List<String> rhsColumns = decodeNames(dependency, "rhs");
      if (rhsColumns.isEmpty()) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT, "'rhs' names no column for the lhs " + lhs);
      }
      // Before the lhs is repeated for each rhs column.
      nameCount += (lhs.size() + 1L) * rhsColumns.size();
      Contract.checkNameCount(nameCount);
      Rule shared = decodeRule(dependency, "lhs");
      rhsColumns.forEach(
          rhs -> rules.add(new Rule(lhs, rhs, shared.maxViolations(), shared.settings())));
    }
    if (defaultNulls != null) {
      rules.replaceAll(rule -> rule.withDefaultNulls(defaultNulls));
    }
    List<String> notNullColumns = new ArrayList<>();
    List<Rule> notNullRules = new ArrayList<>();
    for (Object element :
        contract.get("not_null") instanceof String column
            ? List.of(column)
            : contract.getList("not_null")) {
      if (element instanceof String column) {
        notNullColumns.add(column);
      } else {
        JsonObject rule = toRule("not_null", element, "{columns: [order_id]}");
        rule.allowOnly("columns", "max_violations", "name", "severity", "where");
        notNullRules.add(decodeRule(rule, "columns"));
      }
    }
    JsonObject minRows =
        expandScalar(contract, "min_rows", "count").allowOnly("count", "name", "severity");
    return new Contract(
        contract.hasValue("min_rows") ? decodeRowCount("min_rows", minRows.get("count")) : 0,
        notNullColumns,
        rules,
        decodeSettings(minRows),
        notNullRules,
        contract.hasValue("row_count_change")
            ? decodeChange(
                expandScalar(contract, "row_count_change", "max_decrease", "max_increase"))
            : null,
        getRules(
                contract,
                "foreign_keys",
                "{columns: [customer_id], references: {table: customers, columns: [id]}}")
            .stream()
            .map(key -> decodeForeignKey(key, tables))
            .toList());
  }

  private static List<JsonObject> getRules(JsonObject contract, String name, String example) {
    if (contract.hasValue(name) && !(contract.get(name) instanceof List<?>)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "'%s' must be a list of rules, such as [%s]".formatted(name, example));
    }
    return contract.getList(name).stream().map(rule -> toRule(name, rule, example)).toList();
  }

  private static JsonObject toRule(String listName, @Nullable Object rule, String example) {
    if (!(rule instanceof Map<?, ?>)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Each item of '%s' must be a rule such as %s, not '%.100s'"
              .formatted(listName, example, rule));
    }
    return new JsonObject().set(listName, rule).getObject(listName);
  }

  private static Rule decodeForeignKey(JsonObject key, JsonObject tables) {
    key.allowOnly("columns", "references", "max_violations", "name", "severity", "where");
    return decodeRule(key, "columns")
        .withReferences(JoinJson.decodeReference(key, "columns", tables));
  }

  private static Rule decodeRule(JsonObject rule, String lhsName) {
    return new Rule(
        decodeNames(rule, lhsName),
        null,
        decodeLimit(rule, "max_violations"),
        decodeSettings(rule));
  }

  private static RuleSettings decodeSettings(JsonObject rule) {
    return new RuleSettings(
        rule.findString("name"),
        rule.getEnum("severity", RuleSettings.Severity.FAIL),
        rule.hasValue("nulls") ? rule.getEnum("nulls", RuleSettings.NullMode.EQUAL) : null,
        rule.findString("where"));
  }

  private static RowCountChange decodeChange(JsonObject change) {
    change.allowOnly(
        "max_decrease",
        "max_increase",
        "series",
        "previous_snapshot",
        "previous_rows",
        "name",
        "severity");
    return new RowCountChange(
        change.hasValue("max_decrease") ? decodeLimit(change, "max_decrease") : null,
        change.hasValue("max_increase") ? decodeLimit(change, "max_increase") : null,
        change.findString("series"),
        change.findString("previous_snapshot"),
        change.hasValue("previous_rows")
            ? decodeRowCount("previous_rows", change.get("previous_rows"))
            : null,
        decodeSettings(change));
  }

  /**
   * Returns the object {@code name}. A scalar is short for an object that has it in each of {@code
   * fields}.
   */
  private static JsonObject expandScalar(JsonObject contract, String name, String... fields) {
    if (contract.get(name) instanceof Map<?, ?>) {
      return contract.getObject(name);
    }
    JsonObject expanded = new JsonObject();
    for (String field : fields) {
      expanded.set(field, contract.get(name));
    }
    return expanded;
  }

  private static long decodeRowCount(String name, @Nullable Object value) {
    if (!String.valueOf(value).matches("[0-9]{1,18}")) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "'%s' must be a row count, not '%s'".formatted(name, value));
    }
    return Long.parseLong(String.valueOf(value));
  }

  static JsonObject encodeContract(Contract contract) {
    List<JsonObject> keys = new ArrayList<>();
    List<JsonObject> dependencies = new ArrayList<>();
    contract
        .rules()
        .forEach(rule -> (rule.rhs() == null ? keys : dependencies).add(encodeRule(rule)));
    List<Object> notNull = new ArrayList<>(contract.notNullColumns());
    contract.notNullRules().forEach(rule -> notNull.add(encodeRule(rule)));
    JsonObject minRows = encodeSettings(new JsonObject(), contract.minRowSettings());
    JsonObject encoded =
        new JsonObject()
            .set(
                "min_rows",
                minRows.isEmpty()
                    ? contract.minRowCount()
                    : minRows.set("count", contract.minRowCount()))
            .set("not_null", notNull)
            .set("keys", keys)
            .set("dependencies", dependencies);
    if (!contract.foreignKeys().isEmpty()) {
      encoded.set(
          "foreign_keys", contract.foreignKeys().stream().map(ContractJson::encodeRule).toList());
    }
    return contract.rowCountChange() == null
        ? encoded
        : encoded.set("row_count_change", encodeChange(contract.rowCountChange()));
  }

  private static JsonObject encodeRule(Rule rule) {
    JsonObject encoded =
        rule.rhs() == null
            ? new JsonObject().set("columns", rule.lhs())
            : new JsonObject().set("lhs", rule.lhs()).set("rhs", List.of(rule.rhs()));
    return encodeSettings(
        JoinJson.addReference(encoded, rule).set("max_violations", rule.maxViolations().text()),
        rule.settings());
  }

  private static JsonObject encodeChange(RowCountChange change) {
    return encodeSettings(
        new JsonObject()
            .set("max_decrease", change.maxDecrease() == null ? null : change.maxDecrease().text())
            .set("max_increase", change.maxIncrease() == null ? null : change.maxIncrease().text())
            .set("series", change.series())
            .set("previous_snapshot", change.previousSnapshot())
            .set("previous_rows", change.previousRowCount()),
        change.settings());
  }

  /** Adds {@code settings} to {@code rule}, and removes the fields that have no value. */
  private static JsonObject encodeSettings(JsonObject rule, RuleSettings settings) {
    rule.set("name", settings.name())
        .set(
            "severity",
            settings.severity() == RuleSettings.Severity.FAIL ? null : settings.severity())
        .set("nulls", settings.nulls())
        .set("where", settings.where());
    rule.values().removeIf(Objects::isNull);
    return rule;
  }

  /** Reads a number or a string; an absent field allows no violation. */
  static ErrorLimit decodeLimit(JsonObject object, String name) {
    return object.hasValue(name)
        ? new ErrorLimit(String.valueOf(object.get(name)))
        : ErrorLimit.ZERO;
  }

  /** Reads a required list of names, or one name. */
  static List<String> decodeNames(JsonObject object, String name) {
    if (!object.hasValue(name)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "A rule lacks the field '" + name + "'");
    }
    return object.get(name) instanceof String column ? List.of(column) : object.getStrings(name);
  }
}
