package dev.hitless.ledger.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ToleratedSilenceTest {
  @TempDir Path root;

  @Test
  void aLeaderWhosePortClosesAfterALongSilenceIsStillReplaced() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      // Until all follow one leader, a rival from the first election may still depose it.
      cluster.nodes().forEach(each -> each.commit("before, from " + each.name));
      cluster.nodes().forEach(each -> each.log.tolerateSilence(Duration.ofMinutes(5)));
      Node leader = cluster.leader();
      List<Node> others = cluster.others(leader);
      others.forEach(Node::read);
      cluster.isolate(leader.name);
      Cluster.eventually(
          "their timers have run out",
          () -> others.stream().allMatch(each -> each.log.status().leader().isEmpty()));

      cluster.crash(leader.name);
      cluster.heal();

      others.getFirst().commit("after the election");
    }
  }

  @Test
  void aSilenceCausesNoElectionWhileItIsToleratedAndDoesAfterwards() throws Exception {
    try (var cluster = new Cluster(root, "a", "b", "c").startAll()) {
      cluster.nodes().forEach(each -> each.commit("before, from " + each.name));
      cluster.nodes().forEach(each -> each.log.tolerateSilence(Duration.ofMinutes(5)));
      Node leader = cluster.leader();
      long term = leader.log.status().term();
      cluster.isolate(leader.name);

      Cluster.staysTrue(
          "the leader keeps its office",
          () ->
              leader.log.status().leader().equals(Optional.of(leader.name))
                  && cluster.nodes().stream().allMatch(each -> each.log.status().term() == term));

      cluster.nodes().forEach(each -> each.log.tolerateSilence(Duration.ZERO));
      cluster.others(leader).getFirst().commit("after the election");
    }
  }
}
