package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Arrivals;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Files filter where packets enter, so most edits concern only an edge's own packets. */
class SilentEdgeTest {
  private static final SwitchId SILENT = new SwitchId("leaf-9");
  private static final Fabric FABRIC =
      Clos.WHOLE.labelled(
          Clos.WHOLE
              .labels()
              .targeting(
                  Clos.WHOLE.switches().stream().map(Fabric.Switch::id).collect(Collectors.toSet()),
                  Clos.WHOLE));

  private static final String FILE =
      """
      tenant: acme
      endpoints:
        web-1: {switch: leaf-0, port: 1, vlan: 7, address: 10.0.0.1}
        web-2: {switch: leaf-9, port: 1, vlan: 7, address: 10.0.0.2}
        db-1: {switch: leaf-9, port: 2, vlan: 7, address: 10.0.1.1}
        db-2: {switch: leaf-4, port: 2, vlan: 7, address: 10.0.1.2}
        # More endpoints
      rules:
      # More rules
      - allow: {from: web-*, to: db-*, protocol: tcp, ports: [22, 5432], replies: REPLIES}
      - allow: {from: db-*, to: web-*, protocol: icmp}
      """;

  static Stream<String> files() {
    return Stream.of("true", "false", "stateless")
        .map(replies -> FILE.replace("REPLIES", replies))
        .flatMap(file -> Stream.of(file, file + "paths: {avoid: [core-0]}\n"));
  }

  @ParameterizedTest
  @MethodSource("files")
  void aDenyAndAnotherEdgesMachinesNeedNothingOfIt(String file) {
    String denying =
        file.replace("# More rules", "- deny: {from: web-*, to: db-*, protocol: tcp, ports: 22}");
    String grown =
        file.replace(
            "# More endpoints", "db-3: {switch: leaf-5, port: 2, vlan: 7, address: 10.0.1.3}");

    assertThat(mayLag(file, denying)).isTrue();
    assertThat(mayLag(denying, file)).isTrue();
    assertThat(mayLag(file, grown)).isTrue();
    assertThat(mayLag(grown, file)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("files")
  void norDoesTheRemovalOfItsOwnMachine(String file) {
    assertThat(mayLag(file, file.replaceAll("  db-1.*\n", ""))).isTrue();
  }

  @ParameterizedTest
  @MethodSource("files")
  void aChangeOfWhatItDeliversDoes(String file) {
    assertThat(mayLag(file, file.replace("10.0.1.1}", "10.0.1.9}"))).isFalse();
    assertThat(mayLag(file, file.replace("10.0.1.1}", "10.0.1.1, mac: '02:00:00:00:00:09'}")))
        .isFalse();
  }

  @ParameterizedTest
  @MethodSource("files")
  void soDoesBeginningToTrackConnections(String file) {
    String tracking = file.replaceAll("replies: \\w+", "replies: true");

    assertThat(mayLag(file, tracking)).isEqualTo(file.equals(tracking));
  }

  private static boolean mayLag(String before, String after) {
    Policy earlier = compile(before);
    var arrivals = new Arrivals(compile(after), FABRIC.require(SILENT), FABRIC);
    return arrivals.areTreatedAlikeBy(earlier.sliceOn(SILENT)) && arrivals.areAmongThoseOf(earlier);
  }

  private static Policy compile(String file) {
    Change whole = Policy.NONE.differenceTo(Clos.compile(file, FABRIC));
    return Policy.NONE.after(FABRIC.labels().applyTo(whole), new Version(1));
  }
}
