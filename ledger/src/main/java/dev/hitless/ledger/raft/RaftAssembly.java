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

  final FatalErrorHandler fatalErrorHandler;
  final EntryBatcher entryBatcher;
  final LogFolder folder;
  final LocalMemberState localMemberState;
  final Snapshotter snapshotter;
  final StateDriver driver;
  final LocalRaft raft;
  final MemberStatusPoll memberStatusPoll;
  final LeadershipTransfer leadershipTransfer;
  final SyncTimer syncTimer;
  final Membership membership;
  final ElectionGuard electionGuard;
  final SnapshotReceiver receiver;
  final ReplacedHistory replaced;
  final PromiseRecorder promises;
  final InboundRaftFilter inboundRaftFilter;
  final Transport transport;
  final SnapshotStore snapshotStore;
  final StoreExaminer examiner;
  int port;

  private final LogSettings settings;
  private final ReplicatedState state;

  private final MembersFile membersFile;
  private final KnownVoters knownVoters;
  private final VoteCollector votes;
  private final RatisStateMachine ratisStateMachine;
  private final List<Thread> threads = new ArrayList<>();

  RaftAssembly(
      LogSettings settings,
      ReplicatedState state,
      MemberPorts otherPorts,
      Executor decidingThread,
      Consumer<LogFailure> onFatal)
      throws IOException {
    this.settings = settings;
    this.state = state;
    String name = settings.name();
    fatalErrorHandler = new FatalErrorHandler(settings.directory(), onFatal);
    entryBatcher = new EntryBatcher(name, ThreadLocalRandom.current().nextLong());
    localMemberState = new LocalMemberState(name, settings.tuning().heartbeat(), state::canLead);
    folder =
        new LogFolder(
            RatisSettings.logFolder(settings),
            this::commitIndex,
            this::votesAlone,
            this::recordPromises,
            fatalErrorHandler);
    snapshotStore = new SnapshotStore(settings.directory());
    snapshotter = new Snapshotter(name, snapshotStore, settings.tuning(), fatalErrorHandler);
    examiner = new StoreExaminer(snapshotStore, state, fatalErrorHandler);
    var clusterIdFile = new ClusterIdFile(settings.directory(), fatalErrorHandler);
    driver =
        new StateDriver(
            decidingThread,
            state,
            clusterIdFile,
            entryBatcher,
            localMemberState,
            snapshotter,
            fatalErrorHandler);
    membersFile = new MembersFile(settings);
    receiver = new SnapshotReceiver(snapshotStore, folder, membersFile, fatalErrorHandler);
    ratisStateMachine =
        new RatisStateMachine(
            snapshotStore,
            folder,
            membersFile,
            receiver,
            driver,
            entryBatcher,
            localMemberState,
            snapshotter,
            fatalErrorHandler);
    transport = new Transport(name, tls(settings));
    settings
        .members()
        .forEach(each -> transport.learn(each.name(), each.address(), each.addedAt()));
    var plugin =
        new RatisPlugin.Factory(
            settings,
            transport,
            localMemberState,
            snapshotter,
            folder,
            fatalErrorHandler,
            this::votes,
            new ConcurrentHashMap<>());
    raft =
        new LocalRaft(
            RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(name))
                .setGroup(RatisSettings.group(settings))
                .setProperties(RatisSettings.properties(settings))
                .setParameters(plugin.asParameters())
                .setStateMachine(ratisStateMachine)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build());
    var lasting = new LastingMembers(settings);
    knownVoters = new KnownVoters(settings.members(), lasting.addedBefore());
    promises = new PromiseRecorder(raft, localMemberState, state, clusterIdFile, lasting);
    memberStatusPoll =
        new MemberStatusPoll(raft, localMemberState, transport, clusterIdFile, promises, settings);
    votes = new VoteCollector(raft, memberStatusPoll, transport, folder, settings.tuning());
    electionGuard =
        new ElectionGuard(
            raft, memberStatusPoll, localMemberState, fatalErrorHandler, settings.tuning());
    replaced = new ReplacedHistory(settings, raft, snapshotStore, localMemberState.logger());
    inboundRaftFilter =
        new InboundRaftFilter(
            raft,
            folder,
            localMemberState,
            electionGuard,
            receiver,
            replaced,
            promises,
            fatalErrorHandler);
    syncTimer = new SyncTimer(raft);
    leadershipTransfer =
        new LeadershipTransfer(
            raft, memberStatusPoll, localMemberState, transport, settings.tuning());
    var newcomerCheck = new JoiningMemberCheck(raft, transport, otherPorts);
    membership =
        new Membership(
            raft,
            memberStatusPoll,
            leadershipTransfer,
            transport,
            newcomerCheck,
            entryBatcher,
            plugin.followers());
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
      throw abandon(fatalErrorHandler.describeDisk(e), e);
    }
    refuseOutgrownDisk();
    refuseJoiningBackup();
    promises.open(settings);
    var entryAssembler = new EntryAssembler(raft::append, state::mayChainParcels, System::nanoTime);
    localMemberState.earlyCommits.syncListeners().add(entryAssembler::onSynced);
    var proposer =
        new Proposer(
            entryBatcher,
            localMemberState,
            raft,
            entryAssembler,
            transport,
            state::mayChainParcels);
    inboundRaftFilter.serveOn(transport);
    var fetcher = new LogFetcher(raft, transport, inboundRaftFilter);
    try {
      port = transport.listen(settings.listen());
    } catch (IOException e) {
      throw abandon("the ledger can't listen on " + settings.listen() + ": " + e.getCause(), e);
    }
    spawn("proposer", proposer);
    spawn("entries", entryAssembler);
    spawn(
        "gate",
        new StartGateDriver(
            settings, memberStatusPoll, localMemberState, raft, transport, knownVoters, fetcher));
    spawn("candidacy", electionGuard);
    spawn(
        "watchdog", new Watchdog(settings, raft, driver, snapshotter, promises, fatalErrorHandler));
    spawn("sync-timer", syncTimer);
    spawn("examiner", examiner);
    spawn(
        "succession",
        new DeadLeaderElection(raft, memberStatusPoll, localMemberState, settings.tuning()));
    spawn("large-packets", new LargePacketCheck(raft, memberStatusPoll, localMemberState));
    spawn("handover", leadershipTransfer::yieldWhileUnfit);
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
    snapshotStore.recover();
    if (settings.members().size() == 1
        && snapshotStore.latestIndex() >= 0
        && Folders.list(RatisSettings.logFolder(settings)).isEmpty()) {
      throw new IOException("the log that follows the snapshot is missing");
    }
    snapshotStore.dropLeftovers();
    Watchdog.requireRoom(settings);
    LogSegments.mend(RatisSettings.logFolder(settings), snapshotStore.latestIndex());
    folder.syncLeftovers();
    TermFile.preset(RatisSettings.logFolder(settings), 0);
    membersFile.requireReadable();
    electionGuard.startRatis(
        stored -> new TermFile(RatisSettings.logFolder(settings), stored, fatalErrorHandler));
    folder.syncWithParents();
    long firstEntry = raft.division().getRaftLog().getStartIndex();
    if (firstEntry > snapshotStore.latestIndex() + 1) {
      throw new IOException("no snapshot reaches entry " + firstEntry + ", where the log begins");
    } else if (raft.lastPosition().index() < irreplaceable) {
      throw new IOException(
          "a file is missing: the log ends at entry %d, and entries up to %d were acknowledged"
              .formatted(raft.lastPosition().index(), irreplaceable));
    } else if (raft.hasLostItsMembers()) {
      throw new IOException("raft-meta.conf is missing, and the log no longer names the members");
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
    fatalErrorHandler.silence();
    stop();
    return new LogFailure(message, cause);
  }

  private void spawn(String job, Runnable body) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .name(settings.name() + "-log-" + job)
            .start(() -> fatalErrorHandler.guard("running its " + job, body::run)));
  }

  /** A last snapshot spares the next start its replay. */
  void withdraw() {
    boolean healthy = fatalErrorHandler.silence();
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
    ratisStateMachine.closeStores();
  }
}
