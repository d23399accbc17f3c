package dev.hitless.lab.observe;

import dev.hitless.checker.model.Packet;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Tap;
import dev.hitless.lab.workload.ProbeLine;
import dev.hitless.openflow.frame.Ipv6Address;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.frame.Trace;
import dev.hitless.openflow.frame.WallClock;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends probes at a steady rate, and records what becomes of each. */
public final class Prober {
  private static final long TICK_NANOS = 1_000_000;
  private static final long SECOND_NANOS = 1_000_000_000;

  /** After a stall of its own, the prober makes up for this much and no more. */
  private static final Duration LONGEST_BURST = Duration.ofMillis(50);

  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(10);

  private record Sent(long id, ProbeLine line, long nanos, AtomicBoolean ended) {}

  private final List<ProbeLine> lines;
  private final ProbeChoice choice;
  private final Recorder recorder;
  private final int rate;
  private final boolean traced;

  /** The latest probes, by id. One that is overwritten before it has ended is lost. */
  private final AtomicReferenceArray<Sent> recent;

  // Starts anywhere, so that another run's traces on the same switches are never taken as ours.
  private long nextId = ThreadLocalRandom.current().nextLong(1L << 62);

  private volatile boolean stopping;
  private volatile long longestStallNanos;

  /**
   * @param patience how long a probe may be under way before it counts as lost
   * @param traced whether switches report hops, and the probes that they drop
   */
  public Prober(
      List<ProbeLine> lines,
      Activity activity,
      Recorder recorder,
      int rate,
      Duration patience,
      boolean traced) {
    this.traced = traced;
    this.lines = lines;
    this.choice = new ProbeChoice(lines, activity);
    this.recorder = recorder;
    this.rate = lines.isEmpty() ? 0 : rate;
    recent = new AtomicReferenceArray<>((int) Math.max(1, rate * patience.toSeconds()));
  }

  /**
   * Sends probes that nobody records, to get the switches' code compiled. It leaves out those that
   * another may answer: their connections would let in replies that no record explains.
   */
  public void warmUp(Tap tap, Duration length) {
    long end = System.nanoTime() + length.toNanos();
    Set<List<Integer>> answered =
        lines.stream()
            .map(ProbeLine::packet)
            .map(each -> List.of(each.ipProto(), each.dstPort(), each.srcPort()))
            .collect(Collectors.toSet());
    pace(
        () -> System.nanoTime() < end,
        () -> {
          ProbeLine line = choice.next();
          Packet packet = line.packet();
          if (!answered.contains(List.of(packet.ipProto(), packet.srcPort(), packet.dstPort()))) {
            send(tap, nextId++, line);
          }
        });
  }

  /** Returns once {@link #stop} was called and every probe is recorded. */
  public void run(Tap tap) {

    longestStallNanos = 0;
    pace(() -> !stopping, () -> sendAndRemember(tap));
    int[] firstOpen = {0};
    Waiting.within(DRAIN_LIMIT, () -> (firstOpen[0] = firstOpen(firstOpen[0])) == recent.length());
    for (int slot = 0; slot < recent.length(); slot++) {
      giveUp(recent.getAndSet(slot, null));
    }
  }

  /** The longest that this process kept it from sending, since {@link #run} began. */
  public Duration longestStall() {
    return Duration.ofNanos(longestStallNanos);
  }

  public void stop() {
    stopping = true;
  }

  /** A second trace of one probe is recorded too: a duplicate is the checker's to judge. */
  void onTrace(Trace trace) {
    Sent sent = recent.get(slot(trace.probeId()));
    if (sent != null && sent.id() == trace.probeId()) {
      sent.ended().set(true);
      recorder.recordSoon(
          names ->
              Traces.ended(sent.line(), sent.nanos(), traced, trace, names, recorder.labelled()));
    }
  }

  private void pace(BooleanSupplier goOn, Runnable sendOne) {
    long start = System.nanoTime();
    long done = 0;
    for (long last = start; goOn.getAsBoolean(); ) {
      long now = System.nanoTime();
      longestStallNanos = Math.max(longestStallNanos, now - last);
      last = now;
      long due = (long) ((double) (now - start) * rate / SECOND_NANOS);
      for (done = Math.max(done, due - 1 - rate * LONGEST_BURST.toMillis() / 1000);
          done < due;
          done++) {
        sendOne.run();
      }
      Waiting.untilNanos(System.nanoTime() + TICK_NANOS);
    }
  }

  private void sendAndRemember(Tap tap) {
    var sent = new Sent(nextId++, choice.next(), WallClock.nanos(), new AtomicBoolean());
    giveUp(recent.getAndSet(slot(sent.id()), sent));
    if (!send(tap, sent.id(), sent.line())) {
      giveUp(sent);
    }
  }

  private static boolean send(Tap tap, long id, ProbeLine line) {
    Packet packet = line.packet();
    var probe =
        new Probe(
            id,
            1L << Flows.RULES,
            line.entry().vlan(),
            packet.ipSrc(),
            packet.ipDst(),
            packet.ipProto(),
            packet.srcPort(),
            packet.dstPort(),
            packet.syn());
    if (packet.ipv6Src() != null && packet.ipv6Dst() != null) {
      probe = probe.inIpv6(halvesOf(packet.ipv6Src()), halvesOf(packet.ipv6Dst()));
    }
    byte[] frame =
        probe.toFrame(packet.laterFragment() ? Probe.Part.LATER_FRAGMENT : Probe.Part.WHOLE);
    return tap.send(line.entry().switchId(), line.entry().port(), frame);
  }

  private static Ipv6Address halvesOf(BigInteger address) {
    return new Ipv6Address(address.shiftRight(Long.SIZE).longValue(), address.longValue());
  }

  private void giveUp(@Nullable Sent sent) {
    if (sent != null && sent.ended().compareAndSet(false, true)) {
      long now = WallClock.nanos();
      recorder.recordSoon(() -> Traces.lost(sent.line(), sent.nanos(), traced, now));
    }
  }

  private int firstOpen(int from) {
    int slot = from;
    for (Sent sent; slot < recent.length(); slot++) {
      sent = recent.get(slot);
      if (sent != null && !sent.ended().get()) {
        break;
      }
    }
    return slot;
  }

  private int slot(long id) {
    return Math.floorMod(id, recent.length());
  }
}
