package dev.hitless.controller.core.switches;

import dev.hitless.controller.core.event.StreamId;
import dev.hitless.policy.Epoch;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.ledger.Quarantine;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** One agent's stream, from its hello until it is lost. */
final class AgentSession {
  final StreamId stream;
  final SwitchId switchId;
  final SequencedMap<Long, Consumer<Optional<Report>>> awaited = new LinkedHashMap<>();

  /** Writes that it has confirmed while no link showed it to be the right machine. */
  final List<Consumer<Optional<Report>>> unbelieved = new ArrayList<>();

  /** What the agent said last of its epoch and mark, and what the ledger has against that. */
  Hello hello = Hello.getDefaultInstance();

  Optional<Quarantine> finding = Optional.empty();
  boolean releaseSent;

  /** Echoes and reads of the ledger that must come back before it opens. */
  int checksAwaited;

  long helloMs;

  /** The ledger fell silent after the hello, and may have lost what the switch has seen since. */
  boolean helloIsOld;

  boolean open;

  /** It would be open, were its switch not misplaced. */
  boolean withheld;

  Epoch surveyedEpoch = Epoch.NONE;
  long surveyedRevision;

  /** Unlike the one above, it stays when the survey is to be repeated. */
  Epoch lastSurveyEpoch = Epoch.NONE;

  /** See {@link BlankWitnesses}. */
  boolean knowsCables;

  /** In a row. */
  int declinedSurveys;

  /** If so, its links may no longer be as its hello says. */
  boolean everSurveyed;

  /** When it was last asked which they are, and whether it has yet to answer. */
  long linksAskedMs = Long.MIN_VALUE;

  boolean owesLinks;

  AgentSession(StreamId stream, SwitchId switchId) {
    this.stream = stream;
    this.switchId = switchId;
  }
}
