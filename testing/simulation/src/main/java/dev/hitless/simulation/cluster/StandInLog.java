package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.protocol.FormatLevel;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Pipe;
import dev.hitless.simulation.engine.RarePath;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Hold;
import dev.hitless.wire.ledger.LedgerRecord;
import dev.hitless.wire.ledger.UnprovenStart;
import java.util.ArrayList;
import java.util.List;

/**
 * Stands in for Raft, and promises only what the cores may rely on: one order of records, which is
 * lost only by {@link #truncate}, and reads that see all of it. A proposal may be lost, repeated,
 * or land long after later ones and after its author's death. Nothing moves without a leader that
 * has a majority.
 */
public final class StandInLog {
  private final List<LedgerRecord> records = new ArrayList<>();
  private final Cluster cluster;
  private final Engine engine;
  private final Network network;
  private final Trouble echoing;
  private ControllerNode leader;
  private int foundingLevel = FormatLevel.SUPPORTED;

  StandInLog(Cluster cluster, ControllerNode firstLeader) {
    this.cluster = cluster;
    this.engine = cluster.engine();
    this.network = cluster.network();
    this.leader = firstLeader;
    echoing = new Trouble(engine);
    engine.repeat(
        () -> engine.networkDice().between(50, 600) * MILLISECOND, () -> true, this::keepLeader);
  }

  /** The cluster will look as if an earlier release had founded it. */
  public void foundAt(int level) {
    foundingLevel = level;
  }

  private LedgerRecord asFounded(LedgerRecord record) {
    if (!record.getOwnership().hasFounding() || record.getOwnership().getReadEpoch() > 0) {
      return record;
    }
    LedgerRecord.Builder founding = record.toBuilder();
    founding
        .getOwnershipBuilder()
        .getMembersBuilderList()
        .forEach(each -> each.setLevel(foundingLevel));
    return founding.build();
  }

  /** As a controller's API does, past its core. */
  public void append(ControllerNode author, LedgerRecord record) {
    propose(author, pipeFrom(author), record);
  }

  public List<LedgerRecord> records() {
    return List.copyOf(records);
  }

  public int size() {
    return records.size();
  }

  /** Loses all records but the first so many, which it returns. No replica may have more. */
  public List<LedgerRecord> truncate(int kept) {
    records.subList(kept, records.size()).clear();
    return List.copyOf(records);
  }

  LedgerRecord get(int index) {
    return records.get(index);
  }

  public ControllerNode leader() {
    return leader;
  }

  /** Copies of earlier records land between the new ones. */
  public Trouble echoing() {
    return echoing;
  }

  private void keepLeader() {
    if (!hasMajority(leader)) {
      elect();
    }
  }

  /** Hands the lead to any member that a majority can reach, if there is one. */
  public void elect() {
    List<ControllerNode> able = cluster.members().stream().filter(this::hasMajority).toList();
    if (!able.isEmpty()) {
      leader = engine.networkDice().oneOf(able);
      engine.note("ledger", () -> leader + " leads");
    }
  }

  /** As a leader does that finds itself unfit: to a member that finds itself fit, if one does. */
  void transferLeadership() {
    List<ControllerNode> fit =
        cluster.members().stream()
            .filter(each -> each.process().filter(process -> process.lane().mayLead()).isPresent())
            .filter(each -> hasMajority(each) && network.carries(leader.host(), each.host()))
            .toList();
    if (!fit.isEmpty()) {
      leader = engine.networkDice().oneOf(fit);
      engine.reach(RarePath.UNFIT_LEADER_MADE_WAY);
      engine.note("ledger", () -> leader + " is handed the lead");
    }
  }

  private boolean hasMajority(ControllerNode candidate) {
    int votes = 0;
    for (ControllerNode voter : cluster.members()) {
      if (voter.isUp()
          && network.carries(candidate.host(), voter.host())
          && network.carries(voter.host(), candidate.host())) {
        votes++;
      }
    }
    return candidate.isUp() && votes > cluster.members().size() / 2;
  }

  boolean reaches(ControllerNode replica) {
    return leader.isUp()
        && !leader.host().paused().isOn()
        && network.carries(leader.host(), replica.host());
  }

  /** Carries proposals and reads from a controller to whoever leads. */
  Pipe pipeFrom(ControllerNode author) {
    return new Pipe(
        engine,
        () ->
            network.latencyMicros(author.host(), leader.host()) + leader.slowSyncs().delayMicros(),
        () -> network.carries(author.host(), leader.host()) && hasMajority(leader));
  }

  void propose(ControllerNode author, Pipe inOrder, LedgerRecord record) {
    cluster.costs().onProposed(record, cluster.members().size());
    int copies = network.copies();
    if (copies != 1) {
      engine.reach(copies == 0 ? RarePath.PROPOSAL_LOST : RarePath.PROPOSAL_REPEATED);
    }
    for (int copy = 0; copy < copies; copy++) {
      if (copy > 0 || network.hiccups() || author.proposalsStray().isOn()) {
        engine.after(
            engine.networkDice().spread(MILLISECOND, 3 * SECOND),
            () -> pipeFrom(author).send(() -> commit(record)));
      } else {
        inOrder.send(() -> commit(record));
      }
    }
  }

  /** As filling the controllers' folders from a backup does. */
  public void holdAsRestored(long adminRevision) {
    var hold = AdminRecord.newBuilder().setReadRevision(adminRevision).setHold(Hold.Cause.RESTORED);
    commit(LedgerRecord.newBuilder().setAdmin(hold).build());
  }

  /** As the real log tells each replica where most voters have started without a proof. */
  public void recordUnprovenStart() {
    commit(LedgerRecord.newBuilder().setUnprovenStart(UnprovenStart.getDefaultInstance()).build());
  }

  private void commit(LedgerRecord proposed) {
    LedgerRecord record = asFounded(proposed);
    records.add(record);
    int index = records.size();
    engine.note("ledger", () -> "#" + index + " " + Transcript.of(record));
    cluster.observer().recorded(record);
    for (ControllerNode replica : cluster.controllers()) {
      replica.process().ifPresent(process -> process.replica().offer(index));
    }
    if (echoing.isOn() && engine.networkDice().percent(50)) {
      LedgerRecord earlier = get(engine.networkDice().between(Math.max(0, index - 20), index - 1));
      engine.after(engine.networkDice().between(0, 1_000), () -> commit(earlier));
    }
  }
}
