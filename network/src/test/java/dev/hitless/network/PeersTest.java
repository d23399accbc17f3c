package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Match;
import dev.hitless.policy.Peering;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shared service, whose file has a peer for each client. */
class PeersTest {
  private static final SwitchId GATEWAY = new SwitchId("leaf-1");
  private static final String FILE =
      """
      tenant: dns
      subnets: {main: {prefix: 10.0.0.0/24, dhcp: true}}
      endpoints:
        server: {switch: leaf-0, port: 1, mac: "02:00:00:00:00:09", address: 10.0.0.53}
        shop: {switch: leaf-1, peer: shop, address: 10.1.0.0/16}
        cafe: {switch: leaf-1, peer: cafe, address: 10.3.0.9}
      rules:
        - allow: {from: any, to: any}
      """;

  private static PacketPath fromShop(Policy policy, String source, String target) {
    int port =
        Peering.withId("dns>shop").orElseThrow().in(policy.sliceOn(GATEWAY)).orElseThrow().port();
    var packet =
        new Packet(
            Prefix.parse(source),
            Prefix.parse(target),
            Match.UDP,
            5_000,
            53,
            0,
            Packet.Part.WHOLE,
            false);
    return PacketPath.of(Clos.WHOLE, policy, new Port(GATEWAY, port), Attachment.UNTAGGED, packet);
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false", "stateless"})
  void aClientReachesTheServiceFromItsOwnAddressesAndNeverAnotherClient(String replies) {
    Policy policy = Clos.compile(FILE + "replies: " + replies, Clos.WHOLE);

    assertThat(fromShop(policy, "10.1.0.9", "10.0.0.53").ending())
        .isEqualTo(PacketPath.Ending.DELIVERED);
    assertThat(fromShop(policy, "10.3.0.9", "10.0.0.53").ending())
        .isEqualTo(PacketPath.Ending.FOREIGN_SOURCE);
    assertThat(fromShop(policy, "10.1.0.9", "10.3.0.9").ending())
        .isEqualTo(PacketPath.Ending.DROPPED_BY_RULE);
  }

  @Test
  void aPeerNeedsNoSubnetButNeedsLevel11() {
    assertThat(NetworkReader.readAfter("", "dns.yaml", FILE).warnings()).isEmpty();
    assertThatThrownBy(() -> NetworkReader.readBelowLevel11("dns.yaml", FILE))
        .hasMessageContainingAll("dns.yaml:5", "peer needs format level 11");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          peer: shop          | peer: dns                  | 5 | dns can't be its own peer
          peer: shop          | peer: Shop!                | 5 | Shop!
          peer: shop          | peer: shop, port: 3        | 5 | shop is a peer, and so has no port
          peer: shop          | peer: shop, interface: x   | 5 | has no interface
          peer: shop          | mac: 02:00:00:00:00:01, interface: shop>dns | 5 | is no interface's id
          10.3.0.9            | 10.1.0.0/16                | 6 | cafe has the address of shop
          from: any, to: any  | from: shop, to: cafe       | 8 | nothing passes from one peer to another
          """)
  void aMistakeIsNamedWithItsLine(String right, String wrong, int line, String message) {
    assertThatThrownBy(() -> NetworkReader.read("dns.yaml", FILE.replace(right, wrong)))
        .isInstanceOf(NetworkException.class)
        .hasMessageContainingAll("dns.yaml:" + line, message);
  }
}
