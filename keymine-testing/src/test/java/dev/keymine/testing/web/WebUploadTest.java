package dev.keymine.testing.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a new user does first: signing in, uploading a file, and managing its snapshot. */
class WebUploadTest extends WebTestBase {
  private static final String PAIRS = "a,b\n1,5\n2,5\n";

  @Test
  void keepsTheSessionInANewTabAfterBackAndOnQuickReloads() {
    String url = browser.getUrl();
    for (int i = 0; i < 3; i++) {
      browser.runScript("location.reload()");
    }
    browser.waitForText("Queue");
    browser.openUrl("data:text/plain,another site");
    browser.navigateBack();
    browser.waitForText("Queue");
    browser.runInNewTab(url, () -> browser.waitForText("Queue"));
    assertThat(browser.runScript("return JSON.stringify([localStorage, sessionStorage])"))
        .doesNotContain(config.token());
  }

  @Test
  void signOutEndsTheSessionInEveryTabAndOnTheCoordinator() {
    String session = browser.runScript("return localStorage['keymine.session']");
    // This view sends no request that Sign out could overtake.
    browser.clickLabel("Upload");
    browser.runInNewTab(browser.getUrl(), () -> browser.clickLabel("Sign out"));
    browser.waitForText("Sign in");
    String script =
        "return fetch('/api/v1/user', {headers: {Authorization: 'Bearer %s'}}).then(r => r.status)";
    browser.waitUntil(
        "status 401", _ -> browser.runScript(script.formatted(session)).equals("401"));
    waitForRefusal(401, "Sign in");
    signIn();
  }

  @Test
  void asksForACorrectedFileAgain() throws IOException {
    browser.clickLabel("Upload");
    Path file = chooseFile("ragged rows.csv", PAIRS + "3\n4,5\n");
    submitUpload();
    assertThat(waitForRefusal(422, "ragged rows.csv: line 4"))
        .doesNotContain("uploads/", "worker-", "--", dataRoot.getParent().toString());
    browser.saveScreenshot("upload-refused");
    Files.writeString(file, PAIRS);
    submitUpload();
    assertThat(browser.waitForText("Choose it again")).doesNotContain("did not answer");
    browser.typeText("file", file.toString());
    submitUpload();
    browser.waitForText("No job has used");
  }

  @Test
  void suggestsTheNameOfEachFileUntilTheUserEditsIt() throws IOException {
    browser.clickLabel("Upload");
    chooseFile("first.csv", PAIRS);
    chooseFile("second.csv", PAIRS);
    browser.typeText("snapshot", "-edited");
    chooseFile("third.csv", PAIRS);
    assertThat(browser.getFieldValue("snapshot")).isEqualTo("second-edited");
  }

  @Test
  void showsTheBytesSent() throws IOException {
    browser.clickLabel("Upload");
    chooseFile("slow.csv", "a,b\n" + "1,2\n".repeat(1 << 18));
    browser.limitUploadRate(400_000);
    try {
      submitUpload();
      browser.waitForText(" KiB of 1.0 MiB");
      browser.saveScreenshot("upload-progress");
    } finally {
      browser.limitUploadRate(-1);
    }
    browser.waitForText("No job has used");
  }

  @Test
  void createsNoSnapshotIfTheUserLeavesDuringTheScan() throws IOException {
    Path file = downloadDirectory.resolveSibling("abandoned.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(PAIRS.getBytes(StandardCharsets.UTF_8));
      byte[] rows = "1,2\n".repeat(1 << 20).getBytes(StandardCharsets.UTF_8);
      for (int i = 0; i < 64; i++) {
        output.write(rows);
      }
    }
    browser.clickLabel("Upload");
    browser.typeText("file", file.toString());
    submitUpload();
    browser.waitForText("Scanning");
    Path copy = browser.waitUntil("a complete copy", _ -> findWorkerCopy(file).orElse(null));
    browser.clickLabel("Snapshots");
    browser.waitUntil("the deletion of the copy", _ -> Files.notExists(copy));
    assertThatThrownBy(() -> sendRequest(ApiRequest.create("GET", "snapshots", "abandoned")))
        .hasMessageContaining("abandoned");
  }

  @Test
  void sharesAnUploadOnlyWithUsersAndDeletesIt() throws IOException {
    sendRequest(ApiRequest.create("POST", "users").withBody(new JsonObject().set("name", "ana")));
    browser.clickLabel("Upload");
    chooseFile("shared.csv", PAIRS);
    browser.typeText("readers", "an\n");
    waitForRefusal(400, "Reader 'an' is not a user");
    browser.typeText("readers", "a\n");
    browser.waitForText("readers ana");
    browser.replaceText("readers", "nobody\n");
    waitForRefusal(400, "Reader 'nobody' is not a user");
    browser.replaceText("readers", "*\n");
    browser.waitForText("readers * ·");
    browser.saveScreenshot("snapshot");
    browser.clickLabel("Delete");
    browser.acceptDialog();
    browser.waitUntil("the list", _ -> browser.getUrl().endsWith("#/snapshots"));
    assertThat(sendRequest(ApiRequest.create("GET", "snapshots")).getObjects("snapshots"))
        .noneMatch(snapshot -> snapshot.getString("name").equals("shared"));
  }

  @Test
  void refreshesASnapshotWithoutLosingTypedText() throws IOException {
    uploadFile("watched.csv", PAIRS);
    browser.typeText("contract", "keys:");
    browser.waitForText(runJob("watched") + " complete");
    assertThat(browser.getFieldValue("contract")).isEqualTo("keys:");
    sendRequest(ApiRequest.create("DELETE", "snapshots", "watched"));
    browser.waitForText("This snapshot was deleted");
  }

  @Test
  void filtersJobsByAPartOfTheName() throws IOException {
    uploadFile("shipments-2027-01-01.csv", PAIRS);
    uploadFile("invoices.csv", PAIRS);
    String jobId = runJob("shipments-2027-01-01");
    String otherJobId = runJob("invoices");
    browser.clickLabel("Jobs");
    browser.typeText("snapshot", "Shipments\n");
    assertThat(browser.waitForText("No queued or running job matches the filter"))
        .contains(jobId)
        .doesNotContain(otherJobId);
    browser.saveScreenshot("jobs-filtered");
  }

  @Test
  void keepsNoSnapshotOfAFileThatChangesDuringItsUpload() throws IOException {
    browser.clickLabel("Upload");
    Path file = chooseFile("overwritten.csv", "a,b\n" + "1,2\n".repeat(1 << 22));
    browser.limitUploadRate(100_000);
    try {
      submitUpload();
      browser.waitForText(" KiB of 16.0 MiB");
      Files.writeString(file, "a,b\n" + "3,4\n".repeat(1 << 22), StandardOpenOption.WRITE);
    } finally {
      browser.limitUploadRate(-1);
    }
    browser.waitForText("Choose it again");
    assertThat(sendRequest(ApiRequest.create("GET", "snapshots")).getObjects("snapshots"))
        .noneMatch(snapshot -> snapshot.getString("name").equals("overwritten"));
  }

  @Test
  void explainsHowToUploadATableWithARowOfUnits() throws IOException {
    browser.clickLabel("Upload");
    chooseFile("units.csv", "id,weight,length\n,kg,cm\n1,5,20\n2,6,30\n3,7,40\n4,8,50\n");
    submitUpload();
    assertThat(waitForRefusal(422, "could be a title"))
        .contains("units", "\u201cLines to skip at the start\u201d 2 \u201cFirst row: data\u201d");
    browser.selectValue("header", "false");
    browser.typeText("skip_lines", "2\n");
    assertThat(browser.waitForText("No job has used")).contains("Rows\n4\n");
  }

  @Test
  void suggestsANameWithoutAccents() throws IOException {
    browser.clickLabel("Upload");
    assertThat(getSuggestedName("\u00dcbersicht M\u00e4rz.csv")).isEqualTo("Ubersicht_Marz");
    chooseFile("-draft.csv", PAIRS);
    assertThat(browser.getFieldValue("snapshot")).isEqualTo("draft");
  }

  @Test
  void suggestsANameWithTheDateBetweenDots() throws IOException {
    browser.clickLabel("Upload");
    chooseFile("orders.2027-01-08.csv.gz", PAIRS);
    assertThat(browser.getFieldValue("snapshot")).isEqualTo("orders.2027-01-08");
    chooseFile("orders.2027-01-09.csv", PAIRS);
    submitUpload();
    browser.waitForText("No job has used");
    assertThat(browser.listTexts("h1")).containsExactly("orders.2027-01-09");
  }

  @Test
  void namesTheCauseOfATruncatedFile() throws IOException {
    Path file = downloadDirectory.resolveSibling("truncated.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(PAIRS.getBytes(StandardCharsets.UTF_8));
    }
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 16));
    browser.clickLabel("Upload");
    browser.typeText("file", file.toString());
    submitUpload();
    assertThat(waitForRefusal(422, "the file ends early")).doesNotContain("Exception");
  }

  @Test
  void asksForTheNewTokenAfterARotation() {
    JsonObject user = new JsonObject().set("name", "rotated");
    String token =
        sendRequest(ApiRequest.create("POST", "users").withBody(user)).getString("token");
    browser.clickLabel("Sign out");
    browser.typeText("token", token + "\n");
    browser.clickLabel("Upload");
    browser.reloadPage();
    browser.waitForText("CSV options");
    String newToken =
        sendRequest(
                ApiRequest.create("POST", "users", "rotated", "token").withBody(new JsonObject()))
            .getString("token");
    browser.clickLabel("Jobs");
    waitForRefusal(401, "unknown or revoked");
    browser.typeText("token", newToken + "\n");
    browser.waitForText("Queue");
  }

  @Test
  void acceptsSpacesAroundTheEncoding() throws IOException {
    browser.clickLabel("Upload");
    chooseFile("spaced.csv", PAIRS);
    browser.typeText("encoding", "windows-1252 \n");
    browser.waitForText("No job has used");
  }

  @Test
  void wrapsALongSnapshotName() throws IOException {
    String name = "w".repeat(115);
    uploadFile(name + ".csv", PAIRS);
    String jobId = runJob(name);
    browser.clickLabel("Snapshots");
    browser.waitForText("Created");
    assertThat(browser.getRightEdge("thead th:last-child")).isLessThan(1280);
    browser.clickLabel("Jobs");
    browser.waitForText(jobId);
    assertThat(browser.getRightEdge("thead th:last-child")).isLessThan(1280);
  }

  @Test
  void showsAnErrorInViewWithoutCoveringAForm() throws IOException {
    uploadFile("covered.csv", PAIRS);
    browser.setViewportWidth(375);
    try {
      browser.typeText("readers", "nobody\n");
      waitForRefusal(400, "Reader 'nobody' is not a user");
      assertThat(
              browser.runScript(
                  """
                  const [alert, view] = ['alert', 'view'].map((id) => document.getElementById(id).getBoundingClientRect());
                  return `visible=${alert.top > -1}, overlaps=${alert.bottom > view.top}`;
                  """))
          .isEqualTo("visible=true, overlaps=false");
    } finally {
      browser.setViewportWidth(1280);
    }
  }

  @Test
  void suggestsDifferentNamesForWordsOfOtherScripts() {
    browser.clickLabel("Upload");
    // Russian, Russian that differs only in a mark, and Japanese.
    List<String> words = List.of("\u0431\u043e\u0439", "\u0431\u043e\u0438", "\u58f2\u4e0a");
    List<String> names =
        words.stream().map(word -> getSuggestedName(word + "_2027-01-08.csv")).toList();
    assertThat(names).doesNotHaveDuplicates().allMatch(name -> name.matches("\\w+_2027-01-08"));
    assertThat(getSuggestedName(words.getFirst() + "_2027-01-09.csv"))
        .isEqualTo(names.getFirst().replace("-01-08", "-01-09"));
  }

  @Test
  void opensTheStoredSnapshotAfterALostResponse() throws IOException {
    browser.clickLabel("Upload");
    Path file = chooseFile("lost.csv", PAIRS);
    browser.runScript(
        """
        const {open} = XMLHttpRequest.prototype;
        XMLHttpRequest.prototype.open = function(method, url) {
          if (url.includes('/uploads') && !url.includes('dry_run')) {
            XMLHttpRequest.prototype.open = open;
            this.addEventListener('load', (event) => {
              event.stopImmediatePropagation();
              this.dispatchEvent(new Event('error'));
            });
          }
          open.call(this, method, url);
        };
        """);
    submitUpload();
    browser.waitForText("did not answer");
    String id = sendRequest(ApiRequest.create("GET", "snapshots", "lost")).getString("id");
    // As on the page of the next leader, nothing of the first attempt is remembered.
    browser.reloadPage();
    browser.typeText("file", file.toString());
    submitUpload();
    waitForRefusal(409, "No job has used");
    assertThat(sendRequest(ApiRequest.create("GET", "snapshots", "lost")).getString("id"))
        .isEqualTo(id);

    FileTime modifiedTime = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(Files.writeString(file, PAIRS.replace('5', '6')), modifiedTime);
    browser.clickLabel("Upload");
    browser.typeText("file", file.toString());
    submitUpload();
    assertThat(browser.waitForAlert()).contains("'lost' already exists");
    assertThat(browser.takeConsoleErrors()).allMatch(error -> error.contains("409"));
  }

  @ParameterizedTest
  @CsvSource({"skip_lines, Lines to skip at the start", "skip_footer, Lines to skip at the end"})
  void namesTheFieldThatSkipsEveryLine(String fieldName, String label) throws IOException {
    browser.clickLabel("Upload");
    chooseFile("skipped.csv", PAIRS);
    browser.typeText(fieldName, "9\n");
    String message = browser.waitForAlert();
    waitForRefusal(422, message);
    assertThat(message).contains("\u201c" + label + "\u201d 9");
  }

  @Test
  void suggestsNoEncodingForAnImage() throws IOException {
    browser.clickLabel("Upload");
    browser.typeText("file", browser.saveScreenshot("upload-empty").toRealPath().toString());
    submitUpload();
    String message = browser.waitForAlert();
    waitForRefusal(422, message);
    assertThat(message).contains("expected Parquet, or CSV").doesNotContain("windows-1252");
  }

  @Test
  void advisesARetryAfterTheLossOfAWorker() throws IOException {
    browser.clickLabel("Upload");
    chooseFile("interrupted.csv", "a,b\n" + "1,2\n".repeat(1 << 22));
    browser.limitUploadRate(100_000);
    try {
      submitUpload();
      browser.waitForText(" KiB of 16.0 MiB");
      killWorker("worker-1");
      browser.limitUploadRate(-1);
      assertThat(browser.waitForAlert()).containsAnyOf("retry", "Try again");
      assertThat(browser.takeConsoleErrors()).allMatch(error -> error.contains("/uploads"));
    } finally {
      browser.limitUploadRate(-1);
      cluster.startNodes();
    }
  }

  /** Chooses an empty file without the file system, whose encoding depends on the locale. */
  private String getSuggestedName(String fileName) {
    browser.waitForText("CSV options");
    browser.runScript(
        """
        const transfer = new DataTransfer();
        transfer.items.add(new File([''], '%s'));
        const input = document.querySelector('[name=file]');
        input.files = transfer.files;
        input.dispatchEvent(new Event('change'));
        """
            .formatted(fileName));
    return browser.getFieldValue("snapshot");
  }

  private Optional<Path> findWorkerCopy(Path file) {
    try (Stream<Path> paths =
        Files.find(
            dataRoot.resolveSibling("cluster"),
            Integer.MAX_VALUE,
            (path, attributes) ->
                path.endsWith(file.getFileName()) && attributes.size() == file.toFile().length())) {
      return paths.findFirst();
    } catch (IOException | UncheckedIOException _) {
      // A worker has deleted a temporary file during the walk.
      return Optional.empty();
    }
  }
}
