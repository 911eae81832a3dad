package dev.keymine.server;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.server.service.ClusterService;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The page's sessions at a leader that loses its majority. */
@Timeout(120)
class DeposedLeaderSessionTest {
  @Test
  void grantsNoSignInAndEndsItsSessions(@TempDir Path directory) throws Exception {
    try (TestApi api = new TestApi(new TestCluster(directory, 3, 0))) {
      TestCluster cluster = api.getCluster();
      String token = api.addUser("{'name': 'ana'}");
      ClusterService leader = cluster.getLeader();
      String session =
          TestApi.MAPPER
              .readTree(TestApi.requireBody(api.sendJson("POST", "/session", "", token)))
              .get("session")
              .asText();
      List<String> followerIds =
          Stream.of("coordinator-0", "coordinator-1", "coordinator-2")
              .filter(id -> !cluster.getCoordinator(id).getService().equals(leader))
              .toList();

      followerIds.forEach(cluster::stopCoordinator);

      // Before it steps down, another leader could already have revoked the token.
      assertSignInRefused(api, token);
      waitUntil(() -> !leader.getNodeStatus().leader());
      for (String credential : List.of(token, cluster.getAdminToken(), session)) {
        assertSignInRefused(api, credential);
      }

      followerIds.forEach(cluster::startCoordinator);
      var _ = cluster.getLeader();

      // The former leader either has a later term, or follows.
      assertThat(api.getStatus("/user", session)).isIn(401, 421, 503);
    }
  }

  private static void assertSignInRefused(TestApi api, String credential) throws Exception {
    assertThat(api.sendJson("POST", "/session", "", credential).statusCode())
        .as("the status of a sign-in")
        .isIn(421, 503);
  }
}
