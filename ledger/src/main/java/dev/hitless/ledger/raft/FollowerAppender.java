package dev.hitless.ledger.raft;

import dev.hitless.ledger.raft.transport.RpcMethod;
import dev.hitless.ledger.raft.transport.Transport;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader, keeps one follower's log and commit index up to date. While the follower keeps up,
 * a request doesn't wait for the replies to those before it.
 *
 * <p>It stands in for Ratis's own appenders, which can miss a wake-up and then wait for the next
 * heartbeat, back off for seconds from a member that restarts, and never believe that a follower's
 * log has become shorter.
 *
 * <p>Its thread must never take the server's lock: a leader that steps down holds that lock while
 * it waits, for up to five seconds, for this thread to end.
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger LOG = LoggerFactory.getLogger(FollowerAppender.class);

  /** The last chunk waits for the whole snapshot to reach the disk. */
  private static final Duration CHUNK_DEADLINE = Duration.ofSeconds(30);

  /** One that answers, and stores nothing for this long after it was sent, counts as silent. */
  private static final Duration STALL = Duration.ofSeconds(20);

  /** The slowest link that is promised to work has 1 Mbit/s. */
  private static final Duration SENDING_A_BYTE = Duration.ofNanos(8_000);

  /** Each costs the follower a sync, so further entries wait and share the next. */
  private static final int MAX_BATCHES_UNDER_WAY = 2;

  private static final int MAX_REQUESTS_UNDER_WAY = 8;

  /** A request with the entries from {@code first} up to {@code next}, which may be none. */
  private record Sent(
      long first,
      long next,
      long offered,
      int bytes,
      CompletableFuture<AppendEntriesReplyProto> reply) {}

  private final long term;
  private final Deque<Sent> underWay = new ArrayDeque<>();
  private final LinkPace pace = new LinkPace();
  private final Transport transport;
  private final Snapshotter snapshotter;
  private final LogFolder folder;
  private final FatalErrorHandler fatalErrorHandler;
  private final LocalMemberState localMemberState;
  private final Map<RaftPeerId, FollowerInfo> followers;
  private final Duration heartbeat;
  private final Semaphore wakeUps = new Semaphore(0);

  /** While true, only heartbeats are sent, to find out where the follower's log ends. */
  private boolean probing;

  /** Its last reply was a success. */
  private boolean isInStep;

  private CompletableFuture<?> beat = CompletableFuture.completedFuture(null);
  private long lastOffered = -1;
  private long commitIndexTold = -1;
  private long sentNanos;
  private volatile long answeredNanos = System.nanoTime();

  /** By when it must have stored some of the entries or the snapshot that it has been sent. */
  private volatile OptionalLong storedByNanos = OptionalLong.empty();

  FollowerAppender(
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower,
      RatisPlugin.Factory parts) {
    super(division, leader, follower);
    term = division.getInfo().getCurrentTerm();
    transport = parts.transport();
    snapshotter = parts.snapshotter();
    folder = parts.folder();
    fatalErrorHandler = parts.fatalErrorHandler();
    localMemberState = parts.localMemberState();
    followers = parts.followers();
    heartbeat = parts.settings().tuning().heartbeat();
    sentNanos = System.nanoTime() - heartbeat.toNanos();
    // Ratis admits a newcomer only after this. Whether it needs a snapshot is decided below.
    follower.setAttemptedToInstallSnapshot();
  }

  @Override
  public void run() throws InterruptedException {
    Runnable wake = wakeUps::release;
    localMemberState.earlyCommits.syncListeners().add(wake);
    try {
      replicate();
    } finally {
      localMemberState.earlyCommits.syncListeners().remove(wake);
    }
  }

  private void replicate() throws InterruptedException {
    // A leader that has failed falls silent, so that the others replace it.
    while (isRunning() && !fatalErrorHandler.isStopped()) {
      try {
        reviewNewcomer();
        step();
      } catch (IOException e) {
        if (isRunning()) {
          fatalErrorHandler.diskFailed(e);
        }
        return;
      } catch (ExecutionException | IllegalStateException e) {
        LOG.debug("{} failed", this, e);
        if (!probing && Status.fromThrowable(e).getCode() == Status.Code.DEADLINE_EXCEEDED) {
          pace.onOverdue();
        }
        startOver();
        probing = true;
        Thread.sleep(heartbeat);
      }
    }
  }

  /**
   * Ratis gives a silent newcomer up only when it looks, and among commits it looks only after a
   * success. It then also drops every listener that it has added, which it takes for a newcomer.
   */
  private void reviewNewcomer() {
    if (!getLeaderState().isFollowerBootstrapping(getFollower())) {
      return;
    }
    if (getServer().getRaftConf().getPeer(getFollowerId(), RaftPeerRole.LISTENER) == null) {
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    } else {
      Thread.startVirtualThread(
          () -> fatalErrorHandler.guard("admitting a listener", this::markCaughtUp));
    }
  }

  private void markCaughtUp() throws IOException {
    synchronized (getServer()) {
      new RatisInternals(getServer()).markCaughtUp(getFollower());
    }
  }

  private void step() throws InterruptedException, ExecutionException, IOException {
    wakeUps.drainPermits();
    if (!underWay.isEmpty() && (underWay.getFirst().reply().isDone() || !maySendAnother())) {
      Sent oldest = underWay.removeFirst();
      onReply(oldest, awaitWithHeartbeats(oldest.reply()));
      return;
    }
    long next = underWay.isEmpty() ? getFollower().getNextIndex() : underWay.getLast().next();
    TermIndex previous = getPrevious(next);
    long start = getRaftLog().getStartIndex();
    boolean purged = (next > 0 && previous == null) || next < start;
    if (purged && !probing) {
      startOver();
      sendSnapshot();
      return;
    }
    List<LogEntryProto> entries = probing || !hasRoomForEntries() ? List.of() : read(next);
    long last = next + entries.size() - 1;
    long offered = entryToOffer(last);
    long committed = Math.min(last, getRaftLog().getLastCommittedIndex());
    long untilHeartbeat = sentNanos + heartbeat.toNanos() - System.nanoTime();
    if (!entries.isEmpty()
        || probing
        || Math.max(committed, offered) > commitIndexTold
        || (untilHeartbeat <= 0 && underWay.isEmpty())) {
      append(next, request(entries, previous), offered);
    } else if (untilHeartbeat > 0) {
      wakeUps.tryAcquire(untilHeartbeat, TimeUnit.NANOSECONDS);
    } else {
      sentNanos = System.nanoTime();
      beatBeside();
    }
  }

  private boolean maySendAnother() {
    return isInStep
        && underWay.size() < MAX_REQUESTS_UNDER_WAY
        && transport.keepsOrder(getFollowerId().toString(), RaftRpcs.APPEND);
  }

  /**
   * The follower's sync takes about as long as this member's. A batch that left before that has
   * ended would only wait there, with few entries, and in front of the offer of the one before. See
   * journal/decisions/appends-under-load.md.
   */
  private boolean hasRoomForEntries() {
    List<Sent> batches = underWay.stream().filter(sent -> sent.next() > sent.first()).toList();
    return batches.isEmpty()
        || (batches.size() < MAX_BATCHES_UNDER_WAY
            && getRaftLog().getFlushIndex() >= batches.getLast().next() - 1);
  }

  /** The newest entry up to that one for {@link EarlyCommits#offering}, or -1. */
  private long entryToOffer(long last) throws RaftLogIOException {
    long index = Math.min(last, getRaftLog().getFlushIndex());
    long committed = getRaftLog().getLastCommittedIndex();
    if (!isInStep || index <= Math.max(committed, lastOffered)) {
      return -1;
    }
    LogEntryProto entry = readUnlessPurged(index);
    // Read after the entry, so it is no older than any list that comes before that.
    RaftConfiguration members = getServer().getRaftConf();
    return entry != null
            && entry.hasStateMachineLogEntry()
            && entry.getTerm() == term
            && members.getLogEntryIndex() <= committed
            && members.getPreviousPeers().isEmpty()
            && members.getCurrentPeers().size() <= 3
            && members.getPeer(getServer().getId()) != null
            && members.getPeer(getFollowerId()) != null
        ? index
        : -1;
  }

  private void append(long first, AppendEntriesRequestProto request, long offered)
      throws InterruptedException, ExecutionException, IOException {
    long next = first + request.getEntriesCount();
    long told = Math.max(offered, request.getLeaderCommit());
    awaitWithHeartbeats(folder.syncThrough(told));
    commitIndexTold = Math.max(commitIndexTold, Math.min(told, next - 1));
    lastOffered = Math.max(lastOffered, offered);
    sentNanos = underWay.isEmpty() ? System.nanoTime() : sentNanos;
    int bytes = request.getSerializedSize();
    if (next > first) {
      expectStoring(SENDING_A_BYTE.multipliedBy(bytes));
    }
    var reply =
        transport.callInOrder(
            getFollowerId().toString(),
            RaftRpcs.APPEND,
            offered < 0 ? request : localMemberState.earlyCommits.offering(offered, request),
            pace.deadline(bytes + underWay.stream().mapToLong(Sent::bytes).sum())
                .multipliedBy(underWay.isEmpty() ? 1 : MAX_BATCHES_UNDER_WAY));
    underWay.add(new Sent(first, next, offered, bytes, reply));
    reply.whenComplete(
        (answer, failure) -> {
          if (failure == null) {
            onAnswered();
          }
          // Any other reply changes nothing, and can wait until this thread is awake anyway.
          if (failure != null
              || next > first
              || answer.getResult() != AppendResult.SUCCESS
              || answer.getFollowerCommit() < offered) {
            wakeUps.release();
          }
        });
  }

  /** The replies that are still to come are not looked at. */
  private void startOver() {
    underWay.clear();
    isInStep = false;
    commitIndexTold = -1;
  }

  private List<LogEntryProto> read(long from) throws RaftLogIOException {
    List<LogEntryProto> entries = new ArrayList<>();
    long end = getRaftLog().getNextIndex();
    long bytes = 0;
    for (long index = from; index < end && bytes < pace.batchBytes(); index++) {
      LogEntryProto entry = readUnlessPurged(index);
      if (entry == null || wouldOutrunThoseWhoStay(entry)) {
        break;
      }
      entries.add(entry);
      bytes += entry.getSerializedSize();
    }
    return entries;
  }

  /**
   * A voter that is being removed can't stand. With a better log than all who stay it would refuse
   * them its vote too, and nobody could succeed this leader.
   */
  private boolean wouldOutrunThoseWhoStay(LogEntryProto entry) {
    RaftConfiguration members = getServer().getRaftConf();
    if (entry.getIndex() < members.getLogEntryIndex()
        || entry.getIndex() <= getRaftLog().getLastCommittedIndex()) {
      return false;
    }
    // Ratis appends a list before it takes it up.
    RaftConfiguration list =
        entry.hasConfigurationEntry() ? LogProtoUtils.toRaftConfiguration(entry) : members;
    if (!list.getPreviousPeers().contains(getFollower().getPeer())
        || list.getCurrentPeers().contains(getFollower().getPeer())) {
      return false;
    }
    long held =
        list.getCurrentPeers().stream()
            .filter(voter -> !voter.getId().equals(getServer().getId()))
            .flatMap(voter -> Stream.ofNullable(followers.get(voter.getId())))
            .mapToLong(FollowerInfo::getMatchIndex)
            .max()
            .orElseGet(getRaftLog()::getFlushIndex);
    return entry.getIndex() > held;
  }

  private @Nullable LogEntryProto readUnlessPurged(long index) throws RaftLogIOException {
    try {
      return getRaftLog().get(index);
    } catch (RaftLogIOException e) {
      if (index < getRaftLog().getStartIndex()) {
        return null;
      }
      throw e;
    }
  }

  private void onReply(Sent sent, AppendEntriesReplyProto reply) throws InterruptedException {
    FollowerInfo follower = getFollower();
    if (sent.next() > sent.first() || reply.getResult() == AppendResult.INCONSISTENCY) {
      storedByNanos = OptionalLong.empty();
    }
    switch (reply.getResult()) {
      case SUCCESS -> {
        probing = false;
        isInStep = true;
        if (reply.getFollowerCommit() < sent.offered()) {
          commitIndexTold = reply.getFollowerCommit();
        }
        getLeaderState().onFollowerCommitIndex(follower, reply.getFollowerCommit());
        if (sent.next() > sent.first()) {
          pace.onStored();
          follower.updateMatchIndex(sent.next() - 1);
          follower.increaseNextIndex(sent.next());
          getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
      }
      case INCONSISTENCY -> {
        long next = Math.min(reply.getNextIndex(), getRaftLog().getNextIndex());
        if (follower.getMatchIndex() >= next) {
          // It lost entries that it had acknowledged. Only this call can lower the match index.
          follower.setSnapshotIndex(-1);
        }
        follower.setNextIndex(next);
        startOver();
        // It refuses entries that it has committed, so it would never acknowledge them again.
        if (follower.updateMatchIndex(Math.min(lastOffered, reply.getFollowerCommit()))) {
          getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
        if (next == sent.first()) {
          Thread.sleep(heartbeat);
        }
      }
      case NOT_LEADER, UNRECOGNIZED -> {
        startOver();
        getLeaderState().onFollowerTerm(follower, reply.getTerm());
        Thread.sleep(heartbeat);
      }
    }
  }

  private void sendSnapshot() throws InterruptedException, ExecutionException {
    SnapshotInfo snapshot = awaitWithHeartbeats(snapshotter.lend());
    LOG.info("{}: sending the snapshot at {}", this, snapshot.getTermIndex());
    var chunks = newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot).iterator();
    // Making a chunk takes the server's lock, and stamps it with the term of that moment.
    var next = CompletableFuture.supplyAsync(chunks::next, Thread::startVirtualThread);
    for (boolean last = false; !last; ) {
      var chunk = awaitWithHeartbeats(next);
      if (!isRunning()) {
        return;
      }
      last = !chunks.hasNext();
      if (!last) {
        next = CompletableFuture.supplyAsync(chunks::next, Thread::startVirtualThread);
      }
      var result = ask(RaftRpcs.INSTALL, chunk, CHUNK_DEADLINE).getResult();
      if (result == InstallSnapshotResult.ALREADY_INSTALLED) {
        break;
      }
      if (result != InstallSnapshotResult.SUCCESS) {
        throw new IllegalStateException("the snapshot was not taken: " + result);
      }
      snapshotter.extendLoan();
    }
    getFollower().setSnapshotIndex(snapshot.getIndex());
    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
  }

  private <Q, R> R ask(RpcMethod<Q, R> rpcMethod, Q request, Duration deadline)
      throws InterruptedException, ExecutionException {
    sentNanos = System.nanoTime();
    expectStoring(deadline);
    R reply =
        awaitWithHeartbeats(
            transport.callInOrder(getFollowerId().toString(), rpcMethod, request, deadline));
    storedByNanos = OptionalLong.empty();
    onAnswered();
    return reply;
  }

  private void expectStoring(Duration sending) {
    storedByNanos =
        OptionalLong.of(storedByNanos.orElse(System.nanoTime() + STALL.plus(sending).toNanos()));
  }

  private void onAnswered() {
    answeredNanos = System.nanoTime();
    reportAlive();
  }

  /**
   * Only silence makes Ratis give a newcomer up, or makes a leader step down that has no majority
   * to commit with.
   */
  private void reportAlive() {
    long nowNanos = System.nanoTime();
    if (nowNanos - storedByNanos.orElse(nowNanos) <= 0) {
      getFollower().updateLastRpcResponseTime();
    }
  }

  /** A slow disk or a large message must not look like a dead leader, or a dead follower. */
  private <R> R awaitWithHeartbeats(CompletableFuture<R> slow)
      throws InterruptedException, ExecutionException {
    while (true) {
      try {
        return slow.get(heartbeat.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        beatBeside();
      }
    }
  }

  private void beatBeside() {
    if (localMemberState.toleratesSilenceSince(answeredNanos)) {
      // Ratis uses this only to step down when it hears no majority. Nothing is fenced on it.
      reportAlive();
    }
    if (beat.isDone()) {
      beat =
          send(RaftRpcs.APPEND, request(List.of(), null), LinkPace.USUAL_DEADLINE)
              .thenRun(this::onAnswered);
    }
  }

  private <Q, R> CompletableFuture<R> send(
      RpcMethod<Q, R> rpcMethod, Q request, Duration deadline) {
    return transport.call(getFollowerId().toString(), rpcMethod, request, deadline);
  }

  private AppendEntriesRequestProto request(
      List<LogEntryProto> entries, @Nullable TermIndex previous) {
    return getLeaderState()
        .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement());
  }

  @Override
  public void notifyLogAppender() {
    wakeUps.release();
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
