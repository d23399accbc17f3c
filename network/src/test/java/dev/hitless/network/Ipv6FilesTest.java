package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Ipv6FilesTest {
  private static final String FILE =
      """
      tenant: acme
      subnets:
        four: {prefix: 10.0.0.0/16, dhcp: true}
        six: {prefix: 2001:db8::/64, gateway: 2001:db8::1, dhcp: {dns: [2001:db8::53], mtu: 1400}}
      endpoints:
        web: {switch: leaf-0, port: 1, mac: "52:54:00:00:00:01", addresses: [2001:db8::11, 10.0.0.11]}
        db: {switch: leaf-9, port: 1, mac: "52:54:00:00:00:02", addresses: 2001:db8::12}
        db-next: {switch: leaf-5, port: 1, mac: "52:54:00:00:00:02", addresses: 2001:db8::12}
        out: {switch: leaf-2, port: 1, vlan: 8, mac: "52:54:00:00:00:03", address: "::/0"}
      rules:
      - allow: {from: any, to: db, protocol: icmpv6, icmpTypes: echo-request}
      """;

  @Test
  void aHostHasASubnetOfEachVersion() {
    assertThat(
            Clos.compile(FILE, Clos.WHOLE)
                .sliceOn(new SwitchId("leaf-0"))
                .attachments()
                .getFirst()
                .addressing())
        .hasToString(
            "10.0.0.11/32,2001:db8::11/128 subnet=10.0.0.0/16 dhcp subnet=2001:db8::/64 gateway=2001:db8::1 dhcp dns=2001:db8::53 mtu=1400");
  }

  @ParameterizedTest
  @CsvSource({
    "leaf-0, 4095, 2001:db8::11, 128, DELIVERED",
    "leaf-0, 4095, 2001:db8::11, 129, DROPPED_BY_RULE",
    "leaf-0, 4095, 2001:db8::11, 134, NEIGHBOUR_DISCOVERY",
    "leaf-0, 4095, 2001:db8::13, 128, FOREIGN_SOURCE",
    "leaf-2, 8, 2001:db8::13, 128, DELIVERED",
    "leaf-2, 8, 2001:db8::11, 128, DROPPED_BY_RULE"
  })
  void nobodySendsUnderAnothersAddress(
      String leaf, int vlan, String source, int type, PacketPath.Ending ending) {
    var packet =
        new Packet(
            Prefix.parse(source),
            Prefix.parse("2001:db8::12"),
            Match.ICMPV6,
            type,
            0,
            0,
            Packet.Part.WHOLE);

    assertThat(
            PacketPath.of(
                    Clos.WHOLE, Clos.compile(FILE, Clos.WHOLE), Clos.port(leaf, 1), vlan, packet)
                .ending())
        .isEqualTo(ending);
  }

  @Test
  void aCopyForTheSecondPlaceIsNotSentBackToTheFirst() {
    Policy policy = Clos.compile(FILE + "paths: {explicit: true}", Clos.WHOLE);
    int crossings = 0;

    for (SwitchId on : policy.switches()) {
      List<Rule> toDb =
          policy.sliceOn(on).rules().stream()
              .filter(
                  rule ->
                      rule.match().stage() == Match.ANY
                          && rule.match().ipDst().equals(Prefix.parse("2001:db8::12")))
              .toList();
      if (toDb.size() > 1) {
        crossings++;
        assertThat(toDb.getLast().match().inPort()).as("the highest of %s", toDb).isPositive();
      }
    }
    assertThat(crossings).isPositive();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          gateway: 2001:db8::1      | gateway: 10.0.0.1 | 4  | not a host's address in 2001:db8::/64
          [2001:db8::53]            | [10.0.0.53]       | 4  | must be IPv6
          mtu: 1400                 | mtu: 1000         | 4  | 1280
          2001:db8::11              | 2001:db8:::11     | 6  | is not an IPv6 address
          mac: "52:54:00:00:00:03", | ''                | 9  | has no mac
          "::/0"                    | ::/0              | 9  | needs quotes
          echo-request              | redirect          | 11 | packet-too-big
          """)
  void aMistakeIsReportedWithItsLine(String right, String wrong, int line, String why) {
    assertThatThrownBy(() -> Clos.compile(FILE.replace(right, wrong), Clos.WHOLE))
        .hasMessageStartingWith("net.yaml:" + line + ": ")
        .hasMessageContaining(why);
  }
}
