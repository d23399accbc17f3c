package dev.hitless.ledger.gate;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps a member that has just started from breaking promises that its disk may have forgotten.
 *
 * <p>An old or empty disk looks like a good one, so every start is gated. Having forgotten a term,
 * it could follow a deposed leader; having forgotten entries, it could elect a leader that lacks
 * them. The gate learns both from the others, by roll calls, which the caller repeats until the
 * gate is open. This is safe while a majority of the disks is intact.
 *
 * @param termFloor no lower than any term in which this member followed or voted before it started
 * @param bestLog in a cold start, the best log among the voters, or a listener's if they have none
 * @param intact its disk holds all the {@link Promises} that its last process left in the machine's
 *     memory, so that to Raft this start is no more than the end of a pause
 * @param waitingFor a sentence for the operator; empty once open
 */
public record StartGate(
    String self,
    StartPhase phase,
    long termFloor,
    LogPosition bestLog,
    boolean overridden,
    boolean intact,
    String waitingFor) {

  private static final String A_VOTER_WITH_A_LEDGER =
      "a voter with the whole ledger: only a listener has its last entries, which the voters would"
          + " erase. Stop all controllers, put a copy of that listener's data folder in place of one"
          + " voter's, and start them all. The listener is ";

  public static StartGate shut(String self) {
    return new StartGate(
        self, StartPhase.SHUT, 0, LogPosition.EMPTY, false, false, "the first roll call");
  }

  /** Before the first roll call. */
  public StartGate onIntactDisk() {
    return new StartGate(self, phase, termFloor, bestLog, overridden, true, waitingFor);
  }

  /** Another member knows that it has run elsewhere since it left its proof. */
  public StartGate onRefutedProof() {
    return new StartGate(self, phase, termFloor, bestLog, overridden, false, waitingFor);
  }

  /** Whether it remembers all that it has promised, and so may vouch for its next start. */
  public boolean isTrusted() {
    return intact || phase == StartPhase.OPEN;
  }

  /** What this member answers in a roll call, given what its disk says. */
  public MemberReport answer(long storedTerm, boolean leads, LogPosition log, Voters voters) {
    long term = Math.max(Math.max(storedTerm, log.term()), termFloor);
    return new MemberReport(self, phase, term, leads, log, voters, overridden, intact);
  }

  /**
   * Takes the answers to one roll call, which must have begun after this member started.
   *
   * @param electionsOver it began later than any election can last that was under way at the start.
   *     Until then an absent candidate may hold a vote that this member has forgotten, and win with
   *     it in a term that none of those present had heard of when they answered.
   */
  public StartGate onRollCall(
      MemberReport own, Collection<MemberReport> others, boolean electionsOver) {
    if (phase == StartPhase.OPEN) {
      return this;
    }
    List<MemberReport> answers = new ArrayList<>(List.of(own));
    answers.addAll(others);
    Set<String> unrestored = names(answers, each -> isOverruledByABackup(each, answers));
    if (!unrestored.isEmpty()) {
      return amidPartialRestore(own, others, electionsOver, unrestored);
    }
    // This member's own idea of who votes is as doubtful as the rest of its disk.
    Voters voters = answers.stream().max(comparing(MemberReport::log)).orElseThrow().voters();

    Set<String> present = names(answers, _ -> true);
    var missing = voters.all();
    missing.removeAll(present);
    boolean isAnyForced = answers.stream().anyMatch(MemberReport::overridden);
    Set<String> unforced =
        names(
            answers,
            each ->
                !each.mayJoinAForcedStart()
                    && (each.equals(own) || voters.all().contains(each.member())));
    boolean excused = isAnyForced && unforced.isEmpty();
    boolean allPresent = missing.isEmpty() || (excused && voters.isMajority(present));
    boolean resumes = intact && voters.isMajority(names(answers, MemberReport::isTrusted));
    boolean mayElect = allPresent || resumes;
    boolean othersRun =
        voters.isMajority(names(others, other -> other.phase() == StartPhase.OPEN))
            && (electionsOver || missing.isEmpty());
    // Others that run but have no leader may be cut off from each other, and need this vote.
    if (othersRun && (haveLeader(answers) || !mayElect)) {
      boolean votes = voters.all().contains(self);
      return admit(
          StartPhase.CATCHING_UP,
          answers,
          bestLog,
          "the leader's log" + (votes ? "" : ", which is sent only to those added as members"));
    }
    if (mayElect) {
      MemberReport best =
          answers.stream()
              .filter(answer -> voters.all().contains(answer.member()))
              .max(comparing(MemberReport::log))
              .orElseThrow();
      // Remembered, since a listener that has been stopped to be copied is not waited for.
      boolean wasAListeners = phase == StartPhase.SHUT || awaitsAListenersLog();
      LogPosition heard =
          Stream.concat(
                  Stream.of(bestLog).filter(_ -> wasAListeners),
                  answers.stream().map(MemberReport::log))
              .max(naturalOrder())
              .orElseThrow();
      // After any loss of power, a listener may have a few entries that were never committed.
      boolean looksLost =
          !missing.isEmpty()
              || voters.includeAnEmptyLog(answers)
              || heard.isFarPast(best.log().index());
      if (!best.log().isAtLeast(heard) && voters.mayHaveForgotten(answers) && looksLost) {
        String listener =
            answers.stream()
                .filter(each -> each.log().equals(heard))
                .map(MemberReport::member)
                .findFirst()
                .orElse("silent now");
        return new StartGate(
            self, phase, termFloor, heard, overridden, intact, A_VOTER_WITH_A_LEDGER + listener);
      }
      return admit(
          StartPhase.COLD_START,
          answers,
          best.log(),
          "the election of the voter with the best log");
    }
    String absent = String.join(", ", missing);
    if (isAnyForced && !unforced.isEmpty()) {
      return waiting(
          "%s, or for the start to be forced at %s too"
              .formatted(absent, String.join(", ", new TreeSet<>(unforced))));
    }
    return waiting(
        absent
            + (intact
                ? ": too few of the others run, or can show that their disks are current"
                : ": without a running majority of the other voters, all must be present"));
  }

  /**
   * A backup's log outranks every log of its time, so it would replace the commits on disks that
   * nobody meant to give up. Until all are restored or empty, those that were count as absent.
   */
  private StartGate amidPartialRestore(
      MemberReport own,
      Collection<MemberReport> others,
      boolean electionsOver,
      Set<String> unrestored) {
    if (isFreshBackup(own)) {
      return waiting(
          String.join(", ", new TreeSet<>(unrestored))
              + " to be restored too: they have ledgers of their own, which this backup would"
              + " replace. To keep those, stop this controller, empty its folder, and start it");
    }
    List<MemberReport> rest = others.stream().filter(each -> !isFreshBackup(each)).toList();
    StartGate next = onRollCall(own, rest, electionsOver);
    return next.phase == StartPhase.SHUT
        ? next.waiting(next.waitingFor + ". One that alone was filled from a backup doesn't count")
        : next;
  }

  /** Whether it is of a member that was filled from a backup, and so counts as absent. */
  public static boolean isLoneBackup(MemberReport answer, List<MemberReport> all) {
    return isFreshBackup(answer) && all.stream().anyMatch(each -> isOverruledByABackup(each, all));
  }

  private static boolean isOverruledByABackup(MemberReport answer, List<MemberReport> all) {
    return !isFreshBackup(answer)
        && !answer.log().equals(LogPosition.EMPTY)
        && all.stream().anyMatch(each -> isFreshBackup(each) && each.log().isAtLeast(answer.log()));
  }

  private static boolean isFreshBackup(MemberReport answer) {
    return Terms.isFirstOfAnEra(answer.log().term());
  }

  /** An entry that this member proposed after it started is committed, and in its own log. */
  public StartGate onCaughtUp() {
    return new StartGate(self, StartPhase.OPEN, termFloor, bestLog, false, intact, "");
  }

  /**
   * Lets a cold start go ahead with a bare majority: see {@link MemberReport#mayJoinAForcedStart}.
   */
  public StartGate override() {
    return new StartGate(
        self, phase, termFloor, bestLog, phase != StartPhase.OPEN, intact, waitingFor);
  }

  /** An override that has let nothing start is no licence for whoever comes up much later. */
  public StartGate withoutOverride() {
    return new StartGate(self, phase, termFloor, bestLog, false, intact, waitingFor);
  }

  public StartGate waiting(String awaited) {
    boolean remembersAListener = phase == StartPhase.COLD_START && awaitsAListenersLog();
    return phase == StartPhase.OPEN || remembersAListener
        ? this
        : new StartGate(self, phase, termFloor, bestLog, overridden, intact, awaited);
  }

  /** Whether {@link #bestLog} is a listener's, which no voter has yet. */
  public boolean awaitsAListenersLog() {
    return waitingFor.startsWith(A_VOTER_WITH_A_LEDGER);
  }

  /** From now on it follows no leader of an earlier term, and backs only later ones. */
  public StartGate skippingTo(long term) {
    return new StartGate(
        self, phase, Math.max(termFloor, term), bestLog, overridden, intact, waitingFor);
  }

  public boolean mayFollow(long leaderTerm) {
    return phase != StartPhase.SHUT && leaderTerm >= termFloor;
  }

  /**
   * Whether this member may vote for a candidate, which may be itself. Raft's own rules apply on
   * top.
   */
  public boolean mayBack(long electionTerm, LogPosition candidateLog) {
    return switch (phase) {
      case SHUT, CATCHING_UP -> false;
      case COLD_START -> electionTerm > termFloor && candidateLog.isAtLeast(bestLog);
      case OPEN -> true;
    };
  }

  private StartGate admit(
      StartPhase next, List<MemberReport> answers, LogPosition best, String awaited) {
    // Fixed once: later terms were seen by this process, and Raft remembers those.
    long floor = phase == StartPhase.SHUT ? highestTerm(answers) : termFloor;
    return new StartGate(self, next, floor, best, overridden, intact, awaited);
  }

  private static long highestTerm(List<MemberReport> answers) {
    return answers.stream().mapToLong(MemberReport::term).max().orElseThrow();
  }

  private static boolean haveLeader(List<MemberReport> answers) {
    long term = highestTerm(answers);
    return answers.stream().anyMatch(answer -> answer.leads() && answer.term() == term);
  }

  private static Set<String> names(
      Collection<MemberReport> answers, Predicate<MemberReport> wanted) {
    return answers.stream().filter(wanted).map(MemberReport::member).collect(toSet());
  }
}
