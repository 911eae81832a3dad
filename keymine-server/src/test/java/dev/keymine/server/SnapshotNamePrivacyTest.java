package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotNamePrivacyTest {
  @Test
  void tellsOnlyThatAPrivateNameIsInUse(@TempDir Path directory) throws Exception {
    try (TestApi api = new TestApi(new TestCluster(directory, 1, 1))) {
      String adminToken = api.getCluster().getAdminToken();
      String user =
          TestApi.requireBody(api.sendJson("POST", "/users", "{'name': 'ana'}", adminToken));
      String token = TestApi.MAPPER.readTree(user).get("token").asText();
      byte[] content = "a\n1\n".getBytes(StandardCharsets.UTF_8);
      String target = "/uploads?file_name=a.csv&size_bytes=4&snapshot=";
      TestApi.requireBody(api.sendBytes("POST", target + "layoffs", content, adminToken));
      TestApi.requireBody(api.sendBytes("POST", target + "unused", content, token));

      HttpResponse<String> refusal = api.sendBytes("POST", target + "layoffs", content, token);
      assertThat(refusal.statusCode()).isEqualTo(409);
      assertThat(TestApi.MAPPER.readTree(refusal.body()).at("/error/message").asText())
          .isEqualTo("Snapshot 'layoffs' already exists");
    }
  }
}
