package dev.hitless.ledger.raft;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.ledger.store.Store;
import dev.hitless.trust.PrivateFiles;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.replication.RoleChange.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One member of the replicated log. Any thread may call, and only its stopping blocks. */
public final class ReplicatedLog implements AutoCloseable {
  /** What the operator must be told before {@link #overrideGate}. */
  public static final String OVERRIDE_RISK =
      """
      The voters that are present will go on from the best log among them. If one of them has an \
      old or empty disk, commits that were acknowledged, and that only the missing voters still \
      hold, are lost for good. Make sure that the missing voters are not running, and empty their \
      data folders before they start again, but keep a copy. The cluster then takes no commits \
      until you have seen what the switches hold, and confirmed it: hitless restore""";

  /** For so long {@link #overrideGate} waits for a majority. */
  public static final Duration OVERRIDE_LASTS = Duration.ofMinutes(1);

  final RaftAssembly raftAssembly;
  private final RevocationPoll revocations;
  private final AtomicBoolean closed = new AtomicBoolean();

  private ReplicatedLog(RaftAssembly raftAssembly) {
    this.raftAssembly = raftAssembly;
    revocations = new RevocationPoll(raftAssembly.memberStatusPoll);
  }

  /**
   * Opens the disk and begins to listen. The start gate is still shut when this returns.
   *
   * @param decidingThread runs tasks one at a time, in order, and accepts them until the log is
   *     closed
   * @param onFatal told, once and on any thread, why the member has stopped taking part. It should
   *     end the process
   */
  public static ReplicatedLog start(
      LogSettings settings,
      ReplicatedState state,
      MemberPorts otherPorts,
      Executor decidingThread,
      Consumer<LogFailure> onFatal)
      throws LogFailure {
    try {
      PrivateFiles.createFolder(settings.directory());
      var raftAssembly = new RaftAssembly(settings, state, otherPorts, decidingThread, onFatal);
      raftAssembly.start();
      return new ReplicatedLog(raftAssembly);
    } catch (IOException e) {
      throw new LogFailure("the ledger can't start: " + e.getMessage(), e);
    }
  }

  /**
   * Fills an empty data folder from a backup, so that a new cluster starts with that state, as
   * amended. Every founder must amend it alike.
   */
  public static void seed(Path backup, Path directory, Consumer<Store> amend) throws IOException {
    Backups.seed(backup, directory.toAbsolutePath(), amend);
  }

  /** Deletes what the machine's memory has of a member that has stopped, and will never start. */
  public static void forget(Member member) throws IOException {
    PromiseMemory.delete(PromiseMemory.SHARED_MEMORY, member);
    Files.deleteIfExists(MemberMemory.of(PromiseMemory.SHARED_MEMORY, member).file());
  }

  /** Frees the room of the backups in that folder that an earlier process didn't finish. */
  public static void dropUnfinishedBackups(Path backups) throws IOException {
    Backups.dropUnfinished(backups);
  }

  /**
   * Proposes a record of up to 64 MiB, which the caller must not change afterwards. While this
   * process lives, its records are applied in order and once, whatever happens to leaders. The
   * caller learns of it only through {@link ReplicatedState#apply}.
   *
   * @return false if too much is waiting already, and the record was dropped
   */
  public boolean append(byte[] record) {
    return append(record, Withdrawal.NEVER);
  }

  /** The same, but exactly one of the record and its substitute is applied. */
  public boolean append(byte[] record, Withdrawal withdrawal) {
    return raftAssembly.entryBatcher.offer(record, withdrawal);
  }

  /**
   * Runs the callback on the deciding thread once the state holds everything that was committed
   * before this call. That takes for ever without a majority, so callers bound their own reads.
   */
  public void read(Runnable callback) {
    raftAssembly.entryBatcher.offerRead(callback);
  }

  /** The port that it listens on, which the settings may have left to the system. */
  public int port() {
    return raftAssembly.port;
  }

  /** The first phase after the gate was shut, which says whether the others run without it. */
  public CompletableFuture<StartPhase> admission() {
    return raftAssembly.localMemberState.admission().thenApplyAsync(phase -> phase);
  }

  /** From then on it counts towards a majority, though its state may load for much longer. */
  public CompletableFuture<Void> whenVoting() {
    return raftAssembly.localMemberState.opening().thenApplyAsync(open -> open);
  }

  /**
   * The certificates that any voter has as revoked, by a roll call that begins after this call.
   * Empty unless a majority answers, and with it a leader that has caught up.
   */
  public CompletableFuture<Optional<Set<SerialNumber>>> revokedByRollCall() {
    return revocations.ask().thenApplyAsync(revoked -> revoked);
  }

  /** The other voters that are silent, or don't have that certificate among the revoked ones. */
  public CompletableFuture<List<String>> votersThatMayAccept(SerialNumber serial) {
    return revocations.votersThatMayAccept(serial, MemberList.names(raftAssembly.raft.voters()));
  }

  public LogStatus status() {
    StartGate gate = raftAssembly.localMemberState.gate();
    LocalRaft raft = raftAssembly.raft;
    return new LogStatus(
        gate.phase(),
        gate.waitingFor(),
        raft.leader(),
        raft.term(),
        raft.commitIndex(),
        raft.voters(),
        raft.listeners());
  }

  /** One for each voter of a lost history that is calling. */
  public List<String> alarms() {
    return raftAssembly.memberStatusPoll.leftOut.alarms();
  }

  /** A leader commits nothing that its own disk lacks: see {@link ReplicatedState#canLead}. */
  public SyncTimes syncTimes() {
    return raftAssembly.syncTimer.times();
  }

  /**
   * Until the next call, a silence that is shorter than this causes no election, whatever the
   * time-out. A leader whose port is closed is still replaced at once.
   */
  public void tolerateSilence(Duration silence) {
    raftAssembly.localMemberState.tolerateSilence(silence);
  }

  /**
   * Whether the process at that member's ledger address says that it has this certificate. It does
   * not block, and so says no for a moment after a renewal.
   */
  public boolean isCertificateOf(String member, SerialNumber serial) {
    return raftAssembly.memberStatusPoll.peerAuthorizer.isCertificateOf(member, serial);
  }

  /** Asks every member how it stands. Takes half a second if one doesn't answer. */
  public CompletableFuture<List<MemberStatus>> members() {
    return raftAssembly.memberStatusPoll.statuses().thenApplyAsync(List::copyOf);
  }

  /**
   * Completes once this member doesn't lead, and keeps it from standing for a little while. Fails
   * with {@link MembershipRefused} if nobody can take over.
   */
  public CompletableFuture<Void> handOverLeadership() {
    return inBackground(raftAssembly.leadershipTransfer::run);
  }

  /**
   * Adds a running member that was started as joining, if it answers at all its addresses: first as
   * a listener, and once it has caught up, as a voter if so asked. Fails with {@link
   * MembershipRefused}.
   */
  public CompletableFuture<Void> add(Member member, boolean voter) {
    return inBackground(() -> raftAssembly.membership.add(member, voter));
  }

  /** Fails with {@link MembershipRefused} if the remaining voters would have no majority. */
  public CompletableFuture<Void> remove(String name) {
    return inBackground(() -> raftAssembly.membership.remove(name));
  }

  /**
   * Gives that role to a member, or to one whose addresses were checked when it first joined. Fails
   * with {@link MembershipRefused} unless this member leads, the voters keep their majority, and
   * nobody has removed the other since {@code knownRemoval}.
   */
  public CompletableFuture<Void> changeAsLeader(Member member, Role role, long knownRemoval) {
    return inBackground(() -> raftAssembly.membership.changeAsLeader(member, role, knownRemoval));
  }

  /** The index of the log at which that name was last removed, or 0. A promotion doesn't count. */
  public long lastRemovalOf(String name) {
    return raftAssembly.raft.removals().indexOf(name);
  }

  /**
   * Gives a voter's place to a listener that has just stored an entry, in one change of the voters.
   * Fails like {@link #changeAsLeader}, and may then have left the listener out of the members.
   */
  public CompletableFuture<Void> replaceAsLeader(String voter, Member listener, long knownRemoval) {
    return inBackground(
        () -> raftAssembly.membership.replaceAsLeader(voter, listener, knownRemoval));
  }

  /** Calls the roll of one that is no member. Members are called every second. */
  public void call(Member stranger) {
    raftAssembly.membership.call(stranger);
  }

  /** The time since it last answered a roll call as a controller of this cluster, if it has. */
  public Optional<Duration> sinceAnswerOf(String name) {
    return raftAssembly.memberStatusPoll.recentAnswers.sinceAnswerOf(name, System.nanoTime());
  }

  /** Whether that member serves, and its disk has all that was committed a few seconds ago. */
  public boolean keepsUp(String name) {
    return raftAssembly.memberStatusPoll.recentAnswers.keepsUp(name, System.nanoTime());
  }

  /**
   * Copies the state to an empty folder. It includes all that was committed before this call. Fails
   * with {@link BackupRefused} if it doesn't fit, or can't be written.
   */
  public CompletableFuture<Void> backUp(Path emptyDirectory) {
    var current = new CompletableFuture<Void>();
    read(() -> current.complete(null));
    return current.thenCompose(
        _ -> raftAssembly.snapshotter.backUp(emptyDirectory.toAbsolutePath()));
  }

  /**
   * Has the members found a new cluster, if that is {@link FoundingState#POSSIBLE}. Otherwise it
   * does nothing, now or later.
   */
  public FoundingState found() {
    return raftAssembly.raft.lastPosition().equals(LogPosition.EMPTY)
        ? raftAssembly.memberStatusPoll.founding.order()
        : FoundingState.LEDGER_EXISTS;
  }

  /** Lets a cold start go ahead with a bare majority of the voters: see {@link #OVERRIDE_RISK}. */
  public void overrideGate() {
    raftAssembly.localMemberState.overrideFor(OVERRIDE_LASTS);
  }

  /** Whether this member took part in a cold start whose gate somebody had overridden. */
  public boolean wasStartedByForce() {
    return raftAssembly.localMemberState.wasStartedByForce();
  }

  /** Whether no member was running when this one started, so that all disks may have been old. */
  public boolean wasStartedCold() {
    return raftAssembly.localMemberState.wasStartedCold();
  }

  /**
   * All of {@link #close} that a process needs before it exits. The folder stays locked, since
   * Ratis takes up to a second to close.
   */
  public void withdraw() {
    raftAssembly.withdraw();
  }

  /** No call reaches the state after this returns. Not to be called on the deciding thread. */
  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      raftAssembly.stop();
    }
  }

  private interface Chore {
    void run() throws InterruptedException;
  }

  private CompletableFuture<Void> inBackground(Chore chore) {
    var done = new CompletableFuture<Void>();
    Thread.ofVirtual()
        .start(
            () -> {
              try {
                chore.run();
                done.complete(null);
              } catch (InterruptedException | RuntimeException e) {
                done.completeExceptionally(e);
              }
            });
    return done;
  }
}
