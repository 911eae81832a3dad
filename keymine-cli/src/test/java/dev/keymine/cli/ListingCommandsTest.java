package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The messages and refusals of {@code violations}, and of {@code job result} for its listing. */
class ListingCommandsTest {
  @TempDir static Path directory;
  private static ClusterFixture fixture;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = ClusterFixture.start(directory);
    fixture
        .runCommand("snapshot", "create", "before", "--path", "before", "--expect-shards=any")
        .assertSuccess();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAListingWhoseConditionSelectsNoRow(boolean onCluster) {
    CommandResult empty = listViolations(onCluster, "--lhs", "id", "--rule-where", "id = 'typo'");
    assertThat(empty.assertSuccess()).hasLineCount(1);
    assertThat(empty.error()).contains("condition selects no row").doesNotContain("rule hold");
    assertThat(listViolations(onCluster, "--lhs", "id", "--rule-where", "id <> 'typo'").error())
        .contains("0 rows in 0 violating groups")
        .doesNotContain("selects no row");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"--format=jsonl", "--limit=1", "--offset=1", "--json", "--rhs=id", "--top=1"})
  void refusesOptionsThatDoNotApplyToAStoredListing(String option) {
    CommandResult listing = listViolations(true, "--lhs", "weight");
    String id = listing.error().replaceAll("(?s).*Job (\\w+).*", "$1");
    assertThat(fixture.runCommand("job", "result", id, "--format", "csv").assertSuccess())
        .isEqualTo(listing.assertSuccess());
    CommandResult refusal = fixture.runCommand("job", "result", id, option);
    assertThat(refusal.output()).isEmpty();
    refusal.assertFailure(2, "A stored listing");
  }

  private static CommandResult listViolations(boolean onCluster, String... options) {
    List<String> arguments = new ArrayList<>(List.of("violations"));
    arguments.add(onCluster ? "--snapshot=before" : directory + "/data/*/before/*.csv");
    arguments.addAll(List.of(options));
    return fixture.runCommand(arguments.toArray());
  }
}
