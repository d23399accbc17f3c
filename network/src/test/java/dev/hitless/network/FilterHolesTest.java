package dev.hitless.network;

import static dev.hitless.network.trace.Packet.State.RELATED;
import static dev.hitless.network.trace.Packet.State.RELATED_REPLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.trace.Handshake;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ways for a packet to get past a network file that seems to deny it. */
class FilterHolesTest {
  private static final int WEB = 0x0a000105;
  private static final int GUEST = 0x0a000109;
  private static final int DB = 0x0a000207;
  private static final int OUTSIDER = 0xcb007109;

  private static final String NETWORK =
      """
      tenant: shop
      endpoints:
        web:      {switch: leaf-1, port: 1, vlan: 10, address: 10.0.1.5}
        db:       {switch: leaf-2, port: 1, vlan: 10, address: 10.0.2.7}
        internet: {switch: leaf-3, port: 1, vlan: 10, address: 0.0.0.0/0}
      rules:
      - allow: {from: web, to: db, protocol: tcp, ports: 5432}
      - allow: {from: web, to: internet, protocol: tcp, ports: 443, replies: true}
      - deny:  {from: any, to: web, protocol: tcp, ports: 22}
      """;

  private static final String TRACKED = NETWORK + "groups: []\n";
  private static final String STATELESS = NETWORK.replace("replies: true", "replies: stateless");

  @Test
  void aReplyDoesNotOutrankADeny() {
    Policy policy = Clos.compile(STATELESS, Clos.WHOLE);
    assertThat(arrives(policy, "leaf-3", 10, tcp(OUTSIDER, 1024, WEB, 22))).isFalse();

    assertThat(arrives(policy, "leaf-3", 10, tcp(OUTSIDER, 443, WEB, 22)))
        .as("the internet's port 443 reaches web's port 22")
        .isFalse();
  }

  @Test
  void repliesOpenNoServiceOfTheClient() {
    Policy policy = Clos.compile(STATELESS, Clos.WHOLE);
    assertThat(arrives(policy, "leaf-3", 10, tcp(OUTSIDER, 1024, WEB, 25))).isFalse();

    assertThat(arrives(policy, "leaf-3", 10, tcp(OUTSIDER, 443, WEB, 25).withSyn()))
        .as("the internet's port 443 opens a connection to web's port 25")
        .isFalse();
    assertThat(arrives(policy, "leaf-1", 10, tcp(WEB, 40_000, OUTSIDER, 443).withSyn())).isTrue();
  }

  @Test
  void repliesOverUdpReachNoServiceOfTheClient() {
    var packet = new Packet(OUTSIDER, WEB, Match.UDP, 443, 161, 0, Packet.Part.WHOLE);
    for (String protocol : List.of("protocol: udp, ports: 443, ", "protocol: 17, ", "")) {
      String file = NETWORK.replace("protocol: tcp, ports: 443, ", protocol);
      Policy policy = Clos.compile(file, Clos.WHOLE);

      assertThat(arrives(policy, "leaf-3", 10, packet)).isFalse();
      assertThat(arrives(policy, "leaf-3", 10, packet.as(Packet.State.REPLY))).isTrue();
      assertThatThrownBy(() -> NetworkReader.read("net.yaml", file).belowLevel6())
          .hasMessageStartingWith("net.yaml:8: ")
          .hasMessageContainingAll("replies over UDP", "level 6");
    }
  }

  @Test
  void nothingUnaskedPassesForATrackedReply() {
    Policy policy = Clos.compile(TRACKED, Clos.WHOLE);

    assertThat(arrives(policy, "leaf-3", 10, tcp(OUTSIDER, 443, WEB, 40_000))).isFalse();
    assertThat(arrives(policy, "leaf-3", 10, icmp(OUTSIDER, WEB, 3, 4))).isFalse();
    assertThat(whyNoConnection(policy, "leaf-1", tcp(WEB, 40_000, OUTSIDER, 443))).isEmpty();
  }

  @Test
  void aDenyOfTheRequestCutsItsRepliesToo() {
    String deny = "rules:\n- deny: {from: web, to: 203.0.113.0/24}";
    Policy policy = Clos.compile(TRACKED.replace("rules:", deny), Clos.WHOLE);

    assertThat(arrives(policy, "leaf-3", 10, tcp(OUTSIDER, 443, WEB, 1).as(Packet.State.REPLY)))
        .isFalse();
    assertThat(
            arrives(policy, "leaf-3", 10, tcp(OUTSIDER + 256, 443, WEB, 1).as(Packet.State.REPLY)))
        .isTrue();
  }

  @Test
  void anyRouterBehindTheGatewayMayReportAnErrorAboutAConnection() {
    Policy policy = Clos.compile(TRACKED.replace("to: internet", "to: 198.51.100.7"), Clos.WHOLE);

    assertThat(arrives(policy, "leaf-3", 10, tcp(0xc6336407, 443, WEB, 40_000).as(RELATED_REPLY)))
        .isTrue();
    assertThat(policy.sliceOn(new SwitchId("leaf-3")).rulesAboutConnections().map(Rule::match))
        .filteredOn(match -> match.valueOf(MatchField.RELATED) == 1)
        .as("no rule for errors looks at their source")
        .isNotEmpty()
        .noneMatch(match -> match.ipSrc().length() > 0 || match.names(MatchField.SRC_GROUP));
    assertThat(arrives(policy, "leaf-3", 10, tcp(OUTSIDER, 443, WEB, 40_000).as(RELATED_REPLY)))
        .as("about a connection to another address")
        .isFalse();
    assertThat(arrives(policy, "leaf-1", 10, tcp(WEB, 40_000, 0xc6336407, 443).as(RELATED)))
        .isTrue();
    assertThat(arrives(policy, "leaf-3", 10, tcp(0xc6336407, 443, DB, 40_000).as(RELATED_REPLY)))
        .isFalse();
  }

  @Test
  void aFileWithGroupsNeedNotAskForReplies() {
    Policy policy = Clos.compile(TRACKED, Clos.WHOLE);

    assertThat(whyNoConnection(policy, "leaf-1", tcp(WEB, 40_000, DB, 5432))).isEmpty();
  }

  @Test
  void statelessRepliesPassUnaskedButOpenNoConnection() {
    String file = NETWORK.replace("protocol: tcp, ports: 443, replies: true", "replies: stateless");
    Policy policy = Clos.compile(file, Clos.WHOLE);
    var unasked = new Packet(OUTSIDER, WEB, Match.UDP, 443, 161, 0, Packet.Part.WHOLE);

    assertThat(arrives(policy, "leaf-3", 10, unasked)).isTrue();
    assertThat(arrives(policy, "leaf-3", 10, tcp(OUTSIDER, 443, WEB, 25).withSyn())).isFalse();
  }

  @Test
  void repliesIncludeFragmentationNeededAndNoOtherIcmp() {
    Policy policy = Clos.compile(STATELESS, Clos.WHOLE);

    assertThat(arrives(policy, "leaf-3", 10, icmp(OUTSIDER, WEB, 3, 4))).isTrue();
    assertThat(arrives(policy, "leaf-1", 10, icmp(WEB, OUTSIDER, 3, 4)))
        .as("for a large reply")
        .isTrue();
    for (Packet other :
        List.of(
            icmp(OUTSIDER, WEB, 3, 3),
            icmp(OUTSIDER, WEB, 8, 4),
            icmp(OUTSIDER, DB, 3, 4),
            icmp(OUTSIDER, WEB, 3, 4).as(Packet.Part.LATER_FRAGMENT))) {
      assertThat(arrives(policy, "leaf-3", 10, other)).as("%s", other).isFalse();
    }
  }

  @Test
  void fragmentationNeededPassesNoEarlierDenyOfIcmpOrOfTheTrafficThatItServes() {
    for (String protocol : List.of("icmp", "tcp")) {
      String deny = "rules:\n- deny: {from: internet, to: web, protocol: " + protocol + "}";
      Policy policy = Clos.compile(NETWORK.replace("rules:", deny), Clos.WHOLE);

      assertThat(arrives(policy, "leaf-3", 10, icmp(OUTSIDER, WEB, 3, 4))).isFalse();
    }
  }

  private static Packet icmp(int source, int destination, int type, int code) {
    return new Packet(source, destination, Match.ICMP, type, code, 0, Packet.Part.WHOLE);
  }

  @Test
  void aSegmentThatArrivesIsNotTakenForAConnection() {
    Policy policy = Clos.compile(NETWORK, Clos.WHOLE);

    assertThat(whyNoConnection(policy, "leaf-1", tcp(WEB, 40_000, OUTSIDER, 443))).isEmpty();
    assertThat(whyNoConnection(policy, "leaf-1", tcp(WEB, 40_000, DB, 5432)))
        .contains("answer is dropped on leaf-2");
    assertThat(whyNoConnection(policy, "leaf-3", tcp(OUTSIDER, 443, WEB, 25)))
        .contains("only as a reply");
  }

  private static String whyNoConnection(Policy policy, String leaf, Packet packet) {
    PacketPath path = PacketPath.of(Clos.WHOLE, policy, Clos.port(leaf, 1), 10, packet);
    return Handshake.whyNoConnection(Clos.WHOLE, policy, 10, packet, path).orElse("");
  }

  @Test
  void anEndpointDoesNotGetTheRightsOfAnotherOnItsPort() {
    String shared =
        NETWORK.replace(
            "endpoints:\n",
            "endpoints:\n  guest: {switch: leaf-1, port: 1, vlan: 11, address: 10.0.1.9}\n");
    assertThat(isAcceptedAndLetsGuestIn(shared, tcp(GUEST, 1024, DB, 5432))).isFalse();

    assertThat(isAcceptedAndLetsGuestIn(shared, tcp(WEB, 1024, DB, 5432)))
        .as("guest reaches db under web's address")
        .isFalse();
  }

  @Test
  void anOuterEndpointCannotSendUnderAnInnerOnesAddress() {
    Policy policy = Clos.compile(STATELESS, Clos.WHOLE);
    assertThat(arrives(policy, "leaf-3", 10, tcp(OUTSIDER, 443, WEB, 40_000))).isTrue();

    assertThat(arrives(policy, "leaf-3", 10, tcp(DB, 443, WEB, 40_000)))
        .as("the internet reaches web under db's address")
        .isFalse();
  }

  @Test
  void aLastLineThatDeniesEverythingLeavesRepliesAlone() {
    Policy policy = Clos.compile(STATELESS + "- deny: {from: any, to: any}\n", Clos.WHOLE);

    assertThat(arrives(policy, "leaf-3", 10, tcp(OUTSIDER, 443, WEB, 40_000))).isTrue();
  }

  private static boolean isAcceptedAndLetsGuestIn(String yaml, Packet packet) {
    try {
      return arrives(Clos.compile(yaml, Clos.WHOLE), "leaf-1", 11, packet);
    } catch (NetworkException _) {
      return false;
    }
  }

  private static boolean arrives(Policy policy, String leaf, int vlan, Packet packet) {
    return PacketPath.of(Clos.WHOLE, policy, Clos.port(leaf, 1), vlan, packet).ending()
        == PacketPath.Ending.DELIVERED;
  }

  private static Packet tcp(int source, int sourcePort, int destination, int port) {
    return new Packet(source, destination, Match.TCP, sourcePort, port, 0, Packet.Part.WHOLE);
  }
}
