package dev.hitless.controller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Match;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.agent.Guard;
import java.nio.file.Path;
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

  private Guard recorded(String spec) throws Exception {
    try (var cluster = new TestCluster(folder, "c1")) {
      cluster.api(0).commit("shop", "{}").ok();
      cluster.api(0).send("POST", "/v1/guards", spec).ok();
      return cluster.node(0).parts.coreQueries().read(Ledger::guards).getGuards(0);
    }
  }
}
