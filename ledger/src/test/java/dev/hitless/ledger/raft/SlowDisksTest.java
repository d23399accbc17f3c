package dev.hitless.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.testdisk.TestDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster runs in another process, on a disk whose syncs are delayed. */
class SlowDisksTest {
  /** A rival's vote is stored under that lock, and in the same file. */
  @Test
  void aCandidateStoresNoTermWhileAnotherThreadMay(@TempDir Path root) throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      Node leader = cluster.leader();
      Node candidate = cluster.others(leader).getFirst();
      Node voter = cluster.others(leader).getLast();
      voter.log.raftAssembly.localMemberState.standAside(Cluster.PATIENCE);
      // One that is unfit stands only by Ratis's own timer.
      candidate.notebook.diskHangs = () -> true;
      cluster.relay(candidate.name, voter.name).setDelayMs(15);
      LocalRaft raft = candidate.log.raftAssembly.raft;

      cluster.isolate(leader.name);

      Cluster.eventually(
          "it leads",
          () -> {
            synchronized (raft.division()) {
              long term = raft.term();
              if (raft.division().getInfo().isCandidate()) {
                Cluster.staysTrue("the term stands", () -> raft.term() == term);
              }
            }
            return raft.leads();
          });
    }
  }

  @Test
  void aLeaderIsElectedThoughAVoteTakesLongerToStoreThanTheElectionTimeOut(@TempDir Path scratch)
      throws Exception {
    Path output = scratch.resolve("output");
    Process process =
        new ProcessBuilder(diskIn(scratch).java(Members.class, scratch.toString()))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();

    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
  }

  private static TestDisk diskIn(Path scratch) {
    return new TestDisk(scratch.resolve("disk"), scratch.resolve("work"));
  }

  static final class Members {
    private Members() {}

    static void main(String[] arguments) throws Exception {
      Thread.currentThread()
          .setUncaughtExceptionHandler(
              (_, failure) -> {
                System.err.println(failure);
                Runtime.getRuntime().halt(1);
              });
      TestDisk disk = diskIn(Path.of(arguments[0]));
      var cluster = new Cluster(disk.root(), "a", "b", "c").startAll();
      Node leader = cluster.leader();
      Node survivor = cluster.others(leader).getFirst();
      disk.delaySyncs(Duration.ofMillis(250));
      cluster.isolate(leader.name);
      survivor.commit("after the election");
      Runtime.getRuntime().halt(0);
    }
  }
}
