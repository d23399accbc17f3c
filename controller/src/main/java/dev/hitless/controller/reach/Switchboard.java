package dev.hitless.controller.reach;

import dev.hitless.controller.event.Counters;
import dev.hitless.controller.event.Effect;
import dev.hitless.controller.event.Outbox;
import dev.hitless.controller.event.StreamId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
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
  private final SortedSet<SwitchId> aheadOfLedger = new TreeSet<>();
  private final Gathering gathering = new Gathering();
  private int openLines;
  private int unanswered;
  private long changes;
  private long lastOrderId;

  public Switchboard(Replica replica, Outbox out, Consumer<Surveys.Findings> onFindings) {
    this.replica = replica;
    this.out = out;
    surveys = new Surveys(replica, this::send, onFindings);
  }

  public boolean reaches(SwitchId switchId) {
    Line line = lines.get(switchId);
    return line != null && line.open && !isAlarmed();
  }

  public int reachableCount() {
    return isAlarmed() ? 0 : openLines;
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

  /** Whether the fabric has seen an epoch that the ledger hasn't. Then nothing is written. */
  public boolean isAlarmed() {
    return !aheadOfLedger.isEmpty();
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
        onFenced(line, new Epoch(report.getFenced().getEpoch()));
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
    readBeforeWriting(line, new Epoch(hello.getEpoch()));
  }

  /** Either this replica lags, or it is a zombie; the ledger will say which. */
  private void onFenced(Line line, Epoch agentEpoch) {
    out.count(Counters.Name.ORDERS_FENCED);
    if (replica.ledger().ownership().epoch().isBefore(agentEpoch)
        && line.agentEpoch.isBefore(agentEpoch)) {
      readBeforeWriting(line, agentEpoch);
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

  private void readBeforeWriting(Line line, Epoch agentEpoch) {
    setOpen(line, false);
    line.agentEpoch = agentEpoch;
    line.readsAwaited++;
    replica.afterRead(
        () -> {
          line.readsAwaited--;
          if (byStream.containsKey(line.stream)) {
            admit(line);
            surveyIfStale(line);
          }
        });
  }

  private void admit(Line line) {
    if (line.readsAwaited > 0) {
      return;
    }
    Ledger ledger = replica.ledger();
    boolean known = ledger.fabric().find(line.switchId).isPresent();
    Epoch epoch = ledger.ownership().epoch();
    if (epoch.isBefore(line.agentEpoch) && (known || ledger.fabricRevision() == 0)) {
      if (aheadOfLedger.add(line.switchId) && aheadOfLedger.size() == 1) {
        out.emit(
            new Effect.Alarm(
                "switch "
                    + line.switchId
                    + " has accepted epoch "
                    + line.agentEpoch
                    + " and the ledger is at "
                    + epoch
                    + ", so the ledger has lost data. This controller writes to no switch. Restore the ledger"));
        changes++;
      }
    } else if (aheadOfLedger.remove(line.switchId)) {
      changes++;
    }
    setOpen(line, known && !aheadOfLedger.contains(line.switchId));
  }

  private void setOpen(Line line, boolean open) {
    if (line.open != open) {
      line.open = open;
      openLines += open ? 1 : -1;
      changes++;
    }
    surveys.follow(line);
  }

  /** The epoch or the fabric has changed, and every switch is to hear of it. */
  public void surveyAll() {
    Fabric fabric = replica.ledger().fabric();
    if (replica.ledger().fabricRevision() > 0
        && aheadOfLedger.removeIf(each -> fabric.find(each).isEmpty())) {
      changes++;
    }
    // An alarm must outlast later epochs: those are no sign that the lost data is back.
    lines.values().stream()
        .filter(line -> !aheadOfLedger.contains(line.switchId))
        .forEach(this::admit);
  }

  /** Asks a switch for its digests again, in the background. */
  public void surveyAgain(SwitchId switchId) {
    Line line = lines.get(switchId);
    if (line != null && line.open) {
      surveys.repeat(line);
    }
  }

  public void flush() {
    if (isGathering() && replica.isInTouch()) {
      gathering.observe(
          openLines, replica.ledger().fabric().switches().size(), out.nowMs(), replica.lagMs());
    }
    if (!isAlarmed()) {
      surveys.flush(out.nowMs());
    }
  }

  private void surveyIfStale(Line line) {
    if (!isAlarmed()) {
      surveys.sendIfStale(line);
    }
  }
}
