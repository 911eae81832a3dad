package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code violations --contract}: which rows it blames. */
class ContractListingTest {
  private static final String CONTRACT =
      """
      row_count_change: {series: lines, max_decrease: 1%}
      not_null: [order]
      keys:
        - {columns: [id], name: line id}
      dependencies:
        - {lhs: [order], rhs: [customer, day], nulls: skip, max_violations: 10}
        - {lhs: [customer], rhs: [city, segment]}
      """;

  @TempDir Path directory;

  @Test
  void listsARowOnceWithEveryRuleThatItBreaks() throws IOException {
    assertThat(listRows(List.of("1,a,x,mon,Oslo,s", "2,b,x,mon,Oslo,s", "3,,x,mon,Rome,t")))
        .containsExactly(
            "1,3,false,(customer) -> city; (customer) -> segment; not null (order),,3");
  }

  @Test
  void blamesTheRowOfATieThatBreaksRelatedRules() throws IOException {
    assertThat(
            listRows(
                List.of(
                    "1,a,y,mon,Oslo,s",
                    "2,a,x,mon,Oslo,s",
                    "3,b,y,mon,Rome,s",
                    "4,c,y,mon,Rome,s")))
        .containsExactly("1,1,false,(order) -> customer; (customer) -> city,,1");
  }

  @Test
  void leavesATieUndecidedBesideAnUnrelatedError() throws IOException {
    List<String> rows =
        List.of(
            "1,a,x,mon,Oslo,s",
            "2,b,x,mon,Oslo,s",
            "3,c,x,mon,Oslo,s",
            "4,a,x,tue,Rome,s",
            "2,d,y,mon,Oslo,s");
    assertThat(listRows(rows))
        .containsExactly(
            "1,1,true,,(order) -> day,1",
            "1,4,false,(customer) -> city,(order) -> day,4",
            "2,2,true,,line id,2",
            "2,5,true,,line id,2");
    assertThat(listRows(rows, "--minority-only"))
        .containsExactly("1,4,false,(customer) -> city,(order) -> day,4");
    assertThat(listRows(rows, "--limit", 1)).containsExactly("1,1,true,,(order) -> day,1");
  }

  @Test
  void listsOrphansAndRenamesAColumnThatIsNamedLikeItsOwn() throws IOException {
    Path table = Files.writeString(directory.resolve("lines.csv"), "_rules,customer\n1,x\n2,y\n");
    Path customers = Files.writeString(directory.resolve("customers.csv"), "customer\nx\n");
    Path contract =
        Files.writeString(
            directory.resolve("contract.yml"),
            "foreign_keys: [{columns: [customer], references: {table: customers}}]");
    assertThat(
            runCommand(
                    "violations",
                    table,
                    "--contract",
                    contract,
                    "--table",
                    "customers=" + customers)
                .assertSuccess()
                .lines())
        .satisfiesExactly(
            header -> assertThat(header).endsWith("_keep,_rules,_undecided_rules,__rules,customer"),
            row -> assertThat(row).endsWith(",2,false,\"foreign key (customer)\",,\"2\",\"y\""));
    runCommand("violations", table, "--contract", contract, "--lhs", "customer")
        .assertFailure(2, "--contract excludes");
  }

  /** Returns the group, row, keep flag, rules, undecided rules and id of each listed row. */
  private List<String> listRows(List<String> rows, Object... options) throws IOException {
    Path table =
        Files.writeString(
            directory.resolve("lines.csv"),
            "id,order,customer,day,city,segment\n" + String.join("\n", rows));
    Path contract = Files.writeString(directory.resolve("contract.yml"), CONTRACT);
    return runCommand(
            Stream.concat(
                    Stream.of("violations", table, "--contract", contract, "--columns", "id"),
                    Stream.of(options))
                .toArray())
        .assertSuccess()
        .lines()
        .skip(1)
        .map(line -> line.replaceFirst("\"[^\"]*\",", "").replace("\"", ""))
        .toList();
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(Map.of(), arguments);
  }
}
