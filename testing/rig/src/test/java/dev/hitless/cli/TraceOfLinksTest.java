package dev.hitless.cli;

import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.api.ClusterStatus;
import dev.hitless.wire.api.FabricDescription;
import dev.hitless.wire.api.GetClusterRequest;
import dev.hitless.wire.api.GetFabricRequest;
import dev.hitless.wire.api.GetHistoryRequest;
import dev.hitless.wire.api.GetSwitchRequest;
import dev.hitless.wire.api.GetTenantRequest;
import dev.hitless.wire.api.GuardList;
import dev.hitless.wire.api.LinkList;
import dev.hitless.wire.api.LinkStatus;
import dev.hitless.wire.api.ListGuardsRequest;
import dev.hitless.wire.api.ListLinksRequest;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import dev.hitless.wire.api.SwitchStatus;
import dev.hitless.wire.api.TenantHistory;
import dev.hitless.wire.api.TenantPolicy;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A packet goes from a to b by an explicit path, over a link on which BFD hears nothing. */
class TraceOfLinksTest {
  private static final String LINK = "{a: {switch: 'a', port: 49}, b: {switch: 'b', port: 49}%s}";
  private static final int LOST = 5;

  @Test
  void itIsLostIfOnlyTheFarEndKnows() throws IOException {
    traceWith(Map.of("b", LinkFaults.describe(LinkStatus.State.BFD_DOWN))).exitedWith(LOST);
  }

  @Test
  void itArrivesIfEitherEndHasHadAnAnswerSince() throws IOException {
    traceWith(Map.of("a", LinkFaults.ANSWERS_WITHOUT_BFD)).succeeded();
    traceWith(Map.of("b", LinkFaults.ANSWERS_WITHOUT_BFD)).succeeded();
  }

  @Test
  void butNotIfItsOwnEndIsClosed() throws IOException {
    traceWith(Map.of("a", "closed: unproven", "b", LinkFaults.ANSWERS_WITHOUT_BFD))
        .exitedWith(LOST);
  }

  private static Finished traceWith(Map<String, String> states) throws IOException {
    return new Controllers(states)
        .answer("trace", "shop", "--from=a:1:10", "--to=10.0.0.2", "--port=80");
  }

  private static final class Controllers extends FakeControllers {
    private final Map<String, String> states;

    Controllers(Map<String, String> states) {
      this.states = states;
    }

    @Override
    public void ping(PingRequest request, StreamObserver<Pong> answer) {
      reply(answer, Pong.getDefaultInstance());
    }

    @Override
    public void getCluster(GetClusterRequest request, StreamObserver<ClusterStatus> answer) {
      reply(answer, ClusterStatus.newBuilder().setLevel(FormatLevel.SUPPORTED).build());
    }

    @Override
    public void listGuards(ListGuardsRequest request, StreamObserver<GuardList> answer) {
      reply(answer, GuardList.getDefaultInstance());
    }

    @Override
    public void getHistory(GetHistoryRequest request, StreamObserver<TenantHistory> answer) {
      reply(answer, TenantHistory.getDefaultInstance());
    }

    @Override
    public void getFabric(GetFabricRequest request, StreamObserver<FabricDescription> answer) {
      String fabric = "{switches: [{id: 'a', capacity: 9}, {id: 'b', capacity: 9}], links: [%s]}";
      reply(
          answer,
          read(fabric.formatted(LINK.formatted("")), FabricDescription.newBuilder()).build());
    }

    @Override
    public void listLinks(ListLinksRequest request, StreamObserver<LinkList> answer) {
      String down = "{links: [%s]}".formatted(LINK.formatted(", state: 'BFD_DOWN'"));
      reply(answer, read(down, LinkList.newBuilder()).build());
    }

    @Override
    public void getSwitch(GetSwitchRequest request, StreamObserver<SwitchStatus> answer) {
      String state = states.getOrDefault(request.getId(), "unknown");
      reply(answer, SwitchStatus.newBuilder().putLinks(49, state).build());
    }

    @Override
    public void getTenant(GetTenantRequest request, StreamObserver<TenantPolicy> answer) {
      String policy =
          """
          {tenant: 'shop', version: 1, inForceVersion: 1,
           attachments: [{switch: 'a', port: 1, vlan: 10}, {switch: 'b', port: 1, vlan: 10}],
           rules: [{switch: 'a', priority: 1, action: {output: 49}},
                   {switch: 'b', priority: 1, action: {output: 1, vlan: 10}}]}""";
      reply(answer, read(policy, TenantPolicy.newBuilder()).build());
    }

    private static <B extends Message.Builder> B read(String json, B builder) {
      try {
        JsonFormat.parser().merge(json, builder);
        return builder;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
