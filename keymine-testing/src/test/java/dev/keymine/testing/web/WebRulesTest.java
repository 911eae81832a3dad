package dev.keymine.testing.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.ApiRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Contracts, listings of violations, and the judgment of items. */
class WebRulesTest extends WebTestBase {
  @Test
  void showsTheBadRowOfALargeGroupOnOneLine() throws IOException {
    String header =
        IntStream.range(0, 25)
            .mapToObj(i -> ",c" + i)
            .collect(Collectors.joining("", "country,currency", "\n"));
    String rest = ",Rotterdam Maasvlakte".repeat(25) + "\n";
    uploadFile("wide.csv", header + ("NL,EUR" + rest).repeat(300) + "NL,USD" + rest);
    browser.selectValue("lhs", "country");
    browser.selectValue("rhs", "currency");
    browser.clickLabel("Check");
    browser.clickLabel("List rows");
    browser.waitForText("Download all as CSV");
    assertThat(browser.listTexts(".rows tbody tr")).singleElement().asString().contains("USD");
    assertThat(
            Integer.parseInt(
                browser.runScript("return document.querySelector('.rows tbody tr').offsetHeight")))
        .isLessThan(45);
    browser.saveScreenshot("violations-wide");
    browser.clickLabel("Whole groups");
    browser.waitForText("The first 100 of 301 rows");
  }

  /** Of several violating groups, any may be the example. */
  @Test
  void showsTheFirstRowsOfTheOnlyViolatingGroupAsTheExample() throws IOException {
    uploadFile(
        "repeats.csv",
        IntStream.rangeClosed(1, 1200)
            .mapToObj(row -> (row % 400 == 205 ? 5000 : row) + "\n")
            .collect(Collectors.joining("", "id\n", "")));
    runContract("keys: [{columns: [id]}]");

    assertThat(browser.waitForText("Failed: 1 of 1"))
        .containsSubsequence(", row 205: 5000\n", ", row 605: 5000")
        .doesNotContain("row 1005");
  }

  @Test
  void namesHiddenSpacesInTheCheckReportAndTheListing() throws IOException {
    uploadFile("spaces.csv", "id,city,name\n1,Oslo,A B\n1,Oslo ,A\u00a0B\n");
    runContract("dependencies: [{lhs: [id], rhs: [city, name]}]");
    assertThat(browser.waitForText("Failed: 2 of 2"))
        .contains("Character 5: space", "Character 2: U+00A0");
    browser.saveScreenshot("check-spaces");
    browser.clickLabel("List rows");
    assertThat(browser.waitForText("Download all as CSV")).contains("Character 5: space");
  }

  @Test
  void showsTheFieldsOfAStructThatARuleNames() {
    Path file = Path.of("../keymine-cli/src/test/resources/tables/struct-key.parquet");
    browser.clickLabel("Upload");
    browser.typeText("file", file.toAbsolutePath().normalize().toString());
    submitUpload();
    runContract("dependencies: [{lhs: [line], rhs: [order]}]");
    browser.waitForText("Failed: 1 of 1");
    assertThat(browser.listTexts(".value")).hasSize(6).doesNotContain("NULL");
  }

  @Test
  void doesNotListAFlatDottedColumnAmongTheFieldsOfAStruct() {
    Path file = Path.of("../keymine-cli/src/test/resources/tables/dotted-names/sibling.parquet");
    browser.clickLabel("Upload");
    browser.typeText("file", file.toAbsolutePath().normalize().toString());
    submitUpload();
    runContract("dependencies: [{lhs: [a], rhs: [x.y]}]");
    browser.waitForText("Failed: 1 of 1");
    browser.clickLabel("List rows");
    browser.waitForText("Download all as CSV");
    assertThat(browser.listTexts(".rows th")).endsWith("a.b", "x.y", "a.c");
  }

  @Test
  void keepsATypedContractAndShowsItsErrorOnSeveralLines() throws IOException {
    uploadFile("draft.csv", "a,b\n1,5\n2,5\n");
    runContract("keys:\n  - columns: [a");
    assertThat(waitForRefusal(400, "line 2")).doesNotContain("\\u000a");
    browser.saveScreenshot("contract-error");
    runContract("]");
    browser.waitForText("contract passed");
    browser.navigateBack();
    assertThat(browser.getFieldValue("contract")).isEqualTo("keys:\n  - columns: [a]");
  }

  @Test
  void showsNamedWarningsAndListsNulls() throws IOException {
    uploadFile("carriers.csv", "id,carrier,status\n1,,booked\n2,,shipped\n3,x,shipped\n");
    runContract(
        "row_count_change: {max_decrease: 10%, previous_rows: 9, severity: warn}\nnot_null: [{columns: [carrier], name: Has a carrier, severity: warn, where: \"status = 'shipped'\"}]");
    assertThat(browser.waitForText("Passed: 2 rules"))
        .contains("with 2 warnings", "contract warned", "Has a carrier", "status = 'shipped'")
        .contains("From 9");
    browser.saveScreenshot("check-warning");
    browser.clickLabel("List rows");
    browser.waitForText("is violated by 1 row");
    assertThat(browser.listTexts(".rows .value")).containsExactly("NULL", "2", "shipped");
  }

  @Test
  void asksHowToTreatNullKeysAndKeepsTheLatestRow() throws IOException {
    uploadFile("customers.csv", "vat,updated\n,1\n,2\nDE1,3\nDE1,4\n");
    browser.selectValue("lhs", "vat");
    browser.clickLabel("Check");
    browser.clickLabel("List rows");
    browser.selectValue("nulls", "");
    browser.clickLabel("List again");
    browser.waitForText("only if NULL equals NULL");
    assertThat(browser.waitForText("List again")).doesNotContain("--");

    browser.saveScreenshot("violations-nulls");
    browser.selectValue("nulls", "distinct");
    browser.selectValue("rows", "minority");
    browser.typeText("keep_by", "updated desc\n");
    browser.waitForText("Download all as CSV");
    assertThat(browser.listTexts(".rows .value")).containsExactly("DE1", "3");
  }

  @Test
  void asksForTheTypeOfAnOrderedColumn() throws IOException {
    uploadFile("shipped.csv", "id,shipped\n1,31.12.26\n1,08.01.27\n");
    browser.selectValue("lhs", "id");
    browser.clickLabel("Check");
    browser.clickLabel("List rows");
    browser.waitForText("List again");
    browser.selectValue("rows", "minority");
    browser.typeText("keep_by", "shipped desc\n");
    assertThat(browser.waitForText("“Column types”: shipped=TYPE")).doesNotContain("--");
    browser.waitForText("List again");
    browser.typeText("column_types", "shipped=date:dd.MM.yy");
    browser.saveScreenshot("violations-column-types");
    browser.clickLabel("List again");
    browser.waitForText("Download all as CSV");
    assertThat(browser.listTexts(".rows .value")).containsExactly("1", "31.12.26");
  }

  @Test
  void drawsAccidentalDependenciesDifferently() throws IOException {
    uploadFile(
        "chance.csv",
        IntStream.range(0, 400)
            .mapToObj(
                row -> "%d,p%d,c%d,n %d,%d\n".formatted(row, row % 40, row % 4, row % 399, row % 3))
            .collect(Collectors.joining("", "id,postcode,city,note,size\n", "")));
    browser.clickLabel("Profile");
    browser.clickLabel("Submit");
    browser.waitForText("Chance explains the dashed ones");
    assertThat(browser.listTexts(".diagram .real .title")).containsExactly("postcode");
    assertThat(browser.listTexts(".diagram .accidental .title")).contains("note");
    browser.saveScreenshot("diagram-accidental");
  }

  @Test
  void namesACheckedRuleWhoseConditionSelectsNoRow() throws IOException {
    uploadFile("typo.csv", "id,status\n1,shipped\n1,shipped\n2,booked\n");
    runContract(
        "keys: [{columns: [id], where: \"status = 'shiped'\"}, {columns: [id], where: \"status = 'booked'\"}]");
    assertThat(browser.waitForText("Passed: 2 rules")).contains("1 rule selects no row");
    assertThat(browser.listTexts(".notice.success")).isEmpty();
    assertThat(browser.listTexts("tbody tr"))
        .filteredOn(row -> row.contains("The condition selects no row"))
        .singleElement()
        .asString()
        .contains("shiped");
  }

  @Test
  void namesAListingWhoseConditionSelectsNoRow() throws IOException {
    uploadFile("listed-typo.csv", "id,status\n1,shipped\n1,shipped\n2,booked\n");
    listDuplicates("id");
    browser.typeText("where", "status = 'shiped'\n");
    assertThat(browser.waitForText("where status = 'shiped'"))
        .contains("condition selects no row")
        .doesNotContain("holds");
    browser.replaceText("where", "status = 'booked'\n");
    assertThat(browser.waitForText("holds on all rows")).doesNotContain("selects no row");
  }

  @Test
  void showsTheNullModeOfARule() throws IOException {
    uploadFile("null-keys.csv", "vat,size\n,1\n,2\nDE1,3\n");
    browser.selectValue("lhs", "vat");
    browser.selectValue("nulls", "distinct");
    browser.clickLabel("Check");
    assertThat(browser.waitForText("holds on all 3 rows")).contains("(NULLs distinct)");
    runContract("keys: [{columns: [vat], nulls: skip}, {columns: [vat]}]");
    assertThat(browser.waitForText("Failed: 1 of 2"))
        .containsOnlyOnce("(skipping rows with a NULL in the LHS)");
    browser.clickLabel("List rows");
    browser.selectValue("nulls", "skip");
    browser.clickLabel("List again");
    assertThat(browser.waitForText("holds on all"))
        .contains("(skipping rows with a NULL in the LHS) holds on all other rows");
  }

  @Test
  void downloadsOnlyTheRowsToRemoveFromTheirTab() throws IOException {
    uploadFile("currencies.csv", "country,currency\n" + "NL,EUR\n".repeat(300) + "NL,USD\n");
    browser.selectValue("rhs", "currency");
    listDuplicates("country");
    browser.clickLabel("Download all as CSV");
    assertThat(waitForDownload("currencies-violations-to-remove.csv"))
        .content()
        .hasLineCount(2)
        .contains("USD");
    browser.clickLabel("Whole groups");
    browser.waitForText("The first 100 of 301 rows");
    browser.clickLabel("Download all as CSV");
    assertThat(waitForDownload("currencies-violations.csv")).content().hasLineCount(302);
  }

  @Test
  void offersTheRowsToRemoveIfNoKeptRowIsAmongTheFirst() throws IOException {
    uploadFile("late.csv", "country,currency\n" + "NL,USD\n".repeat(120) + "NL,EUR\n".repeat(130));
    browser.selectValue("rhs", "currency");
    listDuplicates("country");
    assertThat(browser.waitForText("The first 100 of")).contains("The first 100 of 120 rows");
    browser.clickLabel("Download all as CSV");
    assertThat(waitForDownload("late-violations-to-remove.csv"))
        .content()
        .hasLineCount(121)
        .doesNotContain("EUR");
  }

  @Test
  void showsCountsThatNoDoubleEquals() throws IOException {
    uploadFile("tiny.csv", "a,b\n1,5\n2,5\n");
    runContract("min_rows: 9007199254740995");
    assertThat(browser.waitForText("Failed: 1 of 1"))
        .contains("At least 9,007,199,254,740,995 rows", "9,007,199,254,740,993");
  }

  @Test
  void showsWhyADownloadIsRefused() throws IOException {
    uploadFile("deleted-jobs.csv", "a,b\n1,5\n1,6\n");
    runContract("keys: [{columns: [a]}]");
    browser.waitForText("Failed: 1 of 1");
    String checkId = deleteShownJob();
    browser.clickLabel("JUnit XML");
    assertThat(waitForAlert(404)).contains(checkId);
    browser.clickLabel("List rows");
    browser.waitForText("Download all as CSV");
    String listingId = deleteShownJob();
    browser.clickLabel("Parquet");
    assertThat(waitForAlert(404)).contains(listingId);
  }

  @Test
  void extractsATableWhoseKeyHasASemicolon() throws IOException {
    uploadFile(
        "semicolon.csv",
        IntStream.range(0, 400)
            .mapToObj(row -> "%d,p%d,c%d\n".formatted(row, row % 40, row % 4))
            .collect(Collectors.joining("", "id,post;code,city\n", "")));
    browser.clickLabel("Profile");
    browser.clickLabel("Submit");
    browser.clickLabel("Export");
    browser.selectValue("format", "decomposition");
    browser.typeText("extract", "\"post;code\"");
    browser.clickLabel("Download");
    assertThat(waitForDownload("semicolon-decomposition.sql"))
        .content()
        .contains("PRIMARY KEY (\"post;code\")");
  }

  @ParameterizedTest
  @CsvSource({"80, 120, 60 rows, 60", "200, 300, The first 100 of 150 rows, 150"})
  void countsTheRowsOfALimitedDownload(
      int pairCount, int rowLimit, String expectedText, int expectedRowCount) throws IOException {
    uploadFile(
        "pairs" + pairCount + ".csv",
        IntStream.range(0, 2 * pairCount)
            .mapToObj(row -> "%d,%d\n".formatted(row / 2, row))
            .collect(Collectors.joining("", "id,line\n", "")));
    listDuplicates("id");
    browser.typeText("limit", rowLimit + "\n");
    browser.waitForText("The row limit has cut off");
    browser.saveScreenshot("violations-limited");
    assertThat(browser.listTexts(".pager > span")).containsExactly(expectedText);
    browser.clickLabel("Download as CSV");
    assertThat(waitForDownload("pairs" + pairCount + "-violations-to-remove.csv"))
        .content()
        .hasLineCount(expectedRowCount + 1);
  }

  @Test
  void listsTheRowsOfABrokenRuleInItsNullMode() throws IOException {
    uploadFile(
        "null-lhs.csv",
        IntStream.range(0, 400)
            .mapToObj(row ->
                "%s,%s,Firm %d\n"
                    .formatted(
                        LocalDate.ofEpochDay(row),
                        row < 3 ? "" : "v" + Math.max(4, row),
                        Math.max(4, row)))
            .collect(Collectors.joining("", "day,vat,name\n", "")));
    browser.clickLabel("Profile");
    browser.clickLabel("Submit");
    assertThat(browser.waitForText("Duplicate rows: 1"))
        .contains("Unless its LHS is NULL", "Broken");
    browser.saveScreenshot("real-rules");
    browser.clickLabel("List rows");
    assertThat(browser.waitForText("List again"))
        .contains("Removing 1 row would make it hold")
        .doesNotContain("only because NULL equals NULL");

    browser.selectValue("nulls", "equal");
    browser.clickLabel("List again");
    assertThat(browser.waitForText("Removing 3 rows would make it hold"))
        .contains("only because NULL equals NULL");
    browser.saveScreenshot("violations-equal-nulls");
  }

  /** Row 1 copies row 0, and row 3 shares only the id of row 2. */
  @Test
  void statesOnlyTheCountOfRepeatedValuesWithMixedRows() throws IOException {
    uploadFile(
        "mixed.csv",
        IntStream.range(0, 400)
            .mapToObj(
                row -> "%d,City %d\n".formatted(row < 4 ? row / 2 : row, row < 2 ? 0 : row % 50))
            .collect(Collectors.joining("", "id,city\n", "")));
    browser.clickLabel("Profile");
    browser.clickLabel("Submit");
    assertThat(browser.waitForText("Repeated values: 2"))
        .contains("Some are copies, and others are different rows")
        .doesNotContain("Duplicate rows");
  }

  @Test
  void listsEachRowThatBreaksAContractOnce() throws IOException {
    uploadFile(
        "orders.csv",
        "id,city,country,zone\n1,Oslo,NO,N\n2,Oslo,NO,N\n3,Oslo,SE,S\n4,Bern,CH,W\n4,Bern,CH,W\n");
    runContract("{keys: [{columns: [id]}], dependencies: [{lhs: [city], rhs: [country, zone]}]}");
    browser.waitForText("Failed: 3 of 3");
    browser.clickLabel("List each offending row once");
    assertThat(browser.waitForText("Download all as CSV"))
        .contains("Rows to blame: 1. Undecided rows: 2.", "\n3 rows\n");
    browser.saveScreenshot("violations-contract");
    assertThat(browser.listTexts(".rows tbody tr"))
        .satisfiesExactlyInAnyOrder(
            row -> assertThat(row).contains("no", "(city) -> country; (city) -> zone", "SE"),
            row -> assertThat(row).contains("undecided", "(id)", "Bern"),
            row -> assertThat(row).contains("undecided", "(id)", "Bern"));
  }

  @Test
  void offersAllColumnsAfterAListingOfOne() throws IOException {
    uploadFile("picked.csv", "id,city,name\n1,Oslo,a\n1,Bergen,b\n");
    listDuplicates("id");
    browser.selectValue("columns", "city");
    browser.clickLabel("List again");
    browser.waitForText("1 column selected");
    browser.waitForText("List again");
    assertThat(browser.listTexts("[name=columns] option")).endsWith("id", "city", "name");
  }

  @Test
  void showsTheFormOfARuleThatIsOnlyAName() throws IOException {
    uploadFile("shorthand.csv", "shipment_id,b\n1,5\n2,5\n");
    runContract("keys: [shipment_id]");
    assertThat(waitForAlert(400)).contains("{columns: [order_id, line_number]}", "shipment_id");
  }

  @Test
  void wrapsWideNamesInTheDiagram() throws IOException {
    // The Roman numerals are wide also where no font has the ideographs.
    String name = "\u90f5\u4fbf\u756a\u53f7\u2167\u2167\u2167".repeat(4);
    uploadFile(
        "wide-names.csv",
        IntStream.range(0, 400)
            .mapToObj(row -> "%d,p%d,c%d,d%d\n".formatted(row, row % 40, row % 4, row % 5))
            .collect(Collectors.joining("", "id,%1$s,%1$s1,%1$s2\n".formatted(name), "")));
    browser.clickLabel("Profile");
    browser.clickLabel("Submit");
    browser.waitForText("Top dependencies");
    browser.saveScreenshot("diagram-wide-names");
    assertThat(String.join("", browser.listTexts(".diagram text"))).contains(name + "2");
    assertThat(
            browser.runScript(
                """
                const width = document.querySelector('.diagram rect').getBBox().width;
                return [...document.querySelectorAll('.diagram text')]
                    .filter((text) => text.getBBox().x + text.getBBox().width > width).length;
                """))
        .isEqualTo("0");
  }

  @Test
  void startsTheSeriesThatAContractNames() throws IOException {
    uploadFile("load-1.csv", "a,b\n1,5\n2,5\n3,5\n4,5\n");
    String contract = "row_count_change: {series: loads, max_decrease: 10%}";
    runContract(contract);
    assertThat(waitForAlert(404))
        .contains("you have no series 'loads'", "previous_rows")
        .doesNotContain("--previous");
    browser.typeText("series", "loads\n");
    browser.waitForText("The baseline of loads is 4 rows");
    browser.saveScreenshot("series");
    uploadFile("load-2.csv", "a,b\n1,5\n2,5\n");
    runContract(contract);
    assertThat(browser.waitForText("Failed: 1 of 1")).contains("From 4 in load-1");
  }

  @Test
  void listsTheRowsOfACheckWithItsColumnTypes() throws IOException {
    uploadFile("typed.csv", "id,shipped\n1,31.12.26\n1,08.01.27\n1,09.01.27\n");
    browser.typeText("column_types", "shipped=date:dd.MM.yy");
    runContract("keys: [{columns: [id], where: \"shipped >= '2027-01-01'\"}]");
    browser.clickLabel("List rows");
    assertThat(browser.waitForText("List again")).contains("08.01.27").doesNotContain("31.12.26");
    assertThat(browser.getFieldValue("column_types")).isEqualTo("shipped=date:dd.MM.yy");
  }

  @Test
  void doesNotSayThatTheBrokenRulesOfAPartialResultHold() throws IOException {
    uploadFile(
        "partial.csv",
        IntStream.range(0, 2000)
            .mapToObj(row ->
                "%d,p%d,c%d,%d,%d\n"
                    .formatted(row, row % 40, row == 700 ? 9 : row % 4, row % 3, row % 7))
            .collect(Collectors.joining("", "id,postcode,city,size,day\n", "")));
    browser.clickLabel("Profile");
    browser.typeText("max_lhs", "1");
    browser.clickLabel("Submit");
    String text = browser.waitForText("Broken");
    assertThat(text).containsSubsequence("Partial result", "postcode", "Broken");

    assertThat(text)
        .as("the notice above the broken rules")
        .contains("Except for the real rules")
        .doesNotContain("Every listed item holds on all rows");
  }

  private void listDuplicates(String columnName) {
    browser.selectValue("lhs", columnName);
    browser.clickLabel("Check");
    browser.clickLabel("List rows");
    browser.waitForText("Download all as CSV");
  }

  private String deleteShownJob() {
    String jobId = browser.getUrl().replaceFirst(".*/", "");
    sendRequest(ApiRequest.create("DELETE", "jobs", jobId));
    return jobId;
  }

  private String waitForAlert(int status) {
    String text = browser.waitForAlert();
    assertThat(browser.takeConsoleErrors()).singleElement().asString().contains("" + status);
    return text;
  }

  private void runContract(String appendedText) {
    browser.typeText("contract", appendedText);
    browser.clickLabel("Run contract");
  }
}
