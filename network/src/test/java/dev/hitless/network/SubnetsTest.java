package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubnetsTest {
  private static final String FILE =
      """
      tenant: acme
      subnets:
        main: {prefix: 10.0.0.0/16, gateway: 10.0.0.1, dhcp: {dns: [10.0.0.2], mtu: 1400}}
        back: {prefix: 10.1.0.0/24}
      endpoints:
        web: {switch: leaf-0, port: 1, mac: "52:54:00:00:00:01", addresses: [10.1.0.5, 10.0.1.1]}
        app: {switch: leaf-0, port: 1, vlan: 7, mac: "52:54:00:00:00:02", addresses: 10.0.2.0/24}
        db: {switch: leaf-9, port: 2, vlan: 8, address: 192.0.2.1}
      rules:
      - allow: {from: web, to: db, protocol: udp}
      """;

  @Test
  void eachAttachmentGetsItsEndpointsAddressesAndTheirSubnet() {
    Policy policy = Clos.compile(FILE, Clos.WHOLE);

    assertThat(policy.sliceOn(new SwitchId("leaf-0")).attachments())
        .map(each -> each + " " + each.addressing())
        .containsExactly(
            "attachment [port 1, vlan 7] 10.0.2.0/24 subnet=10.0.0.0/16 gateway=10.0.0.1",
            "attachment [port 1, untagged] 10.1.0.5/32,10.0.1.1/32 subnet=10.0.0.0/16 gateway=10.0.0.1 dhcp dns=10.0.0.2 mtu=1400");
  }

  @ParameterizedTest
  @CsvSource({
    "4095, 10.1.0.5, DELIVERED",
    "4095, 10.0.1.1, DELIVERED",
    "7, 10.0.1.1, FOREIGN_SOURCE",
    "7, 10.0.2.1, DROPPED_BY_RULE"
  })
  void aNeighbourOnThePortCannotBorrowAnEndpointsRights(
      int vlan, String source, PacketPath.Ending ending) {
    var packet =
        new Packet(
            Prefix.parse(source).address(),
            Prefix.parse("192.0.2.1").address(),
            Match.UDP,
            1,
            2,
            0,
            Packet.Part.WHOLE);

    PacketPath path =
        PacketPath.of(
            Clos.WHOLE, Clos.compile(FILE, Clos.WHOLE), Clos.port("leaf-0", 1), vlan, packet);

    assertThat(path.ending()).isEqualTo(ending);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          gateway: 10.0.0.1 | gateway: 10.9.0.1     | 3 | not a host's address in 10.0.0.0/16
          gateway: 10.0.0.1 | gateway: 10.0.255.255 | 3 | not a host's address
          [10.0.0.2]        | [10.0.0.0/24]         | 3 | must be one address
          mtu: 1400         | mtu: 100              | 3 | from 576 to 65535
          mtu: 1400         | mut: 1400             | 3 | can't have "mut"
          10.1.0.0/24       | 10.0.7.0/24           | 4 | shares addresses with main (line 3)
          10.1.0.0/24       | 10.0.0.0/8            | 4 | shares addresses with main (line 3)
          10.1.0.0/24       | 10.1.0.1              | 4 | from 1 to 30
          10.1.0.0/24       | 10.1.0.0/24, dhcp: on | 4 | Write true, false
          """)
  void mistakeIsReportedWithItsLineAndFix(String right, String wrong, int line, String fix) {
    assertThatThrownBy(() -> Clos.compile(FILE.replace(right, wrong), Clos.WHOLE))
        .hasMessageStartingWith("net.yaml:" + line + ": ")
        .hasMessageContaining(fix);
  }

  @Test
  void aGatewayMayHaveItsOwnAddressBesideTheDefaultRoute() {
    String gateway =
        "endpoints:\n  gw: {switch: leaf-2, port: 1, mac: 52:54:00:00:00:03, addresses: [10.0.0.1, 0.0.0.0/0]}";

    Policy policy =
        Clos.compile(
            FILE.replace("endpoints:", gateway) + "- allow: {from: any, to: any}\n", Clos.WHOLE);

    assertThat(
            policy
                .sliceOn(new SwitchId("leaf-2"))
                .attachments()
                .getFirst()
                .addressing()
                .local(IpVersion.V4))
        .containsExactly(Prefix.parse("10.0.0.1"));
  }

  @Test
  void aPrefixFindsTheEndpointsInsideItThatAreElsewhere() {
    Policy policy = Clos.compile(FILE.replace("192.0.2.1", "10.0.2.3"), Clos.WHOLE);

    assertThat(
            policy
                .sliceOn(new SwitchId("leaf-0"))
                .attachments()
                .getFirst()
                .addressing()
                .remote(IpVersion.V4))
        .containsExactly(Prefix.parse("10.0.2.3"));
  }

  @Property(tries = 3000, seed = "1")
  void damagedFileCompilesOrGetsAClearError(@ForAll Random random) {
    var damaged = new StringBuilder(FILE);
    damaged.setCharAt(random.nextInt(FILE.length()), (char) random.nextInt(9, 127));

    assertThat(catchThrowable(() -> Clos.compile(damaged.toString(), Clos.WHOLE)))
        .satisfiesAnyOf(
            thrown -> assertThat(thrown).isNull(),
            thrown -> assertThat(thrown).hasMessageStartingWith("net.yaml:"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          10.0.0.0/16, 10.0.1.1    | 10.0.1.5 | 10.0.1.1
          10.8.1.0/24, 10.8.2.0/24 | 10.8.2.1 | 10.8.2.5
          10.8.0.0/16, 10.8.1.1    | 10.8.2.1 | 10.8.1.1
          """)
  void arpIsAnsweredForAllInsideAPrefixThatIsElsewhere(String own, String elsewhere, String here) {
    String text =
        """
        tenant: acme
        subnets:
          a: {prefix: 10.8.1.0/24, gateway: 10.8.1.1}
          b: {prefix: 10.8.2.0/24, gateway: 10.8.2.1}
        endpoints:
          site: {switch: leaf-0, port: 1, mac: "02:00:00:00:00:01", addresses: [%s]}
          office: {switch: leaf-1, port: 1, mac: "02:00:00:00:00:02", addresses: 10.0.1.0/24}
        """
            .formatted(own);
    Policy policy = Clos.compile(text, Clos.WHOLE);

    assertThat(
            policy
                .sliceOn(new SwitchId("leaf-0"))
                .attachments()
                .getFirst()
                .addressing()
                .remote(IpVersion.V4))
        .anyMatch(Prefix.parse(elsewhere)::overlaps)
        .noneMatch(Prefix.parse(here)::overlaps);
  }
}
