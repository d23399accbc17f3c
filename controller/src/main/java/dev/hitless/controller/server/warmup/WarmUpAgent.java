package dev.hitless.controller.server.warmup;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.OrderPieces;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Drain;
import dev.hitless.wire.agent.Drained;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import dev.hitless.wire.agent.SliceList;
import dev.hitless.wire.agent.Surveyed;
import dev.hitless.wire.agent.Written;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Plays an agent on one stream: it has no switch, says that it holds nothing, and agrees to all.
 */
public final class WarmUpAgent implements StreamObserver<Orders> {
  private final CompletableFuture<Status> ended = new CompletableFuture<>();
  private final CompletableFuture<StreamObserver<Reports>> reports = new CompletableFuture<>();
  private final OrderPieces pieces = new OrderPieces();

  private WarmUpAgent() {}

  /** Completes with the status that the stream ends with. */
  public static CompletableFuture<Status> play(String switchId, Channel channel) {
    var agent = new WarmUpAgent();
    StreamObserver<Reports> stream = AgentStreamGrpc.newStub(channel).connect(agent);
    var hello = Hello.newBuilder().setSwitch(switchId).setLevel(FormatLevel.SUPPORTED);
    long number = SwitchIdentity.instanceFrom(switchId.hashCode());
    hello
        .setDrainsLinks(true)
        .setClaim(Claim.newBuilder().setDatapathId(number).setInstance(number));
    stream.onNext(Reports.newBuilder().addReports(Report.newBuilder().setHello(hello)).build());
    agent.reports.complete(stream);
    return agent.ended;
  }

  @Override
  public void onNext(Orders message) {
    Orders orders;
    try {
      orders = pieces.join(message).orElse(Orders.getDefaultInstance());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    var answers = Reports.newBuilder();
    if (orders.hasKeep()) {
      answers.setKept(orders.getKeep().getSeal());
    }
    orders.getOrdersList().stream()
        .filter(order -> order.getId() != 0)
        .forEach(order -> answers.addReports(answer(order).setId(order.getId())));
    orders.getOrdersList().stream()
        .filter(Order::hasDrain)
        .flatMap(order -> answer(order.getDrain()))
        .forEach(drained -> answers.addReportsBuilder().setDrained(drained));
    reports.join().onNext(answers.build());
  }

  private static Report.Builder answer(Order order) {
    var report = Report.newBuilder();
    return switch (order.getKindCase()) {
      case SURVEY ->
          report.setSurveyed(
              Surveyed.newBuilder()
                  .addAllDigests(Collections.nCopies(order.getSurvey().getShardCount(), 0L)));
      case LIST_SLICES -> report.setSliceList(SliceList.getDefaultInstance());
      case WRITE -> report.setWritten(Written.getDefaultInstance());
      case ECHO,
          RELEASE,
          ADMIT,
          TURN_AWAY,
          SET_ROUTES,
          NEIGHBOUR,
          DRAIN,
          COMMITS_HELD,
          CARRIED,
          HUB_OFFER,
          HUB_COUNTERSIGNATURE,
          KIND_NOT_SET ->
          report.setEchoed(Echoed.getDefaultInstance());
    };
  }

  private static Stream<Drained.Builder> answer(Drain drain) {
    Stream<Drained.Builder> answers =
        drain.getTogether()
            ? Stream.of(Drained.newBuilder().addAllPorts(drain.getPortsList()))
            : drain.getPortsList().stream().map(port -> Drained.newBuilder().setPort(port));
    return answers.map(drained -> drained.setAskedMs(drain.getAskedMs()));
  }

  @Override
  public void onError(Throwable failure) {
    ended.complete(Status.fromThrowable(failure));
  }

  @Override
  public void onCompleted() {
    ended.complete(Status.OK);
  }
}
