package dev.hitless.controller.core.links;

import dev.hitless.controller.core.event.Outbox;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.api.LinkStatus.State;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether the switch at the far end of a link lives, by what the near end's agent has reported and
 * for how long. BFD is no evidence, since it also gives up on a switch that is paused or starved.
 * Time counts only while this controller runs.
 */
public final class LinkEvidence {
  /** What one end of a link says of the other. */
  public enum Verdict {
    ANSWERS,
    /** It has no carrier, or has given no answer for longer than any pause. */
    DEAD,
    UNKNOWN
  }

  /** An agent asks over each link every 2.4 s. The rest is slack. */
  private static final long NEXT_QUESTION_MS = 2_700;

  /** A switch may pause for 10 s, and is then asked again. */
  private static final long BEYOND_A_PAUSE_MS = 10_000 + NEXT_QUESTION_MS;

  /** An agent that was paused with its switch says hello within this time of falling silent. */
  private static final long AGENT_BEYOND_A_PAUSE_MS = 10_300;

  /** A pause loses no carrier, so this only lets a cable be plugged in again. */
  private static final long WITHOUT_CARRIER_MS = 1_000;

  /** After a longer step this controller has stood still. */
  private static final long MAX_STEP_MS = 100;

  private record Fault(State state, long sinceMs, long deadAtMs) {}

  private record Witness(long sinceMs, Set<Integer> proven) {}

  private final Outbox out;
  private final Map<SwitchId, Witness> witnesses = new HashMap<>();
  private final SortedMap<SwitchId, SortedMap<Integer, Fault>> faults = new TreeMap<>();
  private final Map<SwitchId, Long> lostMs = new HashMap<>();
  private final Map<SwitchId, Long> lastHelloMs = new HashMap<>();
  private long nowMs;
  private long lastStepMs;

  public LinkEvidence(Outbox out) {
    this.out = out;
  }

  public void flush() {
    nowMs += Math.min(out.nowMs() - lastStepMs, MAX_STEP_MS);
    lastStepMs = out.nowMs();
  }

  /**
   * @param ports those of the switch's links in the fabric
   */
  public void onReport(SwitchId id, Cabling cabling, Set<Integer> ports) {
    long helloMs = witnesses.get(id) instanceof Witness known ? known.sinceMs() : nowMs;
    witnesses.put(id, new Witness(helloMs, cabling.getProvenMap().keySet()));
    lastHelloMs.put(id, helloMs);
    lostMs.remove(id);
    Map<Integer, Fault> before = faults.getOrDefault(id, new TreeMap<>());
    var now = new TreeMap<Integer, Fault>();
    LinkFaults.apartFromBfdIn(cabling)
        .forEach(
            (port, state) -> {
              if (ports.contains(port)) {
                now.put(port, follow(before.get(port), state, helloMs));
              }
            });
    faults.compute(id, (_, _) -> now.isEmpty() ? null : now);
  }

  private Fault follow(@Nullable Fault before, State state, long helloMs) {
    if (before != null && before.state() == state) {
      return before;
    }
    // A carrier that comes back starts the count afresh.
    long sinceMs = before == null || before.state() == State.NO_CARRIER ? nowMs : before.sinceMs();
    return new Fault(
        state,
        sinceMs,
        switch (state) {
          case NO_CARRIER -> nowMs + WITHOUT_CARRIER_MS;
          // That took five questions in 9.6 s, but a new agent asks more often.
          case SILENT -> Math.max(nowMs + NEXT_QUESTION_MS, helloMs + BEYOND_A_PAUSE_MS);
          default -> sinceMs + BEYOND_A_PAUSE_MS;
        });
  }

  public void onLost(SwitchId id) {
    witnesses.remove(id);
    faults.remove(id);
    lostMs.put(id, nowMs);
  }

  /** Whether its agent has a stream to this controller. */
  public boolean hears(SwitchId id) {
    return witnesses.containsKey(id);
  }

  /** 0 while it has a stream. */
  public long silentForMs(SwitchId id) {
    return hears(id) ? 0 : nowMs - lostMs.getOrDefault(id, 0L);
  }

  /** How long its present stream has lasted; 0 if it has none. */
  public long heardForMs(SwitchId id) {
    return witnesses.get(id) instanceof Witness witness ? nowMs - witness.sinceMs() : 0;
  }

  public Verdict verdictAt(Port end) {
    if (!(witnesses.get(end.switchId()) instanceof Witness witness)) {
      return Verdict.UNKNOWN;
    }
    Fault fault = faultAt(end);
    boolean isProven = witness.proven().contains(end.number());
    if (fault == null) {
      return isProven || nowMs >= witness.sinceMs() + BEYOND_A_PAUSE_MS
          ? Verdict.ANSWERS
          : Verdict.UNKNOWN;
    } else if (isProven && fault.state() == State.UNPROVEN) {
      // It is the far end that is closed, and that says so.
      return Verdict.ANSWERS;
    }
    return nowMs >= fault.deadAtMs() ? Verdict.DEAD : Verdict.UNKNOWN;
  }

  /**
   * Whether that end shows the far switch to be dead. A switch can wake between two questions, so
   * silence counts against it only once its own agent has been away for longer than a pause.
   */
  public boolean condemns(Port end, SwitchId far) {
    return verdictAt(end) == Verdict.DEAD
        && (hasOutlastedAPause(far)
            || (faultAt(end) instanceof Fault fault && fault.state() == State.NO_CARRIER));
  }

  private boolean hasOutlastedAPause(SwitchId id) {
    return silentForMs(id) >= AGENT_BEYOND_A_PAUSE_MS
        && nowMs >= lastHelloMs.getOrDefault(id, 0L) + BEYOND_A_PAUSE_MS;
  }

  private @Nullable Fault faultAt(Port end) {
    Map<Integer, Fault> own = faults.get(end.switchId());
    return own == null ? null : own.get(end.number());
  }

  public int heardCount() {
    return witnesses.size();
  }

  /** How many switches report a fault of some link. */
  public int complainingCount() {
    return faults.size();
  }

  /** Whether it is among the {@link #overdueEnds}. */
  public boolean isOverdue(Port end) {
    return faultAt(end) instanceof Fault fault && nowMs >= fault.deadAtMs();
  }

  /** The ends at which {@link #verdictAt} may be {@code DEAD}. It costs as much as the faults. */
  public Stream<Port> overdueEnds() {
    return faults.entrySet().stream()
        .flatMap(
            at ->
                at.getValue().entrySet().stream()
                    .filter(fault -> nowMs >= fault.getValue().deadAtMs())
                    .map(fault -> new Port(at.getKey(), fault.getKey())));
  }
}
