package dev.keymine.raft.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Plugs {@link RaftSender} into Ratis, which instantiates this class by name. */
public final class TransportRpcType implements RpcType {
  static final String SENDER_PARAMETER = "keymine.sender";

  @Override
  public String name() {
    return TransportRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    RaftSender sender = parameters.getNonNull(SENDER_PARAMETER, RaftSender.class);
    return new ServerFactory() {
      @Override
      public RpcType getRpcType() {
        return TransportRpcType.this;
      }

      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return sender;
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division division, LeaderState state, FollowerInfo follower) {
        LogAppender appender = LogAppender.newLogAppenderDefault(division, state, follower);
        sender.addFollower(appender);
        return appender;
      }
    };
  }
}
