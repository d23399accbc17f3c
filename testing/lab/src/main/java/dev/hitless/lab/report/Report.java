package dev.hitless.lab.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.hitless.client.Counters;
import dev.hitless.lab.dataplane.Coverage.ClockRange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The report of a run, as it is written in JSON. {@code docs/lab.md} explains each field.
 *
 * @param failures why the run failed; empty if it passed
 * @param unobserved what the lab itself missed. With any, the run neither passed nor failed
 */
public record Report(
    boolean passed,
    List<String> failures,
    List<String> unobserved,
    Map<String, Long> commits,
    Map<String, Counts> commitsByClass,
    Map<String, Spread> inForceMs,
    Map<String, Spread> answeredMs,
    Map<String, Spread> bystandersMs,
    Map<String, Spread> requestsMs,
    Map<String, Throughput> perSecond,
    Spread collectedMs,
    Spread collectedOnDemandMs,
    Spread refusedMs,
    Spread sentLateMs,
    Map<String, Spread> floorMs,
    Map<String, Map<String, Double>> phasesMs,
    Probes probes,
    Map<String, Long> violations,
    List<String> findings,
    List<FaultCost> faults,
    Repair repair,
    Moves moves,
    Load load,
    Map<String, Long> peakMemoryMiB,
    HostLoad host,
    Counters client,
    Setting setting,
    Map<String, ClockRange> clocks,
    List<Slow> slowest,
    List<Moment> timeline) {

  /** A commit whose outcome the client never learnt counts only as submitted. */
  public record Counts(long submitted, long committed, long refused) {}

  public record Probes(long sent, long excused, long perSecond) {}

  /** By how much the ledger's term and the epoch rose while the clock ran. */
  public record Moves(long elections, long epochs) {
    private static final long MAX_ELECTIONS = 1_000;

    /** A start of all controllers skips terms. The elections are then given as -1. */
    public static Moves of(long terms, long epochs) {
      return new Moves(terms < 0 || terms > MAX_ELECTIONS ? -1 : terms, epochs);
    }
  }

  public record Load(long tenants, long rules, double seconds) {}

  /**
   * @param witnessedSwitches those whose agents' logs were checked for stale writes
   */
  public record Setting(
      String workload,
      String dataplane,
      int controllers,
      int switches,
      int switchProcesses,
      int witnessedSwitches,
      int cores,
      long startUnixMs,
      double seconds) {}

  /** The work that wasn't for any commit, by the agents' and the switches' own counts. */
  public record Repair(
      long rulesReadBack,
      long rulesReadByNewAgents,
      long sliceDigestsListed,
      @Nullable Long rulesRewritten,
      long flowsMendedByAgents,
      long staleWritesRejected) {}

  public record FaultCost(
      String name,
      String hit,
      double atMs,
      double untilMs,
      boolean endedUnderLoad,
      double slowestCommitMs,
      Spread bystandersMs,
      Spread bystandersFrom5sMs,
      Map<String, Double> recoveryMs,
      Repair repair) {}

  /**
   * @param spentMs by phase, in order. They add up to the time until it was in force or refused
   * @param faults those that were going on while it waited
   * @param summary its longest phases, in words
   */
  public record Slow(
      String requestId,
      String label,
      double atMs,
      double inForceMs,
      String tenant,
      Map<String, Double> spentMs,
      String controller,
      String owner,
      String heldFor,
      String lastPrepared,
      String lastFlipped,
      List<Sending> attempts,
      List<String> faults,
      String summary) {}

  /** One attempt of the client's. Its times run from when the commit was due. */
  public record Sending(
      String controller, boolean hedge, double sentMs, @Nullable Double endedMs, String result) {}

  public record Moment(
      double atMs,
      long memoryMiB,
      Map<String, Long> memoryOfMiB,
      Map<String, Long> diskMiB,
      @JsonUnwrapped @Nullable TableUse tables) {}

  /** Known only of switches that report the changes to their tables, as is what was rewritten. */
  public record TableUse(
      double tableUsePercent, double fullestTablePercent, long uncollectedRules) {}
}
