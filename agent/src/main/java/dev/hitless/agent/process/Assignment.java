package dev.hitless.agent.process;

import dev.hitless.agent.device.SwitchAddress;
import dev.hitless.agent.disk.FenceFile;
import dev.hitless.agent.disk.RevokedFolder;
import dev.hitless.agent.link.Controllers;
import dev.hitless.policy.SwitchId;
import io.netty.handler.ssl.SslContext;
import javax.net.ssl.X509TrustManager;

/** All that the agent of one switch is given. */
record Assignment(
    SwitchAddress address,
    Controllers controllers,
    SslContext tls,
    X509TrustManager trust,
    FenceFile fence,
    RevokedFolder revoked) {
  SwitchId id() {
    return address.id();
  }

  Assignment forAnotherAgent() {
    return new Assignment(address, controllers, tls, trust, fence.forAnotherAgent(), revoked);
  }

  Assignment with(Controllers others) {
    return new Assignment(address, others, tls, trust, fence, revoked);
  }
}
