package dev.keymine.testing.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import dev.keymine.testsupport.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** Joins, foreign keys and their orphans. */
class WebJoinsTest extends WebTestBase {
  @BeforeAll
  void createSnapshots() throws IOException {
    // Customer C50 has no order. One order has an unknown customer, and one has none.
    createSnapshot(
        "customers", "customer_id,region\n" + formatRows(51, i -> "C" + i + ",r" + i % 5));
    createSnapshot(
        "orders",
        "order_id,customer_id,area\n"
            + formatRows(200, i -> "O" + i + ",C" + i % 50 + ",r" + i % 10)
            + "O200,<b>x</b>,r0\nO201,,r0\n");
  }

  @Test
  void countsAJoinAndListsTheOrphansOfEachSide() throws IOException {
    openJoinForm("customers");
    browser.saveScreenshot("join-forms");
    browser.clickLabel("Count");

    assertThat(browser.waitForText("Full join"))
        .contains("Orphan rows 1 1", "Rows with a NULL 1 0", "Largest fan-out 1 4", "<b>x</b>");
    assertThat(browser.listTexts(".figures dd")).endsWith("200", "202", "201", "203");
    browser.saveScreenshot("join");
    browser.clickLabel("List rows");
    browser.waitForText("is violated by 1 row");
    assertThat(browser.listTexts(".rows .value")).containsExactly("<b>x</b>", "O200", "r0");
    browser.navigateBack();
    browser.click(By.xpath("//section[h2='Most frequent right orphans']//button"));
    browser.waitForText("is violated by 1 row");
    assertThat(browser.listTexts(".rows .value")).containsExactly("C50", "r0");
    browser.typeText("where", "region <> 'r0'\n");
    browser.waitForText("holds on all rows");
    browser.replaceText("where", "region = 'absent'\n");
    browser.waitForText("condition selects no row");
  }

  @Test
  void listsTheOrphansOfAJoinWithItsColumnTypes() throws IOException {
    createSnapshot("accounts", "customer_id\n" + formatRows(52, i -> "K" + i));
    browser.clickLabel("Joins");
    browser.selectValue("left", "customers");
    browser.selectValue("right", "accounts");
    browser.selectValue("left_column_0", "customer_id");
    browser.typeText("column_types", "left.customer_id=integer:C1234\ncustomer_id=integer:K1234");
    browser.clickLabel("Count");

    assertThat(browser.waitForText("Full join")).contains("Orphan rows 0 1");
    browser.clickLabel("List rows");
    browser.waitForText("is violated by 1 row");
    assertThat(browser.listTexts(".rows .value")).containsExactly("K51");
  }

  @Test
  void joinsOnSeveralColumnsOfDifferentNames() {
    openJoinForm("customers");
    browser.clickLabel("Add a pair of columns");
    browser.clickLabel("Add a pair of columns");
    browser.selectValue("left_column_2", "area");
    browser.selectValue("right_column_2", "region");
    browser.clickLabel("Count");

    assertThat(browser.waitForText("Full join")).contains("Matched rows 100 25");
  }

  @Test
  void findsDrawsAndExportsForeignKeys() throws IOException {
    browser.clickLabel("Joins");
    browser.selectValue("first", "orders");
    browser.selectValue("others", "customers");
    browser.clickLabel("Search");

    browser.waitForText("References (1)");
    assertThat(browser.listTexts("tbody .number")).containsExactly("201", "1", "0", "List rows");
    assertThat(browser.listTexts(".diagram .root .title")).containsExactly("orders");
    assertThat(browser.listTexts(".diagram .broken .title")).containsExactly("customers");
    browser.saveScreenshot("foreign-keys");
    browser.clickLabel("SQL");
    Path export = downloadDirectory.resolve("orders-foreign_keys.sql");
    Conditions.waitUntil("the export is saved", () -> export.toFile().length() > 0);
    assertThat(export).content().contains("FOREIGN KEY", "NOT VALID");
    browser.clickLabel("Not unique (1)");
    assertThat(browser.waitForText("The referenced values repeat")).contains("region", "area");
    browser.navigateBack();
    browser.clickLabel("List rows");
    assertThat(browser.waitForText("is violated by 1 row")).contains("O200");
  }

  @Test
  void checksAForeignKeyAgainstTheSnapshotOfItsTable() throws IOException {
    browser.openUrl(config.coordinators().getFirst() + "/#/snapshots/orders");
    browser.typeText("contract", "foreign_keys: [{columns: [customer_id], references: clients}]");
    browser.typeText("tables", "clients = customers");
    browser.saveScreenshot("contract-tables");
    browser.clickLabel("Run contract");

    assertThat(browser.waitForText("Failed: 1 of 1")).contains("references customers", "<b>x</b>");
    browser.clickLabel("List rows");
    assertThat(browser.waitForText("is violated by 1 row")).contains("O200");
  }

  @Test
  void listsNoOrphansAgainstAReplacedSnapshot() throws IOException {
    createSnapshot("replaced", "customer_id,size\nC1,1\nC2,1\n");
    openJoinForm("replaced");
    browser.clickLabel("Count");
    browser.waitForText("Full join");
    sendRequest(ApiRequest.create("DELETE", "snapshots", "replaced"));
    createSnapshot("replaced", "customer_id,size\nC3,1\n");

    browser.clickLabel("List rows");
    assertThat(browser.waitForText("now names another one")).contains("Full join");
  }

  @Test
  void exportsAContractThatNamesNoDate() throws IOException {
    createSnapshot("depots-2027-01-07", "depot_id,area\n" + formatRows(50, i -> "D" + i + ",r"));
    createSnapshot(
        "trips-2027-01-07", "trip_id,depot_id\n" + formatRows(200, i -> "T" + i + ",D" + i % 50));
    browser.clickLabel("Joins");
    browser.selectValue("first", "trips-2027-01-07");
    browser.selectValue("others", "depots-2027-01-07");
    browser.clickLabel("Search");
    browser.clickLabel("Contract");
    String contract = Files.readString(waitForDownload("trips-2027-01-07-foreign_keys.yml"));
    assertThat(contract).contains("depots").doesNotContain("depots-2027");

    createSnapshot("depots-2027-01-08", "depot_id,area\n" + formatRows(49, i -> "D" + i + ",r"));
    browser.openUrl(config.coordinators().getFirst() + "/#/snapshots/trips-2027-01-07");
    browser.typeText("contract", contract);
    browser.typeText("tables", "depots=depots-2027-01-08\n");
    browser.waitForText("Failed: 1 of 1");
  }

  @Test
  void keepsTheVersionsOfTwoSnapshotsOfOneTable() throws IOException {
    createSnapshot("parts-v1", "part_id,size\n" + formatRows(50, i -> "P" + i + ",s"));
    createSnapshot("parts-v2", "part_id,size\n" + formatRows(60, i -> "P" + i + ",s"));
    browser.clickLabel("Joins");
    browser.selectValue("first", "parts-v1");
    browser.selectValue("others", "parts-v2");
    browser.clickLabel("Search");
    browser.waitForText("References (1)");
    assertThat(browser.listTexts("tbody bdi")).containsExactly("parts-v1", "parts-v2");
  }

  @Test
  void showsAJoinSizeThatNoDoubleEquals() {
    openJoinForm("customers");
    browser.replaceInResponses(
        "\"result_row_count\": ?200", "\"result_row_count\":9007199254740993");
    browser.clickLabel("Count");
    assertThat(browser.waitForText("Full join"))
        .contains("9,007,199,254,740,993", "9,007,199,254,740,995");
    browser.reloadPage();
  }

  private void openJoinForm(String rightName) {
    browser.openUrl(config.coordinators().getFirst() + "/#/snapshots/orders");
    browser.clickLabel("Join");
    browser.selectValue("right", rightName);
    browser.selectValue("left_column_0", "customer_id");
  }

  private void createSnapshot(String name, String content) throws IOException {
    Files.writeString(dataRoot.resolve("worker-0").resolve(name + ".csv"), content);
    sendRequest(
        ApiRequest.create("POST", "snapshots")
            .withBody(
                new JsonObject()
                    .set("name", name)
                    .set("path", name + ".csv")
                    .set("header", true)
                    .set("expect_shards", 1)));
  }

  private static String formatRows(int rowCount, IntFunction<String> formatRow) {
    return IntStream.range(0, rowCount)
        .mapToObj(formatRow)
        .collect(Collectors.joining("\n", "", "\n"));
  }
}
