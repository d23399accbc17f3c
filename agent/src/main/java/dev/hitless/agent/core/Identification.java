package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.IdentityEntry;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.agent.core.tables.PartitionDump;
import dev.hitless.agent.core.tables.TablePartition;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.TurnAway;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that the switch is this agent's own, before the agent takes it from anybody.
 *
 * <p>It is, if its identity entry names this switch and the cluster that the agent's disk names, or
 * if the agent has served this very datapath on its last connection. So an upgrade or a restart
 * waits for no controller. In any other case the agent claims the switch, and only reads it until a
 * controller admits it.
 */
final class Identification {
  /** What an agent has served on an earlier connection. */
  record Served(DatapathId datapath, SwitchIdentity identity) {}

  private record Asked(OrderQueue orderQueue, Order order) {}

  private final SwitchId id;
  private final Outbox outbox;
  private final Streams streams;
  private final Set<OrderQueue> claimedOn = new HashSet<>();
  private @Nullable Served served;
  private DatapathId datapath = DatapathId.NONE;
  private long connectionId;
  private Optional<SwitchIdentity> found = Optional.empty();
  private Optional<SwitchIdentity> admitted = Optional.empty();
  private ClusterId onDisk = ClusterId.NONE;
  private @Nullable Runnable waiting;
  private boolean lookDue;
  private boolean isReplaced;
  private Optional<Mark> removal = Optional.empty();
  private Effect.@Nullable HideCluster hidden;
  private String lastComplaint = "";

  Identification(SwitchId id, Outbox outbox, Streams streams, @Nullable Served served) {
    this.id = id;
    this.outbox = outbox;
    this.streams = streams;
    this.served = served;
  }

  void begin(DatapathId connectedTo, long random) {
    datapath = connectedTo;
    connectionId = random;
  }

  DatapathId datapath() {
    return datapath;
  }

  @Nullable Served served() {
    return served;
  }

  /** Whether the agent has served this very datapath before. */
  boolean isFamiliar() {
    return served != null && served.datapath().equals(datapath);
  }

  /** Takes note of the fixtures, as they were just read. */
  void see(List<Flow> fixtures) {
    Optional<SwitchIdentity> now = IdentityEntry.among(fixtures);
    if (!now.equals(found)) {
      found = now;
      claimedOn.clear();
    }
  }

  /** Whether the agent may become master. If not, it claims the switch, and later asks again. */
  boolean permits(ClusterId clusterOnDisk, Runnable askAgain) {
    onDisk = clusterOnDisk;
    if (proven().isEmpty()) {
      waiting = askAgain;
      outbox.emit(new Effect.AwaitingAdmission());
    }
    return waiting == null;
  }

  private Optional<SwitchIdentity> proven() {
    if (found.filter(entry -> !entry.names(id)).isPresent()) {
      return Optional.empty();
    }
    if (served != null && isFamiliar() && isBlankOrOf(served.identity().cluster())) {
      return Optional.of(served.identity());
    }
    Optional<SwitchIdentity> leave = admitted.filter(given -> isBlankOrOf(given.cluster()));
    return found.isEmpty()
        ? leave.filter(given -> given.instance() == SwitchIdentity.instanceFrom(connectionId))
        : found.filter(entry -> leave.isPresent() || entry.cluster().equals(onDisk));
  }

  private boolean isBlankOrOf(ClusterId cluster) {
    return found.map(entry -> entry.cluster().equals(cluster)).orElse(true);
  }

  /** Another agent has served meanwhile, and the controllers may know the switch by its entry. */
  void keepFoundInstance() {
    if (isFamiliar()) {
      found
          .filter(entry -> entry.cluster().equals(identity().cluster()))
          .ifPresent(entry -> served = new Served(datapath, entry));
    }
  }

  /** Tells the controllers that the switch is not down when its present agent's streams end. */
  void announce() {
    if (found.isPresent()) {
      report(List.of());
    }
  }

  /** Called on becoming master, before the tables are read again. */
  void write(Runnable then) {
    adopt(proven().orElseThrow(), then);
  }

  /** An operator has given the switch to that cluster. */
  void join(ClusterId cluster, Runnable then) {
    adopt(new SwitchIdentity(cluster, identity().nameHash(), identity().instance()), then);
  }

  /** If the switch refuses the entry, it is mended later like any fixture. */
  private void adopt(SwitchIdentity identity, Runnable then) {
    served = new Served(datapath, identity);
    if (!identity.cluster().equals(onDisk)) {
      onDisk = identity.cluster();
      outbox.ask(new Effect.StoreCluster(onDisk), Event.Stored.class, _ -> adopt(identity, then));
    } else if (isInTables()) {
      then.run();
    } else {
      found = Optional.of(identity);
      var add = new Effect.Apply(List.of(FlowMod.add(IdentityEntry.of(identity))), List.of());
      outbox.apply(add, then, _ -> then.run());
    }
  }

  /** Whether an agent that the controllers would turn away might first oust this one. */
  boolean isOpenToOlderAgents(int level) {
    return !new Effect.HideCluster(onDisk, level).equals(hidden);
  }

  void shutOutOlderAgents(int level) {
    var hiding = new Effect.HideCluster(onDisk, level);
    outbox.ask(hiding, Event.Stored.class, _ -> hidden = hiding);
  }

  /** As they were last read or written. */
  boolean isInTables() {
    return found.equals(Optional.of(identity()));
  }

  private SwitchIdentity identity() {
    return Objects.requireNonNull(served).identity();
  }

  /** Those fixtures, with the identity entry as it should be. */
  List<Flow> addTo(List<Flow> fixtures) {
    var all = new ArrayList<>(fixtures);
    all.removeIf(IdentityEntry::isAt);
    all.add(IdentityEntry.of(identity()));
    return all;
  }

  /** For a hello. */
  Claim claim() {
    return claimOf(Optional.of(identity()));
  }

  private Claim claimOf(Optional<SwitchIdentity> entry) {
    var blank = new SwitchIdentity(ClusterId.NONE, 0, SwitchIdentity.instanceFrom(connectionId));
    SwitchIdentity said = entry.orElse(blank);
    return Claim.newBuilder()
        .setSwitch(id.value())
        .setDatapathId(datapath.value())
        .setClusterId(said.cluster().value())
        .setNameHash(said.nameHash())
        .setInstance(said.instance())
        .setConnectionId(connectionId)
        .setLevel(FormatLevel.SUPPORTED)
        .build();
  }

  /** Takes out the controllers' verdicts on this agent, and returns the other orders. */
  List<Order> hear(List<Order> orders) {
    var others = new ArrayList<Order>(orders.size());
    for (Order order : orders) {
      if (order.hasAdmit()) {
        var cluster = new ClusterId(order.getAdmit().getClusterId());
        long instance = order.getAdmit().getInstance();
        // A late one, for an entry that is gone, must not displace one that still holds.
        if (waiting != null && instance == claimOf(found).getInstance()) {
          admitted = Optional.of(new SwitchIdentity(cluster, SwitchIdentity.hashOf(id), instance));
          lookAgain();
        }
      } else if (order.hasTurnAway()) {
        TurnAway.Reason why = order.getTurnAway().getReason();
        isReplaced = why == TurnAway.Reason.WRONG_DATAPATH || why == TurnAway.Reason.NOT_IN_FABRIC;
        if (order.getTurnAway().hasEmptyAsOf()) {
          removal = Optional.of(order.getTurnAway().getEmptyAsOf());
        }
        complain(order.getTurnAway().getMessage());
        lookAgain();
      } else {
        isReplaced &= !order.hasSurvey();
        others.add(order);
      }
    }
    return others;
  }

  /** Whether a controller has last said that other hardware has this switch's place, or none. */
  boolean isReplaced() {
    return isReplaced;
  }

  /** The record as of which a controller has just said that the switch is to be emptied. */
  Optional<Mark> takeRemoval() {
    Optional<Mark> said = removal;
    removal = Optional.empty();
    return said;
  }

  private void complain(String why) {
    if (!why.equals(lastComplaint)) {
      outbox.emit(new Effect.TurnedAway(why));
      lastComplaint = why;
    }
  }

  void lookAgain() {
    lookDue = true;
  }

  /**
   * While it waits, it reads the identity entry before each claim, each answer to an echo, and the
   * takeover. So it never acts on blank tables that another agent has taken meanwhile.
   */
  void takeTurn() {
    Runnable then = waiting;
    claimedOn.removeIf(OrderQueue::isEnded);
    if (then == null || (!lookDue && streams.where(this::needsAttention).isEmpty())) {
      return;
    }
    lookDue = false;
    var asked = new ArrayList<Asked>();
    for (OrderQueue orderQueue : streams.where(_ -> true)) {
      while (!orderQueue.isEmpty() && orderQueue.peek().hasEcho()) {
        asked.add(new Asked(orderQueue, orderQueue.take()));
      }
    }
    Optional<SwitchIdentity> admittedBefore = admitted;
    outbox.read(
        TablePartition.FIXTURES,
        dump -> {
          see(PartitionDump.of(TablePartition.FIXTURES, dump, new InstalledTables()).unowned());
          if (admitted.equals(admittedBefore) && proven().isPresent()) {
            waiting = null;
            asked.reversed().forEach(each -> each.orderQueue().putBack(each.order()));
            then.run();
          } else {
            report(asked);
          }
        });
  }

  private boolean needsAttention(OrderQueue orderQueue) {
    return !claimedOn.contains(orderQueue)
        || (!orderQueue.isEmpty() && orderQueue.peek().hasEcho());
  }

  private void report(List<Asked> asked) {
    var claim = Report.newBuilder().setClaim(claimOf(found)).build();
    streams.where(claimedOn::add).forEach(orderQueue -> send(orderQueue, claim));
    for (Asked each : asked) {
      send(
          each.orderQueue(),
          ReportBuilder.echoed(Epoch.NONE, Mark.getDefaultInstance(), 0, 0, true)
              .setId(each.order().getId())
              .build());
    }
  }

  private void send(OrderQueue orderQueue, Report report) {
    if (!orderQueue.isEnded()) {
      outbox.emit(new Effect.Send(orderQueue.stream(), List.of(report)));
    }
  }
}
