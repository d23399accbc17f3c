package dev.hitless.ledger.raft;

import static java.util.stream.Collectors.toSet;

import dev.hitless.ledger.raft.transport.Transport;
import dev.hitless.wire.replication.RoleChange;
import dev.hitless.wire.replication.RoleChange.Role;
import dev.hitless.wire.replication.RoleChangeResult;
import dev.hitless.wire.replication.RollCallAnswer;
import dev.hitless.wire.replication.RollCallAnswer.GatePhase;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.leader.FollowerInfo;

/** Adds and removes members. Any member asks, and the leader judges and takes each step. */
final class Membership {
  /** A newcomer may have to receive and load a whole snapshot. */
  private static final Duration CATCH_UP_LIMIT = Duration.ofMinutes(5);

  private static final Duration LEADER_LIMIT = Duration.ofSeconds(15);
  private static final Duration STORING_LIMIT = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** A busy member may miss one. */
  private static final int ROLL_CALLS = 6;

  private static final String JUST_REMOVED = " has just been removed. Add it again";

  private final LocalRaft raft;
  private final MemberStatusPoll memberStatusPoll;
  private final LeadershipTransfer leadershipTransfer;
  private final Transport transport;
  private final JoiningMemberCheck newcomerCheck;
  private final EntryBatcher entryBatcher;
  private final Map<RaftPeerId, FollowerInfo> followers;

  Membership(
      LocalRaft raft,
      MemberStatusPoll memberStatusPoll,
      LeadershipTransfer leadershipTransfer,
      Transport transport,
      JoiningMemberCheck newcomerCheck,
      EntryBatcher entryBatcher,
      Map<RaftPeerId, FollowerInfo> followers) {
    this.entryBatcher = entryBatcher;
    this.followers = followers;
    this.raft = raft;
    this.memberStatusPoll = memberStatusPoll;
    this.leadershipTransfer = leadershipTransfer;
    this.transport = transport;
    this.newcomerCheck = newcomerCheck;
    transport.serve(RaftRpcs.CHANGE_ROLE, this::onRequest);
  }

  void add(Member member, boolean voter) throws InterruptedException {
    long knownRemoval = raft.removals().indexOf(member.name());
    boolean checked = checkIfNew(member);
    ask(member, Role.LISTENER, checked, knownRemoval);
    awaitCaughtUp(member.name(), knownRemoval);
    if (voter) {
      try {
        ask(member, Role.VOTER, true, knownRemoval);
      } catch (MembershipRefused refused) {
        throw checked
            ? MembershipRefused.unfinished(
                member.name() + " was added as a listener, but " + refused.getMessage())
            : refused;
      }
    }
  }

  void remove(String name) throws InterruptedException {
    long knownRemoval = raft.removals().indexOf(name);
    if (raft.roster().roleOf(name) == Role.NONE) {
      throw new MembershipRefused(name + " is not a member");
    }
    ask(new Member(name, "", ""), Role.NONE, false, knownRemoval);
  }

  /** One step, which is passed to no other leader: one that was deposed has stale reasons. */
  void changeAsLeader(Member member, Role role, long knownRemoval) throws InterruptedException {
    await(member, () -> onRequest(changeOf(member, role, true, knownRemoval)));
  }

  void replaceAsLeader(String voter, Member listener, long knownRemoval)
      throws InterruptedException {
    await(listener, () -> replace(voter, listener, knownRemoval));
  }

  private static void await(
      Member member, InboundRaftFilter.Step<CompletableFuture<RoleChangeResult>> step)
      throws InterruptedException {
    try {
      String refusal = step.take().get().getRefusal();
      if (!refusal.isEmpty()) {
        throw new MembershipRefused(refusal);
      }
    } catch (IOException | ExecutionException e) {
      throw MembershipRefused.unfinished(
          "the change for %s was not confirmed: %s".formatted(member.name(), e.getMessage()));
    }
  }

  void call(Member stranger) {
    transport.learn(stranger.name(), stranger.address(), stranger.addedAt());
    var _ = memberStatusPoll.ask(stranger.name());
  }

  private static RoleChange changeOf(Member member, Role role, boolean checked, long knownRemoval) {
    return RoleChange.newBuilder()
        .setMember(member.toWire())
        .setRole(role)
        .setChecked(checked)
        .setKnownRemoval(knownRemoval)
        .build();
  }

  /** False for a member that is asked for again, as by a retry or to make it a voter. */
  private boolean checkIfNew(Member member) throws InterruptedException {
    if (isMember(member)) {
      return false;
    }
    Optional<String> objection = newcomerCheck.objectionTo(member);
    if (objection.isPresent() && !isMember(member)) {
      throw new MembershipRefused(member.name() + " was not added: " + objection.get());
    }
    return objection.isEmpty();
  }

  private boolean isMember(Member member) {
    return raft.roster().roleOf(member.name()) != Role.NONE;
  }

  private void awaitCaughtUp(String name, long knownRemoval) throws InterruptedException {
    long start = System.nanoTime();
    while (memberStatusPoll.ask(name).join().filter(RollCallAnswer::getServing).isEmpty()) {
      if (raft.removals().indexOf(name) > knownRemoval) {
        throw MembershipRefused.unfinished(name + JUST_REMOVED);
      }
      if (System.nanoTime() - start > CATCH_UP_LIMIT.toNanos()) {
        throw MembershipRefused.unfinished(
            name + " is a listener now, but has not caught up. Add it again later");
      }
      Thread.sleep(PAUSE);
    }
  }

  private void ask(Member member, Role role, boolean checked, long knownRemoval)
      throws InterruptedException {
    RoleChange change = changeOf(member, role, checked, knownRemoval);
    long start = System.nanoTime();
    String obstacle = "there is no leader";
    do {
      try {
        Optional<String> leader = raft.leader();
        if (leader.isPresent()) {
          String refusal =
              transport
                  .call(leader.get(), RaftRpcs.CHANGE_ROLE, change, CATCH_UP_LIMIT)
                  .get()
                  .getRefusal();
          if (refusal.isEmpty()) {
            return;
          }
          throw new MembershipRefused(refusal);
        }
      } catch (ExecutionException e) {
        obstacle = String.valueOf(e.getCause());
      }
      Thread.sleep(PAUSE);
    } while (System.nanoTime() - start < LEADER_LIMIT.toNanos());
    throw MembershipRefused.unfinished(
        "the change for %s was not confirmed, and may still be made: %s"
            .formatted(member.name(), obstacle));
  }

  private CompletableFuture<RoleChangeResult> onRequest(RoleChange change) throws IOException {
    if (!raft.leads()) {
      throw new IOException(raft.name() + " is not the leader");
    }
    Member asked = Member.of(change.getMember());
    MemberList current = raft.roster();
    Member member = current.find(asked.name()).orElse(asked.withAddedAt(raft.commitIndex() + 1));
    if (change.getRole() != Role.NONE && !member.equals(asked.withAddedAt(member.addedAt()))) {
      return CompletableFuture.completedFuture(
          result(
              "%s is a member already, at %s,%s. Give those addresses, or remove it first"
                  .formatted(member.name(), member.address(), member.details())));
    }
    Role had = current.roleOf(member.name());
    RemovedMembers removals = raft.removals();
    Optional<String> overtaken = overtaken(change, member, had, removals);
    if (overtaken.isPresent()) {
      return CompletableFuture.completedFuture(result(member.name() + overtaken.get()));
    }
    if (had == change.getRole() || (had == Role.VOTER && change.getRole() == Role.LISTENER)) {
      // Asked again after a lost reply. The step may be in the log and not committed yet.
      return raft.changeMembers(current, current, removals).thenApply(_ -> result(""));
    }
    if (had == Role.NONE && !change.getChecked()) {
      return CompletableFuture.completedFuture(result(member.name() + JUST_REMOVED));
    }
    MemberList next = current.with(member, change.getRole());
    Optional<String> objection = objectionTo(current, next, Set.of());
    if (objection.isPresent()) {
      String verb = change.getRole() == Role.NONE ? "remove" : "add";
      return CompletableFuture.completedFuture(
          result("refused to %s %s: %s".formatted(verb, member.name(), objection.get())));
    }
    if (member.name().equals(raft.name())) {
      stepDown();
      throw new IOException(raft.name() + " has handed over, so that it can be removed");
    }
    RemovedMembers noted = change.getRole() == Role.NONE ? withRemovalOf(member.name()) : removals;
    CompletableFuture<Void> changed =
        had == Role.LISTENER && change.getRole() == Role.VOTER
            ? promote(member, current, next, noted)
            : raft.changeMembers(current, next, noted);
    return changed.thenApply(_ -> result(""));
  }

  /** Until the listener votes, the other stays a voter, and so can help if it comes back. */
  private CompletableFuture<RoleChangeResult> replace(
      String voter, Member listener, long knownRemoval) throws IOException {
    MemberList current = raft.roster();
    String name = listener.name();
    if (!raft.leads()
        || voter.equals(raft.name())
        || current.roleOf(voter) != Role.VOTER
        || current.roleOf(name) != Role.LISTENER
        || raft.removals().indexOf(name) > knownRemoval) {
      return CompletableFuture.completedFuture(result("the leader or the members have changed"));
    }
    Member member = current.find(name).orElseThrow();
    MemberList next = current.with(new Member(voter, "", ""), Role.NONE).with(member, Role.VOTER);
    return objectionTo(current, next, Set.of(name))
        .map(why -> result("refused to replace %s by %s: %s".formatted(voter, name, why)))
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () -> promote(member, current, next, withRemovalOf(voter)).thenApply(_ -> result("")));
  }

  /**
   * No leader can start in Ratis while a member is a listener before a change and a voter after.
   */
  private CompletableFuture<Void> promote(
      Member listener, MemberList current, MemberList next, RemovedMembers noted) {
    MemberList between = current.with(listener, Role.NONE);
    return raft.changeMembers(current, between, raft.removals())
        .thenComposeAsync(_ -> raft.changeMembers(between, next, noted));
  }

  private RemovedMembers withRemovalOf(String name) {
    return raft.removals().with(name, raft.lastPosition().index() + 1);
  }

  /** Takes the members that must be well themselves, whether or not the majority needs them. */
  private Optional<String> objectionTo(MemberList current, MemberList next, Set<String> needed)
      throws IOException {
    Optional<String> objection = current.objectionTo(next, healthy(next));
    for (int call = 1; call < ROLL_CALLS && objection.isPresent(); call++) {
      objection = current.objectionTo(next, healthy(next));
    }
    return objection.isEmpty() && !next.voters().equals(current.voters())
        ? objectionOfDisks(current, next, needed)
        : objection;
  }

  /** A promotion removes its listener too, but only a true removal is noted. */
  private static Optional<String> overtaken(
      RoleChange change, Member member, Role had, RemovedMembers removals) {
    if (!change.hasKnownRemoval()) {
      return Optional.empty();
    }
    long removal = removals.indexOf(member.name());
    boolean removed = removal > change.getKnownRemoval();
    if (change.getRole() != Role.NONE) {
      return removed ? Optional.of(JUST_REMOVED) : Optional.empty();
    } else if (removed && had != Role.NONE && member.addedAt() > removal) {
      return Optional.of(" has been removed and added again meanwhile. If it must go, ask again");
    }
    return had == Role.NONE && !removed
        ? Optional.of(" is not a member. If it is being made a voter, remove it after that")
        : Optional.empty();
  }

  private Set<String> healthy(MemberList roster) {
    return memberStatusPoll.askAll(MemberList.names(roster.voters())).join().values().stream()
        .filter(answer -> answer.getPhase() == GatePhase.OPEN)
        .map(RollCallAnswer::getName)
        .collect(toSet());
  }

  /** A roll call takes no disk, so the voters must also store an entry that is appended now. */
  private Optional<String> objectionOfDisks(MemberList current, MemberList next, Set<String> needed)
      throws IOException {
    long fresh = raft.lastPosition().index() + 1;
    entryBatcher.offerRead(() -> {});

    long start = System.nanoTime();
    while (raft.leads()) {
      // One that is no member gets no entries, and Ratis lets it catch up before the change.
      Set<String> storing =
          healthy(next).stream()
              .filter(name -> current.roleOf(name) == Role.NONE || storedIndex(name) >= fresh)
              .collect(toSet());
      Optional<String> objection =
          storing.containsAll(needed)
              ? current.objectionTo(next, storing)
              : Optional.of(String.join(" and ", needed) + " can't vote");
      if (objection.isEmpty() || System.nanoTime() - start > STORING_LIMIT.toNanos()) {
        return objection.map(why -> why + " (it stores nothing new, or is far behind)");
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    throw new IOException(raft.name() + " is no longer the leader");
  }

  private long storedIndex(String name) {
    if (name.equals(raft.name())) {
      return raft.division().getRaftLog().getFlushIndex();
    }
    return followers.get(RaftPeerId.valueOf(name)) instanceof FollowerInfo follower
        ? follower.getMatchIndex()
        : -1;
  }

  private void stepDown() throws InterruptedIOException {
    try {
      leadershipTransfer.run();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static RoleChangeResult result(String refusal) {
    return RoleChangeResult.newBuilder().setRefusal(refusal).build();
  }
}
