package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.BfdAddresses;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowAction.LearnOutput;
import dev.hitless.openflow.flow.FlowAction.Output;
import dev.hitless.openflow.flow.FlowAction.SetField;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.policy.Port;
import java.util.ArrayList;
import java.util.List;

/**
 * The fixtures by which Open vSwitch stops sending over a link that no longer leads to the right
 * port, with no agent.
 *
 * <p>A <em>tick</em> enters the tables once a second and is sent over each link. The far switch's
 * tables send it back with their port's address, as an <em>echo</em>. The right echo makes the
 * switch learn the link's <em>lease</em>, an entry that expires, and that alone outputs to the
 * link. All of these lie in the places of the {@link LinkEntries}. See
 * journal/decisions/link-leases.md.
 */
public final class LeaseEntries {
  /** The number of the port by which ticks enter. No fabric can name it. */
  public static final int TICKS_PORT = 65_278;

  /** A whole link may hold its frames for 10 s, and the last echo may be a second older. */
  private static final int LEASE_SECONDS = 13;

  /** Of a second entry, which no packet meets, and which shows that echoes are still coming. */
  private static final int PULSE_SECONDS = 2;

  // These destinations have zeros where a tenant's number and a label would be.
  private static final long TICK = 0x0300_0000_0000L;
  private static final long ECHO = 0x0200_0000_0000L;

  // In place of an output port, while the table is searched for the link's learned entry.
  private static final int FINDING_LEASE = 65_500;
  private static final int FINDING_PULSE = 65_501;

  private static final long LEASE_COOKIE = 0x1ea5_0000L << Integer.SIZE;
  private static final long PULSE_COOKIE = 0x1ea6_0000L << Integer.SIZE;
  private static final long PORT_IN_COOKIE = 0xffffL << Integer.SIZE;

  /** That of the entry which closes a link, since a link has one or the other. */
  private static final int REQUIRING = 3;

  private static final int PRIORITY = 4;

  /** Above the {@link BfdEntries}. */
  private static final int TURNING_BFD = 5;

  private LeaseEntries() {}

  public static Flow ticking(List<Integer> openLinks) {
    var actions = new ArrayList<FlowAction>();
    actions.add(new SetField(Field.ETH_DST, TICK));
    actions.add(new SetField(Field.ETH_SRC, LinkFrames.ASKER));
    openLinks.forEach(port -> actions.add(new Output(port)));
    return new Flow(PipelineLayout.PORTS, PRIORITY, 0, ipv4At(TICKS_PORT), actions);
  }

  public static boolean areAmong(List<Flow> fixtures) {
    return fixtures.stream().anyMatch(flow -> flow.match().equals(ipv4At(TICKS_PORT)));
  }

  /**
   * They echo the far end's ticks, and take the echoes of this end's. The agent hears those too.
   */
  public static List<Flow> of(Port own, long farEnd) {
    int port = own.number();
    return List.of(
        returning(PRIORITY, own, TICK, ECHO),
        entry(
            PRIORITY,
            to(port, ECHO).with(Field.ETH_SRC, farEnd),
            renewing(port),
            learning(port, FINDING_PULSE, PULSE_COOKIE, PULSE_SECONDS),
            new Output(Output.CONTROLLER)));
  }

  /**
   * They do what the {@link BfdEntries} do, and make an echo of each packet. So no session comes
   * up, and draws traffic, before its link has a lease.
   */
  public static List<Flow> turningBfd(Port own, long farEnd) {
    return List.of(
        returning(TURNING_BFD, own, BfdAddresses.SENT, BfdAddresses.TURNED),
        entry(
            TURNING_BFD,
            to(own.number(), BfdAddresses.TURNED).with(Field.ETH_SRC, farEnd),
            renewing(own.number()),
            new SetField(Field.ETH_DST, BfdAddresses.USUAL),
            new Output(Output.IN_PORT)));
  }

  /** No packet leaves by that port while its lease is gone. */
  public static Flow requiringLease(int port) {
    return new Flow(
        PipelineLayout.EGRESS,
        REQUIRING,
        0,
        FlowMatch.ANY.with(
            Field.METADATA, PipelineLayout.portMetadata(port), PipelineLayout.PORT_MASK),
        List.of(
            new FlowAction.SetInPort(0),
            new FlowAction.Load(
                Field.METADATA,
                Integer.SIZE,
                Integer.SIZE,
                Integer.toUnsignedLong(keyOf(port, FINDING_LEASE))),
            new FlowAction.Resubmit(PipelineLayout.EGRESS)));
  }

  /** For a packet that has come by that port. */
  public static FlowAction renewing(int port) {
    return learning(port, FINDING_LEASE, LEASE_COOKIE, LEASE_SECONDS);
  }

  /** Selects the entry that is there only if that link has had an echo just now. */
  public static FlowFilter pulseOf(int port) {
    return FlowFilter.ALL.table(PipelineLayout.EGRESS).withCookie(cookie(PULSE_COOKIE, port), -1L);
  }

  /** Such entries come and go by themselves, which is no drift. */
  public static boolean isLearned(int table, long cookie) {
    long kind = cookie & ~PORT_IN_COOKIE;
    return table == PipelineLayout.EGRESS && (kind == LEASE_COOKIE || kind == PULSE_COOKIE);
  }

  public static boolean isEchoFrom(long farEnd, byte[] frame) {
    Bits headers = Headers.of(frame);
    return headers.get(Field.ETH_TYPE) == Field.ETH_TYPE_IPV4
        && headers.get(Field.ETH_DST) == ECHO
        && headers.get(Field.ETH_SRC) == farEnd;
  }

  private static LearnOutput learning(int port, int finding, long kind, int seconds) {
    return new LearnOutput(
        PipelineLayout.EGRESS, PRIORITY, cookie(kind, port), keyOf(port, finding), seconds);
  }

  private static long cookie(long kind, int port) {
    return kind | (long) port << Integer.SIZE;
  }

  private static int keyOf(int port, int finding) {
    return port << Short.SIZE | finding;
  }

  private static Flow returning(int priority, Port own, long from, long to) {
    return entry(
        priority,
        to(own.number(), from),
        new SetField(Field.ETH_DST, to),
        new SetField(Field.ETH_SRC, own.address()),
        new Output(Output.IN_PORT));
  }

  private static FlowMatch to(int port, long destination) {
    return ipv4At(port).with(Field.ETH_DST, destination);
  }

  private static FlowMatch ipv4At(int port) {
    return FlowMatch.ANY.with(Field.IN_PORT, port).with(Field.ETH_TYPE, Field.ETH_TYPE_IPV4);
  }

  private static Flow entry(int priority, FlowMatch match, FlowAction... actions) {
    return new Flow(PipelineLayout.PORTS, priority, 0, match, List.of(actions));
  }
}
