package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.Action;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovesTest {
  private static final String FILE =
      """
      tenant: acme
      endpoints:
        web: {switch: leaf-0, port: 1, vlan: 7, address: 10.0.0.1}
        db: {switch: leaf-9, port: 2, vlan: 7, address: 10.0.0.2}
        db-next: {switch: leaf-4, port: 3, vlan: 7, address: 10.0.0.2}
      rules:
      - allow: {from: web, to: db}
      - allow: {from: db, to: web}
      """;

  @ParameterizedTest
  @CsvSource({"leaf-0, leaf-4", "leaf-0, leaf-0", "leaf-0, leaf-9", "leaf-9, leaf-8"})
  void bothPlacesSendAndTheFirstPassesCopiesOn(String ofWeb, String second) {
    Policy policy =
        Clos.compile(FILE.replace("leaf-0", ofWeb).replace("leaf-4", second), Clos.WHOLE);

    assertThat(lastAction(policy, Clos.port("leaf-9", 2), 2, 1)).isEqualTo("output=1 vlan=7");
    assertThat(lastAction(policy, Clos.port(second, 3), 2, 1)).isEqualTo("output=1 vlan=7");
    assertThat(lastAction(policy, Clos.port(ofWeb, 1), 1, 2)).isEqualTo("output=2 vlan=7 copy");
    assertThat(policy.sliceOn(new SwitchId(second)).rules())
        .map(rule -> rule.action().toString())
        .containsOnlyOnce("output=3 vlan=7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      db-next  | spare                            | is called db-next
      port: 3, | port: 3, mac: 02:00:00:00:00:09, | has its mac
      """)
  void anotherMachineCannotHaveTheAddress(String right, String wrong, String fix) {
    assertThatThrownBy(() -> Clos.compile(FILE.replace(right, wrong), Clos.WHOLE))
        .hasMessageStartingWith("net.yaml:5: ")
        .hasMessageContaining(fix);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      allow: {from: db, | deny: {from: db-next,
      to: db}           | to: {in: any, except: db-next}}
      port: 3,          | port: 3, groups: [locked],
      """)
  void aSecondPlaceHasNoRightsOfItsOwn(String right, String wrong) {
    assertThatThrownBy(() -> Clos.compile(FILE.replace(right, wrong), Clos.WHOLE))
        .hasMessageContaining("db-next is the second place of db");
  }

  @Test
  void aSecondPlaceMayBeNamedBesideItsMachine() {
    String both = FILE.replace("to: db}", "to: [db, db-next]}") + "groups: {all: [db-next, db]}";
    assertThat(Clos.compile(both, Clos.WHOLE).switches()).hasSize(3);
    assertThatThrownBy(() -> Clos.compile(FILE + "groups: {one: [db-next]}", Clos.WHOLE))
        .hasMessageContaining("db-next is the second place of db");
  }

  @ParameterizedTest
  @CsvSource({"leaf-4, false", "leaf-4, true", "leaf-9, false", "leaf-0, true"})
  void aTraceFollowsTheCopyOnceTheFirstPlaceIsGone(String second, boolean explicit) {
    String file = FILE.replace("leaf-4", second) + "paths: {explicit: %s}".formatted(explicit);
    var packet = new Packet(10 << 24 | 1, 10 << 24 | 2, Match.UDP, 1, 2, 0, Packet.Part.WHOLE);

    PacketPath path =
        PacketPath.of(
            Clos.WHOLE,
            Set.of(Clos.port("leaf-9", 2)),
            Clos.compile(file, Clos.WHOLE),
            Clos.port("leaf-0", 1),
            7,
            packet);

    assertThat(path.stops().getLast().in().switchId()).hasToString(second);
    assertThat(path.stops().getLast().rule().orElseThrow().action()).hasToString("output=3 vlan=7");
  }

  @Test
  void theCopiesTakeTheUnderlay() {
    Policy policy = Clos.compile(FILE, Clos.WHOLE);

    assertThat(policy.switches()).hasToString("[leaf-0, leaf-4, leaf-9]");
    assertThat(policy.sliceOn(new SwitchId("leaf-9")).rules())
        .map(rule -> rule.action().toString())
        .contains("towards=leaf-4");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true", "3, false"})
  void onlyTheRequestOfATrackedRuleTurnsItsConnection(int port, boolean turns) {
    String file =
        FILE.substring(0, FILE.indexOf("- allow"))
            + """
            - allow: {from: web, to: db, protocol: udp, ports: 1, replies: false}
            - allow: {from: web, to: db, protocol: udp, ports: 1-2, replies: true}
            - allow: {from: web, to: db, protocol: udp, replies: false}
            """;
    var packet =
        new Packet(
            Prefix.parse("10.0.0.1"),
            Prefix.parse("10.0.0.2"),
            Match.UDP,
            9,
            port,
            0,
            Packet.Part.WHOLE,
            false,
            Packet.State.REPLY);

    PacketPath path =
        PacketPath.of(
            Clos.WHOLE, Clos.compile(file, Clos.WHOLE), Clos.port("leaf-0", 1), 7, packet);

    assertThat(path.ending()).isEqualTo(PacketPath.Ending.DELIVERED);
    assertThat(
            path.stops().getFirst().earlier().stream()
                .anyMatch(rule -> rule.action() instanceof Action.NextStage next && next.reopens()))
        .isEqualTo(turns);
  }

  private static String lastAction(Policy policy, Port entry, int from, int to) {
    var packet = new Packet(10 << 24 | from, 10 << 24 | to, Match.UDP, 1, 2, 0, Packet.Part.WHOLE);
    return PacketPath.of(Clos.WHOLE, policy, entry, 7, packet)
        .stops()
        .getLast()
        .rule()
        .orElseThrow()
        .action()
        .toString();
  }
}
