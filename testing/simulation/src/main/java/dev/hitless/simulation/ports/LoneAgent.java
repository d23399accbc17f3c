package dev.hitless.simulation.ports;

import dev.hitless.agent.core.Agent;
import dev.hitless.agent.core.Effect;
import dev.hitless.agent.core.Event;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.wire.agent.Admit;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Survey;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The successive agents of one bridge, with a trial in the place of the controllers. */
final class LoneAgent {
  private static final int MAX_REPLIES = 2_000;
  private static final DigestKey KEY = new DigestKey(1, 2);

  private final Dice dice;
  private final Bridge bridge;
  private final Runnable afterEachBundle;
  private final Consumer<Report> onReport;
  private final Queue<Runnable> due = new ArrayDeque<>();
  private @Nullable Agent agent;
  private long lastOrder;
  private long lastAnswered;

  LoneAgent(Dice dice, Bridge bridge, Runnable afterEachBundle, Consumer<Report> onReport) {
    this.dice = dice;
    this.bridge = bridge;
    this.afterEachBundle = afterEachBundle;
    this.onReport = onReport;
  }

  /** It may lose its disk too. */
  void kill() {
    agent = null;
    due.clear();
    if (dice.percent(50)) {
      bridge.loseDisk();
    }
  }

  void reconnect() {
    if (agent != null) {
      start(agent.afterReconnect());
    }
  }

  /** Starts an agent if none runs, and lets it finish all its work. */
  void settle() {
    if (agent == null) {
      start(new Agent(new SwitchId("leaf")));
    }
    run(MAX_REPLIES);
    Check.NO_BUSY_LOOP.require(due.isEmpty(), () -> "the agent never comes to rest");
  }

  void run(int replies) {
    for (int count = 0; count < replies && !due.isEmpty(); count++) {
      due.remove().run();
    }
  }

  void write(TenantNumber tenant, LiveSlice slice, boolean isRepair) {
    order(
        Order.newBuilder()
            .setWrite(SliceWrites.describe(tenant, slice, List.of(), KEY).setBackground(isRepair)));
  }

  boolean hasAnsweredAll() {
    return lastAnswered == lastOrder;
  }

  void tellOfInterfaces() {
    due.add(() -> tell(new Event.InterfacesChanged()));
  }

  void tell(Event event) {
    Agent running = agent;
    if (running != null) {
      running.on(event).forEach(effect -> carryOut(running, effect));
    }
  }

  private void start(Agent next) {
    due.clear();
    agent = next;
    bridge.connect(next);
    tell(new Event.CarriesIpv6(bridge.ipv6));
    tell(new Event.InterfacesChanged());
    next.start(new DatapathId(1), dice.anyLong()).forEach(effect -> carryOut(next, effect));
    due.add(() -> tell(new Event.StreamOpened(1, "c1")));
  }

  private void carryOut(Agent running, Effect effect) {
    if (effect instanceof Effect.Request request) {
      due.add(
          () -> {
            Event.Reply reply = bridge.serve(running, request);
            if (request instanceof Effect.Apply) {
              afterEachBundle.run();
            }
            due.add(() -> tell(reply));
          });
    } else if (effect instanceof Effect.Send send) {
      send.reports().forEach(this::answerAsAController);
    } else if (effect instanceof Effect.SendFrames(List<PortFrame> frames)) {
      bridge.sentByAgent.addAll(frames);
    }
  }

  private void answerAsAController(Report report) {
    lastAnswered = Math.max(lastAnswered, report.getId());
    if (report.hasClaim()) {
      var admit = Admit.newBuilder().setClusterId(7).setInstance(report.getClaim().getInstance());
      order(Order.newBuilder().setAdmit(admit));
    } else if (report.hasHello()) {
      var survey = Survey.newBuilder().setShardCount(1).setCapacity(Bridge.CAPACITY);
      survey.setLevel(FormatLevel.SUPPORTED).setDigestKey(DigestKeys.write(KEY));
      order(Order.newBuilder().setSurvey(survey));
    }
    onReport.accept(report);
  }

  private void order(Order.Builder order) {
    var received = new Event.Received(1, List.of(order.setId(++lastOrder).setEpoch(1).build()));
    due.add(() -> tell(received));
  }
}
