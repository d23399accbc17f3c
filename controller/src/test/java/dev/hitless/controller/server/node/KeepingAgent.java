package dev.hitless.controller.server.node;

import static org.awaitility.Awaitility.await;

import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.Receipts;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Reports;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** An agent that only keeps receipts and shows them. */
final class KeepingAgent implements AutoCloseable {
  private final ManagedChannel channel;

  /** Returns once the controller has taken its hello, and so has seen what was on its disk. */
  KeepingAgent(ControllerSettings settings, ControllerServer node, String id, List<Receipt> disk) {
    channel =
        NettyChannelBuilder.forAddress(settings.listening().agents())
            .sslContext(
                Credentials.load(settings.certificates(), Identity.agent(id))
                    .forDialingControllers())
            .build();
    Thread.startVirtualThread(() -> keepDialling(id, disk));
    await()
        .atMost(TestCluster.PATIENCE)
        .until(() -> node.parts.agents().find(new SwitchId(id)).isPresent());
  }

  private void keepDialling(String id, List<Receipt> disk) {
    try {
      while (!channel.isShutdown()) {
        serve(id, disk);
        Thread.sleep(200);
      }
    } catch (InterruptedException _) {
      // The test is over.
    }
  }

  private void serve(String id, List<Receipt> disk) throws InterruptedException {
    long number = SwitchIdentity.instanceFrom(id.hashCode());
    var hello =
        Hello.newBuilder()
            .setSwitch(id)
            .setLevel(FormatLevel.SUPPORTED)
            .setLoneController(false)
            .setClaim(Claim.newBuilder().setDatapathId(number).setInstance(number));
    disk.stream()
        .map(Receipt::getMark)
        .filter(mark -> mark.getSeal() != 0)
        .forEach(mark -> hello.getWitnessedBuilder().setLatest(mark));
    BlockingClientCall<Reports, Orders> call = AgentStreamGrpc.newBlockingV2Stub(channel).connect();
    try {
      call.write(
          Reports.newBuilder()
              .addAllReceipts(disk.reversed().stream().limit(Receipts.PAGE).toList())
              .build());
      call.write(Reports.newBuilder().addReports(Report.newBuilder().setHello(hello)).build());
      while (call.write(answerToNext(call, disk))) {
        // Each answer is a sign of life too.
      }
    } catch (StatusException _) {
      // A loaded machine can make a stream fall silent.
    }
  }

  private static Reports answerToNext(BlockingClientCall<Reports, Orders> call, List<Receipt> disk)
      throws InterruptedException, StatusException {
    var answer = Reports.newBuilder();
    try {
      Orders orders = call.read(200, TimeUnit.MILLISECONDS);
      if (orders != null && orders.hasKeep()) {
        disk.add(orders.getKeep());
        answer.setKept(orders.getKeep().getSeal());
      } else if (orders != null && orders.hasReceiptsBefore()) {
        long seal = orders.getReceiptsBefore();
        var older = disk.stream().takeWhile(each -> each.getSeal() != seal).toList();
        call.write(Reports.newBuilder().addAllReceipts(older).build());
        answer.setKept(seal);
      }
    } catch (TimeoutException _) {
      // It is time for a sign of life.
    }
    return answer.build();
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
