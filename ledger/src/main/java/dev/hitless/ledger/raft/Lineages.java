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
  private static final int MAX_KEPT = 64;

  private final List<Lineage> kept;

  /** This member, and those who have told this process that no other lineage of theirs counts. */
  private final Set<String> settled = new HashSet<>();

  Lineages(String self, List<Lineage> kept) {
    settled.add(self);
    this.kept = new ArrayList<>(kept);
  }

  /**
   * Whether a voter knows that the first to answer has run without its proof's knowledge. One that
   * was away may know only an earlier lineage, which another then knows to have ended.
   */
  static boolean refuteFirst(List<RollCallAnswer> answers) {
    Lineage own = answers.getFirst().getLineage();
    Set<String> voters = MemberStatusPoll.forGate(answers.getFirst()).voters().all();
    List<Lineage> known =
        answers.stream()
            .filter(answer -> voters.contains(answer.getName()))
            .flatMap(answer -> answer.getOthersLineagesList().stream())
            .filter(each -> each.getMember().equals(own.getMember()))
            .toList();
    return known.stream()
        .anyMatch(
            each -> each.getId() == own.getId() ? each.getEnded() : !known.contains(ended(each)));
  }

  List<Lineage> all() {
    return List.copyOf(kept);
  }

  /** A member's own word. */
  void onStated(Lineage stated) {
    if (!stated.getResumes()) {
      settled.add(stated.getMember());
      kept.remove(ended(stated));
      for (Lineage each : all()) {
        if (each.getMember().equals(stated.getMember())
            && !each.getEnded()
            && !each.equals(stated)) {
          kept.remove(each);
          keep(ended(each));
        }
      }
    }
    keep(stated.toBuilder().clearResumes().build());
  }

  /** For a member that may have forgotten what it was told. */
  void onHearsay(List<Lineage> told) {
    for (Lineage each : told) {
      if (!settled.contains(each.getMember())
          || (each.getEnded() && !kept.contains(each.toBuilder().clearEnded().build()))) {
        keep(each);
      }
    }
  }

  private static Lineage ended(Lineage lineage) {
    return lineage.toBuilder().setEnded(true).build();
  }

  private void keep(Lineage lineage) {
    if (!kept.contains(lineage)) {
      kept.add(lineage);
    }
    if (kept.size() > MAX_KEPT) {
      Lineage oldest = kept.stream().filter(Lineage::getEnded).findFirst().orElse(kept.getFirst());
      kept.remove(oldest);
      if (!oldest.getEnded()) {
        settled.remove(oldest.getMember());
      }
    }
  }
}
