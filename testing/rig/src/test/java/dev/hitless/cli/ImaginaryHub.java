package dev.hitless.cli;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.server.disk.RevokedFolder;
import dev.hitless.agent.server.stream.ConnectionContext;
import dev.hitless.agent.server.stream.ControllerConnections;
import dev.hitless.agent.server.stream.ControllerList;
import dev.hitless.agent.server.stream.HandshakeQueue;
import dev.hitless.agent.server.stream.HostResolver;
import dev.hitless.agent.server.stream.ReconnectPacer;
import dev.hitless.protocol.ChannelSteps;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.OrderPieces;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.Carried;
import dev.hitless.wire.agent.ChannelStart;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.HubState;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import io.netty.channel.EventLoop;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * To the controllers it is a hub, with its real streams. Its agents are imaginary: they hold no
 * rule, find every link right, and agree to all.
 */
final class ImaginaryHub implements AutoCloseable {
  static final LongAdder SURVEYS = new LongAdder();
  static final LongAdder MESSAGES = new LongAdder();
  private static final int REPORTS_PER_MESSAGE = 100;

  /** What one agent would say on its next channel. */
  static final class Agent {
    private final Hello.Builder hello = Hello.newBuilder().setLevel(FormatLevel.SUPPORTED);

    Agent(String id, long number) {
      hello.setSwitch(id).getClaimBuilder().setDatapathId(number).setInstance(number);
    }

    private Report answer(Order order) {
      var report = Report.newBuilder().setId(order.getId());
      if (order.getEpoch() > hello.getEpoch()) {
        hello.setEpoch(order.getEpoch()).setEpochSeal(order.getEpochSeal());
      }
      if (order.hasSurvey()) {
        SURVEYS.increment();
        hello.clearLinkPorts().addAllLinkPorts(order.getSurvey().getLinkPortsList());
        hello.setMark(order.getMark());
        hello.getHighestBuilder().setVersion(1).setRevision(order.getSurvey().getRevision());
        for (Cable cable : order.getSurvey().getCablesList()) {
          hello
              .getCablingBuilder()
              .setAnswered(true)
              .putProven(cable.getPort(), cable.getInstance());
        }
        report
            .getSurveyedBuilder()
            .addAllDigests(Collections.nCopies(order.getSurvey().getShardCount(), 0L));
      } else {
        report.getEchoedBuilder().setEpoch(hello.getEpoch()).setMark(hello.getMark());
      }
      return report.build();
    }
  }

  private final EventLoop loop;
  private final List<Agent> agents;
  private final ControllerConnections controllers;
  private final Set<Long> trunks = new HashSet<>();
  private final Map<List<Long>, OrderPieces> pieces = new HashMap<>();
  private boolean carries;

  /** Its agents open their channels here only after {@link #carry}. */
  ImaginaryHub(
      String name,
      Credentials credentials,
      ControllerList addresses,
      EventLoop loop,
      List<Agent> agents) {
    this.loop = loop;
    this.agents = agents;
    var dialer =
        new ConnectionContext(
            name,
            credentials.forDialingControllers(),
            credentials.trusting(Identity.Kind.CONTROLLER),
            loop,
            new ReconnectPacer(loop.parent(), 8),
            new HandshakeQueue(loop),
            new HostResolver(InetAddress::getAllByName),
            RevokedFolder.absent(),
            _ -> {});
    controllers =
        new ControllerConnections(
            dialer,
            addresses,
            event -> CompletableFuture.runAsync(() -> take(event), loop),
            System::nanoTime);
  }

  void carry() {
    loop.execute(
        () -> {
          carries = true;
          trunks.forEach(this::openChannels);
        });
  }

  private void take(Event event) {
    if (event instanceof Event.StreamOpened(long trunk, _)) {
      var state = HubState.newBuilder().setLevel(FormatLevel.SUPPORTED).setAgents(agents.size());
      controllers.send(trunk, List.of(Report.newBuilder().setHubState(state).build()));
    } else if (event instanceof Event.StreamEnded(long trunk)) {
      trunks.remove(trunk);
    } else if (event instanceof Event.Received(long trunk, List<Order> orders)) {
      MESSAGES.increment();
      if (orders.getFirst().hasHubOffer() && trunks.add(trunk) && carries) {
        openChannels(trunk);
      }
      var answers = new ArrayList<Carried>();
      orders.stream()
          .map(Order::getCarried)
          .filter(Carried::hasContent)
          .forEach(step -> answer(trunk, step, answers));
      send(trunk, answers);
    }
  }

  private void answer(long trunk, Carried step, List<Carried> answers) {
    Agent agent = agents.get((int) step.getChannel());
    var reports = Reports.newBuilder();
    try {
      pieces
          .computeIfAbsent(List.of(trunk, step.getChannel()), _ -> new OrderPieces())
          .join(Orders.parseFrom(step.getContent()))
          .stream()
          .flatMap(orders -> orders.getOrdersList().stream())
          .filter(order -> order.getId() != 0)
          .forEach(order -> reports.addReports(agent.answer(order)));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    if (reports.getReportsCount() > 0) {
      answers.add(ChannelSteps.content(step.getChannel(), reports.build().toByteString()));
    }
  }

  private void openChannels(long trunk) {
    long expiryMs = Instant.now().plus(Duration.ofDays(365)).toEpochMilli();
    var steps = new ArrayList<Carried>();
    for (int channel = 0; channel < agents.size(); channel++) {
      Hello hello = agents.get(channel).hello.build();
      var start =
          ChannelStart.newBuilder()
              .setSwitch(hello.getSwitch())
              .setCertificate("ab")
              .setExpiryMs(expiryMs);
      var reports = Reports.newBuilder().addReports(Report.newBuilder().setHello(hello));
      steps.add(ChannelSteps.start(channel, start.build()));
      steps.add(ChannelSteps.content(channel, reports.build().toByteString()));
    }
    send(trunk, steps);
  }

  private void send(long trunk, List<Carried> steps) {
    for (int from = 0; from < steps.size(); from += REPORTS_PER_MESSAGE) {
      List<Carried> part = steps.subList(from, Math.min(steps.size(), from + REPORTS_PER_MESSAGE));
      controllers.send(trunk, part.stream().map(ChannelSteps::asReport).toList());
    }
  }

  @Override
  public void close() {
    controllers.close();
  }
}
