package dev.hitless.agent.core.ports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.ports.BridgeInterface.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class PortBindingsTest {
  private static final int PORTS = 5;
  private static final List<String> BINDINGS =
      List.of(PortBindings.AWAITS, "eth0", "eth1", "eth2", "bond", "iface-id:x", "gone");

  /** An agent stores what it decides and reads that back, so the next decision must be the same. */
  @Test
  void whateverIsStoredNoInterfaceServesTwoPortsAndTheBindingsComeToRest() {
    var random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      List<BridgeInterface> interfaces = randomInterfaces(random);
      Map<Integer, String> stored = new TreeMap<>();
      Set<Integer> inUse = new TreeSet<>();
      for (int port = 1; port <= PORTS; port++) {
        if (random.nextBoolean()) {
          stored.put(port, BINDINGS.get(random.nextInt(BINDINGS.size())));
        }
        if (random.nextInt(3) > 0) {
          inUse.add(port);
        }
      }
      String given = interfaces + " " + stored + " " + inUse;
      for (int time = 0; time < PORTS; time++) {
        var decided = new PortBindings(interfaces, stored, inUse);
        assertThat(inUse.stream().flatMap(port -> decided.serving(port).stream()))
            .as(given)
            .doesNotHaveDuplicates();
        stored = decided.bindings();
      }

      assertThat(new PortBindings(interfaces, stored, inUse).bindings())
          .as(given)
          .isEqualTo(stored);
    }
  }

  @Test
  void aNewPortDoesNotTakeAnotherPortsInterfaceThatHasItsNumberByChance() {
    var vault = new BridgeInterface("vault", "", "vault", 9, 0, 0, true, Role.ALONE);

    var bindings = new PortBindings(List.of(vault), Map.of(5, "vault"), Set.of(5, 9));

    assertThat(bindings.serving(5)).containsExactly(vault);
    assertThat(bindings.serving(9)).isEmpty();
  }

  @Test
  void anInterfaceGoesToANewPortWhoseNumberItWasGivenOnPurpose() {
    var vault = new BridgeInterface("vault", "", "vault", 9, 9, 0, true, Role.ALONE);

    var bindings = new PortBindings(List.of(vault), Map.of(5, "vault"), Set.of(5, 9));

    assertThat(bindings.bindings()).isEqualTo(Map.of(5, PortBindings.AWAITS, 9, "vault"));
  }

  private static List<BridgeInterface> randomInterfaces(Random random) {
    var numbers = new ArrayList<>(List.of(1, 2, 3, 4, 5, 6));
    Collections.shuffle(numbers, random);
    var interfaces = new ArrayList<BridgeInterface>();
    for (int index = 0; index < 4; index++) {
      boolean bonded = random.nextInt(3) == 0;
      interfaces.add(
          new BridgeInterface(
              "eth" + index,
              random.nextInt(4) == 0 ? "x" : "",
              bonded ? "bond" : "eth" + index,
              numbers.get(index),
              random.nextBoolean() ? 0 : random.nextInt(PORTS),
              0,
              random.nextBoolean(),
              bonded ? Role.STANDBY : Role.ALONE));
    }
    return interfaces;
  }
}
