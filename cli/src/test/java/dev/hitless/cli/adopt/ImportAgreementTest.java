package dev.hitless.cli.adopt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.adopt.Finding;
import dev.hitless.network.adopt.FlowDump;
import dev.hitless.network.adopt.ImportedTenant;
import dev.hitless.network.adopt.OldFabric;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Validation;
import dev.hitless.policy.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random pipelines are dumped by Open vSwitch and imported. Both then judge the same packets. */
class ImportAgreementTest {
  private static final SwitchId ID = new SwitchId("s");
  private static final Fabric FABRIC = new Fabric.Builder().add(ID, 100_000, false).build();
  private static final List<String> PREFIXES =
      List.of("10.0.0.1", "10.0.0.2", "10.0.0.0/24", "0.0.0.0/0");
  private static final List<List<String>> ADDRESSES =
      List.of(
          List.of("10.0.0.1"),
          List.of("10.0.0.2"),
          List.of("10.0.0.3", "10.0.0.200"),
          List.of("10.1.0.1", "192.0.2.1"));
  private static final Pattern OUTPUT = Pattern.compile("(?m)^ +output:(\\d)");

  @Test
  void importedRulesGiveTheVerdictsOfOpenVswitch(@TempDir Path folder) throws IOException {
    var attached = new Change.Builder();
    for (int port = 1; port <= PREFIXES.size(); port++) {
      attached.put(
          ID, new Attachment(port, 10, port, Addressing.of(Prefix.parse(PREFIXES.get(port - 1)))));
    }
    var verdicts = new HashSet<Integer>();
    try (var ovs = PrivateOvs.start(folder)) {
      ovs.addPorts(List.of(1, 2, 3, 4), Map.of());
      for (int seed = 0; seed < Integer.getInteger("import.seeds", 15); seed++) {
        var random = new Random(seed);
        String dump = dumpOf(folder, pipeline(random));
        ImportedTenant imported =
            ImportedTenant.of(
                new OldFabric(FABRIC, _ -> FlowDump.read("s", dump)),
                Policy.NONE.after(attached.build(true), new Version(1)));
        assertThat(imported.findings())
            .as(dump)
            .allMatch(
                each ->
                    each.kind() == Finding.Kind.UNCARRIED || each.kind() == Finding.Kind.FRAGMENTS);
        Policy policy =
            Policy.NONE.after(
                Validation.check(FABRIC, Policy.NONE, imported.policy()), new Version(1));
        for (int packet = 0; packet < 30; packet++) {
          verdicts.add(agreedVerdict(ovs, policy, random, dump));
        }
      }
    }
    assertThat(verdicts).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
  }

  /** The port by which a random packet leaves, or 0. */
  private static int agreedVerdict(PrivateOvs ovs, Policy policy, Random random, String dump)
      throws IOException {
    int from = random.nextInt(4);
    String source = any(random, ADDRESSES.get(from));
    String target = any(random, ADDRESSES.get((from + 1 + random.nextInt(3)) % 4));
    String protocol = any(random, List.of("tcp", "udp"));
    List<Integer> ports = List.of(22, 80, 1000, 40_000);
    var packet =
        new Packet(
            Prefix.parse(source),
            Prefix.parse(target),
            protocol.equals("tcp") ? Match.TCP : Match.UDP,
            any(random, ports),
            any(random, ports),
            random.nextInt(3),
            Packet.Part.WHOLE,
            protocol.equals("tcp") && random.nextBoolean());
    String trace =
        ovs.appctl(
            "ofproto/trace",
            PrivateOvs.BRIDGE,
            "%1$s,in_port=%2$d,dl_vlan=10,nw_ttl=64,nw_src=%3$s,nw_dst=%4$s,%1$s_src=%5$d,%1$s_dst=%6$d,ip_dscp=%7$d%8$s"
                .formatted(
                    protocol,
                    from + 1,
                    source,
                    target,
                    packet.srcPort(),
                    packet.dstPort(),
                    packet.dscp(),
                    packet.syn() ? ",tcp_flags=2" : ""));
    int theirs =
        OUTPUT.matcher(trace).results().mapToInt(found -> Integer.parseInt(found.group(1))).sum();
    PacketPath path = PacketPath.of(FABRIC, policy, new Port(ID, from + 1), 10, packet);
    int ours =
        path.stops().getLast().rule().map(Rule::action).orElse(Action.DROP)
                instanceof Action.Output to
            ? to.port()
            : 0;
    assertThat(ours).as("%s%n%s%n%s", path, trace, dump).isEqualTo(theirs);
    return ours;
  }

  private static String pipeline(Random random) {
    var flows = new StringJoiner("\n");
    for (int table = 0; table < 3; table++) {
      String next = any(random, List.of("resubmit(,%d)", "goto_table:%d")).formatted(table + 1);
      flows.add("table=%d,priority=0,actions=%s".formatted(table, next));
      for (int priority = 1; priority <= 5; priority++) {
        flows.add(
            "table=%d,priority=%d,%s%s%s,actions=%s"
                .formatted(
                    table,
                    priority,
                    any(
                        random,
                        List.of(
                            "ip",
                            "tcp",
                            "udp",
                            "tcp,tp_dst=22",
                            "udp,tp_src=80",
                            "tcp,tp_dst=0/0xfc00",
                            "tcp,tcp_flags=+syn-ack")),
                    any(
                        random,
                        List.of(
                            "",
                            "",
                            ",nw_src=10.0.0.0/25",
                            ",nw_dst=10.0.0.2/31",
                            ",nw_dst=10.0.0.0/8",
                            ",in_port=4")),
                    any(random, List.of("", "", ",reg3=1", ",ip_dscp=1", ",dl_vlan=11")),
                    any(
                        random,
                        List.of(
                            "drop",
                            next,
                            "set_field:1->reg3," + next,
                            "set_field:1->ip_dscp," + next,
                            "load:11->vlan_tci[0..11]," + next))));
      }
    }
    for (int port = 1; port <= PREFIXES.size(); port++) {
      flows.add(
          "table=3,priority=%d,ip,nw_dst=%s,actions=load:10->vlan_tci[0..11],output:%d"
              .formatted(9 - port, PREFIXES.get(port - 1), port));
    }
    return flows.toString();
  }

  private static String dumpOf(Path folder, String flows) throws IOException {
    Files.writeString(folder.resolve("flows"), flows);
    String script =
        "o='ovs-ofctl -O OpenFlow14'; $o replace-flows unix:$1/br0.mgmt $1/flows; $o dump-flows unix:$1/br0.mgmt";
    Process shell =
        new ProcessBuilder("sh", "-ec", script, "sh", folder.toString())
            .redirectErrorStream(true)
            .start();
    String dump = shell.inputReader().readAllAsString();
    assertThat(shell.onExit().join().exitValue()).as(dump).isZero();
    return dump;
  }

  private static <T> T any(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
