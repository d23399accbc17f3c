package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.NetworkReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which files mean tracking by {@code replies: true}. */
class RepliesTest {
  private static final String OF_0_2_0 =
      """
      tenant: acme
      endpoints:
        web: {switch: leaf-0, port: 1, vlan: 7, address: 10.0.1.1, mac: "02:00:00:00:00:01"}
        db: {switch: leaf-9, port: 1, vlan: 7, address: 10.0.0.0/16, mac: "02:00:00:00:00:01"}
      rules:
      - allow: {from: web, to: db, protocol: tcp, ports: 5432, replies: true}
      - allow: {from: db, to: web, protocol: tcp, ports: 80, replies: false}
      paths: {}
      """;

  @Test
  void aFileOfTheEarlierFormKeepsItsStatelessRules() {
    assertThat(NetworkReader.read("net.yaml", OF_0_2_0).clauses()).noneMatch(Clause::tracked);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          vlan: 7, | ''
          10.0.1.1 | 2001:db8::1
          10.0.1.1 | [10.0.1.1]
          leaf-9   | leaf-0
          false    | stateless
          {}       | {explicit: true}
          """)
  void anyOtherFileIsTracked(String earlier, String later) {
    assertThat(NetworkReader.read("net.yaml", OF_0_2_0.replace(earlier, later)).clauses())
        .anyMatch(Clause::tracked);
  }
}
