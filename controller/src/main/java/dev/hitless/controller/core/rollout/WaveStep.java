package dev.hitless.controller.core.rollout;

/** What a record does to a tenant's wave. */
sealed interface WaveStep {
  record Begin(dev.hitless.wire.ledger.Begin wave) implements WaveStep {}

  record Commit(dev.hitless.wire.ledger.Commit record) implements WaveStep {}

  record Abort(Cause cause) implements WaveStep {}

  /** Why a wave is aborted. */
  enum Cause {
    OUT_OF_TIME,
    /** One of its commits is cancelled, or a restore has overtaken its versions. */
    CALLED_OFF,
    /** It waits for a switch that is dead or declines, and others wait for it. */
    IN_THE_WAY
  }
}
