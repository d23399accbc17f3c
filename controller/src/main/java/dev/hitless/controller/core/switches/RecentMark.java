package dev.hitless.controller.core.switches;

import dev.hitless.ledger.state.Applied;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.wire.agent.Mark;

/**
 * The mark that agents keep on their disks, from after the last change that a caller was answered.
 * A commit's own few switches may be dark or blank when the controllers next start, and any other
 * agent then shows that their disks are old.
 */
public final class RecentMark {
  private Mark mark = Mark.getDefaultInstance();
  private boolean isOutdated;

  public void onApplied(Applied applied) {
    isOutdated |=
        applied instanceof Applied.Administered
            || (applied instanceof Applied.Advanced advanced && !advanced.outcomes().isEmpty());
  }

  /** A held ledger may be the old one, whose marks must not replace those that show it. */
  public Mark in(Ledger ledger) {
    if (isOutdated && !ledger.quarantines().isHeld()) {
      isOutdated = false;
      mark = ledger.markForSwitches();
    }
    return mark;
  }
}
