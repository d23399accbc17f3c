package dev.hitless.simulation.check;

import dev.hitless.controller.core.switches.SurveyScheduler;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.simulation.engine.Check;
import dev.hitless.wire.agent.Survey;
import java.util.Map;
import java.util.TreeMap;

/** Compares the switches that a record says it concerns with what it has changed for each. */
record SurveyWatch(long revision, Map<SwitchId, Standing> standings) {
  /** What a survey tells a switch, and whether the ledger waits for it to confirm that. */
  record Standing(Survey survey, boolean isAwaited) {}

  static SurveyWatch before(Ledger ledger) {
    var standings = new TreeMap<SwitchId, Standing>();
    ledger.fabric().switches().forEach(on -> standings.put(on.id(), standingOf(on.id(), ledger)));
    return new SurveyWatch(ledger.surveyRevision(), standings);
  }

  void judge(Ledger after) {
    for (Fabric.Switch on : after.fabric().switches()) {
      Standing old = standings.get(on.id());
      Standing now = standingOf(on.id(), after);
      Check.CHANGED_SURVEY_IS_STALE.require(
          after.surveyRevisions().of(on.id()) > revision
              || (old != null
                  && old.survey.equals(now.survey)
                  && (old.isAwaited || !now.isAwaited)),
          () -> "%s would not hear that %s has become %s".formatted(on.id(), old, now));
    }
  }

  /** A neighbour's instance has an order of its own. */
  private static Standing standingOf(SwitchId id, Ledger ledger) {
    Survey.Builder survey = SurveyScheduler.orderFor(ledger, id).clearRevision();
    survey.getCablesBuilderList().forEach(cable -> cable.clearInstance());
    return new Standing(
        survey.build(), ledger.isUnready(id) || ledger.isolatedSwitches().closing().contains(id));
  }
}
