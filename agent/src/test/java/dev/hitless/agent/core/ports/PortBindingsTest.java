package dev.hitless.agent.core.ports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.ports.BridgeInterface.Role;
import dev.hitless.agent.core.ports.Origin.Device;
import dev.hitless.protocol.FormatLevel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortBindingsTest {
  private static final int PORTS = 5;
  private static final Origin FIRST = new Origin("bridge", "row1", "");
  private static final List<String> BINDINGS =
      List.of(
          PortBindings.AWAITS,
          "eth0",
          "eth1",
          "eth2",
          "bond",
          "iface-id:x",
          "x",
          "gone",
          FIRST.after("eth0"),
          "eth1/old.row0.");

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
        var decided =
            bind(interfaces, stored, inUse, Map.of(), round % 2 == 0 ? FormatLevel.SUPPORTED : 0);
        assertThat(inUse.stream().flatMap(port -> decided.serving(port).stream()))
            .as(given)
            .doesNotHaveDuplicates();
        stored = decided.bindings();
      }

      assertThat(
              bind(interfaces, stored, inUse, Map.of(), round % 2 == 0 ? FormatLevel.SUPPORTED : 0)
                  .bindings())
          .as(given)
          .isEqualTo(stored);
    }
  }

  @Test
  void anAttachmentThatNamesAnInterfaceDoesNotTakeItFromAPortThatHasItByNumber() {
    var tap =
        new BridgeInterface(
            "tap", "x", FIRST, "tap", FIRST, 9, 0, 0, true, BridgeInterface.Role.ALONE);
    Map<Integer, String> ids = Map.of(40_000, "x");

    assertThat(
            bind(List.of(tap), Map.of(), Set.of(40_000), ids, FormatLevel.SUPPORTED)
                .serving(40_000))
        .containsExactly(tap);
    assertThat(
            bind(
                    List.of(tap),
                    Map.of(50_000, "iface-id:x"),
                    Set.of(40_000, 50_000),
                    ids,
                    FormatLevel.SUPPORTED)
                .serving(40_000))
        .isEmpty();
  }

  @Test
  void aNewPortDoesNotTakeAnotherPortsInterfaceThatHasItsNumberByChance() {
    var vault = vault(FIRST, 0);

    var bindings = bind(List.of(vault), Map.of(5, "vault"), Set.of(5, 9), Map.of(), 0);

    assertThat(bindings.serving(5)).containsExactly(vault);
    assertThat(bindings.serving(9)).isEmpty();
  }

  @Test
  void anInterfaceGoesToANewPortWhoseNumberItWasGivenOnPurpose() {
    var vault = vault(FIRST, 9);

    var bindings = bind(List.of(vault), Map.of(5, "vault"), Set.of(5, 9), Map.of(), 0);

    assertThat(bindings.bindings()).isEqualTo(Map.of(5, PortBindings.AWAITS, 9, "vault"));
  }

  @ParameterizedTest
  @CsvSource({
    "bridge, row1, '', 0, true",
    "bridge, row2, '', 0, false",
    "bridge, row2, '', 5, false",
    "bridge, row2, card1, 0, true",
    "bridge, row2, card2, 5, false",
    "remade, row2, '', 0, false",
    "remade, row2, '', 5, true"
  })
  void aNamesakeIsServedOnlyIfItIsTheSameCardOrAsksForThePortOnANewBridge(
      String bridge, String row, String hardware, int requested, boolean isServed) {
    BridgeInterface first = vault(new Origin("bridge", "row1", "card1"), 0);
    Map<Integer, String> stored =
        bind(List.of(first), Map.of(5, "vault"), Set.of(5), Map.of(), FormatLevel.SUPPORTED)
            .bindings();
    BridgeInterface next = vault(new Origin(bridge, row, hardware), requested);

    var bindings = bind(List.of(next), stored, Set.of(5), Map.of(), FormatLevel.SUPPORTED);

    assertThat(bindings.serving(5).contains(next)).isEqualTo(isServed);
  }

  @ParameterizedTest
  @CsvSource({
    "first, 8, '', true",
    "first, 9, '', false",
    "later, 9, '', true",
    "first, 9, card, true"
  })
  void anotherDeviceBehindTheSameRowIsNotServed(
      String boot, int index, String hardware, boolean isServed) {
    BridgeInterface first = vault(new Origin("bridge", "row", hardware, new Device("first", 8)), 0);
    Map<Integer, String> stored =
        bind(List.of(first), Map.of(5, "vault"), Set.of(5), Map.of(), FormatLevel.SUPPORTED)
            .bindings();
    BridgeInterface next = vault(first.origin().with(new Device(boot, index)), 0);

    var beforeAnySurvey = bind(List.of(next), stored, Set.of(5), Map.of(), 0);

    assertThat(beforeAnySurvey.serving(5).contains(next)).isEqualTo(isServed);
    assertThat(beforeAnySurvey.bindings()).isEqualTo(stored);
  }

  @Test
  void theReleaseBeforeCanReadWhatIsStoredAtItsLevel() {
    BridgeInterface first = vault(new Origin("bridge", "row", "", new Device("first", 8)), 0);

    var bindings =
        bind(List.of(first), Map.of(5, "vault"), Set.of(5), Map.of(), FormatLevel.NINTH_RELEASE);

    assertThat(bindings.bindings()).isEqualTo(Map.of(5, "vault/bridge.row."));
  }

  private static PortBindings bind(
      List<BridgeInterface> interfaces,
      Map<Integer, String> stored,
      Set<Integer> inUse,
      Map<Integer, String> ids,
      int level) {
    return new PortBindings(interfaces, stored, inUse, ids, level, (_, _) -> false);
  }

  private static BridgeInterface vault(Origin origin, int requested) {
    var ofPort = new Origin(origin.bridge(), "port", "");
    return new BridgeInterface(
        "vault", "", origin, "vault", ofPort, 9, requested, 0, true, Role.ALONE);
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
              FIRST,
              bonded ? "bond" : "eth" + index,
              new Origin("bridge", "port", ""),
              numbers.get(index),
              random.nextBoolean() ? 0 : random.nextInt(PORTS),
              0,
              random.nextBoolean(),
              bonded ? Role.STANDBY : Role.ALONE));
    }
    return interfaces;
  }
}
