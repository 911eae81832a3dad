package dev.keymine.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardLocation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PathGrantsTest {
  private static final User ANA = new User("ana", false, false, List.of("sales/", "hr/sites.csv"));

  @ParameterizedTest
  @ValueSource(strings = {"sales", "./sales/**/*.csv", "hr/sites.csv", "users/ana/a.csv"})
  void acceptsPathUnderGrant(String path) {
    for (SnapshotDefinition definition : createDefinitions(path)) {
      assertThatCode(() -> PathGrants.checkAccess(ANA, definition)).doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {".", "**", "hr", "sales*", "sales-2/a", "sales/*/../../hr", "users/ben", "/sales"})
  void refusesOtherPathUnlessAllAreGranted(String path) {
    for (SnapshotDefinition definition : createDefinitions(path)) {
      assertThatThrownBy(() -> PathGrants.checkAccess(ANA, definition))
          .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
      for (User user : List.of(User.ADMIN, new User("ben", false, false, List.of(".")))) {
        assertThatCode(() -> PathGrants.checkAccess(user, definition)).doesNotThrowAnyException();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "/data",
        "a/../..",
        "sales/*",
        "a\0",
        "s3://",
        "s3://lake/a/..",
        "s3://key:secret@lake"
      })
  void refusesInvalidGrant(String path) {
    assertThatThrownBy(() -> PathGrants.checkGrants(List.of(path)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT);
  }

  @ParameterizedTest
  @CsvSource({
    "s3://lake/sales,s3://lake/sales/*.csv,true",
    "s3://lake/sales/,s3://lake/sales,true",
    "s3://lake,s3://lake/hr,true",
    "s3://lake/sales,s3://lake/sales*,false",
    "s3://lake/sales,s3://lake/sales-2/a,false",
    "s3://lake,s3://lake-2/a,false",
    "s3://lake,s3:/lake/a,false",
    ".,s3://lake/a,false"
  })
  void matchesS3GrantsByBucketAndWholeSegments(String grant, String path, boolean granted) {
    PathGrants.checkGrants(List.of(grant));
    User user = new User("ben", false, false, List.of(grant));
    Throwable refusal =
        catchThrowable(() ->
            PathGrants.checkAccess(
                user, SnapshotDefinition.ofPatterns("name", List.of(path), InputOptions.DEFAULT)));
    assertThat(refusal == null).isEqualTo(granted);
  }

  /** Returns a pattern definition and a manifest, each with a granted path before {@code path}. */
  private static List<SnapshotDefinition> createDefinitions(String path) {
    List<ShardLocation> locations =
        List.of(new ShardLocation("worker-0", "sales/a"), new ShardLocation("worker-1", path));
    return List.of(
        SnapshotDefinition.ofPatterns("name", List.of("sales", path), InputOptions.DEFAULT),
        SnapshotDefinition.ofManifest(
            "name",
            List.of(new SnapshotDefinition.ManifestShard("shard", locations)),
            InputOptions.DEFAULT));
  }
}
