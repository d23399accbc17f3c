package dev.hitless.controller.reach;

import dev.hitless.controller.event.Counters;
import dev.hitless.controller.event.Effect;
import dev.hitless.controller.event.Outbox;
import dev.hitless.controller.event.StreamId;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Fenced;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Release;
import dev.hitless.wire.agent.Report;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The streams from the agents. It puts the epoch on every order, and lets none out on a stream
 * until the ledger has been read since the agent's hello (rule 8).
 */
public final class Switchboard {
  private final Replica replica;
  private final Outbox out;
  private final Surveys surveys;
  private final Map<SwitchId, Line> lines = new LinkedHashMap<>();
  private final Map<StreamId, Line> byStream = new HashMap<>();
  private final QuarantineKeeper quarantines;
  private final Gathering gathering = new Gathering();
  private int openLines;
  private int unanswered;
  private long changes;
  private long lastOrderId;

  public Switchboard(Replica replica, Outbox out, Consumer<Surveys.Findings> onFindings) {
    this.replica = replica;
    this.out = out;
    quarantines = new QuarantineKeeper(replica);
    surveys = new Surveys(replica, this::send, onFindings);
  }

  public boolean reaches(SwitchId switchId) {
    Line line = lines.get(switchId);
    return line != null && line.open && !quarantines.isHeld();
  }

  public int reachableCount() {
    return quarantines.isHeld() ? 0 : openLines;
  }

  /** Whether this controller has just started, and agents are still arriving. */
  public boolean isGathering() {
    return !gathering.isOver();
  }

  public int unansweredCount() {
    return unanswered;
  }

  public int unsurveyedCount() {
    return surveys.dueCount();
  }

  /** Rises whenever some switch becomes reachable or unreachable. */
  public long changes() {
    return changes;
  }

  public QuarantineKeeper quarantines() {
    return quarantines;
  }

  /**
   * Sends an order to a switch that is reachable.
   *
   * @param then gets the answer, or nothing if the order was fenced or its fate is unknown
   */
  public void send(SwitchId switchId, Order.Builder order, Consumer<Optional<Report>> then) {
    Line line = Objects.requireNonNull(lines.get(switchId));
    surveyIfStale(line);
    send(line, order, then);
  }

  private void send(Line line, Order.Builder order, Consumer<Optional<Report>> then) {
    line.awaited.put(++lastOrderId, then);
    unanswered++;
    out.emit(
        new Effect.TellAgent(
            line.stream,
            order
                .setId(lastOrderId)
                .setEpoch(replica.ledger().ownership().epoch().value())
                .setMark(replica.ledger().marks().newest())
                .build()));
  }

  public void onReport(StreamId stream, Report report) {
    Line line = byStream.get(stream);
    if (line == null) {
      if (report.hasHello()) {
        onHello(stream, report.getHello());
      }
    } else if (report.hasDrifted()) {
      surveys.repeat(line);
    } else {
      Consumer<Optional<Report>> then = line.awaited.remove(report.getId());
      if (report.hasFenced()) {
        onFenced(line, report.getFenced());
      }
      if (then != null) {
        unanswered--;
        then.accept(report.hasFenced() ? Optional.empty() : Optional.of(report));
      }
    }
  }

  private void onHello(StreamId stream, Hello hello) {
    var line = new Line(stream, new SwitchId(hello.getSwitch()));
    Line superseded = lines.get(line.switchId);
    if (superseded != null) {
      out.emit(new Effect.CloseStream(superseded.stream));
      onLost(superseded.stream);
    }
    lines.put(line.switchId, line);
    byStream.put(stream, line);
    readBeforeWriting(line, hello);
  }

  /** Either this replica lags, or it is a zombie; the ledger will say which. */
  private void onFenced(Line line, Fenced fenced) {
    var agentEpoch = new Epoch(fenced.getEpoch());
    out.count(Counters.Name.ORDERS_FENCED);
    if (replica.ledger().ownership().epoch().isBefore(agentEpoch)
        && new Epoch(line.hello.getEpoch()).isBefore(agentEpoch)) {
      readBeforeWriting(
          line,
          line.hello.toBuilder().setEpoch(fenced.getEpoch()).setMark(fenced.getMark()).build());
    }
  }

  public void onLost(StreamId stream) {
    Line line = byStream.remove(stream);
    if (line != null) {
      lines.remove(line.switchId);
      setOpen(line, false);
      unanswered -= line.awaited.size();
      line.awaited.values().forEach(then -> then.accept(Optional.empty()));
    }
  }

  private void readBeforeWriting(Line line, Hello hello) {
    setOpen(line, false);
    line.hello = hello;
    line.readsAwaited++;
    replica.afterRead(
        () -> {
          line.readsAwaited--;
          if (line.readsAwaited == 0 && byStream.containsKey(line.stream)) {
            line.finding = HelloCheck.examine(line.hello, replica.ledger());
            admit(line);
            surveyIfStale(line);
          }
        });
  }

  private void admit(Line line) {
    if (line.readsAwaited > 0) {
      return;
    }
    line.finding.ifPresent(found -> quarantines.report(line.switchId, found));
    QuarantineKeeper.Access access =
        replica.ledger().fabric().find(line.switchId).isPresent()
            ? quarantines.accessTo(line.switchId, line.finding)
            : QuarantineKeeper.Access.NONE;
    setOpen(line, access == QuarantineKeeper.Access.ALL);
    if (access == QuarantineKeeper.Access.RELEASE && !quarantines.isHeld() && !line.releaseSent) {
      release(line);
    }
  }

  /** Whatever comes of it, only a new hello shows how the switch stands. */
  private void release(Line line) {
    line.releaseSent = true;
    var seen = Release.newBuilder().setEpoch(line.hello.getEpoch()).setMark(line.hello.getMark());
    send(
        line,
        Order.newBuilder().setRelease(seen),
        _ -> out.emit(new Effect.CloseStream(line.stream)));
  }

  private void setOpen(Line line, boolean open) {
    if (line.open != open) {
      line.open = open;
      openLines += open ? 1 : -1;
      changes++;
    }
    surveys.follow(line);
  }

  /** The epoch, the fabric, a quarantine or the hold may have changed, for any switch. */
  public void surveyAll() {
    boolean wasHeld = quarantines.isHeld();
    quarantines.follow();
    lines.values().forEach(this::admit);
    changes += wasHeld == quarantines.isHeld() ? 0 : 1;
  }

  public void onRestored() {
    quarantines.onRestored();
  }

  /** Asks a switch for its digests again, in the background. */
  public void surveyAgain(SwitchId switchId) {
    Line line = lines.get(switchId);
    if (line != null && line.open) {
      surveys.repeat(line);
    }
  }

  public void flush() {
    quarantines.flush();
    if (isGathering() && replica.isInTouch()) {
      gathering.observe(
          openLines + quarantines.count(),
          replica.ledger().fabric().switches().size(),
          out.nowMs(),
          replica.lagMs());
    }
    if (!quarantines.isHeld()) {
      surveys.flush(out.nowMs());
    }
  }

  private void surveyIfStale(Line line) {
    if (!quarantines.isHeld()) {
      surveys.sendIfStale(line);
    }
  }
}
