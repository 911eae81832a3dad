package dev.keymine.testing.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** Jobs and their results, on a table whose names and values resemble markup. */
class WebPageTest extends WebTestBase {
  private static final String MARKUP_NAME = "<img src=x onerror=alert(1)>";
  private static final String SYNTAX_NAME = "\"a\" & b=c#d/%20,";
  private static final String MARKUP_VALUE = "<script>alert(2)</script>";
  private static final String LONG_NAME =
      "measure_with_a_name_that_is_longer_than_a_line_of_the_diagram";
  private static final int ROWS_PER_SHARD = 600;

  @BeforeAll
  void createOrders() throws IOException {
    writeShard(dataRoot, 0);
    writeShard(dataRoot, 1);
    createSnapshot("orders", "*.csv");
  }

  @Test
  void refusesWrongTokenAndKeepsSessionOnReload() throws IOException {
    browser.clickLabel("Sign out");
    browser.typeText("token", "wrong\n");
    browser.waitUntil("an error", page -> page.findElement(By.id("alert")).isDisplayed());
    assertThat(browser.waitForText("Sign in")).doesNotContain("Queue");
    assertThat(browser.takeConsoleErrors()).singleElement().asString().contains("401");
    browser.saveScreenshot("sign-in");
    browser.typeText("token", config.token() + "\n");
    browser.clickLabel("Workers");
    browser.reloadPage();
    assertThat(browser.waitForText("2 of 2")).contains("worker-0", "worker-1", "coordinator-0");
    browser.saveScreenshot("workers");
  }

  @Test
  void showsRankedResultWithNamesAsText() throws IOException {
    submitJob();
    assertThat(browser.waitForText("Top dependencies")).contains("complete", "1,200");
    assertThat(browser.listTexts(".grid table tbody tr:first-child code"))
        .containsExactly("order", "line");
    assertThat(browser.listTexts(".diagram .title"))
        .contains("order, line", "order", MARKUP_NAME, SYNTAX_NAME);
    assertThat(browser.listTexts("main img, main script")).isEmpty();
    browser.saveScreenshot("summary");

    browser.click(By.xpath("//*[@class = 'title'][starts-with(., '\"a\"')]"));
    browser.waitForText("1 to 1 of 1");
    assertThat(browser.listTexts("tbody code")).containsExactly(SYNTAX_NAME, "__proto__");
  }

  @Test
  void checksAContractAndListsTheViolatingRows() throws IOException {
    browser.clickLabel("Snapshots");
    browser.clickLabel("orders");
    browser.typeText("contract", "keys: [{columns: [order, line]}, {columns: [order]}]");
    browser.clickLabel("Run contract");
    assertThat(browser.waitForText("Failed: 1 of 2 rules"))
        .containsAnyOf(
            IntStream.range(0, 300) // The example may be any order.
                .mapToObj(i -> ", row %d: %d\n".formatted(4 * i % ROWS_PER_SHARD + 1, i))
                .toArray(String[]::new));
    assertThat(browser.listTexts("h1 .badge.failed")).containsExactly("contract failed");
    browser.saveScreenshot("check");
    browser.clickLabel("Jobs");
    browser.waitForText("contract failed 1 of 2 rules failed");
    browser.navigateBack();
    browser.clickLabel("List rows");
    assertThat(browser.waitForText("The first 100 of 900 rows"))
        .contains("is violated in 300 groups");
    assertThat(browser.listTexts("main img, main script")).isEmpty();
    browser.saveScreenshot("violations");
  }

  @Test
  void findsItemsThatAFewRowsBreak() throws IOException {
    browser.clickLabel("New job");
    browser.selectValue("snapshot", "orders");
    browser.typeText("max_error", "1%");
    browser.clickLabel("Submit");
    assertThat(browser.waitForText("after removing at most 12 rows"))
        .contains("Rows to remove", "Partial result", "more than 3 LHS columns");
    browser.saveScreenshot("approximate");
  }

  @Test
  void filtersAndPagesItems() throws IOException {
    submitJob();
    browser.clickLabel("All items");
    browser.waitForText("1 to 50 of ");
    browser.clickLabel("Next");
    browser.waitForText("51 to 100 of ");
    browser.selectValue("kind", "key");
    browser.selectValue("column", MARKUP_NAME);
    browser.clickLabel("Filter");
    browser.waitUntil(
        "the first page", _ -> browser.listTexts(".pager").toString().startsWith("[1 to "));
    assertThat(browser.listTexts("tbody tr"))
        .isNotEmpty()
        .allMatch(row -> row.startsWith("key") && row.contains(MARKUP_NAME));
    browser.saveScreenshot("items");
  }

  @Test
  void previewsAndDownloadsExport() throws IOException {
    submitJob();
    browser.clickLabel("Export");
    String constraint = "ALTER TABLE \"orders\" ADD PRIMARY KEY (\"order\", \"line\");";
    browser.waitForText(constraint);
    browser.saveScreenshot("export");
    browser.clickLabel("Download");
    assertThat(waitForDownload("orders-sql.sql")).content().contains(constraint);
    browser.selectValue("format", "dbt");
    browser.waitForText("combination_of_columns: [\"order\", \"line\"]");
  }

  /** The id of a range is PATH@OFFSET, and a witness has only the path. */
  @Test
  void explainsWithAWitnessInADividedFile() {
    browser.replaceInResponses("(\"id\":\"[^\"]*part-1[.]csv)\"", "$1@0\"");
    browser.clickLabel("Snapshots");
    browser.clickLabel("orders");
    browser.selectValue("lhs", MARKUP_NAME);
    browser.selectValue("rhs", "city");
    browser.clickLabel("Check");
    assertThat(browser.waitForText("does not hold")).contains("part-1.csv, row 600");
  }

  @Test
  void explainsNearMissWithItsRows() throws IOException {
    browser.clickLabel("Snapshots");
    browser.clickLabel("orders");
    browser.selectValue("lhs", MARKUP_NAME);
    browser.selectValue("rhs", "city");
    browser.clickLabel("Check");
    browser.waitForText("does not hold");
    browser.reloadPage();
    assertThat(browser.waitForText("does not hold"))
        .contains("Removing 1 of 1,200 rows", "part-1.csv on worker-1, row 600");
    assertThat(browser.listTexts("mark")).contains(MARKUP_VALUE);
    browser.saveScreenshot("explain");
    browser.selectValue("rhs", "__proto__");
    browser.clickLabel("Check");
    browser.waitForText("holds on all 1,200 rows");
  }

  @Test
  void marksPartialResult() throws IOException {
    browser.clickLabel("New job");
    browser.typeText("max_lhs", "1");
    browser.selectValue("exclude_columns", "city");
    browser.saveScreenshot("submit");
    browser.clickLabel("Submit");
    assertThat(browser.waitForText("No key was found in the checked levels"))
        .contains(
            "Partial result: limited by the largest LHS",
            "more than 1 LHS column",
            "Levels checked\n0 to 1",
            "1 column excluded");
    browser.saveScreenshot("partial");
  }

  @Test
  void namesTheDownloadOfAPartialApproximateSearch() {
    browser.clickLabel("New job");
    browser.selectValue("snapshot", "orders");
    browser.typeText("max_lhs", "1");
    browser.typeText("max_error", "2\n");
    assertThat(browser.waitForText("after removing at most 2 rows"))
        .contains("Partial result", "Levels checked\n0 to 1");
    browser.clickLabel("CSV");
    assertThat(waitForDownload("orders-partial-approximate.csv")).content().contains("city");
    browser.reloadPage();
  }

  @Test
  void countsTheSavedLevelsOfARestartedSearchAsChecked() {
    String jobId = runJob("orders");
    browser.replaceInResponses("\"state\": ?\"complete\"", "\"state\":\"running\"");
    browser.replaceInResponses("\"levels_checked\": ?\\[[^\\]]*\\]", "\"levels_checked\":[]");
    browser.replaceInResponses("\"interim_levels\": ?\\[\\s*\\]", "\"interim_levels\":[0,1]");
    browser.runScript("location.hash = '#/jobs/%s'".formatted(jobId));
    assertThat(browser.waitForText("Levels 0 to 1 are whole")).contains("Levels checked\n0 to 1");
    browser.reloadPage();
  }

  @Test
  void rendersSearchStepsAsText() {
    String text =
        browser.runScript(
            """
            const steps = [
              {description: 'Level 2', reason: '<b>large</b>', finished: true},
              {description: 'Level 3', reason: 'next', finished: false},
            ];
            return import('/views/job-status.js').then(({createStepList}) =>
              [...createStepList({progress: {steps}}).children].map((item) => item.textContent).join('|'));
            """);
    assertThat(text).isEqualTo("Level 2 (finished): <b>large</b>|Level 3 (running): next");
  }

  @Test
  void followsHeldJobAndCancelsIt() throws IOException {
    ProcessHandle worker = cluster.findProcess("worker-1").orElseThrow();
    worker.destroy();
    worker.onExit().join();
    try {
      browser.clickLabel("New job");
      browser.selectValue("nulls", "distinct");
      browser.clickLabel("Submit");
      assertThat(browser.waitForText("worker-1 is down")).contains("1 shard unreachable");
      browser.saveScreenshot("held");
      browser.clickLabel("Jobs");
      browser.waitForText("Finished");
      browser.saveScreenshot("jobs");
      browser.setViewportWidth(375);
      assertThat(browser.getRightEdge("tbody .badge.held")).isLessThan(375);
      assertThat(browser.getRightEdge("tbody button.danger")).isLessThan(375);
      browser.saveScreenshot("jobs-phone");
      browser.clickLabel("Cancel");
      browser.acceptDialog();
      assertThat(browser.waitForText("No job is queued or running")).contains("cancelled");
    } finally {
      browser.setViewportWidth(1280);
      cluster.startNodes();
    }
  }

  @Test
  void addsOnlyTheTypedColumnToAPicker() {
    browser.clickLabel("New job");
    browser.typeText("columns", "m3\n");
    assertThat(browser.listTexts(".picker button")).containsExactly("m3 ×");
    browser.typeText("exclude_columns", "m5");
    browser.clickLabel("Submit");
    browser.waitForText("1 column selected · 1 column excluded");
  }

  @Test
  void downloadsWhatTheFormShowsWithoutAPreview() {
    submitJob();
    browser.clickLabel("Export");
    browser.selectValue("format", "decomposition");
    browser.waitForText("CREATE TABLE");
    browser.typeText("table", "renamed");
    browser.clickLabel("Download");
    assertThat(waitForDownload("orders-decomposition.sql")).content().contains("\"renamed\"");
    browser.waitForText("CREATE TABLE \"renamed_main\"");
  }

  @Test
  void downloadsTheItemsOfTheAppliedFilter() {
    submitJob();
    browser.clickLabel("All items");
    browser.waitForText("1 to 50 of ");
    browser.openUrl(browser.getUrl() + "?kind=key");
    browser.waitUntil("the filter", _ -> browser.getFieldValue("kind").equals("key"));
    browser.selectValue("kind", "fd");
    browser.clickLabel("Download as CSV");
    assertThat(waitForDownload("orders-csv.csv")).content().contains("key,").doesNotContain("fd,");
  }

  @Test
  void showsNoDependencyCountForAKeysOnlyJob() {
    browser.clickLabel("New job");
    browser.selectValue("kinds", "keys");
    browser.clickLabel("Submit");
    assertThat(browser.waitForText("Best keys")).contains("not searched");
    browser.clickLabel("Jobs");
    browser.waitForText("Finished");
    assertThat(browser.listTexts("tbody tr").getFirst()).contains("not searched");
  }

  @Test
  void neverSubstitutesAnotherSnapshot() {
    String page = config.coordinators().getFirst() + "/#";
    createSnapshot("replaced", "*.csv");
    browser.openUrl(page + "/snapshots/replaced");
    browser.waitForText("Shards");
    browser.clickLabel("Profile");
    browser.waitForText("Largest LHS");
    String formUrl = browser.getUrl();
    browser.clickLabel("Submit");
    browser.clickLabel("Explain");
    browser.waitForText("Checks one key");

    sendRequest(ApiRequest.create("DELETE", "snapshots", "replaced"));
    createSnapshot("replaced", "*.csv");
    browser.clickLabel("Check");
    assertThat(browser.waitForText("now names another one")).doesNotContain("Checks one key");
    browser.openUrl(formUrl);
    assertThat(browser.waitForText("'replaced' was deleted or replaced")).doesNotContain("Submit");
    browser.openUrl(page + "/submit?snapshot=absent");
    assertThat(browser.waitForText("'absent' was deleted or replaced")).doesNotContain("Submit");
  }

  @Test
  void uploadsAFileAndShowsInvisibleDifferences() throws IOException {
    String persianName = "\u0645\u06cc\u200c\u062e\u0648\u0627\u0647\u0645";
    String emojiName = "\ud83d\udc69\u200d\ud83d\udcbb";
    String content =
        "id,%s,%s,a\u200bb\n1,caf\u00e9,x,p\n1,cafe\u0301,x ,p\n".formatted(persianName, emojiName);
    Path file = Files.writeString(downloadDirectory.resolveSibling("people.csv"), content);
    browser.clickLabel("Upload");
    browser.typeText("file", file.toString());
    browser.saveScreenshot("upload");
    browser.click(By.cssSelector("button[type=submit]"));
    assertThat(browser.waitForText("No job has used"))
        .contains("expires", persianName, emojiName, "a\\u200bb");
    browser.selectValue("lhs", "id");
    browser.clickLabel("Check");
    assertThat(browser.waitForText("does not hold"))
        .contains(
            "people.csv, row 2",
            "Character 4: U+00E9",
            "Character 4: U+0065 U+0301",
            "Character 2: space");
    browser.saveScreenshot("invisible");
    sendRequest(ApiRequest.create("DELETE", "snapshots", "people"));
  }

  @Test
  void namesTheFieldThatSettlesARefusedUpload() throws IOException {
    Path file =
        Files.writeString(
            downloadDirectory.resolveSibling("latin.csv"),
            "id,stra\u00dfe\n1,a\n2,a\n",
            StandardCharsets.ISO_8859_1);
    browser.clickLabel("Upload");
    browser.typeText("file", file.toString());
    browser.click(By.cssSelector("button[type=submit]"));
    assertThat(browser.waitForText("\u201cEncoding\u201d")).doesNotContain("--encoding");
    assertThat(browser.takeConsoleErrors()).singleElement().asString().contains("422");
    browser.typeText("encoding", "windows-1252\n");
    assertThat(browser.waitForText("No job has used")).contains("stra\u00dfe");
    sendRequest(ApiRequest.create("DELETE", "snapshots", "latin"));
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"'\\N', NULL", "\\N, NULL", "'', \\N"})
  void takesANullMarkerAsTheRefusalWritesIt(String marker, String expectedValue)
      throws IOException {
    Path file =
        Files.writeString(downloadDirectory.resolveSibling("dump.csv"), "id,note\n1,\\N\n1,a\n");
    browser.clickLabel("Upload");
    browser.typeText("file", file.toString());
    browser.typeText("null_value", marker + "\n");
    browser.selectValue("lhs", "id");
    browser.clickLabel("Check");
    browser.waitForText("does not hold");
    assertThat(browser.listTexts("mark")).containsExactly(expectedValue, "a");
    browser.clickLabel("Jobs");
    sendRequest(ApiRequest.create("DELETE", "snapshots", "dump"));
  }

  @Test
  void findsAJobBehindManyNewerOnes() {
    createSnapshot("rare", "*.csv");
    createSnapshot("repeated", "*.csv");
    String jobId = runJob("rare");
    for (int i = 0; i < 100; i++) {
      runJob("repeated");
    }
    browser.reloadPage();
    browser.clickLabel("Older");
    browser.waitUntil(
        "the second page", page -> page.findElements(By.xpath("//h2[. = 'Queue']")).isEmpty());
    browser.clickLabel("Older");
    browser.waitForText(jobId);

    browser.clickLabel("Jobs");
    browser.waitForText("Queue");
    browser.typeText("owner", "admin");
    browser.selectValue("state", "complete");
    browser.typeText("snapshot", "rare\n");
    assertThat(browser.waitForText(jobId)).doesNotContain("repeated");
    browser.openUrl(browser.getUrl() + "&to=2020-01-01");
    browser.waitForText("No finished job matches");
    browser.clickLabel("Snapshots");
    browser.clickLabel("rare");
    browser.waitForText(jobId);
  }

  @Test
  void keepsTheFormOfAnInvalidFilter() {
    submitJob();
    browser.clickLabel("All items");
    browser.waitForText("1 to 50 of ");
    browser.openUrl(browser.getUrl() + "?rhs=absent&kind=fd");
    browser.waitForText("absent");
    assertThat(browser.takeConsoleErrors()).singleElement().asString().contains("400");
    browser.clickLabel("Filter");
    browser.waitForText("1 to 50 of ");
    browser.clickLabel("Export");
    browser.waitForText("iB as CSV");
  }

  @Test
  void showsALongNameWholeInTheDiagram() {
    submitJob();
    browser.waitForText("Top dependencies");
    assertThat(String.join("", browser.listTexts(".diagram text"))).contains(LONG_NAME);
  }

  @Test
  void saysWhatAnEarlyTimeoutLeftUnchecked() throws IOException {
    String jobId = runJob("orders");
    browser.replaceInResponses("\"state\": ?\"complete\"", "\"state\":\"partial\"");
    browser.replaceInResponses("\"levels_checked\": ?\\[[^\\]]*\\]", "\"levels_checked\":[]");
    browser.replaceInResponses(
        "^(?=.*\"constant_columns\")(.*)\\}\\s*$",
        "$1,\"complete\":false,\"checked_level\":-1,\"keys\":[],\"key_count\":0,\"dependencies\":[],\"equivalent_columns\":[]}");
    browser.runScript("location.hash = '#/jobs/%s'".formatted(jobId));
    String text = browser.waitForText("Constant columns");
    browser.saveScreenshot("not-checked");
    browser.reloadPage();
    assertThat(text)
        .contains("Best keys\nNot checked", "Equivalent columns\nNot checked")
        .contains("Constant columns\nNot checked", "Keys\nnot checked");
  }

  @Test
  void saysThatEquivalencesNeedLevelOne() {
    browser.clickLabel("New job");
    browser.selectValue("snapshot", "orders");
    browser.typeText("max_lhs", "0\n");
    assertThat(browser.waitForText("Constant columns"))
        .contains("Equivalent columns\nNot checked", "Constant columns\nNone found");
    browser.clickLabel("All items");
    browser.waitForText("No item matches in the checked levels");
  }

  @Test
  void namesOnlyTheJobThatAnswersARepeatedOne() throws IOException {
    uploadFile("twice.csv", "a,b\n1,5\n2,5\n");
    browser.clickLabel("Jobs");
    String firstId = runJob("twice");
    String jobId = runJob("twice");
    browser.runScript("location.hash = '#/jobs/%s'".formatted(firstId));
    browser.waitForText("nothing reused");
    browser.runScript("location.hash = '#/jobs/%s'".formatted(jobId));
    assertThat(browser.waitForText("answered from job")).doesNotContain("nothing reused");
  }

  @Test
  void animatesTheProgressOfAnUnknownTotal() throws IOException {
    String jobId = runJob("orders");
    browser.replaceInResponses("\"state\": ?\"complete\"", "\"state\":\"running\"");
    browser.runScript("location.hash = '#/jobs/%s'".formatted(jobId));
    browser.waitForText("Keys so far");
    String animationCount =
        browser.runScript("return document.querySelector('progress')?.getAnimations().length");
    browser.saveScreenshot("progress-unknown");
    browser.reloadPage();
    assertThat(animationCount).isEqualTo("1");
  }

  @Test
  void searchesTheJobsOfExactlyOneSnapshotName() throws IOException {
    createSnapshot("sales", "*.csv");
    createSnapshot("sales_eu", "*.csv");
    String jobId = runJob("sales");
    runJob("sales_eu");
    browser.clickLabel("Snapshots");
    browser.clickLabel("sales");
    browser.clickLabel("Search all jobs for this name");
    assertThat(browser.waitForText("Finished")).contains(jobId).doesNotContain("sales_eu");
    browser.saveScreenshot("jobs-exact");
    browser.selectValue("match", "");
    browser.clickLabel("Filter");
    browser.waitForText("sales_eu");
  }

  @Test
  void keepsTheFocusOnTheFormat() {
    submitJob();
    browser.clickLabel("Export");
    browser.typeText("format", Keys.ARROW_DOWN.toString());
    browser.waitForText("CREATE TABLE");
    assertThat(browser.getFocusedLabel()).isEqualTo("format");
    browser.pressKeys(Keys.ARROW_DOWN, Keys.ARROW_DOWN, Keys.ARROW_UP);
    browser.waitForText("combination_of_columns");
    browser.reloadPage();
    assertThat(browser.getFieldValue("format")).isEqualTo("dbt");
  }

  @Test
  void keepsTheFocusWhenAViewIsRedrawn() {
    submitJob();
    browser.clickLabel("All items");
    browser.waitForText("1 to 50 of ");
    assertThat(browser.getFocusedLabel()).isEqualTo("All items");
    browser.clickLabel("Next");
    browser.waitForText("51 to 100 of ");
    browser.pressKeys(Keys.ENTER);
    browser.waitForText("101 to ");
    browser.clickLabel("Previous");
    browser.waitForText("51 to 100 of ");
    browser.pressKeys(Keys.ENTER);
    browser.waitForText("1 to 50 of ");
    assertThat(browser.getFocusedLabel()).isEqualTo("Previous");
    browser.typeText("max_level", "0\n");
    browser.waitForText("No item matches");
    assertThat(browser.getFocusedLabel()).isEqualTo("max_level");
    browser.typeText("lhs", "m3\n");
    browser.pressKeys(Keys.TAB, Keys.ENTER);
    assertThat(browser.getFocusedLabel()).isEqualTo("lhs");
  }

  @Test
  void keepsTheFocusOnAButtonThatWasDisabled() {
    browser.clickLabel("Snapshots");
    browser.clickLabel("orders");
    browser.waitForText("Sharing");
    browser.limitUploadRate(100);
    try {
      browser.clickLabel("Save readers");
      browser.waitForText("Saved.");
    } finally {
      browser.limitUploadRate(-1);
    }
    assertThat(browser.getFocusedLabel()).isEqualTo("Save readers");
  }

  @Test
  void explainsAReversedRangeOfLevels() {
    submitJob();
    browser.clickLabel("All items");
    browser.typeText("min_level", "5");
    browser.typeText("max_level", "2\n");
    browser.waitUntil("an error", _ -> !browser.listTexts("main .error").isEmpty());
    assertThat(waitForRefusal(400, "Filter"))
        .contains("The lowest level, 5, is above the highest level, 2");
  }

  private void createSnapshot(String name, String pattern) {
    JsonObject body =
        new JsonObject().set("name", name).set("path", pattern).set("expect_shards", 2);
    sendRequest(ApiRequest.create("POST", "snapshots").withBody(body, null));
  }

  private void submitJob() {
    browser.clickLabel("New job");
    browser.clickLabel("Submit");
  }

  /** Writes order lines. Only the last row breaks the dependency of the city on the customer. */
  private static void writeShard(Path dataRoot, int shardIndex) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add(
        "order,line,"
            + MARKUP_NAME
            + ",\""
            + SYNTAX_NAME.replace("\"", "\"\"")
            + "\",__proto__,city,m1,m2,m3,m4,m5,"
            + LONG_NAME);
    Random random = new Random(shardIndex);
    for (int row = shardIndex * ROWS_PER_SHARD; row < (shardIndex + 1) * ROWS_PER_SHARD; row++) {
      int customer = row / 4 % 60;
      String city = row == 2 * ROWS_PER_SHARD - 1 ? MARKUP_VALUE : "city-" + customer % 7;
      String measures =
          random.ints(5, 0, 200).mapToObj(Integer::toString).collect(Collectors.joining(","));
      lines.add(
          "%d,%d,%d,%d,%d,%s,%s,%d"
              .formatted(
                  row / 4,
                  row % 4,
                  customer,
                  customer % 12,
                  customer % 3,
                  city,
                  measures,
                  row / 4 % 7));
    }
    Files.write(
        Files.createDirectories(dataRoot.resolve("worker-" + shardIndex))
            .resolve("part-" + shardIndex + ".csv"),
        lines);
  }
}
