package dev.hitless.controller.core.identity;

import dev.hitless.controller.core.event.StreamId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.SwitchBinding;
import dev.hitless.policy.ClusterId;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.TurnAway;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An agent that says it has a certain switch, by a claim or by a hello, on one stream. */
final class AgentClaim {
  enum State {
    /** It is being looked into, or has been turned away. */
    WAITING,
    /** It was told that it may become its switch's master, and has not said hello yet. */
    ADMITTED,
    /** Its stream is the switch's. */
    ACCEPTED,
    GONE
  }

  /** All of the ledger that a judgement rests on. */
  record Grounds(boolean hasFabric, SwitchBinding binding, Optional<TurnAway> refusal) {}

  final StreamId stream;
  final Claim claim;
  final SwitchId switchId;
  final boolean hasAnothersTables;
  Report report;
  State state = State.WAITING;
  String lastRefusal = "";
  @Nullable Grounds judgedOn;
  private int round;

  AgentClaim(StreamId stream, Report report) {
    this.stream = stream;
    this.report = report;
    claim = isMaster() ? report.getHello().getClaim() : report.getClaim();
    switchId = new SwitchId(isMaster() ? report.getHello().getSwitch() : claim.getSwitch());
    hasAnothersTables = !isBlank() && claim.getNameHash() != SwitchIdentity.hashOf(switchId);
  }

  boolean isMaster() {
    return report.hasHello();
  }

  /** Its hello may be accepted much later, or again, and must then not be out of date. */
  void note(Cabling cabling) {
    if (isMaster()) {
      report =
          report.toBuilder().setHello(report.getHello().toBuilder().setCabling(cabling)).build();
    }
  }

  /** The highest format level that it understands. The first release's claims name none. */
  int level() {
    return isMaster()
        ? report.getHello().getLevel()
        : Math.max(FormatLevel.FIRST_RELEASE, claim.getLevel());
  }

  boolean isBlank() {
    return cluster().equals(ClusterId.NONE);
  }

  ClusterId cluster() {
    return new ClusterId(claim.getClusterId());
  }

  DatapathId datapath() {
    return new DatapathId(claim.getDatapathId());
  }

  Grounds groundsIn(Ledger ledger) {
    return new Grounds(
        ledger.fabricRevision() > 0,
        ledger.bindings().of(switchId),
        ClaimRefusals.against(this, ledger));
  }

  /** When it was last judged. */
  boolean wasBound() {
    return judgedOn != null && judgedOn.binding().instance() == claim.getInstance();
  }

  /** Likewise. */
  boolean wasUnopposed() {
    return judgedOn != null && judgedOn.refusal().isEmpty();
  }

  /** Whatever was begun for it before comes to nothing. */
  int nextRound() {
    return ++round;
  }

  boolean isIn(int begun) {
    return round == begun && state != State.GONE;
  }
}
