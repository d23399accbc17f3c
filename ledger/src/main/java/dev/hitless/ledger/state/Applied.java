package dev.hitless.ledger.state;

import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.ledger.Outcome;
import dev.hitless.wire.ledger.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a record did. */
public sealed interface Applied {
  /** Nothing: its author had read a state that has since moved on, or it is an empty record. */
  record Stale() implements Applied {}

  /** A controller has timed a tick, and the ledger's age may have risen. */
  record Ticked() implements Applied {}

  /** The ownership map has changed. */
  record Reassigned() implements Applied {}

  /** A tenant has moved on, and these requests of its have had their first outcome or a binding. */
  record Advanced(TenantId tenant, Map<String, Outcome> outcomes) implements Applied {}

  /** The bindings of these switches have changed. */
  record Rebound(List<SwitchId> switches) implements Applied {}

  /**
   * Nothing that needs acting on: only the state of a call or the wrong switches have changed, or
   * another attempt at that call came first.
   */
  record Noted() implements Applied {}

  /** An administrator's change was made, or refused. */
  record Administered(Optional<Refusal> refusal) implements Applied {}
}
