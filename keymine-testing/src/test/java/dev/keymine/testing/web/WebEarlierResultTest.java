package dev.keymine.testing.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.ApiRequest;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Reads the results of release 0.3.0, from its backup, on the page and on the command line. */
class WebEarlierResultTest extends WebTestBase {
  private static final Path CHECKOUT = Path.of(System.getProperty("keymine.root"));
  private static final String WARNING = "Release 0.3.0 computed this result";

  @BeforeAll
  void restoreBackup() throws IOException, InterruptedException {
    runCommand(
        "backup",
        "restore",
        CHECKOUT.resolve("keymine-server/src/test/fixtures/format-3/backup.zip").toString());
  }

  @Test
  void asksAnUnconfirmedUserToSignInAgain() throws IOException, InterruptedException {
    String name =
        sendRequest(ApiRequest.create("GET", "unconfirmed"))
            .getObjects("unconfirmed")
            .getFirst()
            .getString("name");
    String token =
        sendRequest(ApiRequest.create("POST", "users", name, "token").withBody(new JsonObject()))
            .getString("token");
    browser.clickLabel("Sign out");
    browser.typeText("token", token + "\n");
    String text = waitForRefusal(403, "keymine user confirm " + name);
    browser.saveScreenshot("unconfirmed");
    assertThat(text).contains("Token").doesNotContain("retries");
    runCommand("user", "confirm", name);
    browser.typeText("token", token + "\n");
    browser.waitForText("Queue");
  }

  @Test
  void warnsOfTheResultsOfAnEarlierReleaseOnly() throws IOException, InterruptedException {
    String storedId =
        sendRequest(ApiRequest.create("GET", "jobs")).getObjects("jobs").stream()
            .filter(job -> job.getString("kind").equals("profile"))
            .filter(job -> job.getString("state").equals("complete"))
            .findFirst()
            .orElseThrow()
            .getString("id");

    assertThat(runCommand("job", "result", storedId)).containsOnlyOnce(WARNING);
    assertThat(runCommand("job", "status", storedId)).containsOnlyOnce(WARNING);
    assertThat(runCommand("job", "diff", storedId, storedId)).containsOnlyOnce(WARNING);
    browser.openUrl(config.coordinators().getFirst() + "/#/jobs/" + storedId);
    browser.waitForText(WARNING);

    uploadFile("new-table.csv", "id,name\n1,a\n2,b\n");
    String newId = runJob("new-table");
    assertThat(runCommand("job", "result", newId)).doesNotContain("computed this result");
    browser.openUrl(config.coordinators().getFirst() + "/#/jobs/" + newId);
    assertThat(browser.waitForText("Job " + newId)).doesNotContain("computed this result");
  }

  /** Returns the standard output and error of a command that succeeds. */
  private String runCommand(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(CHECKOUT.resolve("bin/keymine").toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("KEYMINE_CONFIG", cluster.getClientConfigFile().toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
