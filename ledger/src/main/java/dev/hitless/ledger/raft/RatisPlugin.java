package dev.hitless.ledger.raft;

import dev.hitless.ledger.raft.transport.Transport;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Makes Ratis use the gated transport. Public only because Ratis loads it by name. */
public final class RatisPlugin implements RpcType {
  private static final String KEY = RatisPlugin.class.getName();

  record Factory(
      LogSettings settings,
      Transport transport,
      LocalMemberState localMemberState,
      Snapshotter snapshotter,
      LogFolder folder,
      FatalErrorHandler fatalErrorHandler,
      Supplier<VoteCollector> votes,
      Map<RaftPeerId, FollowerInfo> followers)
      implements ServerFactory {

    Parameters asParameters() {
      var parameters = new Parameters();
      parameters.put(KEY, this, Factory.class);
      return parameters;
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      return new OutboundRaftFilter(settings, transport, localMemberState, votes);
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
      followers.put(follower.getId(), follower);
      return new FollowerAppender(division, leader, follower, this);
    }

    @Override
    public RpcType getRpcType() {
      return new RatisPlugin();
    }
  }

  @Override
  public String name() {
    return KEY;
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(KEY, Factory.class);
  }
}
