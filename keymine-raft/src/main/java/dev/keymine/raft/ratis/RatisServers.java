package dev.keymine.raft.ratis;

import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.disk.StateDirectory;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.raft.peer.ElectionTimeout;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;

/** Configures and starts the Ratis server of a member. */
public final class RatisServers {
  static final int ENTRY_LIMIT_BYTES = StoreConfig.MAX_COMMAND_BYTES + 4096;

  /** Ratis logs every election step, and a stack trace for each retry to a member that is down. */
  private static final Map<Logger, Level> LOG_LEVELS =
      Map.of(
          Logger.getLogger("org.apache.ratis"), Level.WARNING,
          Logger.getLogger(LogAppender.class.getName()), Level.SEVERE);

  private RatisServers() {}

  public static RaftServer.Division start(
      StoreConfig config,
      StateDirectory directory,
      RatisStateMachine stateMachine,
      RaftSender sender,
      ElectionTimeout electionTimeout,
      TermLock termLock)
      throws IOException {
    LOG_LEVELS.forEach(
        (logger, level) -> logger.setLevel(Objects.requireNonNullElse(logger.getLevel(), level)));
    RaftProperties properties = RatisTimeouts.createProperties(config, electionTimeout, termLock);
    RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.createOwnerLink().toFile()));

    configureLog(properties, config);
    Parameters parameters = new Parameters();
    parameters.put(TransportRpcType.SENDER_PARAMETER, sender, RaftSender.class);
    List<RaftPeer> members =
        config.memberIds().stream().map(id -> RaftPeer.newBuilder().setId(id).build()).toList();
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.memberId()))
            .setGroup(RaftGroup.valueOf(RaftGroupId.valueOf(directory.getGroupId()), members))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(stateMachine)
            .setProperties(properties)
            .setParameters(parameters)
            .build();
    try {
      RaftServer.Division division =
          server.getDivision(RaftGroupId.valueOf(directory.getGroupId()));
      RatisTimeouts.installTimeouts(division, electionTimeout, termLock);
      sender.setDivision(division);
      server.start();
      DurableFiles.sync(config.directory());
      DurableFiles.sync(directory.getRaftRoot());

      DurableFiles.sync(division.getRaftStorage().getStorageDir().getRoot().toPath());
      return division;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  private static void configureLog(RaftProperties properties, StoreConfig config) {
    // An entry is acknowledged only after its fsync.
    RaftServerConfigKeys.Log.setUnsafeFlushEnabled(properties, false);
    // After StorageRecovery only the open segment can be torn or corrupt. It is truncated, and
    // StorageRecovery has refused or recorded the loss of any committed entry in it.
    RaftServerConfigKeys.Log.setCorruptionPolicy(
        properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
    // Composition serves pipelined appends, and reports entries as present before they are written.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(ENTRY_LIMIT_BYTES));
    RaftServerConfigKeys.Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(ENTRY_LIMIT_BYTES + 8));
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf("1MB"));
    // These entries repeat each commit index, which a restarted member learns from the leader
    // anyway.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // Entries stay on the heap until their whole segment is purged.
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("256KB"));
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
    RaftServerConfigKeys.Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("32MB"));
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, config.snapshotEntryCount());
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
    // A member that is down must not keep the others from compacting their logs.
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
  }
}
