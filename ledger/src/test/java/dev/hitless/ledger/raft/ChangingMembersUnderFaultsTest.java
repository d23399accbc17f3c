package dev.hitless.ledger.raft;

import static dev.hitless.ledger.raft.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Members are added and removed while others are refilled, crash, fall behind a snapshot, and get
 * messages late. The system properties {@code members.seed} and {@code members.seconds} make for
 * other and longer runs.
 */
class ChangingMembersUnderFaultsTest {
  private static final Logger LOG = LoggerFactory.getLogger(ChangingMembersUnderFaultsTest.class);
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");

  /** The state only grows, so a longer run goes on with a new cluster. */
  private static final int ROUNDS_PER_CLUSTER = 8;

  /** A log of several batches, so that a member can be stopped in the middle of copying it. */
  private static final LogTuning TUNING =
      new LogTuning(LogTuning.DEFAULT.electionTimeout(), 1 << 20, 5 << 20, 0);

  private final Random random = new Random(Long.getLong("members.seed", 1));
  private final long endNanos =
      System.nanoTime() + Duration.ofSeconds(Long.getLong("members.seconds", 30)).toNanos();

  @Test
  void nothingIsLostNoReadIsStaleAndAllAgreeOnTheMembers(@TempDir Path root) throws Exception {
    do {
      try (var cluster = new Cluster(root.resolve("disks"), "a")) {
        new Run(cluster).run();
      }
      Folders.delete(root.resolve("disks"));
    } while (hasTime());
  }

  private boolean hasTime() {
    return System.nanoTime() - endNanos < 0;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private final class Run {
    private final Cluster cluster;
    private final AtomicInteger written = new AtomicInteger();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();

    /** What any member was ever seen to hold, by position. It must never change or shrink. */
    private final Map<Integer, String> seen = new ConcurrentHashMap<>();

    private final Set<String> askedToLeave = new HashSet<>();
    private final Set<String> joining = new HashSet<>();
    private MemberList roster;

    Run(Cluster cluster) {
      this.cluster = cluster;
      cluster.tuning = TUNING;
      roster = new MemberList(List.of(cluster.newcomer("a")), List.of());
    }

    void run() throws Exception {
      start("a");
      writeMegabytes(cluster.node("a"), 3);
      try (var load = Executors.newSingleThreadScheduledExecutor()) {
        load.scheduleWithFixedDelay(
            () -> cluster.nodes().forEach(this::writeAndRead), 0, 40, TimeUnit.MILLISECONDS);
        for (String name : List.of("b", "c")) {
          add(cluster.node("a"), name, true).join();
          settle();
        }
        int round = 0;
        do {
          disturb();
          settle();
          assertThat(violations).isEmpty();
        } while (++round < ROUNDS_PER_CLUSTER && hasTime());
      }
      // The last writes are still under way, and may be seen elsewhere after this read.
      int knownBefore = seen.size();
      List<String> history = cluster.leader().read();
      record(history);
      assertThat(violations).isEmpty();
      assertThat(history).hasSizeGreaterThanOrEqualTo(knownBefore).doesNotHaveDuplicates();
    }

    /** Only one disk is lost at a time: the promise ends where a majority of them is. */
    private void disturb() throws Exception {
      Node asker = cluster.node(any(roster.voters()).name());
      List<String> others = cluster.others(asker).stream().map(node -> node.name).toList();
      CompletableFuture<Void> change = CompletableFuture.completedFuture(null);
      int changeAt = random.nextInt(3);
      boolean mayLoseDisk = roster.voters().size() >= 3;
      for (int step = 0; step < 4; step++) {
        if (step == changeAt) {
          change = changeMembers(asker);
        }
        String target = any(others);
        int fault = random.nextInt(mayLoseDisk ? 9 : 6);
        LOG.info("fault {} at {}, beside {}", fault, target, asker.name);
        switch (fault) {
          case 0 -> isolate(any(NAMES));
          case 1 -> cutInTheMiddleOfAMessageTo(target);
          case 2 -> any(cluster.nodes()).log.handOverLeadership();
          case 3 -> restart(target);
          case 4 -> cluster.heal();
          case 5 -> {
            isolate(target);
            writeMegabytes(asker, 8);
            cutInTheMiddleOfAMessageTo(target);
          }
          default -> {
            mayLoseDisk = false;
            cutInTheMiddleOfAMessageTo(target);
            refill(target);
          }
        }
        Thread.sleep(random.nextInt(700));
      }
      cluster.heal();
      eventually("the change is answered", change::isDone);
    }

    private CompletableFuture<Void> changeMembers(Node asker) throws Exception {
      String name = any(NAMES.stream().filter(each -> !each.equals(asker.name)).toList());
      boolean votes = MemberList.names(roster.voters()).contains(name);
      LOG.info("changing {}, by way of {}", name, asker.name);
      if (roster.find(name).isEmpty()) {
        return add(asker, name, random.nextInt(3) > 0);
      }
      if (!votes && random.nextBoolean()) {
        return asker.log.add(cluster.newcomer(name), true);
      }
      if (votes && roster.voters().size() < 3) {
        return CompletableFuture.completedFuture(null);
      }
      askedToLeave.add(name);
      return asker.log.remove(name);
    }

    private CompletableFuture<Void> add(Node asker, String name, boolean voter) throws Exception {
      cluster.emptyDisk(name);
      askedToLeave.remove(name);
      joining.add(name);
      start(name);
      return asker.log.add(cluster.newcomer(name), voter);
    }

    /** Returns once all the members answer reads, and have one list. */
    private void settle() {
      eventually(
          "the members agree",
          () -> {
            cluster.nodes().forEach(this::requireRunning);
            for (Node node : cluster.nodes()) {
              if (node.log.raftAssembly.raft.leads()
                  && allGoBy(node.log.raftAssembly.raft.roster())) {
                return true;
              }
            }
            return false;
          });
      for (Node node : cluster.nodes()) {
        if (roster.find(node.name).isEmpty()) {
          cluster.crash(node.name);
        } else {
          record(node.read());
        }
      }
      LOG.info("settled on {}", MemberList.names(roster.voters()));
    }

    private void requireRunning(Node node) {
      if (node.failure.isDone()) {
        assertThat(node.awaitFailure()).as(node.name).contains("was removed");
        assertThat(askedToLeave).contains(node.name);
      }
    }

    private boolean allGoBy(MemberList leaders) {
      roster = leaders;
      return leaders.all().stream()
          .map(member -> cluster.node(member.name()))
          .allMatch(
              node ->
                  node.notebook.caughtUp
                      && node.log.raftAssembly.raft.outgoingVoters().isEmpty()
                      && node.log.raftAssembly.raft.roster().equals(leaders));
    }

    private void isolate(String name) {
      NAMES.stream().filter(o -> !o.equals(name)).forEach(o -> cluster.setCut(name, o, true));
    }

    /** The rest of the message arrives when the cut is healed, whatever has happened since. */
    private void cutInTheMiddleOfAMessageTo(String name) {
      int bytes = random.nextInt(4 << 20);
      for (String other : NAMES) {
        if (!other.equals(name)) {
          cluster.setCut(other, name, false);
          cluster.relay(other, name).cutAfter(bytes);
        }
      }
    }

    private void refill(String name) throws Exception {
      requireRunning(cluster.node(name));
      cluster.crash(name);
      cluster.emptyDisk(name);
      if (random.nextBoolean()) {
        joining.remove(name);
      }
      start(name);
    }

    private void restart(String name) throws Exception {
      requireRunning(cluster.node(name));
      cluster.crash(name);
      try {
        start(name);
      } catch (LogFailure e) {
        // It had copied only the log of the time when it was alone, and says what to do.
        assertThat(e).hasMessageContaining("a is the only voter");
        cluster.emptyDisk(name);
        start(name);
      }
    }

    /** Every direction has a relay of its own, also to a member that was added. */
    private void start(String name) throws LogFailure {
      Node node = cluster.start(name, MemberList.names(roster.all()), joining.contains(name));
      for (String other : NAMES) {
        node.log.raftAssembly.transport.learn(
            other, cluster.relay(name, other).address(), Member.AFTER_ALL);
      }
    }

    /** Doesn't wait long, since there may be no majority. */
    private void writeMegabytes(Node writer, int megabytes) {
      for (int record = 0; record < megabytes; record++) {
        writer.log.append(Notebook.record("large" + written.incrementAndGet(), 1_000_000));
      }
      writer.startRead().completeOnTimeout(List.of(), 2, TimeUnit.SECONDS).join();
    }

    private void writeAndRead(Node node) {
      node.log.append(Notebook.record(node.name + written.incrementAndGet(), 200));
      int knownBefore = seen.size();
      node.log.read(
          () -> {
            List<String> labels = node.notebook.labels();
            if (labels.size() < knownBefore) {
              violations.add(node.name + " read " + labels.size() + " records of " + knownBefore);
            }
            record(labels);
          });
    }

    private void record(List<String> labels) {
      for (int position = 0; position < labels.size(); position++) {
        String earlier = seen.putIfAbsent(position, labels.get(position));
        if (earlier != null && !earlier.equals(labels.get(position))) {
          violations.add(earlier + " was replaced by " + labels.get(position));
          return;
        }
      }
    }
  }
}
