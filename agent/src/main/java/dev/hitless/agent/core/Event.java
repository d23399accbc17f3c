package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.FragmentBan;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.agent.core.ports.BridgeInterface;
import dev.hitless.agent.core.ports.StoredBindings;
import dev.hitless.agent.core.tables.TableCopy;
import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.BridgeFlaw;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Order;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What an {@link Agent} is told. */
public sealed interface Event {
  /**
   * Supersedes any earlier stream to the controller of that name, by whatever path. The agent says
   * hello when it is ready.
   */
  record StreamOpened(long stream, String controller) implements Event {}

  record StreamEnded(long stream) implements Event {}

  record Received(long stream, List<Order> orders) implements Event {}

  /** A controller has told of a guard with that revision, which only a survey can bring. */
  record GuardAdded(long revision) implements Event {}

  /** Time to read the next of the {@link Part#COUNT} parts of the tables. */
  record RereadDue() implements Event {}

  /**
   * Comes every {@link #PERIOD_MS}, and never in a burst. The switch is asked something each time.
   *
   * @param switchWasHeard whether it has sent anything since the last time
   */
  record Checked(boolean switchWasHeard) implements Event {
    public static final long PERIOD_MS = 800;
  }

  /** The agent has stood still for seconds. Comes before the first {@link Checked} since. */
  record Woke() implements Event {}

  /** Somebody else wrote. Comes before the {@link Reply} to anything that the switch did later. */
  record TablesChanged(List<FlowUpdate> updates) implements Event {}

  /**
   * The switch's interfaces, or the bindings of ports to them, may have changed. If it names its
   * interfaces at all, this also comes before {@link Agent#start}.
   */
  record InterfacesChanged() implements Event {}

  /** The bridge's settings now have these flaws, or none any more. */
  record BridgeJudged(List<BridgeFlaw> flaws) implements Event {}

  /** The tracker takes no more connections of these tenants. It replaces the one before. */
  record TrackersFull(Set<TenantNumber> tenants) implements Event {}

  /** Other bridges of the same tracker have these zones, which the agent has asked for. */
  record ZonesTaken(Set<Integer> zones) implements Event {}

  /**
   * What the switch's connection tracker is like.
   *
   * @param ignoresSctpPorts whether it knows an association of SCTP by its addresses alone
   */
  record HasTracker(boolean hasMarks, boolean ignoresSctpPorts, boolean isInKernel)
      implements Event {
    /** Whether it is Open vSwitch's own. The built-in switch's knows SCTP's ports. */
    boolean isInUserSpace() {
      return ignoresSctpPorts && !isInKernel;
    }
  }

  /** The tracker must get none of these IP fragments, and may get all others. */
  record FragmentsBanned(Set<FragmentBan> bans) implements Event {}

  /** The switch can match IPv6, and takes these entries for it. */
  record CarriesIpv6(Ipv6Fixtures fixtures) implements Event {}

  /** Some ports take no packets, because an agent has shut them for a restart of the switch. */
  record PortsShut() implements Event {}

  /**
   * The switch has packet-out and packet-in. If so, this comes before {@link Agent#start}.
   *
   * @param secret random, and known to nobody else
   */
  record PassesFrames(long secret) implements Event {}

  /**
   * The switch's flows can be saved and put back, and others can change what a miss does. If so,
   * this comes before {@link Agent#start}.
   */
  record NeedsGuards() implements Event {}

  /**
   * The switch is being restarted, and its cache has forwarded throughout. If so, this comes before
   * {@link Agent#start}.
   */
  record KeptForwarding() implements Event {}

  /** The switch is about to be restarted while its cache forwards, or that has ended. */
  record RestartAnnounced(Cabling.Restart kind, long id) implements Event {
    public static final RestartAnnounced NONE = new RestartAnnounced(Cabling.Restart.NO_RESTART, 0);
  }

  /**
   * Whether the switch's note of its last agent still names another, because it could not be
   * written. If so, this comes before the reply to {@link Effect.TakeOverDisk}.
   */
  record NoteOwed(boolean isOwed) implements Event {}

  /** Until its restart has ended, Open vSwitch hands no frame to its agent. */
  record FramesWithheld(boolean withheld) implements Event {}

  /** Packets can make the switch add entries that expire. This comes before {@link Agent#start}. */
  record LearnsEntries() implements Event {}

  /** Packets see a bundle only some time after it. If so, this comes before {@link Agent#start}. */
  record CachesFlows() implements Event {}

  /**
   * Ends an {@link Effect.AwaitFlowCache}.
   *
   * @param keysHoldStamps whether each cached flow serves only one stamp
   */
  record FlowCacheRevised(long waitNumber, boolean keysHoldStamps) implements Event {}

  /** Another agent seems to serve the switch. If so, this comes before {@link Agent#start}. */
  record HasPredecessor() implements Event {}

  /**
   * A new agent, whose flow monitor already runs, wants the tables. No other asks until it has its
   * answer.
   */
  record SuccessorAsked() implements Event {}

  record FrameArrived(PortFrame frame) implements Event {}

  /**
   * A port was added, changed or deleted, so its carrier may also be as it was. One that is deleted
   * has none. Those that have none when the agent begins to serve are told then.
   */
  record CarrierChanged(int port, boolean hasCarrier) implements Event {}

  /**
   * For each port, a number that rises by one with each change of its carrier, whether or not an
   * agent runs, and is far off for another interface; 0 if the switch doesn't say. Comes once the
   * agent serves, and shortly before or after each change.
   */
  record CarriersCounted(Map<Integer, Long> byPort, long ofOthers) implements Event {
    static final long CHANGES = 1L << 24;

    /** Positive, and of 56 bits at most. */
    public static long count(String interfaceId, long changes) {
      return (Integer.toUnsignedLong(interfaceId.hashCode()) | 1) * CHANGES + changes % CHANGES;
    }

    long of(int port) {
      return byPort.getOrDefault(port, ofOthers);
    }
  }

  /** These ports lost their carrier while the switch restarted, and so counted nothing. */
  record CarriersMissed(Set<Integer> ports) implements Event {}

  /** All ports that the switch has when the agent begins to serve, if it lists them. */
  record PortsListed(Set<Integer> numbers) implements Event {}

  /**
   * Comes before each {@link CarrierChanged}: whether the port has a carrier, and BFD hears
   * nothing.
   */
  record BfdChanged(int port, boolean isDown) implements Event {}

  /** The switch has another master. May come at any time, also in place of a {@link Reply}. */
  record Demoted() implements Event {}

  /** The outcome of the one {@link Effect.Request} that is under way. */
  sealed interface Reply extends Event {}

  /** Every later write of anybody else will be told. */
  record Monitoring() implements Reply {}

  record FlowsRead(FlowDump dump) implements Reply {}

  record TablesCopied(Optional<TableCopy> copy) implements Reply {}

  record InterfacesRead(List<BridgeInterface> interfaces, StoredBindings bindings)
      implements Reply {}

  /** The state's generation is the last master's, which was an agent or somebody else. */
  record RoleKnown(RoleState state, boolean ofAnAgent) implements Reply {
    /** For a switch that only agents take. */
    public RoleKnown(RoleState state) {
      this(state, state.generation() != RoleState.NO_GENERATION);
    }
  }

  /**
   * What the agents of this switch have stored; each is 0 on an empty disk.
   *
   * @param ousted whether another may have been master since the reader first stored a generation
   */
  record DiskRead(
      Epoch epoch,
      long epochSeal,
      long generation,
      ClusterId cluster,
      Successor successor,
      boolean ousted)
      implements Reply {
    public DiskRead(Epoch epoch, long generation, ClusterId cluster) {
      this(epoch, 0, generation, cluster, Successor.NONE, false);
    }

    public DiskRead sealedBy(long seal) {
      return new DiskRead(epoch, seal, generation, cluster, successor, ousted);
    }

    public DiskRead with(Successor other, boolean isOusted) {
      return new DiskRead(epoch, epochSeal, generation, cluster, other, isOusted);
    }
  }

  /** It will survive a loss of power. */
  record Stored() implements Reply {}

  /** Another agent has stored the same generation, so this one may not use it. */
  record Taken() implements Reply {}

  /** The tables have it. A {@link FlowCache} may not yet. */
  record Applied() implements Reply {}

  /** The switch refused a bundle, a role or a monitor, and changed nothing. */
  record Refused(OpenFlowError error) implements Reply {}

  /** How many entries the switch's rule table now takes. */
  record LimitsSet(int ruleLimit) implements Reply {}
}
