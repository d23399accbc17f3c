package dev.hitless.ledger.raft;

import dev.hitless.wire.replication.Lineage;
import dev.hitless.wire.replication.RollCallAnswer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which {@link Lineage}s of the other members may have made their last promises. A machine can't
 * see that its member has run on another since, which makes its proof void. But that start was let
 * in by a majority without the member, and any majority that would accept the proof includes one of
 * those. No I/O, and not thread-safe.
 */
final class Lineages {
  private static final int MAX_KEPT = 256;

  private final List<Lineage> kept;

  /** This member, and those who have told this process that no other lineage of theirs counts. */
  private final Set<String> settled = new HashSet<>();

  Lineages(String self, List<Lineage> kept) {
    settled.add(self);
    this.kept = new ArrayList<>(kept);
  }

  /** Whether a voter knows that the first to answer has run without its proof's knowledge. */
  static boolean refuteFirst(List<RollCallAnswer> answers) {
    Lineage own = answers.getFirst().getLineage();
    Set<String> voters = MemberStatusPoll.forGate(answers.getFirst()).voters().all();
    return answers.stream()
        .skip(1)
        .filter(answer -> voters.contains(answer.getName()))
        .flatMap(answer -> answer.getOthersLineagesList().stream())
        .anyMatch(each -> each.getMember().equals(own.getMember()) && each.getId() != own.getId());
  }

  List<Lineage> all() {
    return List.copyOf(kept);
  }

  /** A member's own word. */
  void onStated(Lineage stated) {
    if (!stated.getResumes()) {
      settled.add(stated.getMember());
      kept.removeIf(each -> each.getMember().equals(stated.getMember()) && !each.equals(stated));
    }
    keep(stated.toBuilder().clearResumes().build());
  }

  /** For a member that may have forgotten what it was told. */
  void onHearsay(List<Lineage> told) {
    told.stream().filter(each -> !settled.contains(each.getMember())).forEach(this::keep);
  }

  private void keep(Lineage lineage) {
    if (!kept.contains(lineage)) {
      kept.add(lineage);
    }
    if (kept.size() > MAX_KEPT) {
      settled.remove(kept.removeFirst().getMember());
    }
  }
}
