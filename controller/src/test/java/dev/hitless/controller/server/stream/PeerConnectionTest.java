package dev.hitless.controller.server.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Countersignature;
import dev.hitless.wire.peer.PeerMessages;
import dev.hitless.wire.peer.PeerQueriesGrpc;
import dev.hitless.wire.peer.PeerStreamGrpc;
import io.grpc.BindableService;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class PeerConnectionTest {
  @Test
  void aDialThatThrowsIsTriedAgainAndStopsNothing() {
    var dials = new AtomicInteger();
    try (var lane =
        new PeerConnection(
            () -> {
              dials.incrementAndGet();
              return NettyChannelBuilder.forTarget("dns:///127.0..1:7102").build();
            },
            _ -> {})) {
      lane.check();
      lane.check();

      assertThat(dials).hasValue(2);
      assertThat(lane.channel()).isEmpty();
    }
  }

  @Test
  void aNameThatDoesNotResolveIsSaidOnceAndDialledLessOften() {
    var dials = new AtomicInteger();
    var complaints = new ArrayList<String>();
    Supplier<ManagedChannel> dial =
        () -> {
          dials.incrementAndGet();
          // This fails the look-up before a name server is asked.
          return NettyChannelBuilder.forTarget("dns:///localhost:7102")
              .proxyDetector(
                  _ -> {
                    throw new UnknownHostException("withdrawn");
                  })
              .build();
        };
    try (var lane = new PeerConnection(dial, complaints::add)) {
      for (int check = 0; check < 30; check++) {
        lane.check();
        await().pollInterval(1, MILLISECONDS).until(() -> lane.dialledChannel().isEmpty());
      }
    }

    assertThat(dials).hasValue(3);
    assertThat(complaints).singleElement().asString().contains("withdrawn");
  }

  @Test
  void aSignatureThatIsUnderWayOutlastsTheRedialOfASilentController() throws Exception {
    var asked = new CompletableFuture<StreamObserver<Countersignature>>();
    var streamBegan = new CompletableFuture<Boolean>();
    var streamEnded = new CompletableFuture<Throwable>();
    Server starting =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(silent(streamBegan, streamEnded))
            .addService(
                new PeerQueriesGrpc.PeerQueriesImplBase() {
                  @Override
                  public void countersign(Challenge given, StreamObserver<Countersignature> reply) {
                    asked.complete(reply);
                  }
                })
            .build()
            .start();
    SocketAddress address = starting.getListenSockets().getFirst();
    try (var lane =
        new PeerConnection(
            () -> NettyChannelBuilder.forAddress(address).usePlaintext().build(), _ -> {})) {
      lane.check();
      var first = (ManagedChannel) lane.dialledChannel().orElseThrow();
      var signature =
          PeerQueriesGrpc.newFutureStub(first).countersign(Challenge.getDefaultInstance());
      StreamObserver<Countersignature> reply = asked.get(30, SECONDS);
      streamBegan.get(30, SECONDS);

      while (!first.isShutdown()) {
        lane.check();
      }
      streamEnded.get(30, SECONDS);
      reply.onNext(Countersignature.newBuilder().setNonce(7).build());
      reply.onCompleted();

      assertThat(signature.get(30, SECONDS).getNonce()).isEqualTo(7);
      assertThat(first.awaitTermination(30, SECONDS)).isTrue();
    } finally {
      starting.shutdownNow();
    }
  }

  private static BindableService silent(
      CompletableFuture<Boolean> began, CompletableFuture<Throwable> ended) {
    return new PeerStreamGrpc.PeerStreamImplBase() {
      @Override
      public StreamObserver<PeerMessages> send(StreamObserver<PeerMessages> back) {
        began.complete(true);
        return new StreamObserver<>() {
          @Override
          public void onNext(PeerMessages messages) {}

          @Override
          public void onError(Throwable failure) {
            ended.complete(failure);
          }

          @Override
          public void onCompleted() {}
        };
      }
    };
  }
}
