package dev.hitless.cli.packet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PacketOptionsTest {
  private static final String NETWORK =
      """
      tenant: shop
      endpoints:
        lan:      {switch: leaf-1, port: 1, vlan: 10, address: 10.0.1.0/24}
        gateway:  {switch: leaf-1, port: 2, vlan: 10, address: 10.0.1.1}
        internet: {switch: leaf-1, port: 3, vlan: 10, address: 0.0.0.0/0}
        examples: {switch: leaf-1, port: 4, vlan: 10, address: 203.0.113.0/24}
        pair:     {switch: leaf-2, port: 1, vlan: 10, address: 10.0.1.2/31}
        left:     {switch: leaf-2, port: 2, vlan: 10, address: 10.0.1.2}
        right:    {switch: leaf-2, port: 3, vlan: 10, address: 10.0.1.3}
      """;

  @Test
  void anEndpointStandsForAnAddressThatNoNarrowerOneHas() {
    assertThat(packet("lan", "gateway")).endsWith("10.0.1.4 to 10.0.1.1");
    assertThat(packet("examples", "lan")).endsWith("203.0.113.1 to 10.0.1.4");
    assertThat(packet("left", "internet")).endsWith("10.0.1.2 to 10.0.2.0");
  }

  @Test
  void anEndpointWithNoAddressOfItsOwnIsRefused() {
    assertThatThrownBy(() -> packet("lan", "pair")).hasMessageContaining("narrower endpoint");
  }

  @Test
  void theUsualPacketIsAPingInEitherVersion() {
    assertThat(packet("leaf-1:1", "10.0.0.1")).contains("icmpType=8 ");
    assertThat(packet("leaf-1:1", "2001:db8::1")).contains("icmpType=128 ");
  }

  private static String packet(String from, String to) {
    var options =
        CommandLine.populateCommand(new PacketOptions(), "shop", "--from", from, "--to", to);
    return Route.describe(options.resolve(NETWORK).packet());
  }
}
