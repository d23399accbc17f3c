package dev.hitless.simulation.run;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import com.google.protobuf.ByteString;
import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Event;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.simulation.check.AnswerCheck;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.reference.Request;
import dev.hitless.simulation.scenario.Scenario;
import dev.hitless.simulation.workload.Administrator;
import dev.hitless.simulation.workload.Operators;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * A healthy cluster whose one owner is asked for more than it can do. What each caller gets is read
 * from the ledger, so the bounds hold however long anything takes.
 */
final class QueueTrial {
  private static final long PHASE_MICROS = 600 * MILLISECOND;

  /** What a round gives each, and the most that one can have saved, in the queue's unit. */
  private static final int QUANTUM = 8;

  private static final int MAX_CREDIT = 24;

  /** Of a wave with one empty change. */
  private static final int WAVE_COST = 4;

  private static final int GREEDY_COMMITS = 30;
  private static final int BURST_COMMITS = 250;
  private static final int ANSWER_SLACK_MS = 50;
  private static final int WINDOW_MS = 600_000;

  private final Engine engine;
  private final Referee referee;
  private final Cluster cluster;
  private final Operators operators;
  private final List<TenantHistory> tenants;
  private int requests;
  private long untilMicros;

  QueueTrial(Engine engine) {
    this.engine = engine;
    Scenario scenario = Scenario.crowded(engine.dice());
    engine.note("queue trial", scenario::toString);
    referee = new Referee(engine, scenario);
    cluster = new Cluster(engine, scenario, referee);
    operators = new Operators(cluster, referee);
    tenants = referee.histories();
  }

  void play() {
    var settling = new Settling(cluster, referee, operators);
    cluster.start();
    new Administrator(cluster, referee, operators).putWholeFabric();
    settling.await("before the queue's trial");
    List<Runnable> phases =
        List.of(this::greedyToken, this::greedyTenant, this::overload, this::hotTenant);
    untilMicros = engine.nowMicros() + PHASE_MICROS;
    engine.dice().oneOf(phases).run();
    settling.await("after the queue's trial");
    windowsThatUndoEachOther();
    settling.await("after commits with windows");
    Check.QUEUED_COMMIT_IS_ANSWERED.require(
        cluster.runningControllers().stream()
            .allMatch(each -> each.core().counters().get(CoreCounters.Name.COMMITS_EXPIRED) == 0),
        () -> "nothing had failed, and a wave was begun too late to end in time");
    cluster.controllers().forEach(ControllerNode::crash);
  }

  /** A token gains nothing by having more tenants. */
  private void greedyToken() {
    List<TenantHistory> few = tenants.subList(0, 5);
    List<TenantHistory> many = tenants.subList(5, tenants.size());
    many.forEach(tenant -> keepCommitting("greedy", tenant));
    few.forEach(tenant -> keepCommitting("modest", tenant));
    int bound = 2 * (MAX_CREDIT + WAVE_COST) / WAVE_COST;
    watch(
        () ->
            Check.QUEUE_IS_FAIR.require(
                Math.abs(commitsOf(many) - commitsOf(few)) <= bound,
                () ->
                    "one token has had %d commits, and the other %d"
                        .formatted(commitsOf(many), commitsOf(few))));
  }

  /** A tenant gains nothing by sending more: each of the others has a commit in every round. */
  private void greedyTenant() {
    TenantHistory greedy = tenants.getFirst();
    List<TenantHistory> others = tenants.subList(1, 7);
    for (int commit = 0; commit < GREEDY_COMMITS; commit++) {
      keepCommitting("shared", greedy);
    }
    others.forEach(tenant -> keepCommitting("shared", tenant));
    int bound = MAX_CREDIT + 2 * GREEDY_COMMITS;
    watch(
        () -> {
          for (TenantHistory other : others) {
            Check.QUEUE_IS_FAIR.require(
                greedy.latest() <= QUANTUM * other.latest() + bound,
                () ->
                    "%s has had %d commits, and %s only %d"
                        .formatted(greedy, greedy.latest(), other, other.latest()));
          }
        });
  }

  /** Each commit is made or turned away, and none is begun too late. */
  private void overload() {
    // More at once than there is memory for.
    for (int commit = 0; commit < BURST_COMMITS; commit++) {
      commitInHaste();
    }
    engine.repeat(
        () -> engine.dice().between(0, 1_500),
        () -> engine.nowMicros() < untilMicros,
        this::commitInHaste);
    engine.runFor(PHASE_MICROS + SECOND);
  }

  /**
   * One tenant sends more than its own waves can take, since each takes all of a wave's checking.
   */
  private void hotTenant() {
    TenantHistory hot = tenants.getFirst();
    engine.repeat(
        () -> engine.dice().between(0, 1_500),
        () -> engine.nowMicros() < untilMicros,
        () ->
            commit(
                call("greedy", hot, 60)
                    .setConfirmWithinMs(WINDOW_MS)
                    .setConfirmsUpTo(Integer.MAX_VALUE),
                Amendment.deleting(ruleNumber(0)),
                hot,
                QueueTrial::requireNoRefusal));
    engine.runFor(PHASE_MICROS + SECOND);
    // It ends the last window.
    commit(
        call("greedy", hot, AnswerCheck.AMPLE_TIMEOUT_MS).setConfirmsUpTo(Integer.MAX_VALUE),
        hot,
        QueueTrial::requireNoRefusal);
  }

  private void windowsThatUndoEachOther() {
    TenantHistory tenant = tenants.getLast();
    for (int number = 0; number < 4; number++) {
      commit(
          call("modest", tenant, AnswerCheck.AMPLE_TIMEOUT_MS)
              .setConfirmWithinMs(500)
              .setConfirmsUpTo(Integer.MAX_VALUE),
          Amendment.replacingWith(number % 2 == 0 ? ruleNumber(number) : List.of()),
          tenant,
          QueueTrial::requireNoRefusal);
    }
    engine.runFor(SECOND);
  }

  private List<Item> ruleNumber(int number) {
    return Operators.addingRule(cluster.sites().getFirst().id(), number).put();
  }

  private static void requireNoRefusal(Answer answer) {
    Check.QUEUED_COMMIT_IS_ANSWERED.require(
        !answer.hasRefused() && answer.getUndecided().getRetryAfterMs() <= 1_000,
        () -> "nothing had failed, and a commit was answered with " + answer);
  }

  private void commitInHaste() {
    String token = engine.dice().percent(90) ? "greedy" : "modest";
    TenantHistory tenant = engine.dice().oneOf(tenants);
    commit(
        call(token, tenant, engine.dice().oneOf(60, 80, 400)),
        tenant,
        QueueTrial::requireNoRefusal);
  }

  private void watch(Runnable check) {
    while (engine.nowMicros() < untilMicros) {
      engine.runFor(MILLISECOND);
      check.run();
    }
  }

  private static int commitsOf(List<TenantHistory> some) {
    return some.stream().mapToInt(TenantHistory::latest).sum();
  }

  private void keepCommitting(String token, TenantHistory tenant) {
    if (engine.nowMicros() < untilMicros) {
      commit(
          call(token, tenant, AnswerCheck.AMPLE_TIMEOUT_MS),
          tenant,
          answer -> {
            Check.QUEUED_COMMIT_IS_ANSWERED.require(
                answer.hasCommitted(), () -> "a commit that had room was answered with " + answer);
            keepCommitting(token, tenant);
          });
    }
  }

  private Call.Builder call(String token, TenantHistory tenant, int timeoutMs) {
    return Call.newBuilder()
        .setTenant(tenant.id().value())
        .setRequestId("q" + ++requests)
        .setFingerprint(ByteString.copyFromUtf8("change " + requests))
        .setProvenance(Provenance.newBuilder().setAuthor(token))
        .setTimeoutMs(timeoutMs);
  }

  private void commit(Call.Builder built, TenantHistory tenant, Consumer<Answer> then) {
    commit(built, Amendment.NOTHING, tenant, then);
  }

  private void commit(
      Call.Builder built, Amendment change, TenantHistory tenant, Consumer<Answer> then) {
    Call call = built.setChange(PackedChanges.pack(change.toChange())).build();
    tenant.submit(new Request(call, change));
    AnswerCheck check = referee.expectAnswerTo(call);
    var answered = new AtomicBoolean();
    engine
        .dice()
        .oneOf(cluster.runningControllers())
        .ask(
            id -> new Event.Called(id, call),
            answer -> {
              answered.set(true);
              check.judge(answer);
              then.accept(answer);
            });
    engine.after(
        (call.getTimeoutMs() + ANSWER_SLACK_MS) * MILLISECOND,
        () ->
            Check.QUEUED_COMMIT_IS_ANSWERED.require(
                answered.get(), () -> call.getRequestId() + " has no answer at its deadline"));
  }
}
