package dev.keymine.client.json;

import dev.keymine.api.Contract;
import dev.keymine.api.ErrorLimit;
import dev.keymine.api.Rule;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.representer.Representer;
import org.yaml.snakeyaml.resolver.Resolver;

/** The JSON and YAML forms of a {@link Contract}, which have the same fields. */
public final class ContractJson {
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
      Object document =
          new Yaml(
                  new SafeConstructor(options),
                  new Representer(unused),
                  unused,
                  options,
                  new StringResolver())
              .load(text);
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
        "A contract is a mapping with min_rows, not_null, keys or dependencies");
  }

  /** Ignores the field {@code nulls}, which belongs to the job's options. */
  public static Contract decodeContract(JsonObject contract) {
    contract.allowOnly("min_rows", "not_null", "keys", "dependencies", "nulls");
    List<Rule> rules = new ArrayList<>();
    for (JsonObject key : contract.getObjects("keys")) {
      key.allowOnly("columns", "max_violations");
      rules.add(new Rule(decodeNames(key, "columns"), null, decodeLimit(key, "max_violations")));
    }
    for (JsonObject dependency : contract.getObjects("dependencies")) {
      dependency.allowOnly("lhs", "rhs", "max_violations");
      List<String> lhs = decodeNames(dependency, "lhs");
      List<String> rhsColumns = decodeNames(dependency, "rhs");
      if (rhsColumns.isEmpty()) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT, "'rhs' names no column for the lhs " + lhs);
      }
      rhsColumns.forEach(
          rhs -> rules.add(new Rule(lhs, rhs, decodeLimit(dependency, "max_violations"))));
    }
    String minRows = contract.hasValue("min_rows") ? String.valueOf(contract.get("min_rows")) : "0";
    if (!minRows.matches("[0-9]{1,18}")) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "'min_rows' must be a row count, not '" + minRows + "'");
    }
    return new Contract(
        Long.parseLong(minRows),
        contract.hasValue("not_null") ? decodeNames(contract, "not_null") : List.of(),
        rules);
  }

  static JsonObject encodeContract(Contract contract) {
    List<JsonObject> keys = new ArrayList<>();
    List<JsonObject> dependencies = new ArrayList<>();
    for (Rule rule : contract.rules()) {
      JsonObject encoded =
          rule.rhs() == null
              ? new JsonObject().set("columns", rule.lhs())
              : new JsonObject().set("lhs", rule.lhs()).set("rhs", List.of(rule.rhs()));
      (rule.rhs() == null ? keys : dependencies)
          .add(encoded.set("max_violations", rule.maxViolations().text()));
    }
    return new JsonObject()
        .set("min_rows", contract.minRowCount())
        .set("not_null", contract.notNullColumns())
        .set("keys", keys)
        .set("dependencies", dependencies);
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
