package dev.hitless.ledger.gate;

import java.util.Collection;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Who votes, according to one member's log.
 *
 * @param outgoing the voters before a change that is half done; otherwise empty
 */
public record Voters(Set<String> current, Set<String> outgoing) {
  public static Voters of(String... names) {
    return new Voters(Set.of(names), Set.of());
  }

  public SortedSet<String> all() {
    var all = new TreeSet<>(current);
    all.addAll(outgoing);
    return all;
  }

  /** Whether these members could elect a leader, and commit, by themselves. */
  public boolean isMajority(Set<String> members) {
    return isMajority(members, current) && (outgoing.isEmpty() || isMajority(members, outgoing));
  }

  /** Whether a majority is absent or can't vouch for its disks, so that a commit may be on none. */
  public boolean mayHaveForgotten(Collection<MemberReport> answers) {
    Set<String> doubtful = all();
    answers.stream()
        .filter(MemberReport::isTrusted)
        .forEach(each -> doubtful.remove(each.member()));
    return isMajority(doubtful, current) || isMajority(doubtful, outgoing);
  }

  /** Whether one of them answers from an empty disk. */
  public boolean includeAnEmptyLog(Collection<MemberReport> answers) {
    return answers.stream()
        .anyMatch(each -> each.log().equals(LogPosition.EMPTY) && all().contains(each.member()));
  }

  private static boolean isMajority(Set<String> members, Set<String> voters) {
    return 2 * voters.stream().filter(members::contains).count() > voters.size();
  }
}
