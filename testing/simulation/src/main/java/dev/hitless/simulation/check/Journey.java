package dev.hitless.simulation.check;

import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.policy.Action;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Rule;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.reference.Intent;
import dev.hitless.simulation.reference.Packet;
import dev.hitless.simulation.scenario.Scenario;
import dev.hitless.softswitch.pipeline.Verdict;
import java.util.Optional;

/** Holds one real packet, hop by hop, to the version that its edge stamped as it entered. */
public final class Journey {
  private final Engine engine;
  private final Referee referee;
  private final TenantWatch tenant;
  private final int version;

  Journey(Engine engine, Referee referee, TenantWatch tenant, int version) {
    this.engine = engine;
    this.referee = referee;
    this.tenant = tenant;
    this.version = version;
  }

  /** Returns whether the packet went on to another switch, as it should have. */
  public boolean judge(SwitchId on, Packet packet, Verdict verdict) {
    for (Flow hit : verdict.hits()) {
      Check.TENANT_ISOLATION.require(
          Flows.tenantOf(hit) == 0 || referee.ownerOf(hit) == tenant,
          () -> this + " met another tenant's flow on " + on + ": " + hit);
    }
    if (tenant.on(on).isCorrupted() || wasKeptOutAfterReboot(on, verdict)) {
      return false;
    }
    Intent intent = tenant.history().carriedBy(version);
    Action action = intent.ruleFor(on, packet).map(Rule::action).orElse(Action.DROP);
    if (verdict.departures().isEmpty() && wasLostByUnderlay(action, packet, verdict)) {
      return false;
    } else if (action instanceof Action.Towards to) {
      return judgeCarried(on, packet, to, verdict);
    } else if (verdict.departures().isEmpty()) {
      if (action instanceof Action.Output to) {
        Check.NO_COMMITTED_FLOW_REMOVED.require(
            mayBeDropped(on, packet) || referee.mayBeClosed(on, to.port()),
            () -> "%s dropped %s, %s: %s".formatted(on, this, packet, verdict.hits()));
        engine.reach(
            tenant.on(on).isExcused()
                ? RarePath.PACKET_MET_BLANK_SWITCH
                : RarePath.STALE_PACKET_DROPPED);
      }
      return false;
    }
    Check.ONE_VERSION_PER_PACKET.require(
        action instanceof Action.Output to && leftAsIntended(on, packet, to, verdict),
        () -> "%s should %s with %s, %s: %s".formatted(on, action, this, packet, verdict.hits()));
    return action instanceof Action.Output to && !to.delivers();
  }

  private boolean wasKeptOutAfterReboot(SwitchId on, Verdict verdict) {
    return referee.mayLackGuards(on)
        && verdict.hits().stream().anyMatch(GuardEntries.DENYING_ALL.flows()::contains);
  }

  /** Where the packet is carried to from that switch, if it is. */
  public Optional<SwitchId> targetFrom(SwitchId on, Packet packet) {
    return tenant
        .history()
        .carriedBy(version)
        .ruleFor(on, packet)
        .map(rule -> rule.action() instanceof Action.Towards to ? to.target() : null);
  }

  /** On a switch between the one that sent it towards a target and that target. */
  public void judgeInTransit(SwitchId on, Verdict verdict) {
    Check.ONE_VERSION_PER_PACKET.require(
        verdict.hits().stream().allMatch(hit -> Flows.tenantOf(hit) == 0)
            && verdict.departures().size() <= 1,
        () -> "%s should only have carried %s: %s".formatted(on, this, verdict.hits()));
  }

  /**
   * In a storm no route is promised. Trials in calm weather hold the underlay to losing nothing.
   */
  private static boolean wasLostByUnderlay(Action action, Packet packet, Verdict verdict) {
    boolean neverArrived =
        packet.inPort() == Packet.NO_PORT
            && verdict.hits().stream()
                .noneMatch(hit -> hit.actions().contains(new FlowAction.Resubmit(Flows.VERSIONS)));
    return neverArrived || (action instanceof Action.Towards && verdict.lastTable() > Flows.RULES);
  }

  private boolean judgeCarried(SwitchId on, Packet packet, Action.Towards to, Verdict verdict) {
    if (verdict.departures().isEmpty()) {
      Check.NO_COMMITTED_FLOW_REMOVED.require(
          mayBeDropped(on, packet),
          () -> "%s dropped %s, %s: %s".formatted(on, this, packet, verdict.hits()));
      return false;
    }
    int dscp = to.setDscp() == Action.Output.KEEP_DSCP ? packet.dscp() : to.setDscp();
    Verdict.Departure left = verdict.departures().getFirst();
    Check.ONE_VERSION_PER_PACKET.require(
        verdict.departures().size() == 1
            && left.port() > Scenario.LINK_PORTS_ABOVE
            && Headers.of(left.frame()).get(Field.IP_DSCP) == dscp,
        () -> "%s should %s with %s, %s: %s".formatted(on, to, this, packet, verdict.hits()));
    engine.reach(RarePath.PACKET_CARRIED_BY_THE_UNDERLAY);
    return true;
  }

  private boolean mayBeDropped(SwitchId on, Packet packet) {
    return tenant.on(on).isExcused()
        || !tenant.isNeeded(version, on)
        || tenant.on(on).mayLack(version)
        || (packet.inPort() != Packet.NO_PORT && referee.mayBeClosed(on, packet.inPort()));
  }

  private boolean leftAsIntended(SwitchId on, Packet packet, Action.Output to, Verdict verdict) {
    Verdict.Departure departure = verdict.departures().getFirst();
    Bits headers = Headers.of(departure.frame());
    int dscp = to.setDscp() == Action.Output.KEEP_DSCP ? packet.dscp() : to.setDscp();
    if (verdict.departures().size() > 1
        || departure.port() != to.port()
        || headers.get(Field.IP_DSCP) != dscp) {
      return false;
    }
    if (!to.delivers()) {
      return true;
    }
    Attachment exit =
        tenant.history().carriedBy(version).attachmentAt(on, to.port(), to.vlan()).orElseThrow();
    Optional<TenantWatch> admitted = referee.admittedAt(on, exit);
    Check.TENANT_ISOLATION.require(
        admitted.isEmpty() || admitted.get() == tenant,
        () -> this + " left " + on + " by another tenant's " + exit);
    engine.reach(RarePath.PACKET_DELIVERED);
    return headers.get(Field.VLAN_VID) == (Field.VLAN_PRESENT | exit.vlan())
        && headers.get(Field.ETH_DST)
            == (exit.mac() == Attachment.NO_MAC ? Flows.NO_MAC : exit.mac());
  }

  @Override
  public String toString() {
    return "a packet of %s's version %d".formatted(tenant.history(), version);
  }
}
