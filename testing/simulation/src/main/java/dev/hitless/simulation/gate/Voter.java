package dev.hitless.simulation.gate;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;

import dev.hitless.ledger.gate.LogPosition;
import dev.hitless.ledger.gate.MemberReport;
import dev.hitless.ledger.gate.Promises;
import dev.hitless.ledger.gate.StartGate;
import dev.hitless.ledger.gate.StartPhase;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.RarePath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One start of one member: plain Raft, which asks the gate wherever the real log does. */
final class Voter {
  private static final long TICK_MICROS = 100 * MILLISECOND;
  private static final long LONGEST_ELECTION_MICROS = 600 * MILLISECOND;
  private static final long ROLL_CALL_MICROS = 300 * MILLISECOND;

  private record Reply(long term, boolean agreed) {}

  private final Map<String, Integer> acknowledged = new HashMap<>();
  private final GateTrial trial;
  private final Engine engine;
  private final String name;
  private final int start;
  private final long startedMicros;
  private RaftDisk disk;
  private StartGate gate;
  private boolean leads;
  private long electionDueMicros;

  Voter(GateTrial trial, String name, int start, RaftDisk disk) {
    this.trial = trial;
    this.engine = trial.engine();
    this.name = name;
    this.start = start;
    this.disk = disk;
    startedMicros = engine.nowMicros();
    gate = StartGate.shut(name);
    if (trial.takeMemory(name).filter(left -> left.areKeptBy(disk.term(), disk::has)).isPresent()) {
      gate = gate.onIntactDisk();
    }
    store(disk);
  }

  private void store(RaftDisk next) {
    disk = next;
    if (gate.isTrusted()) {
      trial.remember(name, new Promises(disk.term(), disk.position()));
    }
  }

  String name() {
    return name;
  }

  RaftDisk disk() {
    return disk;
  }

  boolean leads() {
    return leads;
  }

  boolean isOpen() {
    return gate.phase() == StartPhase.OPEN;
  }

  void run() {
    engine.repeat(() -> TICK_MICROS, () -> trial.isRunning(this), this::tick);
    callRoll();
  }

  private void tick() {
    if (leads) {
      trial.peersOf(this).forEach(this::replicateTo);
    } else if (engine.nowMicros() >= electionDueMicros) {
      stand();
    }
    if (!isOpen() && gate.phase() != StartPhase.SHUT) {
      take(start);
      trial.peersOf(this).forEach(peer -> trial.tell(this, peer, other -> other.take(start)));
    }
  }

  private void callRoll() {
    var heard = new ArrayList<MemberReport>();
    for (String peer : trial.peersOf(this)) {
      trial.ask(this, peer, other -> Optional.of(other.answer()), heard::add);
    }
    boolean electionsOver = engine.nowMicros() - startedMicros >= LONGEST_ELECTION_MICROS;
    engine.after(
        engine.dice().spread(10 * MILLISECOND, ROLL_CALL_MICROS),
        () -> {
          if (trial.isRunning(this) && !isOpen()) {
            become(gate.onRollCall(answer(), List.copyOf(heard), electionsOver));
            callRoll();
          }
        });
  }

  private MemberReport answer() {
    return gate.answer(disk.term(), leads, disk.position(), trial.voters());
  }

  private void become(StartGate next) {
    if (next.phase() != gate.phase()) {
      engine.note(name, () -> "is " + next.phase() + " from term " + next.termFloor());
      if (gate.phase() == StartPhase.SHUT) {
        trial.admitted();
      }
      if (next.phase() == StartPhase.COLD_START && disk.term() > 0) {
        engine.reach(RarePath.GATE_RESTARTED_COLD);
      }
    }
    gate = next;
    store(disk);
  }

  /** A start learns that it has caught up when an entry of its own is committed. */
  void take(int proposer) {
    var entry = new RaftDisk.Entry(disk.term(), proposer);
    if (leads && !disk.log().contains(entry)) {
      store(disk.appending(proposer));
    }
  }

  private void stand() {
    long roundEndsMicros = postponeElection();
    long term = Math.max(disk.term(), gate.termFloor()) + 1;
    LogPosition log = disk.position();
    if (!gate.mayBack(term, log)) {
      return;
    }
    store(disk.voting(term, name));
    engine.note(name, () -> "stands in term " + term);
    var votes = new HashSet<>(List.of(name));
    for (String peer : trial.peersOf(this)) {
      trial.ask(
          this,
          peer,
          other -> other.vote(name, term, log),
          reply -> {
            boolean counts = isAgreement(reply, term) && engine.nowMicros() < roundEndsMicros;
            if (counts && votes.add(peer) && !leads && trial.voters().isMajority(votes)) {
              lead();
            }
          });
    }
  }

  private long postponeElection() {
    electionDueMicros =
        engine.nowMicros() + engine.dice().between(50, 100) * LONGEST_ELECTION_MICROS / 100;
    return electionDueMicros;
  }

  private Optional<Reply> vote(String candidate, long term, LogPosition log) {
    if (gate.phase() == StartPhase.SHUT) {
      return Optional.empty();
    }
    if (!gate.mayBack(term, log)) {
      engine.reach(RarePath.GATE_REFUSED_A_VOTE);
      return Optional.of(new Reply(gate.termFloor(), false));
    }
    RaftDisk before = disk;
    learn(term);
    boolean agreed =
        term == disk.term() && disk.votedFor().isEmpty() && log.isAtLeast(disk.position());
    if (agreed) {
      store(disk.voting(term, candidate));
      engine.note(name, () -> "votes for " + candidate + " in term " + term);
      postponeElection();
      trial.promised(this, candidate, before);
    }
    return Optional.of(new Reply(disk.term(), agreed));
  }

  private void lead() {
    leads = true;
    acknowledged.clear();
    trial.elected(this);
    take(start);
    tick();
  }

  private void replicateTo(String peer) {
    RaftDisk sent = disk;
    int committed = committedLength();
    trial.ask(
        this,
        peer,
        other -> other.append(sent, committed),
        reply -> {
          if (isAgreement(reply, sent.term()) && leads) {
            acknowledged.merge(peer, sent.log().size(), Math::max);
            noteCommitted(committedLength());
          }
        });
  }

  private int committedLength() {
    var lengths = new ArrayList<>(acknowledged.values());
    lengths.add(disk.log().size());
    lengths.sort(null);
    int index = lengths.size() - 1 - trial.voters().all().size() / 2;
    int length = index < 0 ? 0 : lengths.get(index);
    return length > 0 && disk.log().get(length - 1).term() == disk.term() ? length : 0;
  }

  private Optional<Reply> append(RaftDisk leader, int committed) {
    if (gate.phase() == StartPhase.SHUT) {
      return Optional.empty();
    }
    if (!gate.mayFollow(leader.term())) {
      engine.reach(RarePath.GATE_REFUSED_A_DEPOSED_LEADER);
      return Optional.of(new Reply(gate.termFloor(), false));
    }
    learn(leader.term());
    boolean agreed = leader.term() == disk.term();
    if (agreed) {
      Check.ACKNOWLEDGED_COMMIT_SURVIVES.require(
          !leads, () -> "term " + disk.term() + " has two leaders");
      store(disk.following(leader.log()));
      postponeElection();
      noteCommitted(committed);
    }
    return Optional.of(new Reply(disk.term(), agreed));
  }

  private void noteCommitted(int length) {
    List<RaftDisk.Entry> entries = disk.log().subList(0, length);
    trial.committed(this, entries);
    if (!isOpen() && entries.stream().anyMatch(entry -> entry.proposer() == start)) {
      become(gate.onCaughtUp());
    }
  }

  private boolean isAgreement(Reply reply, long askedInTerm) {
    learn(reply.term());
    return reply.agreed() && askedInTerm == disk.term();
  }

  private void learn(long term) {
    if (term > disk.term()) {
      store(disk.voting(term, ""));
      leads = false;
    }
  }
}
