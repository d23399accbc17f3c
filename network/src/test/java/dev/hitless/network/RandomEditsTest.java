package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.apply.EditCommit;
import dev.hitless.network.apply.EndedLeases;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.EditableFile;
import dev.hitless.network.source.FileEdit;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.source.Splice;
import dev.hitless.policy.Change;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Validation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What is compiled in part is exactly what the whole compiler makes of the edited file. */
class RandomEditsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 10);
  private static final int EDITS = 150;

  private int inPart;
  private int refused;

  @Test
  void everyEditGivesWhatItsWholeFileCompilesTo() {
    for (int seed = 0; seed < SEEDS; seed++) {
      run(seed, false);
    }
    assertThat(inPart).as("edits that were compiled in part").isGreaterThan(SEEDS * EDITS / 4);
    assertThat(refused).as("edits that were refused").isGreaterThan(SEEDS);
  }

  @Test
  void soDoesEveryEditOfATenantWithPeers() {
    for (int seed = 0; seed < SEEDS / 2; seed++) {
      run(seed, true);
    }
    assertThat(inPart).as("edits that were compiled in part").isGreaterThan(SEEDS * EDITS / 10);
  }

  private void run(int seed, boolean hasPeers) {
    var tenant = new Drawn(new Random(seed), hasPeers);
    String text = tenant.file();
    EditableFile file = EditableFile.read("network", text);
    Policy policy = Clos.compile(text, Clos.WHOLE);
    for (int step = 0; step < EDITS; step++) {
      String json = tenant.edit();
      String what = "seed %d, edit %d, %s, of\n%s".formatted(seed, step, json, text);
      EditCommit commit;
      try {
        commit = commit(file, json, policy);
      } catch (NetworkException _) {
        refused++;
        continue;
      }
      // This throws if reading a part has missed a mistake.
      String edited = commit.file().text().text();
      Change whole = Compiler.compile(NetworkReader.read(what, edited), Clos.WHOLE, policy);
      Policy expected = after(policy, EndedLeases.allOf(policy).addTo(whole));
      policy = after(policy, commit.change());
      if (commit.change().replace() && Compiler.learnsOpenConnections(policy)) {
        // That depends on the tenant's past, and the owner then goes on compiling it whole.
        policy = expected;
      }
      assertThat(policy.differenceTo(expected).edits()).as(what).isEmpty();
      for (SwitchId id : policy.switches()) {
        assertKnowsWhatACopyWouldCount(policy.sliceOn(id));
      }

      var spliced = new StringBuilder(text);
      for (Splice each : commit.file().text().splicesFrom(file.text())) {
        spliced.replace(each.at(), each.at() + each.removed(), each.inserted());
      }
      assertThat(spliced.toString()).as(what).isEqualTo(edited);
      inPart += commit.change().replace() ? 0 : 1;
      text = edited;
      // As after a failover.
      file = step % 50 == 49 ? EditableFile.read("network", text) : commit.file();
      assertThat(file.text().text()).isEqualTo(text);
    }
  }

  /** A large slice takes these from the one that it was edited from. */
  private static void assertKnowsWhatACopyWouldCount(Slice slice) {
    Function<Slice, List<Object>> facts =
        each ->
            List.of(
                each.asFlows(),
                each.asFlows().byteCount(),
                each.byteCount(),
                each.wideFlowCount(),
                each.attachmentFlowCount(),
                each.hasIpv6Rules(),
                each.tracksConnections());
    assertThat(facts.apply(slice))
        .isEqualTo(facts.apply(Slice.fromBytes(ByteBuffer.wrap(slice.toBytes()))));
  }

  private static EditCommit commit(EditableFile file, String json, Policy policy) {
    return EditCommit.of(
        file,
        FileEdit.parse(json),
        UnaryOperator.identity(),
        Clos.WHOLE,
        PathLimits.lenient(Set.of(), policy),
        policy,
        true,
        () -> new TenantState(policy, file.text().text(), policy, false));
  }

  private static Policy after(Policy policy, Change change) {
    return policy.after(Validation.check(Clos.WHOLE, policy, change), policy.version().plus(1));
  }

  /** Few addresses and places, so that machines share entries and ports, and clash. */
  private static final class Drawn {
    private static final List<String> SIDES =
        List.of(
            "any",
            "a",
            "b",
            "c",
            "[a, b]",
            "\"m1*\"",
            "10.0.0.0/28",
            "10.0.0.8/30",
            "10.0.0.5",
            "10.0.0.16/31",
            "{in: any, except: a}",
            "{in: 10.0.0.0/24, except: [b, 10.0.0.4/31]}",
            "fixed",
            "listed",
            "0.0.0.0/0",
            "\"2001:db8::/125\"");
    private static final List<String> SERVICES =
        List.of(
            "",
            ", protocol: tcp, ports: 80",
            ", protocol: udp",
            ", protocol: icmp",
            ", protocol: tcp, ports: 30000-40000");

    private final Random random;
    private final int leaves;
    private final int names;
    private final int kinds;
    private final boolean hasIpv6;
    private final boolean hasPeers;
    private final Map<String, String> hosts = new HashMap<>();

    Drawn(Random random, boolean hasPeers) {
      this.hasPeers = hasPeers;
      this.random = random;
      leaves = 3 + random.nextInt(5);
      names = pick(List.of(16, 32, 64));
      kinds = 1 + random.nextInt(3);
      hasIpv6 = random.nextInt(3) == 0;
    }

    String file() {
      return "tenant: acme\n"
          + pick(
              List.of(
                  "", "subnets:\n  main: {prefix: 10.0.0.0/16, gateway: 10.0.0.1, dhcp: true}\n"))
          + "groups:\n  a: []\n  b: []\n  c: [10.0.0.24/29]\n  listed: [fixed, \"m2*\"]\n"
          + "endpoints:\n"
          + "  fixed: {switch: leaf-0, port: 40, mac: \"02:00:00:00:ff:01\", addresses: [10.0.9.1, 10.0.9.7]}\n"
          + Stream.of("0.0.0.0/0", "10.0.0.0/26", "10.0.0.16/30", "\"::/0\"")
              .filter(_ -> random.nextInt(3) == 0)
              .map(
                  prefix ->
                      "  gw%d: {switch: leaf-%d, port: %d, mac: \"02:00:00:00:ff:02\", address: %s}\n"
                          .formatted(
                              prefix.hashCode() >>> 1,
                              random.nextInt(leaves + 1),
                              1 + random.nextInt(3),
                              prefix))
              .collect(Collectors.joining())
          + "# Who may talk.\nrules:\n"
          + IntStream.rangeClosed(0, random.nextInt(6))
              .mapToObj(_ -> "  - " + rule() + "\n")
              .collect(Collectors.joining());
    }

    private String rule() {
      return "{%s: {from: %s, to: %s%s%s}}"
          .formatted(
              random.nextInt(4) == 0 ? "deny" : "allow",
              pick(SIDES),
              pick(SIDES),
              pick(SERVICES),
              pick(List.of("", "", "", ", replies: stateless", ", replies: false")));
    }

    String edit() {
      int roll = random.nextInt(100);
      if (hasPeers && roll >= 92) {
        int number = random.nextInt(4);
        String peer =
            "{switch: leaf-%d, peer: t%d, address: 10.9.%<d.0/%d, groups: [a]}"
                .formatted(random.nextInt(leaves), number, pick(List.of(24, 32)));
        return "{endpoints: {p%d: %s}}".formatted(number, random.nextInt(5) == 0 ? "null" : peer);
      } else if (roll < 2) {
        return "{rules: {r%d: %s}}"
            .formatted(random.nextInt(3), random.nextBoolean() ? rule() : "null");
      } else if (roll < 3) {
        return "{subnets: {main: %s}}"
            .formatted(pick(List.of("null", "{prefix: 10.0.0.0/16, dhcp: true}")));
      }
      var items = new HashMap<String, String>();
      do {
        int number = random.nextInt(names);
        String name = "m" + number;
        int how = random.nextInt(20);
        if (how < 3) {
          items.put(name, "null");
        } else if (how < 5 && hosts.containsKey(name)) {
          items.put(name + "-next", random.nextBoolean() ? "null" : placed(hosts.get(name)));
        } else {
          if (how < 10 || !hosts.containsKey(name)) {
            hosts.put(name, host(number));
          }
          items.put(name, placed(hosts.get(name)));
        }
      } while (random.nextInt(8) == 0);
      return items.entrySet().stream()
          .map(each -> each.getKey() + ": " + each.getValue())
          .collect(Collectors.joining(", ", "{endpoints: {", "}}"));
    }

    private String host(int number) {
      var addresses = new ArrayList<String>();
      addresses.add("10.0.0." + (random.nextInt(12) == 0 ? random.nextInt(names) : number));
      if (random.nextInt(10) == 0) {
        addresses.add("10.0.1." + number);
      }
      if (hasIpv6 && random.nextBoolean()) {
        addresses.add("\"2001:db8::%x\"".formatted(number));
      }
      return "mac: \"02:00:00:00:00:%02x\", addresses: %s, groups: %s"
          .formatted(number, addresses, pick(List.of("[a]", "[b]", "[a, c]").subList(0, kinds)));
    }

    private String placed(String host) {
      if (random.nextInt(4) == 0) {
        // The first four have one hash, and so compete for the same ports.
        String id =
            random.nextBoolean()
                ? pick(List.of("AaAa", "AaBB", "BBAa", "BBBB"))
                : "tap" + random.nextInt(names);
        return "{switch: leaf-%d, interface: %s, %s}".formatted(random.nextInt(leaves), id, host);
      }
      return "{switch: leaf-%d, port: %d, vlan: %d, %s}"
          .formatted(random.nextInt(leaves), 1 + random.nextInt(20), 1 + random.nextInt(8), host);
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
