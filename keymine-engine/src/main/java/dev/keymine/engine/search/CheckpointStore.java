package dev.keymine.engine.search;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.lattice.PackedSets;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The latest checkpoint of other workers' jobs, which stays until its job is final. It is one file,
 * and one for each run of its cover. It takes no memory from the shuffles, and outlives a restart.
 * Losing one costs only time.
 */
public final class CheckpointStore {
  private static final String SUFFIX = ".checkpoint";

  /** Is followed by the id of the run. */
  private static final String RUN_SUFFIX = ".run";

  private static final Checkpoint.Stored ABSENT = new Checkpoint.Stored(-1, null);

  private final WorkerContext context;
  private final Path directory;

  /** The jobs that have a file. Changed under the lock, and read by heartbeats without it. */
  private final Set<String> jobIds = ConcurrentHashMap.newKeySet();

  public CheckpointStore(WorkerContext context) {
    this.context = context;
    directory = context.config().cacheDirectory().resolve("checkpoints");
    for (String name : listFileNames()) {
      if (name.endsWith(SUFFIX) || name.startsWith(RUN_SUFFIX, name.lastIndexOf('.'))) {
        jobIds.add(
            URLDecoder.decode(name.substring(0, name.lastIndexOf('.')), StandardCharsets.UTF_8));
      } else {
        deleteFile(directory.resolve(name));
      }
    }
  }

  public List<String> listJobIds() {
    return List.copyOf(jobIds);
  }

  public void registerHandlers(RequestRouter router) {
    router.register(Checkpoint.Save.class, this::saveCheckpoint);
    router.register(Checkpoint.Load.class, this::loadCheckpoint);
    router.register(Checkpoint.SaveRun.class, this::saveRun);
    router.register(Checkpoint.LoadRun.class, this::loadRun);
    router.register(
        Checkpoint.ListRuns.class,
        request -> new Checkpoint.ListRuns.Reply(listRunIds(request.tag().jobId())));
  }

  /** Removes a finished job's checkpoint. */
  public synchronized void remove(String jobId) {
    if (jobIds.remove(jobId)) {
      deleteFile(getPath(jobId, SUFFIX));
      deleteOtherRuns(jobId, Set.of());
    }
  }

  private Acknowledgement saveCheckpoint(Checkpoint.Save request) {
    String jobId = request.tag().jobId();
    Set<Long> runIds = Set.copyOf(request.checkpoint().runIds());
    return writeFile(
        request.tag(),
        request,
        request.checkpoint().measureProgress(),
        file -> {
          // A late request may name runs that a newer checkpoint has deleted.
          if (Set.copyOf(listRunIds(jobId)).containsAll(runIds)) {
            publishFile(file, jobId, SUFFIX);
            deleteOtherRuns(jobId, runIds);
          }
        });
  }

  private Acknowledgement saveRun(Checkpoint.SaveRun request) {
    return writeFile(
        request.tag(),
        request,
        0,
        file -> publishFile(file, request.tag().jobId(), RUN_SUFFIX + request.runId()));
  }

  private interface Publisher {
    void publishFile(Path temporaryFile) throws IOException;
  }

  private Acknowledgement writeFile(
      JobTag tag, Request<?> request, long progress, Publisher publisher) {
    context.jobs().admitJob(tag);
    Path temporaryFile = directory.resolve(UUID.randomUUID() + ".tmp");
    try {
      new CheckpointFile(temporaryFile).writeRequest(request, progress, context.disk());
      synchronized (this) {
        // The job may have finished or changed its driver during the write.
        context.jobs().admitJob(tag);
        publisher.publishFile(temporaryFile);
      }
    } catch (IOException e) {
      logWarning("job=" + tag.jobId() + " cannot save a checkpoint: " + e);
    } finally {
      deleteFile(temporaryFile);
    }
    return Acknowledgement.INSTANCE;
  }

  private void publishFile(Path temporaryFile, String jobId, String suffix) throws IOException {
    Files.move(temporaryFile, getPath(jobId, suffix), StandardCopyOption.ATOMIC_MOVE);
    jobIds.add(jobId);
  }

  private Checkpoint.Stored loadCheckpoint(Checkpoint.Load request) {
    context.jobs().admitJob(request.tag());
    String jobId = request.tag().jobId();
    if (!jobIds.contains(jobId)) {
      return ABSENT;
    }
    try {
      CheckpointFile.Content<Checkpoint.Save> content =
          new CheckpointFile(getPath(jobId, SUFFIX))
              .readRequest(Checkpoint.Save.class, request.progressOnly());
      Checkpoint.Save save = content.request();
      return new Checkpoint.Stored(content.progress(), save == null ? null : save.checkpoint());
    } catch (IOException e) {
      logWarning("job=" + jobId + " cannot read its checkpoint: " + e);
      return ABSENT;
    }
  }

  private PackedSets loadRun(Checkpoint.LoadRun request) {
    context.jobs().admitJob(request.tag());
    Path file = getPath(request.tag().jobId(), RUN_SUFFIX + request.runId());
    try {
      return Objects.requireNonNull(
              new CheckpointFile(file)
                  .readRequest(Checkpoint.SaveRun.class, /* progressOnly= */ false)
                  .request())
          .sets();
    } catch (IOException e) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "Cannot read " + file + ": " + KeymineException.describeCause(e),
          e);
    }
  }

  private List<Long> listRunIds(String jobId) {
    String prefix = getPath(jobId, RUN_SUFFIX).getFileName().toString();
    return listFileNames().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .filter(suffix -> suffix.matches("-?[0-9]+"))
        .map(Long::valueOf)
        .toList();
  }

  private void deleteOtherRuns(String jobId, Set<Long> keptIds) {
    for (long runId : listRunIds(jobId)) {
      if (!keptIds.contains(runId)) {
        deleteFile(getPath(jobId, RUN_SUFFIX + runId));
      }
    }
  }

  private List<String> listFileNames() {
    return List.of(Objects.requireNonNullElse(directory.toFile().list(), new String[0]));
  }

  private Path getPath(String jobId, String suffix) {
    return directory.resolve(URLEncoder.encode(jobId, StandardCharsets.UTF_8) + suffix);
  }

  private static void deleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      logWarning("Cannot delete " + file + ": " + e);
    }
  }

  private static void logWarning(String message) {
    System.getLogger(CheckpointStore.class.getName()).log(Level.WARNING, message);
  }
}
