package dev.keymine.cli.admin;

import dev.keymine.cli.client.ListCommand;
import dev.keymine.cli.option.TimeConverter;
import dev.keymine.client.ApiRequest;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keymine audit}. */
@Command(
    name = "audit",
    description = "List who was sent row values, newest first. For admins.",
    footerHeading = "%nExample:%n",
    footer = "  keymine audit --snapshot salaries --since 30d")
public final class AuditCommand extends ListCommand {
  @Option(names = "--user", paramLabel = "USER", description = "Only this user's entries.")
  @Nullable String userName;

  @Option(
      names = "--snapshot",
      paramLabel = "NAME",
      description = "Only entries for a snapshot of this name.")
  @Nullable String snapshotName;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "At or after 2027-01-31, 2027-01-31T06:00:00Z or 7d (ago).")
  @Nullable Instant since;

  public AuditCommand() {
    super("audit", "time", "user", "operation", "snapshot", "snapshot_id");
  }

  @Override
  protected ApiRequest addParameters(ApiRequest request) {
    return request
        .withParameter("user", userName)
        .withParameter("snapshot", snapshotName)
        .withParameter("since", since);
  }
}
