package dev.keymine.report.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.keymine.report.TestResults;
import dev.keymine.report.TestTable;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DbtExportTest {
  private static final String COMBINATION_TEST =
      "/data_tests/0/dbt_utils.unique_combination_of_columns";

  @Test
  void exportsSingleAndCompositeKeys() throws IOException {
    JsonNode model =
        parseModel(
            TestTable.createOrderLines()
                .withNames(List.of("no", "x, y: #z", "c", "d", "e", "f", "*1")));
    assertThat(model.at("/columns/0/name").textValue()).isEqualTo("*1");
    assertThat(model.at("/columns/0/data_tests"))
        .map(JsonNode::textValue)
        .containsExactly("unique");
    assertThat(model.at(COMBINATION_TEST + "/arguments/combination_of_columns"))
        .map(JsonNode::textValue)
        .containsExactly("no", "x, y: #z");
  }

  @Test
  void excludesNullsFromGroupingWhenTheyAreDistinct() throws IOException {
    TestTable table = TestTable.parse("a b", "1 -", "1 -", "1 1", "2 1").withNullsDistinct(true);
    assertThat(parseModel(table).at(COMBINATION_TEST + "/config/where").textValue())
        .isEqualTo("b is not null");
    // Spark SQL reads a name in double quotes as a string, and PostgreSQL reads user as a function.
    for (String name : List.of("user", "Line No")) {
      assertThat(
              parseModel(table.withNames(List.of("a", name)))
                  .at(COMBINATION_TEST + "/config/where")
                  .textValue())
          .startsWith("{{ '`" + name + "`' if target.type in ('spark', 'databricks', ")
          .endsWith(") else '\"" + name + "\"' }} is not null");
    }
  }

  @Test
  void omitsNamesThatDbtWouldEvaluate() throws IOException {
    for (String name : List.of("{{ 1 }}", "env_var('HOME')", "a\"b", "a\nb")) {
      TestTable table = TestTable.parse("a", "1", "2").withNames(List.of(name));
      assertThat(TestResults.format(ResultFormat.DBT, table.computeJudgedResult()))
          .contains("# Omitted");
      assertThat(parseModel(table).fieldNames()).toIterable().containsExactly("name");
    }
  }

  private static JsonNode parseModel(TestTable table) throws IOException {
    return new YAMLMapper()
        .readTree(TestResults.format(ResultFormat.DBT, table.computeJudgedResult()))
        .at("/models/0");
  }
}
