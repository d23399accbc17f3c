package dev.hitless.ledger.raft;

import dev.hitless.ledger.raft.transport.Transport;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member's parts, wired together, started and stopped in order. */
final class RaftAssembly {
  private static final Logger LOG = LoggerFactory.getLogger(RaftAssembly.class);

  final FatalErrorHandler alarm;
  final EntryBatcher packer;
  final LogFolder folder;
  final LocalMemberState standing;
  final Snapshotter snapshotter;
  final StateDriver driver;
  final LocalRaft raft;
  final MemberStatusPoll rollCall;
  final LeadershipTransfer handover;
  final SyncTimer syncTimer;
  final Membership membership;
  final ElectionGuard candidacy;
  final SnapshotReceiver receiver;
  final ReplacedHistory replaced;
  final InboundRaftFilter doorkeeper;
  final Transport transport;
  final SnapshotStore shelf;
  final StoreExaminer examiner;
  int port;

  private final LogSettings settings;

  private final PromiseRecorder promises;
  private final KnownVoters knownVoters;
  private final VoteCollector votes;
  private final RatisStateMachine applier;
  private final List<Thread> threads = new ArrayList<>();

  RaftAssembly(
      LogSettings settings,
      ReplicatedState state,
      MemberPorts otherPorts,
      Executor decidingThread,
      Consumer<LogFailure> onFatal)
      throws IOException {
    this.settings = settings;
    String name = settings.name();
    alarm = new FatalErrorHandler(settings.directory(), onFatal);
    packer = new EntryBatcher(name, ThreadLocalRandom.current().nextLong());
    standing = new LocalMemberState(name, settings.tuning().heartbeat(), state::canLead);
    folder =
        new LogFolder(
            RatisSettings.logFolder(settings),
            this::commitIndex,
            this::votesAlone,
            this::recordPromises,
            alarm);
    shelf = new SnapshotStore(settings.directory());
    snapshotter = new Snapshotter(name, shelf, settings.tuning(), alarm);
    examiner = new StoreExaminer(shelf, state, alarm);
    var label = new ClusterIdFile(settings.directory(), alarm);
    driver = new StateDriver(decidingThread, state, label, packer, standing, snapshotter, alarm);
    receiver = new SnapshotReceiver(shelf, folder, alarm);
    applier =
        new RatisStateMachine(
            shelf, folder, receiver, driver, packer, standing, snapshotter, alarm);
    transport = new Transport(name, tls(settings));
    settings
        .members()
        .forEach(each -> transport.learn(each.name(), each.address(), each.addedAt()));
    var plugin =
        new RatisPlugin.Factory(
            settings,
            transport,
            standing,
            snapshotter,
            folder,
            alarm,
            this::votes,
            new ConcurrentHashMap<>());
    raft =
        new LocalRaft(
            RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(name))
                .setGroup(RatisSettings.group(settings))
                .setProperties(RatisSettings.properties(settings))
                .setParameters(plugin.asParameters())
                .setStateMachine(applier)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build());
    var lasting = new LastingMembers(settings);
    knownVoters = new KnownVoters(settings.members(), lasting.addedBefore());
    promises = new PromiseRecorder(raft, standing, state, label, lasting);
    rollCall = new MemberStatusPoll(raft, standing, transport, label, promises, settings);
    votes = new VoteCollector(raft, rollCall, transport, folder, settings.tuning());
    candidacy = new ElectionGuard(raft, rollCall, standing, alarm, settings.tuning());
    replaced = new ReplacedHistory(settings, raft, shelf, standing.logger());
    doorkeeper =
        new InboundRaftFilter(raft, folder, standing, candidacy, receiver, replaced, alarm);
    syncTimer = new SyncTimer(raft);
    handover = new LeadershipTransfer(raft, rollCall, standing, transport, settings.tuning());
    var newcomerCheck = new JoiningMemberCheck(raft, transport, otherPorts);
    membership =
        new Membership(
            raft, rollCall, handover, transport, newcomerCheck, packer, plugin.followers());
  }

  private static Optional<Transport.Tls> tls(LogSettings settings) throws SSLException {
    if (settings.tls().isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(Transport.Tls.of(settings.tls().get()));
  }

  void start() throws LogFailure {
    try {
      openDisk();
    } catch (OverlappingFileLockException e) {
      throw abandon(
          "another controller is running on "
              + settings.directory()
              + ". Stop it, or use another folder",
          e);
    } catch (IOException | RuntimeException e) {
      throw abandon(alarm.describeDisk(e), e);
    }
    refuseOutgrownDisk();
    refuseJoiningBackup();
    promises.open(settings);
    var proposer = new Proposer(packer, standing, raft, transport);
    doorkeeper.serveOn(transport);
    try {
      port = transport.listen(settings.listen());
    } catch (IOException e) {
      throw abandon("the ledger can't listen on " + settings.listen() + ": " + e.getCause(), e);
    }
    spawn("proposer", proposer);
    spawn("gate", new StartGateDriver(settings, rollCall, standing, raft, transport, knownVoters));
    spawn("candidacy", candidacy);
    spawn("watchdog", new Watchdog(settings, raft, driver, snapshotter, promises, alarm));
    spawn("sync-timer", syncTimer);
    spawn("examiner", examiner);
    spawn("succession", new DeadLeaderElection(raft, rollCall, standing, settings.tuning()));
    spawn("handover", handover::yieldWhileUnfit);
  }

  private VoteCollector votes() {
    return votes;
  }

  private long commitIndex() {
    return raft.commitIndex();
  }

  private void recordPromises() {
    promises.record();
  }

  private boolean votesAlone() {
    return raft.outgoingVoters().isEmpty()
        && MemberList.names(raft.voters()).equals(List.of(settings.name()));
  }

  /** The last entry that no other member need have, unless a snapshot has it. Otherwise -1. */
  private long irreplaceable() throws IOException {
    long acknowledged = SyncedIndexFile.in(RatisSettings.logFolder(settings));
    return Folders.list(settings.directory().resolve("snapshots")).stream()
            .anyMatch(each -> SnapshotStore.indexNamedBy(each).orElse(-1L) >= acknowledged)
        ? -1
        : acknowledged;
  }

  private void openDisk() throws IOException {
    long irreplaceable = irreplaceable();
    TornTail.dropIn(RatisSettings.logFolder(settings), irreplaceable);
    shelf.recover();
    if (settings.members().size() == 1
        && shelf.latestIndex() >= 0
        && Folders.list(RatisSettings.logFolder(settings)).isEmpty()) {
      throw new IOException("the log that follows the snapshot is missing");
    }
    shelf.dropLeftovers();
    Watchdog.requireRoom(settings);
    LogSegments.mend(RatisSettings.logFolder(settings), shelf.latestIndex());
    folder.syncLeftovers();
    candidacy.startRatis();
    folder.syncWithParents();
    long firstEntry = raft.division().getRaftLog().getStartIndex();
    if (firstEntry > shelf.latestIndex() + 1) {
      throw new IOException("no snapshot reaches entry " + firstEntry + ", where the log begins");
    } else if (raft.lastPosition().index() < irreplaceable) {
      throw new IOException(
          "a file is missing: the log ends at entry %d, and entries up to %d were acknowledged"
              .formatted(raft.lastPosition().index(), irreplaceable));
    }
  }

  /** The gate would wait for ever if it is the list that is wrong, and not say why. */
  private void refuseOutgrownDisk() throws LogFailure {
    List<String> named = MemberList.names(settings.members());
    if (!MemberList.names(raft.roster().all()).containsAll(named)
        && raft.outgoingVoters().isEmpty()
        && MemberList.names(raft.voters()).equals(List.of(settings.name()))) {
      throw abandon(
          """
          the disk in %s says that %s is the only voter, but its members are given as %s. If the \
          cluster has more voters by now, this disk is old: move it aside. If not, give only %2$s and its listeners as members."""
              .formatted(settings.directory(), settings.name(), named),
          null);
    }
  }

  /** It would be no voter, so empty disks beside it would found a cluster without the backup. */
  private void refuseJoiningBackup() throws LogFailure {
    if (settings.joining() && raft.holdsOnlyABackup()) {
      throw abandon(
          """
          %s was filled from a backup, which only a founder may be. To restore the cluster, take \
          join out of the settings. To join a running one, empty that folder."""
              .formatted(settings.directory()),
          null);
    }
  }

  private LogFailure abandon(String message, @Nullable Exception cause) {
    alarm.silence();
    stop();
    return new LogFailure(message, cause);
  }

  private void spawn(String job, Runnable body) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .name(settings.name() + "-log-" + job)
            .start(() -> alarm.guard("running its " + job, body::run)));
  }

  /** A last snapshot spares the next start its replay. */
  void withdraw() {
    boolean healthy = alarm.silence();
    threads.forEach(Thread::interrupt);
    transport.close();
    driver.awaitQuiet();
    if (healthy) {
      snapshotter.snapshotNow();
    }
  }

  void stop() {
    withdraw();
    IOUtils.cleanup(LOG, raft.server());
    snapshotter.close();
    applier.closeStores();
  }
}
