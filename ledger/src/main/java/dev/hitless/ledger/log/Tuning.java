package dev.hitless.ledger.log;

import java.time.Duration;

/**
 * The log's time-outs and sizes.
 *
 * @param electionTimeout the shortest silence of the leader that can cause an election
 * @param snapshotBytes a snapshot is taken after this much log, which bounds the replay after a
 *     crash
 * @param retainedBytes this much log is kept for members that fall behind
 * @param reserveBytes the member stops when its disk has less room than this
 */
public record Tuning(
    Duration electionTimeout, long snapshotBytes, long retainedBytes, long reserveBytes) {
  public static final Tuning DEFAULT =
      new Tuning(Duration.ofMillis(250), 32L << 20, 128L << 20, 64L << 20);

  public Tuning withElectionTimeout(Duration timeout) {
    return new Tuning(timeout, snapshotBytes, retainedBytes, reserveBytes);
  }

  Duration longestElectionTimeout() {
    return electionTimeout.multipliedBy(8).dividedBy(5);
  }

  Duration heartbeat() {
    return electionTimeout.dividedBy(8);
  }
}
