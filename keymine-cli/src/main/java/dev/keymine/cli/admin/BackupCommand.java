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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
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
          "Write a consistent backup of a running cluster. It holds the uploaded files, but no other shards.",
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
      for (int attemptCount = 1; ; attemptCount++) {
        try {
          return reportLostJobs(writeBackup(client));
        } catch (KeymineException failure) {
          // Each response is a new backup, so a download that was cut cannot be resumed.
          if (!(failure.getCause() instanceof ChangedResponseException)
              || !OutputFile.isReplacedAtomically(file)
              || attemptCount == MAX_ATTEMPT_COUNT) {
            throw failure;
          }
          getEnvironment().printMessage("The download was cut; starting a new backup");
        }
      }
    }

    /** Returns the manifest. */
    private JsonObject writeBackup(ApiClient client) throws IOException {
      List<JsonObject> receivedManifests = new ArrayList<>();
      List<JsonObject> manifests = new ArrayList<>();
      OutputFile.writePrivateFile(
          file,
          output -> {
            ManifestRecorder recorder = new ManifestRecorder(output);
            client.downloadResponse(
                ApiRequest.create("GET", "backup").withParameter("without_uploads", withoutUploads),
                recorder);
            receivedManifests.add(recorder.getManifest());
          },
          newFile -> manifests.add(verifyReplacement(newFile)));
      for (JsonObject manifest : manifests) {
        getEnvironment().printLine(describeBackup(manifest));
      }
      return receivedManifests.getFirst();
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

    /** A scheduled backup may reach coordinators that await a restore or have lost a result. */
    private JsonObject verifyReplacement(Path newFile) throws IOException {
      JsonObject manifest = readManifest(newFile, "The response");
      if (!Files.exists(file) || Files.size(file) == 0) {
        return manifest;
      }
      String restoreId = manifest.findString("unfinished_restore_id");
      if (restoreId != null
          && hasBackup(file, stored -> stored.getString("id").equals(restoreId))) {
        throw new KeymineException(
            ErrorCode.CONFLICT,
            "The restore of %s is unfinished, so a backup does not replace it; repeat 'backup restore', or use another name"
                .formatted(file));
      }
      if (isEmpty(manifest) && !hasBackup(file, Create::isEmpty)) {
        throw new KeymineException(
            ErrorCode.CONFLICT,
            "The cluster has no users, snapshots or jobs, so its backup does not replace %s; restore that file, or use another name"
                .formatted(file));
      }
      List<String> lostJobIds = manifest.getStrings("omitted_lost_jobs");
      if (!lostJobIds.isEmpty()
          && !hasBackup(
              file, stored -> stored.getStrings("omitted_lost_jobs").containsAll(lostJobIds))) {
        throw new KeymineException(
            ErrorCode.CONFLICT,
            "The cluster has lost the results of jobs %s, so its backup does not replace %s, which may have their last copy; use another name, or delete those jobs"
                .formatted(formatNames(lostJobIds), file));
      }
      return manifest;
    }

    private static boolean hasBackup(Path file, Predicate<JsonObject> manifestFilter)
        throws IOException {
      try {
        return manifestFilter.test(readManifest(file, file.toString()));
      } catch (KeymineException notIntact) {
        return false;
      }
    }

    private static boolean isEmpty(JsonObject manifest) {
      return manifest.getObjects("users").isEmpty()
          && manifest.getStrings("snapshots").isEmpty()
          && manifest.getLong("job_count") == 0;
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

  /** Verifies the CRC of every entry, and returns the manifest. */
  private static JsonObject readManifest(Path file, String description) throws IOException {
    // ZipFile detects a truncation between two entries, and ZipInputStream a wrong CRC.
    try (ZipFile archive = new ZipFile(file.toFile());
        ZipInputStream entries =
            new ZipInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      int entryCount = 0;
      while (entries.getNextEntry() != null) {
        entryCount++;
      }
      ZipEntry manifest = archive.getEntry(BackupEntries.MANIFEST);
      if (manifest == null || entryCount != archive.size()) {
        throw new ZipException("an entry is missing");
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
    List<String> unfinishedJobs =
        manifest.getObjects("omitted_unfinished_jobs").stream()
            .map(job ->
                "%s of %s on %s"
                    .formatted(
                        job.getString("id"), job.getString("owner"), job.getString("snapshot")))
            .toList();
    boolean hasUploadFiles = manifest.getBoolean("has_upload_files");
    List<String> uploads = manifest.getStrings("uploads");
    long omittedUploadCount = manifest.getLong("omitted_upload_count");
    return """
    Backup of %s, by version %s
    Users, with their tokens: %s
    Snapshots, with their readers: %s
    Uploaded files: %s
    Finished jobs: %,d, with %,d bytes of results
    Not included: %d unfinished job(s)%s%s%s; jobs whose result was lost: %s\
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
            manifest.getLong("omitted_unfinished_job_count"),
            unfinishedJobs.isEmpty() ? "" : " (" + formatNames(unfinishedJobs) + ")",
            hasUploadFiles || uploads.isEmpty()
                ? ""
                : "; the files of the uploads " + formatNames(uploads),
            omittedUploadCount == 0 ? "" : ", " + omittedUploadCount + " uploaded snapshot(s)",
            formatNames(manifest.getStrings("omitted_lost_jobs")));
  }

  private static String formatNames(List<String> names) {
    return names.isEmpty() ? "none" : String.join(", ", names);
  }
}
