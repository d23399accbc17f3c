package dev.hitless.controller.server.service;

import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.UpgradeLease;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps two upgrades from running at once, and remembers what one has left undone. A run renews its
 * lease at every controller before each step, and a step restarts only one. So the lease needs no
 * disk, and no format level. Thread-safe.
 */
final class UpgradeLeases {
  private static final long LONGEST_MS = TimeUnit.HOURS.toMillis(1);

  private int holder;
  private long endNanos = System.nanoTime();
  private List<Integer> due = List.of();

  /** Two that begin at the same moment may both be refused. */
  UpgradeLease takeEverywhere(UpgradeLease wanted, PeerQueryClient peerQueryClient) {
    if (wanted.getRunId() == 0 || Integer.toUnsignedLong(wanted.getForMs()) > LONGEST_MS) {
      throw ProblemException.invalid("a lease needs a runId, and lasts an hour at most");
    }
    var before = new ArrayList<>(List.of(requireOwn(takeHere(wanted), wanted)));
    peerQueryClient
        .askAll(peer -> peer.leaseUpgrade(wanted))
        .forEach((_, answer) -> answer.ifPresent(held -> before.add(requireOwn(held, wanted))));
    // One that has just restarted remembers nothing.
    return before.stream()
        .filter(each -> each.getDueStartIdsCount() > 0)
        .findFirst()
        .orElse(before.getFirst());
  }

  /** Returns the lease as it is afterwards, which may be another's, with what was due before. */
  synchronized UpgradeLease takeHere(UpgradeLease wanted) {
    var answer = UpgradeLease.newBuilder().addAllDueStartIds(due);
    long nowNanos = System.nanoTime();
    if (holder == wanted.getRunId() || endNanos - nowNanos <= 0) {
      holder = wanted.getRunId();
      endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(wanted.getForMs());
      due = wanted.getKeepDue() ? due : wanted.getDueStartIdsList();
    }
    int leftMs = (int) TimeUnit.NANOSECONDS.toMillis(endNanos - nowNanos);
    return answer.setRunId(holder).setForMs(leftMs).build();
  }

  private static UpgradeLease requireOwn(UpgradeLease held, UpgradeLease wanted) {
    if (held.getRunId() != wanted.getRunId()) {
      throw new ProblemException(
          Problem.Reason.CONFLICT,
          "another upgrade is under way: hitless audit shows whose. If it has been killed, wait %d s"
              .formatted(Math.ceilDiv(held.getForMs(), 1_000)));
    }
    return held;
  }
}
