package dev.hitless.ledger.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every way in which Ratis is set up differently from how it comes, and why. */
final class RatisSettings {
  static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 1));

  private static final long LARGEST_SEGMENT_BYTES = 8 << 20;
  private static final long PREALLOCATED_BYTES = 1 << 20;

  private RatisSettings() {}

  /** A newcomer that started as a voter would stand, and count in a cold start. */
  static RaftGroup group(LogSettings settings) {
    List<RaftPeer> peers =
        settings.members().stream()
            .map(
                member ->
                    member
                        .withAddedAt(Member.FOUNDING)
                        .toPeer(
                            settings.joining() && member.name().equals(settings.name())
                                ? RaftPeerRole.LISTENER
                                : RaftPeerRole.FOLLOWER))
            .toList();
    return RaftGroup.valueOf(GROUP, peers);
  }

  /** Where Ratis keeps the segments, the term and the vote. */
  static Path logFolder(LogSettings settings) {
    return logFolder(settings.directory());
  }

  static Path logFolder(Path directory) {
    return storage(directory).resolve(GROUP.getUuid().toString()).resolve("current");
  }

  static Path storage(Path directory) {
    return directory.resolve("log");
  }

  static RaftProperties properties(LogSettings settings) {
    var properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new RatisPlugin());
    RaftServerConfigKeys.setStorageDir(properties, List.of(storage(settings.directory()).toFile()));
    setTimeouts(properties, settings.tuning());
    setLog(properties, settings.tuning());
    // Roster has the stricter rule: it counts only voters that are well.
    LeaderElection.setMemberMajorityAdd(properties, true);
    // Parcels are numbered, so a reply is never needed twice.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, time(Duration.ofSeconds(2)));
    return properties;
  }

  private static void setTimeouts(RaftProperties properties, LogTuning tuning) {
    Rpc.setTimeoutMin(properties, time(tuning.electionTimeout()));
    Rpc.setTimeoutMax(properties, time(tuning.longestElectionTimeout()));
    // A follower that overslept was held up itself, so it listens again before blaming the leader.
    RaftServerConfigKeys.setSleepDeviationThreshold(
        properties, time(tuning.electionTimeout().dividedBy(4)));
    // By default a leader that lost its majority won't stand for 10 s, even if only it can win.
    LeaderElection.setLeaderStepDownWaitTime(
        properties, time(tuning.longestElectionTimeout().multipliedBy(2)));
    // By default a pause of a minute closes the server and leaves the process running.
    RaftServerConfigKeys.setCloseThreshold(properties, time(Duration.ofDays(3650)));
    RaftServerConfigKeys.setStagingTimeout(properties, time(Duration.ofSeconds(30)));
  }

  private static void setLog(RaftProperties properties, LogTuning tuning) {
    long segmentBytes = Math.min(LARGEST_SEGMENT_BYTES, tuning.retainedBytes() / 4);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
    Log.setPreallocatedSize(
        properties, SizeInBytes.valueOf(Math.min(PREALLOCATED_BYTES, segmentBytes)));
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(6 * LARGEST_SEGMENT_BYTES));
    Log.setPurgeGap(properties, 1);
    // Off. These entries record the commit index, by which Ratis's own appender tells followers of
    // a commit: without them a follower's write took it 52 ms at the median, against our 3 to 8.
    // They take an fsync each, and the Replicator sends the index instead. Turn them on only on
    // going back to Ratis's appender. See journal/decisions/shared-log-entries.md.
    Log.setLogMetadataEnabled(properties, false);
    // Off. It puts pipelined appends in order; no gain was measured. InboundRaftFilter lets one
    // append
    // in at a time, so there is nothing to order. Turn it on only if the Replicator comes to
    // pipeline, which journal/decisions/shared-log-entries.md weighs.
    Log.setAppendEntriesComposeEnabled(properties, false);
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(2 << 20));
  }

  private static TimeDuration time(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
