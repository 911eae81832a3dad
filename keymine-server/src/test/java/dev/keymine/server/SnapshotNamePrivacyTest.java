package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.ExpectedFailure;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotNamePrivacyTest {
  @Test
  @ExpectedFailure(bug = "K40", message = "[409: Snapshot 'layoffs' already exists]")
  void hidesTheNameOfAPrivateSnapshot(@TempDir Path directory) throws Exception {
    try (TestApi api = new TestApi(new TestCluster(directory, 1, 1))) {
      String adminToken = api.getCluster().getAdminToken();
      String user =
          TestApi.requireBody(api.sendJson("POST", "/users", "{'name': 'ana'}", adminToken));
      String token = TestApi.MAPPER.readTree(user).get("token").asText();
      byte[] content = "a\n1\n".getBytes(StandardCharsets.UTF_8);
      String target = "/uploads?file_name=a.csv&size_bytes=4&snapshot=";
      TestApi.requireBody(api.sendBytes("POST", target + "layoffs", content, adminToken));
      TestApi.requireBody(api.sendBytes("POST", target + "unused", content, token));

      HttpResponse<String> response = api.sendBytes("POST", target + "layoffs", content, token);
      // A refusal that tells more than the name's use is not the expected failure.
      assertThat(response.statusCode())
          .as(
              "%d: %s",
              response.statusCode(),
              TestApi.MAPPER.readTree(response.body()).at("/error/message").asText())
          .isEqualTo(200);
    }
  }
}
