package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.source.NetworkSearch;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MistakesTest {
  private static final String GOOD =
      """
      tenant: acme
      endpoints:
        web: {switch: leaf-0, port: 1, vlan: 7, address: 10.0.1.0/24}
        db: {switch: leaf-9, port: 2, vlan: 8, address: 10.0.2.1}
      rules:
      - allow: {from: web, to: db, protocol: tcp, ports: 5432}
      paths:
        avoid: [core-0]
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          acme             | Acme                   | 1 | must match
          endpoints:       | endpoint:              | 2 | Did you mean endpoints?
          leaf-0           | laef-0                 | 3 | Did you mean leaf-0?
          port: 1,         | port: 49,              | 3 | Put web on an edge port
          vlan: 7,         | ''                     | 3 | web has no mac. Add one
          vlan: 7          | vlan: 5000             | 3 | from 1 to 4094
          10.0.1.0/24      | 10.0.1.5/24            | 3 | write 10.0.1.0/24
          10.0.2.1         | 10.0.1.0/24            | 4 | has the address of web (line 3)
          db: {            | web: {                 | 4 | already on line 3
          leaf-9           | leaf-11                | 4 | which is draining
          address: 10.0.2.1 | addresses: [10.0.2.1] | 4 | db has no mac
          address: 10.0.2.1 | addresses: []         | 4 | at least one address
          10.0.2.1         | 10.0.2.1, addresses: 1 | 4 | both address and addresses
          10.0.2.1         | 10.0.2.1, mac: 1       | 4 | Write it like 02:
          [core-0]         | [agg-4, agg-5]         | 4 | no path joins db
          to: db           | to: dbb                | 6 | Did you mean db?
          protocol: tcp,   | ''                     | 6 | Add "protocol: tcp"
          5432             | []                     | 6 | ports is empty
          allow            | alow                   | 6 | Did you mean allow?
          from: web,       | 'from: [web,'          | 6 | not valid YAML
          avoid: [core-0]  | through: [agg-0]       | 8 | use only throughOneOf
          avoid: [core-0]  | through: leaf-11       | 8 | avoided or draining
          """)
  void mistakeIsReportedWithItsLineAndFix(String right, String wrong, int line, String fix) {
    assertThatThrownBy(
            () -> Clos.compile(GOOD.replace(right, wrong), Clos.draining(Set.of("leaf-11"))))
        .isInstanceOf(NetworkException.class)
        .hasMessageStartingWith("net.yaml:" + line + ": ")
        .hasMessageContaining(fix);
  }

  @Property(tries = 3000, seed = "3")
  void damagedFileCompilesToAValidPolicyOrGetsAClearError(
      @ForAll @IntRange(max = 9999) int position,
      @ForAll @IntRange(min = 9, max = 126) int letter) {
    var damaged = new StringBuilder(GOOD);
    damaged.setCharAt(position % GOOD.length(), (char) letter);
    try {
      Clos.compile(damaged.toString(), Clos.WHOLE);
    } catch (NetworkException _) {
      // Any other exception fails the test.
    }
  }

  private static final String LEASING =
      """
      tenant: acme
      subnets:
        main: {prefix: 10.0.0.0/16, dhcp: true}
      endpoints:
        web: {switch: leaf-0, port: 1, mac: "02:00:00:00:00:01", addresses: [10.0.1.1, 192.0.2.1]}
        out: {switch: leaf-0, port: 2, mac: "02:00:00:00:00:02", address: 0.0.0.0/0}
      """;

  @ParameterizedTest
  @CsvSource({
    "'dhcp: true', 'dhcp: ', 3, dhcp is empty",
    "02:00:00:00:00:01, 01:00:5e:00:00:01, 5, multicast",
    "02:00:00:00:00:01, ff:ff:ff:ff:ff:ff, 5, multicast"
  })
  void aTypoIsRefusedInANewFileAndNotInAStoredOne(
      String right, String wrong, int line, String fix) {
    String file = LEASING.replace(right, wrong);

    assertThatThrownBy(() -> NetworkReader.read("net.yaml", file))
        .hasMessageStartingWith("net.yaml:" + line + ": ")
        .hasMessageContaining(fix);
    assertThat(NetworkReader.readStored("net.yaml", file).endpoints()).hasSize(3);
    assertThat(new NetworkSearch("acme").isNetwork(file)).isTrue();
  }

  @Test
  void aHostThatGetsNoLeaseIsNamed() {
    assertThat(NetworkReader.read("net.yaml", LEASING).warnings()).isEmpty();
    assertThat(NetworkReader.read("net.yaml", LEASING.replace("10.0.1.1", "10.1.1.1")).warnings())
        .singleElement()
        .asString()
        .contains("net.yaml:5", "web", "10.1.1.1", "no lease");
  }
}
