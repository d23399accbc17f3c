package dev.hitless.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.replication.Parcel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member has a new record every millisecond, and its appends take much longer than that. */
class ChainedParcelsTest {
  @TempDir Path disks;

  private final List<String> written = new ArrayList<>();

  @Test
  void recordsLeaveWhileEarlierOnesAreOnTheirWayAndKeepTheirOrderAcrossLeaders() throws Exception {
    try (var cluster = distantMembers()) {
      Node writer = cluster.others(cluster.leader()).getFirst();
      for (int round = 0; round < 4; round++) {
        write(writer, 100);
        cluster.leader().log.handOverLeadership();
        write(writer, 100);
      }

      assertThat(writer.read()).isEqualTo(written);
      assertThat(parcelsOf(writer)).anyMatch(Parcel::getChained);
    }
  }

  @Test
  void noneIsChainedWhileSomeMemberMayNotKnowOfThat() throws Exception {
    try (var cluster = distantMembers()) {
      Node writer = cluster.others(cluster.leader()).getFirst();
      cluster.nodes().forEach(each -> each.notebook.mayChainParcels = false);
      write(writer, 200);

      assertThat(writer.read()).isEqualTo(written);
      assertThat(parcelsOf(writer)).noneMatch(Parcel::getChained);
    }
  }

  private Cluster distantMembers() throws Exception {
    var cluster = new Cluster(disks, "a", "b", "c").startAll();
    for (Node from : cluster.nodes()) {
      cluster.others(from).forEach(to -> cluster.relay(from.name, to.name).setDelayMs(5));
    }
    return cluster;
  }

  private void write(Node writer, int count) throws InterruptedException {
    for (int each = 0; each < count; each++) {
      written.add("record " + written.size());
      writer.append(written.getLast());
      Thread.sleep(1);
    }
  }

  private static List<Parcel> parcelsOf(Node member) throws IOException {
    RaftLog log = member.log.raftAssembly.raft.division().getRaftLog();
    var parcels = new ArrayList<Parcel>();
    for (long index = log.getStartIndex(); index <= log.getLastCommittedIndex(); index++) {
      var content = log.get(index).getStateMachineLogEntry().getLogData();
      parcels.addAll(EntryAssembler.parcelsIn(Parcel.parseFrom(content.asReadOnlyByteBuffer())));
    }
    return parcels;
  }
}
