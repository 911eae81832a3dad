package dev.keymine.cli.admin;

import dev.keymine.api.cluster.BackupEntries;
import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.result.OutputFile;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ChangedResponseException;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.IOSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code backup} commands. */
@Command(
    name = "backup",
    description =
        "Save and restore the users, snapshots, uploads, finished jobs and results. For admins.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {BackupCommand.Create.class, BackupCommand.Restore.class},
    footerHeading = "%nExample:%n",
    footer = "  keymine backup create keymine.zip")
public final class BackupCommand {
  @Command(
      name = "create",
      description =
          "Write a consistent backup of a running cluster. It holds the uploaded files, but no other shards, and not the rows of database snapshots.",
      footerHeading = "%nExample:%n",
      footer = "  keymine backup create keymine.zip")
  static final class Create extends ClientCommand {
    private static final int MAX_ATTEMPT_COUNT = 4;

    @Parameters(
        paramLabel = "FILE",
        description = "Is replaced once the backup is whole, with mode 0600.")
    Path file = Path.of("");

    @Option(
        names = "--without-uploads",
        description = "Omit the uploaded files, so that no worker is needed.")
    boolean withoutUploads;

    @Override
    protected int execute(ApiClient client) throws IOException {
      OutputFile.checkWritable("FILE", file);
      return reportLostJobs(writeBackup(client));
    }

    /** Each response is a new backup, so a download that was cut cannot be resumed. */
    private void repeatCutDownload(IORunnable download, IOSupplier<Boolean> tryDiscard)
        throws IOException {
      for (int attemptCount = 1; ; attemptCount++) {
        try {
          download.run();
          return;
        } catch (KeymineException failure) {
          if (!(failure.getCause() instanceof ChangedResponseException)
              || attemptCount == MAX_ATTEMPT_COUNT
              || !tryDiscard.get()) {
            throw failure;
          }
          getEnvironment().printMessage("The download was cut; starting a new backup");
        }
      }
    }

    /** Returns the manifest. */
    private JsonObject writeBackup(ApiClient client) throws IOException {
      List<JsonObject> receivedManifests = new ArrayList<>();
      OutputFile.ContentWriter download =
          output -> {
            ManifestRecorder recorder = new ManifestRecorder(output);
            client.downloadResponse(
                ApiRequest.create("GET", "backup").withParameter("without_uploads", withoutUploads),
                recorder);
            receivedManifests.add(recorder.getManifest());
          };
      if (OutputFile.isReplacedAtomically(file)) {
        OutputFile.Verifier verifier =
            newFile ->
                BackupReplacement.checkReplacement(
                    file, newFile, readManifest(newFile, "The response"));
        repeatCutDownload(() -> OutputFile.writePrivateFile(file, download, verifier), () -> true);
      } else {
        OutputFile.writePrivateFile(
            file,
            pipe -> {
              try (DeferredOutput output = DeferredOutput.open(pipe)) {
                repeatCutDownload(() -> download.writeContent(output), output::tryDiscard);
                output.releaseBytes();
              }
            },
            _ -> {});
      }
      JsonObject manifest = receivedManifests.getFirst();
      if (OutputFile.isReplacedAtomically(file)) {
        getEnvironment().printLine(describeBackup(manifest));
      } else if (manifest.getLong("omitted_unfinished_job_count") > 0
          || !describeOmittedFiles(manifest).isEmpty()) {
        // The pipe may be the standard output.
        getEnvironment().printMessage(describeOmissions(manifest));
      }
      return manifest;
    }

    /** Returns the exit status. After a 0, a script may delete the backups with the last copies. */
    private int reportLostJobs(JsonObject manifest) {
      List<String> lostJobIds = manifest.getStrings("omitted_lost_jobs");
      if (lostJobIds.isEmpty()) {
        return ExitStatus.SUCCESS;
      }
      getEnvironment()
          .printMessage(
              "The backup in %s omits jobs %s, whose results the cluster has lost; keep the earlier backups, which may have their last copy, or delete those jobs"
                  .formatted(file, formatNames(lostJobIds)));
      return ExitStatus.PARTIAL;
    }
  }

  @Command(
      name = "restore",
      description =
          "Restore a backup into a cluster without users, snapshots or jobs. Repeat it after a failure.",
      footerHeading = "%nExample:%n",
      footer = "  keymine backup restore keymine.zip --dry-run")
  static final class Restore extends ClientCommand {
    @Parameters(paramLabel = "FILE", description = "A file of 'backup create'.")
    Path file = Path.of("");

    @Option(
        names = "--dry-run",
        description = "Verify the file and the cluster, and print what would be restored.")
    boolean dryRun;

    @Override
    protected int execute(ApiClient client) throws IOException {
      JsonObject manifest = readManifest(file, file.toString());
      if (!manifest.hasValue("omitted_spools")) {
        // Release 0.5.0 did not list them.
        manifest.set("omitted_spools", BackupState.readFrom(file).listSpooledSnapshots());
      }
      getEnvironment().printLine(describeBackup(manifest));
      ApiRequest check =
          ApiRequest.create("GET", "restore").withParameter("backup_id", manifest.getString("id"));
      if (client.send(check).getBoolean("restored")) {
        getEnvironment().printMessage("This backup was restored before; nothing changes");
        return ExitStatus.SUCCESS;
      }
      if (dryRun) {
        getEnvironment()
            .printMessage(
                "A restore would add all of this, including what was deleted after "
                    + manifest.getString("created_at"));
        return ExitStatus.SUCCESS;
      }
      client.send(ApiRequest.create("POST", "restore").withFile(file));
      if (!manifest.getBoolean("has_upload_files")) {
        // The manifests of release 0.3.0 do not tell uploads from other snapshots.
        printUploadFiles(client);
      }
      getEnvironment()
          .printMessage(
              "Restored. Users' tokens and grants are disabled, since they may have been revoked after %s; see 'keymine user review', and enable them with 'keymine user confirm'"
                  .formatted(manifest.getString("created_at")));
      return ExitStatus.SUCCESS;
    }

    private void printUploadFiles(ApiClient client) throws IOException {
      for (JsonObject snapshot :
          client.send(ApiRequest.create("GET", "snapshots")).getObjects("snapshots")) {
        if (snapshot.hasValue("upload")) {
          getEnvironment()
              .printLine(
                  "Upload %s of %s needs its file %s in the cache-uploads of a worker"
                      .formatted(
                          snapshot.getString("name"),
                          snapshot.getString("owner"),
                          snapshot.getObject("upload").getString("file_name")));
        }
      }
    }
  }

  /** Verifies the CRC of every entry and the checksum of every result, and returns the manifest. */
  static JsonObject readManifest(Path file, String description) throws IOException {
    // ZipFile detects a truncation between two entries, and ZipInputStream a wrong CRC.
    try (ZipFile archive = new ZipFile(file.toFile());
        ZipInputStream entries =
            new ZipInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      Map<String, Long> checksumsByEntry = new HashMap<>();
      for (ZipEntry entry; (entry = entries.getNextEntry()) != null; ) {
        CRC32C checksum = new CRC32C();
        entries.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
        checksumsByEntry.put(entry.getName(), checksum.getValue());
      }
      ZipEntry manifest = archive.getEntry(BackupEntries.MANIFEST);
      if (manifest == null || checksumsByEntry.size() != archive.size()) {
        throw new ZipException("an entry is missing");
      }
      // The CRC of an entry covers what the leader has read, which its disk may have damaged.
      if (checksumsByEntry.keySet().stream()
          .anyMatch(name -> name.startsWith(BackupEntries.RESULT_PREFIX))) {
        BackupState.readFrom(file).checkResults(checksumsByEntry);
      }
      return JsonObject.parse(archive.getInputStream(manifest).readAllBytes());
    } catch (ZipException | EOFException failure) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          description + " is not an intact backup: " + failure.getMessage(),
          failure);
    }
  }

  private static String describeBackup(JsonObject manifest) {
    List<String> users =
        manifest.getObjects("users").stream()
            .map(user -> user.getString("name") + (user.getBoolean("admin") ? " (admin)" : ""))
            .toList();
    boolean hasUploadFiles = manifest.getBoolean("has_upload_files");
    List<String> uploads = manifest.getStrings("uploads");
    return """
    Backup of %s, by version %s
    Users, with their tokens: %s
    Snapshots, with their readers: %s
    Uploaded files: %s
    Finished jobs: %,d, with %,d bytes of results
    %s
    Never included: credentials, and the files under data roots or in S3\
    """
        .formatted(
            manifest.getString("created_at"),
            manifest.getString("version"),
            formatNames(users),
            formatNames(manifest.getStrings("snapshots")),
            hasUploadFiles && !uploads.isEmpty()
                ? "%s, with %,d bytes"
                    .formatted(formatNames(uploads), manifest.getLong("upload_bytes"))
                : "none",
            manifest.getLong("job_count"),
            manifest.getLong("result_bytes"),
            describeOmissions(manifest));
  }

  private static String describeOmissions(JsonObject manifest) {
    List<String> unfinishedJobs =
        manifest.getObjects("omitted_unfinished_jobs").stream()
            .map(job ->
                "%s of %s on %s"
                    .formatted(
                        job.getString("id"), job.getString("owner"), job.getString("snapshot")))
            .toList();
    return "Not included: %d unfinished job(s)%s%s; jobs whose result was lost: %s"
        .formatted(
            manifest.getLong("omitted_unfinished_job_count"),
            unfinishedJobs.isEmpty() ? "" : " (" + formatNames(unfinishedJobs) + ")",
            describeOmittedFiles(manifest),
            formatNames(manifest.getStrings("omitted_lost_jobs")));
  }

  /** Returns the clauses on what only the workers have, each after a separator. */
  private static String describeOmittedFiles(JsonObject manifest) {
    List<String> uploads = manifest.getStrings("uploads");
    List<String> spools = manifest.getStrings("omitted_spools");
    long omittedUploadCount = manifest.getLong("omitted_upload_count");
    return (manifest.getBoolean("has_upload_files") || uploads.isEmpty()
            ? ""
            : "; the files of the uploads " + formatNames(uploads))
        + (omittedUploadCount == 0 ? "" : ", " + omittedUploadCount + " uploaded snapshot(s)")
        + (spools.isEmpty()
            ? ""
            : "; the rows of the database snapshots %s, which are only in the cache-uploads of the workers"
                .formatted(formatNames(spools)));
  }

  private static String formatNames(List<String> names) {
    return names.isEmpty() ? "none" : String.join(", ", names);
  }
}
