package dev.hitless.controller.core.restore;

import dev.hitless.controller.core.cluster.LedgerReplica;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.CoreSettings;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.controller.core.switches.AgentSessions;
import dev.hitless.controller.core.switches.LinkDrains;
import dev.hitless.controller.core.switches.PacketDrain;
import dev.hitless.controller.core.switches.SurveyScheduler;
import dev.hitless.controller.core.underlay.LostRoutes;
import dev.hitless.controller.core.underlay.Underlay;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Footprint;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.wire.agent.Declined;
import dev.hitless.wire.agent.Echo;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Write;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.RestoreRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One controller's attempt at a restore: a versioned update from rows that only the switches know
 * to the ledger's policies. It keeps nothing that a successor needs, who lists the switches afresh
 * and finds the tenants that are part of the way back among those that differ.
 *
 * <p>Tenants go in groups, and a step begins when all orders of the one before are answered. While
 * there is room, all groups are flipped before any is collected, and share one wait for old
 * packets.
 */
final class RestoreAttempt {
  private static final int MAX_GROUP = 1_000;
  private static final int MAX_UNANSWERED_WRITES = 2_000;
  private static final int MAX_UNANSWERED_LISTINGS = 16;
  private static final long RETRY_MS = 100;

  /** Links that keep changing must not hold the restore up for good. */
  private static final long MAX_WAIT_FOR_ROUTES_MS = 15_000;

  /** What was done last. */
  private enum Step {
    /** Fence every trusted switch, and close its links to the others. */
    SURVEY,
    /** Take the old rules off the spines that are shut out for them. */
    EMPTY,
    /** Record that those are trusted. The next survey opens their links. */
    TRUST,
    LIST,
    /** Record the group's policies under the version that the ledger skipped to. */
    RENEW,
    /** Write that version beside the rows that packets are using. */
    PREPARE,
    FLIP,
    /** Follow the packets of those rows over the links. */
    DRAIN,
    /** Hear from the switches, since one that is paused for longer may still hold some. */
    ECHO,
    COLLECT,
    /** Record that the group is back. */
    CONFIRM,
    /** Remove what stands in the way of tenants that can't be prepared beside it. */
    WITHDRAW,
    /** Remove an underlay that only the lost history had. */
    CLEAR_ROUTES,
    FINISH
  }

  private final LedgerReplica replica;
  private final Underlay underlay;
  private final ShutOutSpines spines;
  private final Outbox out;
  private final CoreSettings coreSettings;
  private final PendingOrders orders;
  private final DivergedTenants divergedTenants;
  private final LostHolders lostHolders = new LostHolders();
  private final Deque<TenantNumber> waiting = new ArrayDeque<>();
  private final SortedSet<TenantNumber> group = new TreeSet<>();
  private final Deque<TenantNumber> flipped = new ArrayDeque<>();
  private final SortedSet<SwitchId> withLostRoutes = new TreeSet<>();
  private final LinkDrains drains;
  private @Nullable PacketDrain drain;
  // Since the last time that no tenant was waiting.
  private final SortedSet<TenantNumber> declined = new TreeSet<>();
  private final SortedSet<SwitchId> declining = new TreeSet<>();
  private boolean anyReturned;
  private boolean anyUnanswered;
  private Step step = Step.SURVEY;
  private OptionalLong stepEndedMs = OptionalLong.empty();
  private LedgerReplica.@Nullable Proposal proposal;

  RestoreAttempt(
      LedgerReplica replica,
      AgentSessions sessions,
      Underlay underlay,
      Outbox out,
      CoreSettings coreSettings) {
    this.underlay = underlay;
    this.replica = replica;
    this.out = out;
    this.coreSettings = coreSettings;
    orders = new PendingOrders(sessions);
    spines = new ShutOutSpines(replica, sessions, orders);
    drains = sessions.restoreDrains();
    divergedTenants = new DivergedTenants(replica.ledger());
    survey();
  }

  void flush() {
    spines.giveUpSilent();
    if (orders.areAllAnswered() && proposal == null) {
      stepEndedMs = OptionalLong.of(stepEndedMs.orElse(out.nowMs()));
      if (out.nowMs() >= stepEndedMs.getAsLong() + pauseAfterStepMs()) {
        stepEndedMs = OptionalLong.empty();
        step = takeNextStep();
      }
    }
    orders.flush(step == Step.LIST ? MAX_UNANSWERED_LISTINGS : MAX_UNANSWERED_WRITES);
  }

  void abandon() {
    underlay.serveRestore(false);
    endDrain();
    if (proposal != null) {
      proposal.abandon();
    }
  }

  /** Packets of a version that no edge stamps any more get the grace period to arrive (rule 5). */
  private long pauseAfterStepMs() {
    return switch (step) {
      case LIST -> Math.max(coreSettings.graceMs(), awaitsRoutes() ? MAX_WAIT_FOR_ROUTES_MS : 0);
      case DRAIN ->
          drain != null && drain.isOver()
              ? Math.ceilDiv(coreSettings.graceMs(), 2)
              : Math.max(coreSettings.graceMs(), PacketDrain.WITHOUT_EVIDENCE_MS);
      case ECHO -> Math.ceilDiv(coreSettings.graceMs(), 2);
      case SURVEY, WITHDRAW -> RETRY_MS;
      case EMPTY, TRUST, RENEW, PREPARE, FLIP, COLLECT, CONFIRM, CLEAR_ROUTES, FINISH -> 0;
    };
  }

  private boolean awaitsRoutes() {
    return !replica.ledger().fabric().labels().isEmpty() && !underlay.isSettled();
  }

  private Step takeNextStep() {
    return switch (step) {
      case SURVEY -> anyUnanswered ? survey() : spines.beginEmptying() ? Step.EMPTY : list();
      case EMPTY -> trust();
      case TRUST -> survey();
      case LIST -> anyUnanswered ? survey() : begin();
      case RENEW -> write(Step.PREPARE);
      case PREPARE -> write(Step.FLIP);
      case FLIP -> {
        flipped.addAll(group);
        // One that was declined may need the room that the others' old rows take.
        yield waiting.isEmpty() || group.size() < MAX_GROUP ? drain() : nextGroup();
      }
      case DRAIN -> echo();
      case ECHO -> collectGroup();
      case COLLECT -> confirm();
      case CONFIRM -> flipped.isEmpty() ? nextGroup() : collectGroup();
      case WITHDRAW, CLEAR_ROUTES, FINISH -> nextGroup();
    };
  }

  private Step survey() {
    anyUnanswered = false;
    for (SwitchId id : trustedSwitches()) {
      orders.add(
          id,
          () -> Order.newBuilder().setSurvey(SurveyScheduler.orderFor(replica.ledger(), id)),
          report -> {
            anyUnanswered |= !report.hasSurveyed();
            if (LostRoutes.show(
                report.getSurveyed().getRoutesDigest(), replica.ledger().fabric())) {
              withLostRoutes.add(id);
            }
          });
    }
    return Step.SURVEY;
  }

  private Step trust() {
    spines
        .admission()
        .ifPresent(record -> proposal = replica.propose(record, _ -> proposal = null));
    return Step.TRUST;
  }

  private Step list() {
    underlay.serveRestore(true);
    for (SwitchId id : trustedSwitches()) {
      orders.add(
          id,
          () -> DivergedTenants.listing(replica.ledger(), id),
          report -> {
            anyUnanswered |= !report.hasSliceList();
            divergedTenants.add(id, report.getSliceList());
          });
    }
    return Step.LIST;
  }

  private List<SwitchId> trustedSwitches() {
    return replica.ledger().fabric().switches().stream()
        .map(Fabric.Switch::id)
        .filter(id -> !replica.ledger().distrusts(id))
        .toList();
  }

  /** Tenants that only the lost history had go first, which frees their room and attachments. */
  private Step begin() {
    for (TenantNumber number : divergedTenants.tenants()) {
      if (replica.ledger().tenant(number).isEmpty()) {
        divergedTenants.switchesToWrite(number).forEach(id -> remove(number, id));
      } else {
        waiting.add(number);
      }
    }
    return Step.WITHDRAW;
  }

  private Step nextGroup() {
    if (waiting.isEmpty() && !declined.isEmpty()) {
      return tryDeclinedAgain();
    } else if (waiting.isEmpty() && !withLostRoutes.isEmpty()) {
      withLostRoutes.forEach(id -> orders.add(id, LostRoutes::clearing, _ -> {}));
      withLostRoutes.clear();
      return Step.CLEAR_ROUTES;
    } else if (waiting.isEmpty()) {
      propose(RestoreRecord.newBuilder().setFinished(true));
      return Step.FINISH;
    }
    takeGroupFrom(waiting);
    propose(RestoreRecord.newBuilder().addAllRenewed(numbersOfGroup()));
    return Step.RENEW;
  }

  private Step collectGroup() {
    takeGroupFrom(flipped);
    return write(Step.COLLECT);
  }

  private void takeGroupFrom(Deque<TenantNumber> tenants) {
    group.clear();
    while (group.size() < MAX_GROUP && !tenants.isEmpty()) {
      group.add(tenants.remove());
    }
  }

  /**
   * Tenants that have returned may have made way. If none has, the rest stand in each other's way
   * or have no room for both versions, and lose their packets on the switches that declined.
   */
  private Step tryDeclinedAgain() {
    for (TenantNumber number : declined) {
      for (SwitchId id : divergedTenants.switchesToWrite(number)) {
        if (!anyReturned && declining.contains(id)) {
          out.count(CoreCounters.Name.SLICES_WITHDRAWN);
          remove(number, id);
        }
      }
    }
    waiting.addAll(declined);
    declined.clear();
    declining.clear();
    anyReturned = false;
    return Step.WITHDRAW;
  }

  /** A removal that fails is left to repair. It can cost packets, but not mix them. */
  private void remove(TenantNumber number, SwitchId id) {
    orders.add(
        id,
        () -> Order.newBuilder().setWrite(Write.newBuilder().setTenant(number.value())),
        _ -> {});
  }

  /**
   * Rules 1 and 5: a tenant whose write any switch declines leaves the group, and goes no further.
   */
  private Step write(Step next) {
    for (TenantNumber number : group) {
      divergedTenants.switchesToWrite(number).forEach(id -> write(next, number, id, false));
    }
    return next;
  }

  private void write(Step next, TenantNumber number, SwitchId id, boolean whole) {
    orders.add(
        id,
        () -> Order.newBuilder().setWrite(describe(next, number, id, whole)),
        report -> {
          lostHolders.hear(number, report.getWritten());
          if (!whole && report.getDeclined().getCause() == Declined.Cause.MISMATCH) {
            write(next, number, id, true);
          } else if (!report.hasWritten()) {
            group.remove(number);
            declined.add(number);
            declining.add(id);
          }
        });
  }

  private Write.Builder describe(Step next, TenantNumber number, SwitchId id, boolean whole) {
    Tenant tenant = replica.ledger().tenant(number).orElseThrow();
    LiveSlice slice = tenant.sliceOn(id);
    Write.Builder write =
        SliceWrites.describe(
            number, slice, whole ? List.of() : slice.generations(), replica.ledger().digestKey(id));
    write.addAllMissedTenures(tenant.missedTenuresOn(id));
    if (next == Step.FLIP) {
      write.addAllTaken(lostHolders.of(tenant));
    }
    if (next != Step.COLLECT) {
      write.addAllKeptStamps(divergedTenants.stampsToKeep(number));
    }
    return next == Step.PREPARE ? write.clearStamp().setKeepStamp(true) : write;
  }

  private Step drain() {
    Fabric fabric = replica.ledger().fabric();
    SortedSet<SwitchId> switches = switchesOfFlipped();
    // The underlay may be carrying their packets anywhere, even if only the lost history has one.
    if (!switches.isEmpty()) {
      fabric.switches().forEach(each -> switches.add(each.id()));
    }
    Footprint packets = Footprint.among(switches, fabric);
    drain = drains.begin(packets, out.nowMs(), replica.ledger()::distrusts, () -> {});
    return Step.DRAIN;
  }

  private void endDrain() {
    if (drain != null) {
      drain.cancel();
    }
  }

  private SortedSet<SwitchId> switchesOfFlipped() {
    var switches = new TreeSet<SwitchId>();
    flipped.forEach(number -> switches.addAll(divergedTenants.switchesToWrite(number)));
    return switches;
  }

  private Step echo() {
    endDrain();
    for (SwitchId id : switchesOfFlipped()) {
      orders.add(id, () -> Order.newBuilder().setEcho(Echo.getDefaultInstance()), _ -> {});
    }
    return Step.ECHO;
  }

  private Step confirm() {
    anyReturned |= !group.isEmpty();
    out.count(CoreCounters.Name.TENANTS_RESTORED, group.size());
    propose(RestoreRecord.newBuilder().addAllReturned(numbersOfGroup()));
    return Step.CONFIRM;
  }

  private List<Integer> numbersOfGroup() {
    return group.stream().map(TenantNumber::value).toList();
  }

  /**
   * If the record is stale, this attempt has been replaced, and is dropped before its next step.
   */
  private void propose(RestoreRecord.Builder record) {
    record.setEpoch(replica.ledger().ownership().epoch().value());
    proposal = replica.propose(LedgerRecord.newBuilder().setRestore(record), _ -> proposal = null);
  }
}
