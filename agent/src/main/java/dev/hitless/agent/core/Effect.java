package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.BundleSplitter;
import dev.hitless.agent.core.ports.BridgeInterface;
import dev.hitless.agent.core.ports.StoredBindings;
import dev.hitless.agent.core.tables.StaleConnections;
import dev.hitless.agent.core.tables.TableCopy;
import dev.hitless.agent.core.tables.Zones;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.ForeignFlow;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.Epoch;
import dev.hitless.wire.agent.Report;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What an {@link Agent} wants done, in order. */
public sealed interface Effect {
  /** Work for the switch or the disk. The next comes only after this one's {@link Event.Reply}. */
  sealed interface Request extends Effect {}

  /**
   * Asks for {@link Event.TablesChanged}. Answered by {@link Event.Monitoring} or {@link
   * Event.Refused}.
   */
  record Monitor() implements Request {}

  /** Answered by {@link Event.TablesCopied}, and soon, even if the predecessor hangs. */
  record AskPredecessor() implements Request {}

  /** Answered by {@link Event.FlowsRead}. */
  record ReadFlows(FlowFilter filter) implements Request {}

  /** Answered by {@link Event.RoleKnown} or {@link Event.Refused}. */
  record RequestRole(Role role, long generation) implements Request {}

  /**
   * Deletes the foreign entries, then applies the rest as one atomic bundle. Answered by {@link
   * Event.Applied} or {@link Event.Refused}.
   *
   * @param paged the tenants whose rules may be spread over {@link Pages}
   * @param staging how the bundle may be split. Some of it may then have been applied in spite of a
   *     refusal, but nothing that is {@linkplain BundleSplitter#isIrrevocable irrevocable}
   * @param newZones of the connection tracker, which are first claimed, emptied and given their
   *     limit
   * @param stale are first forgotten, and those that may recur again once packets see the bundle
   */
  record Apply(
      List<FlowMod> bundle,
      List<ForeignFlow> foreign,
      Set<Integer> paged,
      Optional<BundleSplitter> staging,
      List<Zones.Use> newZones,
      List<StaleConnections> stale)
      implements Request {
    public Apply(
        List<FlowMod> bundle,
        List<ForeignFlow> foreign,
        Set<Integer> paged,
        Optional<BundleSplitter> staging,
        List<Zones.Use> newZones) {
      this(bundle, foreign, paged, staging, newZones, List.of());
    }

    public Apply(List<FlowMod> bundle, List<ForeignFlow> foreign, Set<Integer> paged) {
      this(bundle, foreign, paged, Optional.empty(), List.of());
    }

    public Apply(List<FlowMod> bundle, List<ForeignFlow> foreign) {
      this(bundle, foreign, Set.of());
    }
  }

  /**
   * Sets {@link Layout#limit} on each table, and a limit on those zones of the connection tracker,
   * if the switch can. Answered by {@link Event.LimitsSet}.
   */
  record SetLimits(int capacity, List<Zones.Use> zones) implements Request {}

  /** Undoes {@link Event.PortsShut}. Answered by {@link Event.Applied}. */
  record OpenPorts() implements Request {}

  /**
   * Stores in the switch how the second bindings differ from the first, if at all, except where it
   * no longer has the first. Likewise gives those interfaces those pins, or takes them away with 0,
   * unless they have changed. Answered by {@link Event.InterfacesRead}.
   */
  record SyncInterfaces(
      StoredBindings before, StoredBindings after, Map<BridgeInterface, Integer> pins)
      implements Request {}

  /** Answered by {@link Event.DiskRead}, once what it reports is durable. */
  record ReadDisk() implements Request {}

  /**
   * A new master's {@link ReadDisk}. It first leaves word for the agents that still run, which may
   * never hear of their demotion: see {@link Event.DiskRead#ousted}.
   */
  record TakeOverDisk() implements Request {}

  /**
   * Answered by {@link Event.Stored} or {@link Event.Taken}. The disk keeps the highest, whoever
   * writes last.
   */
  record StoreGeneration(long generation) implements Request {}

  /** Answered by {@link Event.Stored}. The disk keeps the highest, whoever writes last. */
  record StoreEpoch(Epoch epoch, long seal) implements Request {}

  /** Answered by {@link Event.Stored}. It does nothing if the disk has another epoch by then. */
  record ReplaceEpoch(Epoch stray, Epoch next) implements Request {}

  /** Answered by {@link Event.Stored}. The disk keeps the last. */
  record StoreCluster(ClusterId cluster) implements Request {}

  /**
   * A {@link StoreCluster} that releases below that format level read as no cluster. Their agents
   * then take the switch only if a controller admits them.
   */
  record HideCluster(ClusterId cluster, int level) implements Request {}

  /**
   * Answered by {@link Event.FlowCacheRevised}, once packets see all that the tables hold now.
   * Requests and other waits go on meanwhile.
   */
  record AwaitFlowCache(long waitNumber) implements Effect {}

  /** Answers an {@link Event.SuccessorAsked}. Empty if this agent can't vouch for its tables. */
  record TellSuccessor(Optional<TableCopy> copy) implements Effect {}

  record Send(long stream, List<Report> reports) implements Effect {}

  /** Out of the switch's ports. They may be lost. */
  record SendFrames(List<PortFrame> frames) implements Effect {}

  /**
   * Has a switch that can do so watch the links of these ports, and no others, by BFD. Without
   * routes it starts no session, but an operator may have.
   *
   * @param turned the links whose sessions are to send by way of the tables from now on
   * @param direct whether all are to stop that
   * @param readdresses whether a session with an operator's addresses is turned too
   */
  record RunBfd(
      Set<Integer> links,
      boolean hasRoutes,
      Set<Integer> turned,
      boolean direct,
      boolean readdresses)
      implements Effect {}

  /** Has a switch that {@linkplain Event.LearnsEntries learns} send itself a tick each second. */
  record RunTicks() implements Effect {}

  /** Tells hitless-restart-ovs that commits are held back for the restart that it has announced. */
  record PermitRestart(long id) implements Effect {}

  /** Of those links, as their echoes would. It may be lost. */
  record RenewLeases(List<Integer> ports) implements Effect {}

  record EndStream(long stream, String why) implements Effect {}

  /** For the log: the streams end because the switch or the disk has stopped. */
  record Stalled(String why) implements Effect {}

  /** A fact for the witness log. */
  sealed interface Fact extends Effect {}

  /** The takeover is complete, for which it read that many rules from its switch. */
  record Serving(long generation, Epoch epoch, long epochSeal, int rulesRead) implements Fact {}

  /** It leaves the switch alone until a controller says that it is the right one. */
  record AwaitingAdmission() implements Fact {}

  /** A controller sends it no orders, and says why. */
  record TurnedAway(String why) implements Fact {}

  /** An answer has closed that port's link, or opened it again. */
  record LinkJudged(int port, boolean wrong) implements Fact {}

  record EpochAccepted(Epoch epoch) implements Fact {}

  /**
   * Writes of one epoch took effect. The fence let them through when the last request was made.
   *
   * @param retagged rules that stay, but had their generation bits changed
   */
  record Accepted(Epoch epoch, int writes, int added, int removed, int retagged) implements Fact {}

  record Rejected(Epoch stale, Epoch current) implements Fact {}

  /** That many flow entries were written or deleted because they had drifted. */
  record Repaired(int entries) implements Fact {}

  /** It read that many rules back while serving, other than in its slow cycle. */
  record ReadBack(int rules) implements Fact {}

  /** It sent a controller that many digests of single slices. */
  record Listed(int digests) implements Fact {}

  /** Another agent has the switch. This one does nothing more, and its streams must end. */
  record Replaced() implements Fact {}

  /**
   * The switch holds somebody else's entries, or has no flow monitor. This agent does nothing more.
   */
  record Unfit(String whatToFix) implements Effect {}
}
