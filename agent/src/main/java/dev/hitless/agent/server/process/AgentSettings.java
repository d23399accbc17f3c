package dev.hitless.agent.server.process;

import dev.hitless.agent.server.device.SwitchAddress;
import dev.hitless.agent.server.disk.FenceFile;
import dev.hitless.agent.server.disk.RevokedFolder;
import dev.hitless.agent.server.stream.ConnectionContext;
import dev.hitless.agent.server.stream.ControllerList;
import dev.hitless.policy.SwitchId;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import javax.net.ssl.X509TrustManager;

/** All that the agent of one switch is given. */
record AgentSettings(
    SwitchAddress address,
    ControllerList controllers,
    SslContext tls,
    X509TrustManager trust,
    FenceFile fence,
    RevokedFolder revoked) {
  SwitchId id() {
    return address.id();
  }

  AgentSettings forAnotherAgent() {
    return new AgentSettings(address, controllers, tls, trust, fence.forAnotherAgent(), revoked);
  }

  AgentSettings with(ControllerList others) {
    return new AgentSettings(address, others, tls, trust, fence, revoked);
  }

  ConnectionContext dialer(SharedResources facilities, EventLoop loop) {
    return new ConnectionContext(
        id().value(),
        tls,
        trust,
        loop,
        facilities.reconnectPacer(),
        facilities.handshakes(),
        facilities.hostResolver(),
        revoked,
        facilities.disk());
  }
}
