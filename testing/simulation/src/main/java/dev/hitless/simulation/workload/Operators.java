package dev.hitless.simulation.workload;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import com.google.protobuf.ByteString;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.simulation.check.AnswerCheck;
import dev.hitless.simulation.check.Referee;
import dev.hitless.simulation.check.TenantHistory;
import dev.hitless.simulation.cluster.Cluster;
import dev.hitless.simulation.cluster.ControllerNode;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Volume;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.Request;
import dev.hitless.simulation.scenario.Scenario;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Submits the commits of a run, alone and in bursts, and asks after them. */
public final class Operators {
  private static final int HOT_COMMITS = 120;
  private static final List<Stage> STAGES =
      List.of(Stage.COMMITTED, Stage.IN_FORCE, Stage.IN_FORCE, Stage.COLLECTED);

  private final List<Conversation> insisting = new ArrayList<>();
  private final List<Call> commits = new ArrayList<>();
  private final Cluster cluster;
  private final Referee referee;
  private final Engine engine;
  private final Dice dice;
  private final List<Amendments.Kind> kinds;
  private final int hastyPercent;
  private final int cancellingPercent;
  private final Tokens tokens;
  private boolean inLastTrial;
  private boolean sendsEdits;

  public Operators(Cluster cluster, Referee referee) {
    this.cluster = cluster;
    this.referee = referee;
    engine = cluster.engine();
    dice = engine.workloadDice();
    kinds = dice.lopsided(List.of(Amendments.Kind.values()));
    hastyPercent = dice.oneOf(0, 10, 50);
    cancellingPercent = dice.oneOf(0, 5, 30);
    tokens = new Tokens(cluster);
  }

  public void start() {
    Scenario scenario = cluster.scenario();
    tokens.start();
    for (int left = scenario.commits(); left > 0; ) {
      int burst = Math.min(left, dice.percent(90) ? 1 : dice.oneOf(2, 3, 5, 10, 45));
      left -= burst;
      long atMicros = dice.between(0, (int) scenario.stormMicros());
      long gapMicros = dice.spread(100, 40 * MILLISECOND);
      List<TenantHistory> involved =
          dice.percent(70) ? List.of(dice.oneOf(referee.histories())) : referee.histories();
      for (int i = 0; i < burst; i++) {
        engine.after(
            Math.min(atMicros + i * gapMicros, scenario.stormMicros()),
            () -> submitAny(dice.oneOf(involved), kinds));
      }
    }
    if (dice.percent(20)) {
      runHot(dice.oneOf(referee.histories()), scenario.stormMicros());
    }
  }

  private void runHot(TenantHistory tenant, long stormMicros) {
    for (int i = 0; i < HOT_COMMITS && i * hotGapMicros() < stormMicros; i++) {
      engine.after(i * hotGapMicros(), () -> submitSmall(tenant));
    }
  }

  /** Between commits that come faster than their versions are collected. */
  public long hotGapMicros() {
    return Math.max(5, cluster.scenario().coreSettings().graceMs() / 16) * MILLISECOND;
  }

  public void submitSmall(TenantHistory tenant) {
    submitAny(
        tenant, List.of(Amendments.Kind.REMARK, Amendments.Kind.FILTER, Amendments.Kind.NOTHING));
  }

  public void submitAny(TenantHistory tenant) {
    submitAny(tenant, kinds);
  }

  /** Gives each tenant a file. All that is drawn from then on is an edit of a machine. */
  public void turnToEdits() {
    sendsEdits = true;
    for (TenantHistory tenant : referee.histories()) {
      Request file = editsOf(tenant).firstFile(commit(tenant, Amendment.NOTHING));
      insisting.add(register(tenant, file).insist());
    }
  }

  public Conversation submitEdit(TenantHistory tenant) {
    Request edit = editsOf(tenant).anyEdit(commit(tenant, Amendment.NOTHING));
    insisting.add(register(tenant, edit).insist());
    return insisting.getLast();
  }

  /** Sends the same call again, under the same id. */
  public Conversation repeat(Conversation earlier) {
    insisting.add(converse(earlier.call()).insist());
    return insisting.getLast();
  }

  private MachineEdits editsOf(TenantHistory tenant) {
    return new MachineEdits(
        dice, cluster.scenario().switchIds(), tenant.id(), referee.histories().indexOf(tenant));
  }

  private void submitAny(TenantHistory tenant, List<Amendments.Kind> choice) {
    Amendment amendment =
        amendments(tenant).draw(dice.oneOf(choice), cluster.anyTroubledSwitch().id());
    Call.Builder call = commit(tenant, amendment).setWait(dice.oneOf(STAGES));
    call.setTokenKey(tokens.anyKey()).setLarge(dice.percent(20));
    call.getProvenanceBuilder().getCallerBuilder().setCallId(1);
    if (dice.percent(hastyPercent)) {
      call.setTimeoutMs((int) dice.spread(1, 1_500));
    }
    if (sendsEdits) {
      Request edit = editsOf(tenant).anyEdit(call.setLarge(false));
      if (dice.percent(10)) {
        Call other = editsOf(tenant).anyEdit(call.clone().setKind(Call.Kind.VALIDATE)).call();
        converse(other).askOnce();
      }
      follow(tenant, register(tenant, edit));
      return;
    }
    switch (dice.between(0, 39)) {
      case 0, 1, 2 ->
          call.setBaseVersion(Math.max(0, tenant.latest() + dice.oneOf(0, 0, 0, 1, -1)));
      case 3, 4 -> call.clearChange().setRollbackTo(dice.between(1, tenant.latest() + 1));
      case 5, 6 -> call.setConfirmWithinMs(dice.spread(1, 2_000));
      case 7 -> call.clearChange().setMalformed("priority must be 1 to 60,000");
      case 8 -> converse(call.clone().setKind(Call.Kind.VALIDATE).build()).askOnce();
      default -> writeAsFileIfEmpty(call, amendment);
    }
    follow(tenant, register(tenant, call.build(), amendment));
    if (dice.percent(8)) {
      reuseLater(tenant, call.getRequestId());
    }
  }

  /** Sends a commit, and may later ask after it or cancel it. */
  private void follow(TenantHistory tenant, Conversation conversation) {
    if (dice.percent(10)) {
      conversation.askOnce();
    } else {
      insisting.add(conversation.insist());
    }
    if (dice.percent(40)) {
      engine.after(dice.spread(MILLISECOND, 2 * SECOND), () -> askAgain(conversation.call()));
    }
    if (dice.percent(cancellingPercent)) {
      engine.after(dice.spread(100, SECOND), () -> cancel(tenant, conversation.call()));
    }
  }

  /** A network with no endpoints is the one that compiles to the same over any fabric. */
  private void writeAsFileIfEmpty(Call.Builder call, Amendment amendment) {
    if (amendment.replace() && amendment.put().isEmpty()) {
      call.clearChange().getCompileBuilder().setOverwrite(true);
      call.getProvenanceBuilder().setSource("{tenant: " + call.getTenant() + ", endpoints: {}}");
    }
  }

  private void cancel(TenantHistory tenant, Call commit) {
    tenant.askToCancel(commit.getRequestId());
    Call.Builder call = question(commit, Call.Kind.CANCEL).toBuilder();
    Conversation conversation = converse(call.setRequestId(commit.getRequestId()).build());
    if (dice.percent(20)) {
      conversation.askOnce();
    } else {
      insisting.add(conversation.insist());
    }
  }

  /** A last trial counts every write, so no straggler of the storm may make a new commit in it. */
  public void beginNothingUnasked() {
    inLastTrial = true;
  }

  private void reuseLater(TenantHistory tenant, String requestId) {
    boolean ofTheStorm = !inLastTrial;
    engine.after(
        dice.spread(100, 2 * SECOND),
        () -> {
          boolean straggles = ofTheStorm && inLastTrial;
          if (!straggles
              || referee.ledger().archive().outcome(tenant.id(), requestId).isPresent()) {
            reuse(tenant, requestId);
          }
        });
  }

  /** Either of the two may come to be the first. */
  private void reuse(TenantHistory tenant, String requestId) {
    Amendment other =
        amendments(tenant).draw(Amendments.Kind.FILTER, cluster.anyTroubledSwitch().id());
    Call call = commit(tenant, other).setRequestId(requestId).setLarge(dice.percent(30)).build();
    insisting.add(register(tenant, call, other).insist());
  }

  private Amendments amendments(TenantHistory tenant) {
    return new Amendments(
        dice, cluster.scenario().vlans(), referee.ledger().fabric(), tenant.versions());
  }

  public Conversation moveOff(TenantHistory tenant, SwitchId id) {
    return submit(tenant, amendments(tenant).leave(id), Stage.COMMITTED);
  }

  /** Waits for the tenant's old versions to go, which has them drained. */
  public void awaitCollection(Conversation commit) {
    var call = question(commit.call(), Call.Kind.STATUS).toBuilder().setWait(Stage.COLLECTED);
    converse(call.build()).askOnce();
  }

  private void askAgain(Call commit) {
    Call.Kind kind = dice.oneOf(List.of(Call.Kind.COMMIT, Call.Kind.LOOKUP, Call.Kind.STATUS));
    converse(kind == Call.Kind.COMMIT ? commit : question(commit, kind)).askOnce();
  }

  private static Call question(Call commit, Call.Kind kind) {
    return Call.newBuilder()
        .setKind(kind)
        .setTenant(commit.getTenant())
        .setRequestId(kind == Call.Kind.LOOKUP ? commit.getRequestId() : "")
        .setTimeoutMs(2_000)
        .build();
  }

  private Call.Builder commit(TenantHistory tenant, Amendment amendment) {
    return Call.newBuilder()
        .setTenant(tenant.id().value())
        .setRequestId("r" + (commits.size() + 1))
        // The core only compares fingerprints, so any that differ will do.
        .setFingerprint(ByteString.copyFromUtf8("change " + (commits.size() + 1)))
        .setChange(PackedChanges.pack(amendment.toChange()))
        .setTimeoutMs(AnswerCheck.AMPLE_TIMEOUT_MS);
  }

  private Conversation register(TenantHistory tenant, Call call, Amendment amendment) {
    return register(tenant, new Request(call, amendment));
  }

  private Conversation register(TenantHistory tenant, Request request) {
    Call call = request.call();
    commits.add(call);
    engine.coverage().add(Volume.COMMITS_SUBMITTED, 1);
    tenant.submit(request);
    Object change = request.edit().isEmpty() ? request.amendment() : call.getCompile().getEdit();
    engine.note("operator", () -> call.getRequestId() + " is " + change);
    return converse(call);
  }

  private Conversation converse(Call call) {
    return new Conversation(cluster, referee, call);
  }

  public Conversation submit(TenantHistory tenant, Amendment amendment, Stage wait) {
    return insistOn(tenant, commit(tenant, amendment).setWait(wait), amendment);
  }

  public Conversation submitWithin(TenantHistory tenant, Amendment amendment, int timeoutMs) {
    Call.Builder call = commit(tenant, amendment).setWait(Stage.COMMITTED).setTimeoutMs(timeoutMs);
    return insistOn(tenant, call, amendment);
  }

  /** A commit that is to be rolled back after that long. */
  public Conversation submitUnconfirmed(TenantHistory tenant, long windowMs) {
    var call = commit(tenant, Amendment.NOTHING).setConfirmWithinMs(windowMs);
    return insistOn(tenant, call.setWait(Stage.COMMITTED), Amendment.NOTHING);
  }

  private Conversation insistOn(TenantHistory tenant, Call.Builder call, Amendment amendment) {
    insisting.add(register(tenant, call.build(), amendment).insist());
    return insisting.getLast();
  }

  /** Makes the tenant's policy one rule on every switch, which differs with the number. */
  public Conversation submitEverywhere(TenantHistory tenant, int number, int timeoutMs) {
    var amendment =
        Amendment.replacingWith(
            cluster.sites().stream()
                .flatMap(switchNode -> Amendments.padding(switchNode.id(), number, 1).stream())
                .toList());
    Call call = commit(tenant, amendment).setWait(Stage.IN_FORCE).setTimeoutMs(timeoutMs).build();
    insisting.add(register(tenant, call, amendment).insist());
    return insisting.getLast();
  }

  /** One rule that no other change has, and a different one for each number. */
  public static Amendment addingRule(SwitchId id, int number) {
    return Amendment.putting(Amendments.padding(id, 2_000 + number, 1));
  }

  /** Puts a block in place of the one for the number before, so that the tables don't fill. */
  public static Amendment nextRule(SwitchId id, int number) {
    return new Amendment(Amendments.block(id, number), Amendments.block(id, number + 1), false);
  }

  /** As a client that neither retries nor hedges. */
  public Conversation submitOnce(ControllerNode at, TenantHistory tenant, Amendment amendment) {
    Call call = commit(tenant, amendment).setWait(Stage.IN_FORCE).build();
    Conversation conversation = register(tenant, call, amendment);
    conversation.askOnce(at);
    return conversation;
  }

  /** Rules that no other change has, and that only take up room. */
  public static Amendment filling(SwitchId id, int rules) {
    return Amendment.putting(Amendments.padding(id, 1_000, rules));
  }

  public void lookUpEveryCommit() {
    commits.forEach(call -> insisting.add(converse(question(call, Call.Kind.LOOKUP)).insist()));
  }

  public int unansweredCount() {
    return (int) insisting.stream().filter(conversation -> conversation.answer().isEmpty()).count();
  }

  public Optional<Conversation> anyUnanswered() {
    insisting.removeIf(conversation -> conversation.answer().isPresent());
    return insisting.stream().findFirst();
  }
}
