package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.controller.server.warmup.InProcessCluster;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Match;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.Reports;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardApiTest {
  @TempDir Path folder;

  @Test
  void icmpWithAnAddressOfIpv6IsIcmpv6() throws Exception {
    Guard guard =
        recorded(
            """
            {'name': 'pings', 'deny': [{'ipProto': 1, 'ipDst': '10.0.0.0/8'}, {'ipProto': 1, 'ipDst': '2001:db8::/32'},
                                       {'ipProto': 1, 'ipSrc': '2001:db8::1'}, {'ipProto': 1, 'ipVersion': 6}]}
            """);

    assertThat(GuardSpecs.flowsOf(guard))
        .map(Match::ipProto)
        .containsExactly(Match.ICMP, Match.ICMPV6, Match.ICMPV6, Match.ICMPV6);
  }

  @Test
  void aGuardKeepsTheNamesOfItsTenants() throws Exception {
    Guard guard = recorded("{'name': 'unpaid', 'deny': [{}], 'tenants': ['shop', 'shop']}");

    assertThat(guard.getTenantNamesList()).containsExactly("shop");
  }

  @Test
  void anAgentWhoseSwitchIsOffHearsOfANewGuard() throws Exception {
    List<ControllerSettings> settings = InProcessCluster.in(folder, List.of("c1"));
    ControllerSettings only = settings.getFirst();
    try (var cluster = new TestCluster(settings, _ -> {})) {
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(only.listening().agents())
              .sslContext(
                  Credentials.load(only.certificates(), Identity.agent("spare"))
                      .forDialingControllers())
              .build();
      try {
        var call = AgentStreamGrpc.newBlockingV2Stub(channel).connect();
        call.write(Reports.getDefaultInstance());
        assertThat(call.read()).isNotNull();
        var added =
            CompletableFuture.runAsync(
                () ->
                    cluster
                        .api(0)
                        .send("POST", "/v1/guards", "{'name': 'pings', 'deny': [{'ipProto': 1}]}")
                        .ok());

        long heard =
            await()
                .atMost(TestCluster.PATIENCE)
                .until(
                    () -> {
                      assertThat(added).isNotCompletedExceptionally();
                      call.write(Reports.getDefaultInstance());
                      return call.read().getNewGuard();
                    },
                    revision -> revision != 0);

        added.join();
        assertThat(
                cluster.node(0).parts.coreQueries().read(Ledger::guards).getGuards(0).getRevision())
            .isEqualTo(heard);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private Guard recorded(String spec) throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      cluster.api(0).commit("shop", "{}").ok();
      cluster.api(0).send("POST", "/v1/guards", spec).ok();
      return cluster.node(0).parts.coreQueries().read(Ledger::guards).getGuards(0);
    }
  }
}
