package dev.hitless.controller.server.service;

import static java.util.stream.Collectors.toSet;

import dev.hitless.controller.core.cluster.PeerRoutes;
import dev.hitless.controller.server.access.AuditLog;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.raft.LogStatus;
import dev.hitless.ledger.raft.Member;
import dev.hitless.ledger.raft.MemberStatus;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.wire.api.AuditEntry;
import dev.hitless.wire.ledger.Spare;
import dev.hitless.wire.ledger.Vacancy;
import dev.hitless.wire.peer.AuditCopy;
import dev.hitless.wire.replication.RoleChange.Role;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times the voters that are down, and on the leader carries out the {@link SparePlan}. Every
 * controller keeps the times, so an election doesn't begin them again.
 */
public final class SpareKeeper implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(SpareKeeper.class);
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration STEP_PATIENCE = Duration.ofSeconds(90);

  private static final Duration JUST_ANSWERED = Duration.ofSeconds(2);

  /** Longer than a restart takes. */
  private static final long ALARM_AFTER_MS = 60_000;

  private record Notes(
      SortedMap<String, Spare> spares, SortedMap<String, Vacancy> vacancies, boolean isHeld) {
    Optional<Vacancy> vacancy() {
      return vacancies.values().stream().findFirst();
    }

    boolean wasPicked(String name) {
      Spare spare = spareOf(name, this);
      return (spare.getPicked() && spare.getReplaced().isEmpty())
          || vacancy().filter(open -> open.getSpare().equals(name)).isPresent();
    }

    List<Long> waitsOfUnused() {
      return spares.values().stream()
          .filter(spare -> spare.getReplaced().isEmpty())
          .map(Spare::getWaitMs)
          .toList();
    }
  }

  private final ServiceContext parts;
  private final AuditLog audit;
  private final SpareNotes spareNotes;
  private final DownTimes downTimes;
  private String lastObstacle = "";
  private long nextReadmissionNanos = System.nanoTime();
  private volatile boolean lacksSpare;

  public SpareKeeper(ServiceContext parts, AuditLog audit) {
    this.parts = parts;
    this.audit = audit;
    spareNotes = new SpareNotes(parts);
    downTimes = new DownTimes(name -> parts.log().sinceAnswerOf(name));
  }

  /** Whether the cluster has been given a spare, and has none that is ready. Any thread. */
  public boolean lacksSpare() {
    return lacksSpare;
  }

  /** Until its thread is interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(PERIOD);
        try {
          look();
        } catch (ProblemException _) {
          // The deciding thread is busy.
        }
      }
    } catch (InterruptedException _) {
      // The controller is stopping.
    }
  }

  private void onObstacle(String obstacle) {
    if (!obstacle.equals(lastObstacle)) {
      LOG.warn("no spare can take a dead voter's place just now: {}", obstacle);
    }
    lastObstacle = obstacle;
  }

  private void look() {
    LogStatus log = parts.log().status();
    countDownTimes(log);
    Notes notes = parts.coreQueries().peek(core -> notesIn(core.ledger()));
    var plan = planOf(notes, log, downTimes.inMs());
    lacksSpare = !notes.spares().isEmpty() && plan.readySpares().isEmpty();
    parts.readiness().setSpareAlarms(alarmsOf(plan, notes));
    if (!log.leader().equals(Optional.of(parts.self().value()))) {
      return;
    }
    unlistedSpares(notes, log).forEach(name -> parts.log().call(memberOf(name, notes)));
    if (plan.vacancy().isPresent() || plan.next().isPresent()) {
      try {
        advance();
      } catch (ProblemException e) {
        onObstacle(String.valueOf(e.getMessage()));
      }
    }
  }

  /** In looks, and only beside a leader: a pause or a cut here must not count against others. */
  private void countDownTimes(LogStatus log) {
    PeerRoutes routes = parts.readiness().routes();
    Set<String> down =
        names(log.voters()).stream()
            .filter(name -> !name.equals(parts.self().value()))
            .filter(name -> !routes.isRunning(new ControllerId(name)))
            .collect(toSet());
    downTimes.count(down, log.leader().isPresent() ? PERIOD : Duration.ZERO);
  }

  private Notes notesIn(Ledger ledger) {
    return new Notes(
        spareNotes.sparesIn(ledger),
        SpareNotes.vacanciesIn(ledger),
        ledger.quarantines().hold().isPresent() || ledger.quarantines().isUnproven());
  }

  private SparePlan planOf(Notes notes, LogStatus log, Map<String, Long> down) {
    PeerRoutes routes = parts.readiness().routes();
    var ready = new TreeMap<String, Long>();
    notes.spares().forEach((name, spare) -> ready.put(name, spare.getWaitMs()));
    ready.keySet().retainAll(names(log.listeners()));
    ready
        .keySet()
        .removeIf(name -> !routes.isRunning(new ControllerId(name)) || !parts.log().keepsUp(name));
    Set<String> readmissible =
        unlistedSpares(notes, log)
            .filter(name -> System.nanoTime() - nextReadmissionNanos >= 0 && answers(name))
            .collect(toSet());
    return new SparePlan(names(log.voters()), down, ready, readmissible, notes.vacancy());
  }

  private boolean answers(String name) {
    return parts.log().sinceAnswerOf(name).filter(t -> t.compareTo(JUST_ANSWERED) < 0).isPresent();
  }

  private static Stream<String> unlistedSpares(Notes notes, LogStatus log) {
    return notes.spares().keySet().stream()
        .filter(notes::wasPicked)
        .filter(name -> !names(log.voters()).contains(name))
        .filter(name -> !names(log.listeners()).contains(name));
  }

  private static List<String> alarmsOf(SparePlan plan, Notes notes) {
    if (plan.vacancy().filter(open -> !plan.voters().contains(open.getDead())).isPresent()) {
      return List.of(
          "%s was down and has been removed, and no spare has taken its place yet. If that lasts, start the spare or add a voter"
              .formatted(plan.vacancy().get().getDead()));
    }
    boolean isReady = !plan.readySpares().isEmpty();
    Collection<Long> waits = isReady ? plan.readySpares().values() : notes.waitsOfUnused();
    if (waits.isEmpty()) {
      return List.of();
    }
    long waitMs = Collections.min(waits);
    String outlook =
        isReady
            ? "is replaced by a spare once that has lasted for %d s".formatted(waitMs / 1_000)
            : "no spare has taken its place yet, since none is ready. Start the spare or add a voter";
    return new TreeMap<>(plan.downMs())
        .entrySet().stream()
            .filter(down -> down.getValue() >= Math.min(ALARM_AFTER_MS, waitMs / 2))
            .map(down -> down.getKey() + " is down, and " + outlook)
            .toList();
  }

  /** Plans again, on a current ledger and a fresh roll call. A held ledger may be the wrong one. */
  private void advance() {
    Notes notes = parts.coreQueries().read(this::notesIn);
    if (notes.isHeld()) {
      onObstacle("the cluster is held");
      return;
    }
    if (notes.spares().isEmpty() && notes.vacancy().isPresent()) {
      // An operator has taken the last spare away, and so knows of the vacancy.
      take(new SparePlan.Close(), notes, parts.log().status());
      return;
    }
    var dead = new HashMap<>(downTimes.inMs());
    await(parts.log().members()).stream()
        .filter(MemberStatus::reachable)
        .forEach(each -> dead.remove(each.member().name()));
    LogStatus log = parts.log().status();
    planOf(notes, log, dead).next().ifPresent(step -> take(step, notes, log));
  }

  private void take(SparePlan.Step step, Notes notes, LogStatus log) {
    String id = notes.vacancies().keySet().stream().findFirst().orElse("term-" + log.term());
    switch (step) {
      case SparePlan.Open(Vacancy vacancy) -> {
        Spare picked = spareOf(vacancy.getSpare(), notes).toBuilder().setPicked(true).build();
        if (!notes.wasPicked(vacancy.getSpare())) {
          spareNotes.put(vacancy.getSpare(), picked);
        }
        spareNotes.open(id, vacancy);
      }
      case SparePlan.Replace(String dead, String spare) -> {
        long knownRemoval = spareOf(spare, notes).getKnownRemoval();
        LocalQueries.awaitMembership(
            parts.log().replaceAsLeader(dead, memberOf(spare, notes), knownRemoval), STEP_PATIENCE);
        tell("RemoveController", dead, "it was down for too long, and a spare is ready");
        new ReceiptPublisher(parts).noteChangeOfMembers();
      }
      case SparePlan.Readmit(String spare) -> readmit(spare, notes);
      case SparePlan.Promote(String spare) -> change(spare, Role.VOTER, notes);
      case SparePlan.Close() -> close(id, notes, names(log.voters()));
    }
  }

  /** A spare whose disk hangs keeps other changes of members out while it is tried. */
  private void readmit(String spare, Notes notes) {
    long beganNanos = System.nanoTime();
    try {
      change(spare, Role.LISTENER, notes);
    } finally {
      nextReadmissionNanos = System.nanoTime() + 3 * (System.nanoTime() - beganNanos);
    }
  }

  private void close(String id, Notes notes, Set<String> voters) {
    Vacancy vacancy = notes.vacancy().orElseThrow();
    if (!voters.contains(vacancy.getDead())) {
      new ReceiptPublisher(parts).noteChangeOfMembers();
      if (voters.contains(vacancy.getSpare())
          && notes.spares().get(vacancy.getSpare()) instanceof Spare used) {
        tell(
            "AddController",
            vacancy.getSpare(),
            "the spare votes in place of " + vacancy.getDead());
        spareNotes.put(vacancy.getSpare(), used.toBuilder().setReplaced(vacancy.getDead()).build());
      }
    }
    spareNotes.close(id);
  }

  private void change(String spare, Role role, Notes notes) {
    long knownRemoval = spareOf(spare, notes).getKnownRemoval();
    LocalQueries.awaitMembership(
        parts.log().changeAsLeader(memberOf(spare, notes), role, knownRemoval), STEP_PATIENCE);
  }

  private void tell(String call, String name, String why) {
    LOG.warn("{} {}: {}", call, name, why);
    audit.replicate(
        AuditCopy.Trail.ADMINISTRATION,
        AuditEntry.newBuilder()
            .setActor("the cluster itself")
            .setCall(call)
            .setSubject(name)
            .setOutcome("OK")
            .setDetail(why));
  }

  private static Member memberOf(String name, Notes notes) {
    Spare spare = spareOf(name, notes);
    return new Member(name, spare.getAddress(), spare.getDetails());
  }

  private static Spare spareOf(String name, Notes notes) {
    return Objects.requireNonNull(notes.spares().get(name));
  }

  private static Set<String> names(List<Member> members) {
    return members.stream().map(Member::name).collect(toSet());
  }

  private static <T> T await(CompletableFuture<T> rollCall) {
    return CoreQueries.await(rollCall, ClusterHandler.ROLL_CALL_PATIENCE);
  }
}
