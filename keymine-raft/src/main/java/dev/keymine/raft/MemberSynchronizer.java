package dev.keymine.raft;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.disk.LocalFiles;
import dev.keymine.raft.disk.StateDirectory;
import dev.keymine.raft.model.FileReference;
import dev.keymine.raft.peer.MemberMessages.GetLiveFiles;
import dev.keymine.raft.peer.MemberMessages.LiveFiles;
import dev.keymine.raft.peer.MemberMessages.RejoinPhase;
import dev.keymine.raft.peer.PeerClient;
import dev.keymine.raft.peer.RejoinGuard;
import dev.keymine.raft.ratis.DivergenceCheck;
import dev.keymine.raft.ratis.LeaderStorageMonitor;
import dev.keymine.raft.ratis.RaftMember;
import dev.keymine.raft.ratis.RaftReceiver;
import dev.keymine.raft.ratis.RatisStateMachine;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes a member through its rejoin phases, and then keeps its files equal to the live files. */
final class MemberSynchronizer implements Runnable {
  private static final Logger LOGGER = Logger.getLogger(MemberSynchronizer.class.getName());
  private static final Duration REJOIN_INTERVAL = Duration.ofMillis(40);
  private static final Duration SYNCHRONIZE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration VERIFY_INTERVAL = Duration.ofDays(1);
  private static final Duration LOST_FILE_RETRY_INTERVAL = Duration.ofMinutes(1);

  /** The parts of the member that the synchronizer drives. */
  record Parts(
      StateDirectory directory,
      RaftMember member,
      RatisStateMachine stateMachine,
      RejoinGuard guard,
      PeerClient peers,
      ReplicatedFiles files,
      LocalFiles localFiles,
      FileDownloader downloader,
      LeaderStorageMonitor storageMonitor,
      RaftReceiver receiver,
      DivergenceCheck divergenceCheck) {}

  private final String memberId;
  private final Parts parts;
  private final Map<String, Instant> nextVerifyTimesById = new HashMap<>();
  private final Set<String> lostIds = new HashSet<>();
  private final Set<String> uncopiedIds = new ConcurrentSkipListSet<>();

  /** The files of an earlier process that no state has referenced since. Another state may. */
  private final Set<String> inheritedIds;

  private String lastFailureMessage = "";

  MemberSynchronizer(String memberId, Parts parts) {
    this.memberId = memberId;
    this.parts = parts;
    inheritedIds = new HashSet<>(parts.localFiles().getInitialIds());
  }

  /** Returns the live files whose latest copy has failed. Thread-safe. */
  List<String> listUncopiedIds() {
    return List.copyOf(uncopiedIds);
  }

  @Override
  public void run() {
    while (!Thread.currentThread().isInterrupted()) {
      boolean joined = parts.guard().getPhase() == RejoinPhase.JOINED;
      try {
        parts.storageMonitor().checkStorage();
        if (joined) {
          if (parts.member().getLeadership().leaderId() == null) {
            parts.guard().verifyCluster(parts.receiver().getLocalStatus());
          }
          maintainFiles();
        } else {
          rejoinGroup();
        }
      } catch (IOException | RuntimeException e) {
        reportFailure(KeymineException.from(e));
      }
      LockSupport.parkNanos((joined ? SYNCHRONIZE_INTERVAL : REJOIN_INTERVAL).toNanos());
    }
  }

  private void rejoinGroup() throws IOException {
    parts.guard().updateFence(parts.receiver().getLocalStatus());
    if (parts.guard().getPhase() == RejoinPhase.POLLING) {
      return;
    }
    long commitIndex = synchronizeFiles();
    // A busy leader's commit index is always ahead, so wait for this one instead of asking again.
    Instant deadline = Instant.now().plus(SYNCHRONIZE_INTERVAL);
    while (parts.member().getAppliedIndex() < commitIndex) {
      if (Instant.now().isAfter(deadline)) {
        return;
      }
      Futures.sleep(REJOIN_INTERVAL.dividedBy(4));
    }
    parts.guard().markJoined();
    LOGGER.info("Coordinator " + memberId + " has caught up to log index " + commitIndex);
  }

  private void maintainFiles() throws IOException {
    Set<FileReference> referencedFiles = parts.stateMachine().getReferencedFiles();
    Set<String> referencedIds = getIds(referencedFiles);
    nextVerifyTimesById.keySet().retainAll(referencedIds);
    lostIds.retainAll(referencedIds);
    adoptInheritedFiles(referencedIds);
    if (!parts.localFiles().listIds().equals(referencedIds)) {
      synchronizeFiles();
    }
    // One file a pass, so that a corrupt copy is replaced before it is the last one.
    referencedFiles.stream()
        .filter(this::isVerificationDue)
        .findAny()
        .ifPresent(file -> verifyFile(file, null));
  }

  /** Deletes the files that are not live, copies the missing ones, and returns the commit index. */
  private long synchronizeFiles() throws IOException {
    // Listed before the leader is asked, so that each of these files was pinned before its answer.
    Set<String> localIds = parts.localFiles().listIds();
    // After the listing, so that it has no file of a later owner, however long this process pauses.
    parts.directory().checkOwnership();
    String leaderId = getLeaderId();
    LiveFiles live = fetchLiveFiles(leaderId);
    parts.divergenceCheck().requireMatchingCommit(live.lastCommit());
    Set<String> liveIds = getIds(live.files());
    adoptInheritedFiles(liveIds);
    for (String id : localIds) {
      if (!liveIds.contains(id)
          && (!inheritedIds.contains(id)
              || (live.isStateConfirmed() && parts.localFiles().isOwned(id)))) {
        parts.localFiles().delete(id);
      }
    }
    uncopiedIds.retainAll(liveIds);
    KeymineException failure = null;
    for (FileReference file : live.files()) {
      try {
        if (!(parts.localFiles().contains(file) && parts.localFiles().isSynced(file))
            && (!lostIds.contains(file.id()) || isVerificationDue(file))) {
          verifyFile(file, leaderId);
        }
        uncopiedIds.remove(file.id());
      } catch (KeymineException e) {
        // One file without a reachable copy must not keep the others from being copied.
        failure = e;
        if (uncopiedIds.add(file.id())) {
          LOGGER.warning(
              "Coordinator %s cannot copy file %s yet: %s"
                  .formatted(memberId, file.id(), e.getMessage()));
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
    return live.lastCommit().index();
  }

  private void adoptInheritedFiles(Set<String> referencedIds) {
    for (String id : referencedIds) {
      if (inheritedIds.remove(id) && !parts.localFiles().isOwned(id)) {
        parts.localFiles().markOwned(id);
      }
    }
  }

  private String getLeaderId() {
    String leaderId = parts.member().getLeadership().leaderId();
    if (leaderId == null) {
      throw new KeymineException(ErrorCode.UNAVAILABLE, "No leader is known");
    }
    return leaderId;
  }

  private LiveFiles fetchLiveFiles(String leaderId) {
    return leaderId.equals(memberId)
        ? parts.files().getLiveFiles()
        : Futures.await(parts.peers().send(leaderId, new GetLiveFiles(parts.peers().getOrigin())));
  }

  private void verifyFile(FileReference file, @Nullable String preferredSourceId) {
    nextVerifyTimesById.put(file.id(), Instant.now().plus(LOST_FILE_RETRY_INTERVAL));
    try {
      parts.downloader().ensureIntact(file, preferredSourceId);
      nextVerifyTimesById.put(file.id(), Instant.now().plus(VERIFY_INTERVAL));
      lostIds.remove(file.id());
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.STATE_LOST) {
        throw e;
      }
      // Waiting cannot bring back a file that no member has. An uncommitted one is not a loss, nor
      // is
      // one that a command has released which this member has not applied yet.
      if (parts.stateMachine().getReferencedFiles().contains(file)
          && fetchLiveFiles(getLeaderId()).files().contains(file)
          && lostIds.add(file.id())) {
        LOGGER.severe(e.getMessage());
      }
    }
  }

  private boolean isVerificationDue(FileReference file) {
    return Instant.now().isAfter(nextVerifyTimesById.getOrDefault(file.id(), Instant.MIN));
  }

  private void reportFailure(KeymineException failure) {
    boolean isExpected =
        failure.getCode() == ErrorCode.UNAVAILABLE || Thread.currentThread().isInterrupted();
    String message = String.valueOf(failure.getMessage());
    if (!isExpected) {
      if (!message.equals(lastFailureMessage)) {
        LOGGER.warning("Coordinator " + memberId + " cannot synchronize its files: " + message);
      }
      lastFailureMessage = message;
      LockSupport.parkNanos(SYNCHRONIZE_INTERVAL.multipliedBy(10).toNanos());
    }
  }

  private static Set<String> getIds(Collection<FileReference> files) {
    return files.stream().map(FileReference::id).collect(Collectors.toSet());
  }
}
