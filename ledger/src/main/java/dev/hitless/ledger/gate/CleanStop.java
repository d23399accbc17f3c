package dev.hitless.ledger.gate;

import static java.util.Comparator.comparing;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * All that a member had promised when it stopped. It leaves this with other members and not on its
 * disk, where an old copy would have it too.
 *
 * @param witnesses so many of the other voters that the rest are no majority. So the member can't
 *     start again, and nothing can be committed without it, unless one of them takes part
 */
public record CleanStop(long term, LogPosition log, Voters voters, Set<String> witnesses) {

  /**
   * Names as few witnesses as will do, since the next start needs them all. Empty if too few run.
   *
   * @param last this member's own answer, once it has stopped taking part for good
   */
  public static Optional<CleanStop> of(Answer last, Collection<Answer> others) {
    if (last.phase() != Phase.OPEN || last.leads()) {
      return Optional.empty();
    }
    List<String> candidates =
        others.stream()
            .filter(other -> other.phase() == Phase.OPEN && other.voters().equals(last.voters()))
            .sorted(comparing(Answer::leads).reversed().thenComparing(Answer::member))
            .map(Answer::member)
            .toList();
    Set<String> rest = last.voters().all();
    rest.remove(last.member());
    var witnesses = new HashSet<String>();
    for (String candidate : candidates) {
      if (rest.remove(candidate)) {
        witnesses.add(candidate);
        if (!last.voters().isMajority(rest)) {
          return Optional.of(new CleanStop(last.term(), last.log(), last.voters(), witnesses));
        }
      }
    }
    return Optional.empty();
  }

  /** The stop that every one of its witnesses vouches for in these answers. */
  static Optional<CleanStop> provenBy(Collection<Answer> answers, Voters voters) {
    return answers.stream()
        .flatMap(answer -> answer.askersStop().stream())
        .filter(stop -> stop.voters.equals(voters))
        .filter(stop -> stop.witnesses.stream().allMatch(name -> stop.isVouchedBy(name, answers)))
        .findFirst();
  }

  private boolean isVouchedBy(String witness, Collection<Answer> answers) {
    return answers.stream()
        .anyMatch(
            each -> each.member().equals(witness) && each.askersStop().equals(Optional.of(this)));
  }
}
