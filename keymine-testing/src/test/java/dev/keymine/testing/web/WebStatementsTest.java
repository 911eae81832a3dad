package dev.keymine.testing.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The page states only what is known, and names the cause of a refusal. */
class WebStatementsTest extends WebTestBase {
  private static final String PAIRS = "a,b\n1,5\n2,5\n";

  @AfterEach
  void removeResponseReplacements() {
    browser.reloadPage();
  }

  @Test
  void showsNoCountBelowThatOfTheInterimResult() throws IOException {
    uploadFile("restarted.csv", PAIRS);
    String jobId = runJob("restarted");
    // The status of a held job whose driver is lost.
    browser.replaceInResponses("\"state\":\"complete\"", "\"state\":\"held\"");
    browser.replaceInResponses("\"levels_checked\":\\[[^\\]]*\\]", "\"levels_checked\":[]");
    browser.replaceInResponses("\"interim_levels\":\\[\\]", "\"interim_levels\":[0,1]");
    browser.replaceInResponses(
        "\"key_count\":\\d+,\"dependency_count\":\\d+", "\"key_count\":0,\"dependency_count\":0");
    openRoute("jobs/" + jobId);
    assertThat(browser.waitForText("Levels 0 to 1 are whole"))
        .contains("Keys so far\nnot recounted yet", "Dependencies so far\nnot recounted yet")
        .contains("Except for the real rules");
  }

  @Test
  void fillsTheBarOnlyWhileTheTimeLeftIsKnown() {
    String script =
        """
        return import('/views/job-status.js').then(({createProgress}) => {
          const element = createProgress({progress: {
            phase: '%s', finished_pivot_count: %d, pivot_count: 4, remaining_seconds: %s}});
          return `${element.querySelector('progress').position} ${element.textContent}`;
        });
        """;
    assertThat(browser.runScript(script.formatted("search", 1, "30")))
        .isEqualTo("0.25 Searching, 1 of 4 pivots, about 30.0 s left");
    assertThat(browser.runScript(script.formatted("search", 3, "null")))
        .isEqualTo("-1 Searching, 3 of 4 pivots");
    assertThat(browser.runScript(script.formatted("store", 4, "null"))).startsWith("-1 Storing");
  }

  @Test
  void saysThatTheRulesWereNotChecked() throws IOException {
    uploadFile("unsearched.csv", "a,b\n1,5\n2,5\n2,6\n");
    openRoute("jobs/" + runJob("unsearched", new JsonObject().set("max_lhs", 0)));
    browser.waitForText("Best keys");
    assertThat(browser.listTexts("section.card").getFirst())
        .contains("Real rules", "Not checked")
        .doesNotContain("None found", "0.5.0");
  }

  @Test
  void saysHowManyUndecidedDuplicatesMustGo() throws IOException {
    uploadTable("doubled", "id,code", 250, row -> "%d,c%d".formatted(row % 200, row % 200));
    browser.typeText("contract", "keys: [{columns: [id]}, {columns: [code]}]");
    browser.clickLabel("Run contract");
    browser.waitForText("Failed: 2 of 2");
    String checkId = browser.getUrl().replaceFirst(".*/", "");
    browser.clickLabel("List each offending row once");
    assertThat(browser.waitForText("Download all as CSV"))
        .contains("At least 50 rows must be removed", "Undecided rows: 100.", "without a majority")
        .doesNotContain("The first", "yes");
    sendRequest(ApiRequest.create("DELETE", "jobs", checkId));
    browser.reloadPage();
    assertThat(waitForRefusal(404, "Undecided rows: 100.")).doesNotContain("At least");
    // Another reload would repeat the refused request.
    browser.clickLabel("Jobs");
  }

  @Test
  void explainsThatOnlyNullsBreakARule() throws IOException {
    uploadTable(
        "nullable",
        "vat,city,shop",
        400,
        row ->
            "%s,c%d,%s"
                .formatted(row < 9 ? "" : "v" + row % 40, row % 8, row < 9 ? "" : "s" + row % 3));
    browser.selectValue("lhs", "vat");
    browser.selectValue("rhs", "city");
    browser.clickLabel("Check");
    assertThat(browser.waitForText("would make it hold"))
        .contains("holds, unless its LHS is NULL", "Removing 7 of 400 rows")
        .doesNotContain("does not hold");
    openRoute("snapshots/nullable?lhs=shop&rhs=city&nulls=equal");
    assertThat(browser.waitForText("does not hold in 4 groups")).doesNotContain("unless");
  }

  @Test
  void explainsThatOnlySeveralNullGroupsBreakARealRule() throws IOException {
    uploadTable(
        "composite",
        "order,line,note",
        1200,
        row -> "%s,%d,n%d".formatted(row < 12 ? "" : row / 4, row % 4, row % 7));
    String jobId = runJob("composite");
    openRoute("jobs/" + jobId);
    browser.waitForText("Unless its LHS is NULL");
    openRoute("jobs/" + jobId + "/explain?lhs=order&lhs=line&nulls=equal");
    assertThat(browser.waitForText("would make it hold"))
        .contains("holds, unless its LHS is NULL", "in 4 groups");
  }

  @Test
  void givesATrueReasonForNoReuseAfterACancelledJob() throws IOException {
    uploadFile("cancelled.csv", "cancelled,b\n1,5\n2,5\n");
    killWorker("worker-0");
    killWorker("worker-1");
    try {
      browser.clickLabel("Profile");
      browser.clickLabel("Submit");
      browser.clickLabel("Cancel");
      browser.acceptDialog();
      browser.waitForText("The job was cancelled");
    } finally {
      cluster.startNodes();
    }
    openRoute("jobs/" + runJob("cancelled"));
    assertThat(browser.waitForText("nothing reused")).contains("has searched to its end");
  }

  @Test
  void marksAJobOnSomeColumnsAndNamesThem() throws IOException {
    uploadFile("narrowed.csv", "id,city,zone\n1,Oslo,N\n2,Oslo,N\n");
    String selectedId =
        runJob("narrowed", new JsonObject().set("columns", List.of("city", "zone")));
    String excludedId =
        runJob("narrowed", new JsonObject().set("exclude_columns", List.of("zone")));
    browser.clickLabel("Jobs");
    browser.waitForText("Finished");
    assertThat(browser.listTexts("tbody tr"))
        .anyMatch(row -> row.contains(selectedId) && row.contains("2 columns selected"))
        .anyMatch(row -> row.contains(excludedId) && row.contains("1 column excluded"));
    browser.clickLabel(selectedId);
    assertThat(browser.waitForText("Best keys"))
        .containsPattern("Only these columns:\\s+city\\s*zone");
    openRoute("jobs/" + excludedId);
    assertThat(browser.waitForText("Job " + excludedId))
        .containsPattern("Excluded columns:\\s+zone");
  }

  @Test
  void showsNoFiguresOfADeadWorker() throws IOException {
    browser.clickLabel("Workers");
    killWorker("worker-1");
    try {
      browser.waitForText("1 of 2");
      assertThat(browser.listTexts("tbody tr").getFirst())
          .startsWith("worker-1 down")
          .doesNotContain("iB");
      assertThat(browser.listTexts("progress")).hasSize(1);
    } finally {
      cluster.startNodes();
    }
  }

  @Test
  void countsTheWorkersOfTheDeclaredSize() {
    setClusterSize(5);
    try {
      browser.clickLabel("Workers");
      assertThat(browser.waitForText("Running drivers")).containsPattern("Up\n\\d of 5\n");
    } finally {
      setClusterSize(2);
    }
  }

  @Test
  void leadsBackFromAPagePastTheEnd() throws IOException {
    uploadFile("paged.csv", "a,b\n1,5\n2,5\n2,6\n3,7\n");
    openRoute("jobs/" + runJob("paged") + "/items?offset=5000");
    assertThat(browser.waitForText("Previous")).contains("past the end").doesNotContain("No item");
    browser.clickLabel("Previous");
    browser.waitForText("1 to 1 of 1");
    openRoute("jobs/" + runJob("paged", new JsonObject().set("max_error", "1")) + "?offset=5000");
    assertThat(browser.waitForText("Broken by a few rows"))
        .contains("past the end")
        .doesNotContain("No item");
    browser.clickLabel("Previous");
    browser.waitForText("Rows to remove");
  }

  @Test
  void saysThatASnapshotHasOlderJobs() throws IOException {
    uploadFile("busy.csv", PAIRS);
    for (int i = 0; i < 9; i++) {
      runJob("busy");
    }
    assertThat(browser.waitForText(runJob("busy"))).doesNotContain("Only the newest");
    assertThat(browser.waitForText(runJob("busy"))).contains("Only the newest 10 jobs");
  }

  @Test
  void namesTheFieldOfAValueOutOfRange() throws IOException {
    uploadFile("bounded.csv", PAIRS);
    browser.clickLabel("Profile");
    browser.typeText("timeout", "99999999999");
    assertThat(browser.runScript("return document.querySelector('input:invalid')?.name"))
        .isEqualTo("timeout");
    openRoute("jobs?from=20271-01-01");
    assertThat(browser.waitForAlert()).contains("\u201cSubmitted from\u201d must be a date");
  }

  @Test
  void extractsKeysWithSpacesAfterTheirCommas() throws IOException {
    uploadTable(
        "spaced",
        "id,x,\"y, z\",rate",
        400,
        row -> "%d,%d,%d,r%d".formatted(row, row % 5, row % 7, (row % 5 + row % 7) % 3));
    openRoute("jobs/" + runJob("spaced") + "/export?format=decomposition");
    assertThat(browser.waitForText("Extract only these keys")).contains("extracted in their order");
    browser.typeText("extract", " x , \"y, z\" \n");
    browser.clickLabel("Download");
    assertThat(waitForDownload("spaced-decomposition.sql"))
        .content()
        .contains("PRIMARY KEY (\"x\", \"y, z\")");
  }

  @Test
  void distinguishesNamesThatDifferOnlyInSpaces() throws IOException {
    uploadTable(
        "spaces",
        "id,a b,a  b,a\u00a0b",
        400,
        row -> "%d,%d,%d,%d".formatted(row, row % 40, row % 8, row % 2));
    String[] labels = {"a b", "a\\u0020\\u0020b", "a\\u00a0b"};
    assertThat(browser.listTexts("[name=rhs] option")).endsWith(labels);
    openRoute("jobs/" + runJob("spaces"));
    browser.waitForText("Top dependencies");
    assertThat(String.join("\n", browser.listTexts(".diagram text"))).contains(labels);
  }

  @Test
  void doesNotCallANarrowTableTooWide() throws IOException {
    Random random = new Random(1);
    uploadTable(
        "narrow",
        IntStream.range(0, 15).mapToObj(i -> "c" + i).collect(Collectors.joining(",")),
        2000,
        _ -> random.ints(15, 0, 10).mapToObj(Integer::toString).collect(Collectors.joining(",")));
    openRoute("jobs/" + runJob("narrow"));
    assertThat(browser.waitForText("Best keys"))
        .contains("too many candidates")
        .doesNotContain("fewer columns");
  }

  @Test
  void showsOnlyTheBytesThatAJobHasShuffledItself() throws IOException {
    uploadFile("reused.csv", PAIRS);
    String firstId = runJob("reused");
    openRoute("jobs/" + runJob("reused"));
    assertThat(browser.waitForText("answered from job")).doesNotContain("Shuffled");
    browser.replaceInResponses("\"driver_count\":\\d+", "\"driver_count\":2");
    openRoute("jobs/" + firstId);
    browser.waitForText("Shuffled by the last driver");
  }

  @Test
  void staysOnTheViewThatTheUserOpensDuringASubmit() throws IOException {
    uploadFile("slow.csv", PAIRS);
    browser.clickLabel("Profile");
    browser.waitForText("Largest LHS");
    browser.runScript(
        """
        const {send} = XMLHttpRequest.prototype;
        XMLHttpRequest.prototype.send = function(body) {
          XMLHttpRequest.prototype.send = send;
          window.finishRequest = () => new Promise((resolve) => {
            this.addEventListener('loadend', () => setTimeout(resolve));
            send.call(this, body);
          });
        };
        """);
    browser.clickLabel("Submit");
    browser.clickLabel("Workers");
    browser.waitForText("Running drivers");
    assertThat(browser.runScript("return finishRequest().then(() => location.hash)"))
        .isEqualTo("#/workers");
  }

  private void openRoute(String route) {
    browser.runScript("location.hash = '#/%s'".formatted(route));
  }

  private void uploadTable(String name, String header, int rowCount, IntFunction<String> formatRow)
      throws IOException {
    uploadFile(
        name + ".csv",
        IntStream.range(0, rowCount)
            .mapToObj(formatRow)
            .collect(Collectors.joining("\n", header + "\n", "\n")));
  }

  private void setClusterSize(int workerCount) {
    sendRequest(
        ApiRequest.create("PUT", "cluster", "size")
            .withBody(new JsonObject().set("worker_count", workerCount)));
  }
}
