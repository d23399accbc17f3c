package dev.hitless.cli.inplace;

import static java.util.Objects.requireNonNull;

import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Fabric;
import dev.hitless.checker.model.Prefix;
import dev.hitless.checker.model.Rule;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Loops;
import dev.hitless.lab.observe.Flows;
import dev.hitless.openflow.connection.SwitchClient;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.flow.FlowMod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The usual way to update a network, kept to show what the checker catches: no versions, and each
 * switch rewritten in place by one atomic bundle. Every table ends up right, and packets that cross
 * the fabric meanwhile meet some old rules and some new.
 */
public final class InPlaceUpdater implements AutoCloseable {
  private static final int PORTS = 0;
  private static final int ATTACHMENTS = 1;
  private static final int IPV4 = 0x0800;
  private static final long TENANT_ADDRESSES = 0x0200_0000_0000L;

  private final Map<String, SwitchClient> switches = new HashMap<>();
  private final Map<String, Integer> numbers = new HashMap<>();
  private final Map<Attachment, Long> macs = new HashMap<>();

  /** Takes over empty switches, at the OpenFlow endpoints that the function gives. */
  public InPlaceUpdater(Fabric fabric, UnaryOperator<String> endpoints) {
    for (String id : fabric.capacities().keySet()) {
      switches.put(id, Loops.openflow(endpoints.apply(id)));
      write(id, List.of(FlowMod.add(jump(0, FlowMatch.ANY, ATTACHMENTS))));
    }
    for (Fabric.Link link : fabric.links()) {
      for (Fabric.Port end : List.of(link.a(), link.b())) {
        FlowMatch fromLink = FlowMatch.ANY.with(Field.IN_PORT, end.number());
        write(end.switchId(), List.of(FlowMod.add(jump(1, fromLink, Flows.RULES))));
      }
    }
  }

  /** The number that stands for the tenant in its flows. */
  public int number(String tenant) {
    return numbers.computeIfAbsent(tenant, _ -> numbers.size() + 1);
  }

  /** Writes switch after switch, and runs {@code afterEach} once each has confirmed. */
  public void apply(Change change, Runnable afterEach) {
    long tenant = TENANT_ADDRESSES | number(change.tenant());
    for (Entry entry : change.put()) {
      if (entry instanceof Attachment attachment) {
        macs.put(attachment.identity(), attachment.mac());
      }
    }
    var bundles = new TreeMap<String, List<FlowMod>>();
    for (Entry entry : change.delete()) {
      bundles
          .computeIfAbsent(entry.switchId(), _ -> new ArrayList<>())
          .add(FlowMod.deleteStrict(flow(tenant, entry)));
    }
    for (Entry entry : change.put()) {
      bundles
          .computeIfAbsent(entry.switchId(), _ -> new ArrayList<>())
          .add(FlowMod.add(flow(tenant, entry)));
    }
    bundles.forEach(
        (id, bundle) -> {
          write(id, bundle);
          afterEach.run();
        });
  }

  @Override
  public void close() {
    switches.values().forEach(SwitchClient::close);
  }

  private void write(String id, List<FlowMod> bundle) {
    Waiting.result("write to " + id, requireNonNull(switches.get(id)).commit(bundle));
  }

  private static Flow jump(int priority, FlowMatch match, int table) {
    return new Flow(PORTS, priority, 0, match, List.of(new FlowAction.GotoTable(table)));
  }

  private Flow flow(long tenant, Entry entry) {
    FlowMatch ip = FlowMatch.ANY.with(Field.ETH_TYPE, IPV4);
    return switch (entry) {
      case Attachment(String _, int port, int vlan, long _, _, _) ->
          new Flow(
              ATTACHMENTS,
              1,
              0,
              ip.with(Field.IN_PORT, port).with(Field.VLAN_VID, Field.VLAN_PRESENT | vlan),
              List.of(
                  new FlowAction.PopVlan(),
                  new FlowAction.SetField(Field.ETH_DST, tenant),
                  new FlowAction.GotoTable(Flows.RULES)));
      case Rule rule ->
          new Flow(
              Flows.RULES,
              rule.priority(),
              0,
              match(ip.with(Field.ETH_DST, tenant), rule),
              actions(rule));
    };
  }

  private static FlowMatch match(FlowMatch ofTenant, Rule rule) {
    FlowMatch match = with(ofTenant, Field.IPV4_SRC, rule.match().ipSrc());
    match = with(match, Field.IPV4_DST, rule.match().ipDst());
    match = with(match, Field.IN_PORT, rule.match().inPort());
    match = with(match, Field.IP_PROTO, rule.match().ipProto());
    match = with(match, Field.SRC_PORT, rule.match().srcPort());
    match = with(match, Field.DST_PORT, rule.match().dstPort());
    return with(match, Field.IP_DSCP, rule.match().dscp());
  }

  private static FlowMatch with(FlowMatch match, Field field, int valueOrAbsent) {
    return valueOrAbsent < 0 ? match : match.with(field, valueOrAbsent);
  }

  private static FlowMatch with(FlowMatch match, Field field, Prefix prefix) {
    long mask = Integer.toUnsignedLong(-1 << (32 - prefix.length()));
    return prefix.length() == 0
        ? match
        : match.with(field, Integer.toUnsignedLong(prefix.address()), mask);
  }

  private List<FlowAction> actions(Rule rule) {
    var actions = new ArrayList<FlowAction>();
    if (rule.action().setDscp() >= 0) {
      actions.add(new FlowAction.SetField(Field.IP_DSCP, rule.action().setDscp()));
    }
    if (rule.action().delivers()) {
      var exit = new Attachment(rule.switchId(), rule.action().output(), rule.action().vlan());
      actions.add(new FlowAction.SetField(Field.ETH_DST, macs.getOrDefault(exit, exit.mac())));
      actions.add(new FlowAction.PushVlan());
      actions.add(
          new FlowAction.SetField(Field.VLAN_VID, Field.VLAN_PRESENT | rule.action().vlan()));
    }
    if (!rule.action().drops()) {
      actions.add(new FlowAction.Output(rule.action().output()));
    }
    return actions;
  }
}
