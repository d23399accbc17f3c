package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The peer opened a connection to app, and has lost its rule. May app's packet turn it round? */
class TurningTest {
  private static final String FILE =
      """
      tenant: acme
      endpoints:
        app: {switch: leaf-0, port: 1, mac: "02:00:00:00:00:01", addresses: [10.0.0.1, "2001:db8::1"]}
      %s
      rules:
      - allow: {from: app, to: peer, protocol: udp, ports: 53}
      - allow: {from: app, to: peer%s}
      """;
  private static final String PLACE =
      "  %s: {switch: %s, port: 2, mac: '02:00:00:00:00:02', addresses: [10.0.0.2, '2001:db8::2']}\n";
  private static final String BESIDE = PLACE.formatted("peer", "leaf-0");
  private static final String ELSEWHERE = PLACE.formatted("peer", "leaf-9");
  private static final String MOVING = ELSEWHERE + PLACE.formatted("peer-next", "leaf-0");

  @ParameterizedTest
  @ValueSource(strings = {"", ", protocol: udp", ", protocol: udp, ports: 1024-65535"})
  void aRuleThatCoversClientsPortsTurnsNoExchangeOfUdp(String service) {
    assertThat(turns(BESIDE, service, Match.UDP, false)).containsOnly(false);
    assertThat(turns(ELSEWHERE, service, Match.UDP, false)).containsOnly(false);
  }

  @ParameterizedTest
  @ValueSource(strings = {", protocol: udp, ports: 51820", ", protocol: udp, ports: 51800-51899"})
  void aRuleThatNamesThePeersPortDoes(String service) {
    assertThat(turns(BESIDE, service, Match.UDP, false)).containsOnly(true);
    assertThat(turns(ELSEWHERE, service, Match.UDP, false)).containsOnly(true);
  }

  @Test
  void anOpenRuleTurnsTcpOnlyForASyn() {
    for (String place : List.of(BESIDE, ELSEWHERE, MOVING)) {
      assertThat(turns(place, "", Match.TCP, false)).containsOnly(false);
      assertThat(turns(place, "", Match.TCP, false, 5432)).containsOnly(false);
      assertThat(turns(place, "", Match.TCP, true)).containsOnly(true);
    }
  }

  @Test
  void aSwitchThatThePeerMovesToCorrectsItsGuess() {
    assertThat(turns(MOVING, "", Match.UDP, false, 5432)).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {Match.TCP, Match.UDP})
  void butNotForWhatAServerSendsToAClientsPort(int protocol) {
    assertThat(turns(MOVING, "", protocol, false)).containsOnly(false);
  }

  /** Here app is the client, whose new switch first met the connection by the peer's packet. */
  @Test
  void aRuleThatNamesThePortOutweighsAnOpenOnesReply() {
    String back = ", ports: 5432}\n- allow: {from: peer, to: app";
    String denied = ", protocol: 47}\n- deny: {from: app, to: peer}\n- allow: {from: app, to: peer";

    assertThat(turns(BESIDE, ", protocol: tcp" + back, Match.TCP, false, 5432)).containsOnly(true);
    assertThat(turns(BESIDE, denied + ", protocol: tcp" + back, Match.TCP, false, 5432))
        .containsOnly(false);
    assertThat(turns(BESIDE, ", protocol: udp" + back, Match.UDP, false, 5432)).containsOnly(false);
  }

  /** Here app is the server, and the peer picked its port by chance. */
  @Test
  void aRuleForPortsThatClientsPickTurnsNoReply() {
    String rules = ", protocol: tcp, ports: 51000-52000}\n- allow: {from: peer, to: app";

    assertThat(turns(BESIDE, rules, Match.TCP, false)).containsOnly(false);
  }

  private static List<Boolean> turns(String peer, String service, int protocol, boolean opens) {
    return turns(peer, service, protocol, opens, 51_820);
  }

  /** In IPv4 and in IPv6. */
  private static List<Boolean> turns(
      String peer, String service, int protocol, boolean opens, int port) {
    var policy = Clos.compile(FILE.formatted(peer, service), Clos.WHOLE);
    return List.of("10.0.0.", "2001:db8::").stream()
        .map(
            net ->
                new Packet(
                    Prefix.parse(net + 1),
                    Prefix.parse(net + 2),
                    protocol,
                    1194,
                    port,
                    0,
                    Packet.Part.WHOLE,
                    opens,
                    Packet.State.REPLY))
        .map(
            packet ->
                PacketPath.of(
                    Clos.WHOLE, policy, Clos.port("leaf-0", 1), Attachment.UNTAGGED, packet))
        .map(TurningTest::turns)
        .toList();
  }

  private static boolean turns(PacketPath path) {
    assertThat(path.ending()).isEqualTo(PacketPath.Ending.DELIVERED);
    return path.stops().getFirst().earlier().stream()
        .anyMatch(rule -> rule.action() instanceof Action.NextStage next && next.reopens());
  }
}
