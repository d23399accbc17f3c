package dev.hitless.controller.server.stream;

import com.google.protobuf.BytesValue;
import dev.hitless.controller.core.cluster.PeerRoutes;
import dev.hitless.protocol.Problems;
import dev.hitless.protocol.RawReports;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.AgentStreamGrpc;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Countersignature;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Relay;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.peer.PeerQueriesGrpc;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Takes the agents' streams at both ports: those that end here, and those to be passed on. */
public final class AgentStreamService {
  /** One for a cut between the agent and the controller, and one for a cut between controllers. */
  private static final int MAX_HOPS = 2;

  private static final Duration COUNTERSIGN_TIMEOUT = Duration.ofSeconds(5);

  private static final Status NO_MEMBER =
      Status.PERMISSION_DENIED.withDescription("only a member may relay");

  private final ConnectedAgents agents;
  private final PeerStreams peers;
  private final Supplier<PeerRoutes> routes;
  private final BiConsumer<Challenge, StreamObserver<Countersignature>> signer;

  /**
   * @param signer gives this controller's own countersignature, on another thread
   */
  public AgentStreamService(
      ConnectedAgents agents,
      PeerStreams peers,
      Supplier<PeerRoutes> routes,
      BiConsumer<Challenge, StreamObserver<Countersignature>> signer) {
    this.signer = signer;
    this.agents = agents;
    this.peers = peers;
    this.routes = routes;
  }

  /** Of an agent's header, only where the stream is to go is believed. */
  public BindableService fromAgents() {
    return service(
        stream -> {
          MutualTlsServer.Caller agent = MutualTlsServer.caller();
          Optional<Relay> asked = MutualTlsServer.relayHeader();
          return asked.isEmpty()
              ? agents.open(stream, agent, List.of())
              : passOn(
                  stream,
                  Relay.newBuilder()
                      .setController(asked.get().getController())
                      .setSwitch(agent.name())
                      .setCertificate(agent.certificate().toString())
                      .setAddress(agent.address())
                      .setHall(agent.hall()));
        });
  }

  /**
   * Asks all other controllers, since any of them may be down.
   *
   * @param unanswered runs if none could either sign or refuse to
   */
  void collectCountersignatures(
      Challenge challenge, Consumer<Countersignature> each, Runnable unanswered) {
    var signers = peers.channelsToSigners();
    var left = new AtomicInteger(signers.size());
    if (signers.isEmpty()) {
      unanswered.run();
    }
    var answers =
        new StreamObserver<Countersignature>() {
          @Override
          public void onNext(Countersignature given) {
            each.accept(given);
          }

          @Override
          public void onError(Throwable failure) {
            // The agent asks again.
            boolean refused =
                Problems.in(failure)
                    .filter(problem -> problem.getReason() != Problem.Reason.UNKNOWN)
                    .isPresent();
            if (!refused && left.decrementAndGet() == 0) {
              unanswered.run();
            }
          }

          @Override
          public void onCompleted() {}
        };
    signers.stream()
        .map(channel -> PeerQueriesGrpc.newStub(channel).withDeadlineAfter(COUNTERSIGN_TIMEOUT))
        .forEach(peer -> peer.countersign(challenge, answers));
  }

  /** A hub is no controller, so this one's word for it is as good as any. */
  void vouchForHub(Challenge challenge, Consumer<Countersignature> then) {
    signer.accept(
        challenge,
        new StreamObserver<>() {
          @Override
          public void onNext(Countersignature given) {
            then.accept(given);
          }

          @Override
          public void onError(Throwable failure) {
            // The agents ask again.
          }

          @Override
          public void onCompleted() {}
        });
  }

  public BindableService fromPeers() {
    return service(
        stream -> {
          Relay header = MutualTlsServer.relayHeader().orElse(Relay.getDefaultInstance());
          MutualTlsServer.Caller relay = MutualTlsServer.caller();
          BooleanSupplier isMember = () -> peers.isMember(relay, header.getAddedAt());
          return header.getViaCount() > 0 && isMember.getAsBoolean()
              ? onlyWhile(isMember, takeRelayed(stream, header))
              : StreamRelay.refuse(stream, NO_MEMBER);
        });
  }

  private StreamObserver<BytesValue> takeRelayed(
      ServerCallStreamObserver<Orders> stream, Relay header) {
    if (!header.getController().equals(routes.get().self().value())) {
      return passOn(stream, header.toBuilder());
    }
    var agent =
        new MutualTlsServer.Caller(
            header.getSwitch(),
            SerialNumber.parse(header.getCertificate()),
            header.getAddress(),
            Optional.empty(),
            header.getHall());
    return agents.open(stream, agent, header.getViaList());
  }

  /** A controller that is removed keeps its certificate, and the streams that it had opened. */
  private static StreamObserver<BytesValue> onlyWhile(
      BooleanSupplier isMember, StreamObserver<BytesValue> taker) {
    return new StreamObserver<>() {
      @Override
      public void onNext(BytesValue reports) {
        if (isMember.getAsBoolean()) {
          taker.onNext(reports);
        } else {
          onError(NO_MEMBER.asRuntimeException());
        }
      }

      @Override
      public void onError(Throwable failure) {
        taker.onError(failure);
      }

      @Override
      public void onCompleted() {
        taker.onCompleted();
      }
    };
  }

  private StreamObserver<BytesValue> passOn(
      ServerCallStreamObserver<Orders> stream, Relay.Builder header) {
    PeerRoutes now = routes.get();
    Optional<Channel> onwards =
        now.reachable().stream()
            .filter(id -> id.value().equals(header.getController()))
            .findFirst()
            .flatMap(now::nextHop)
            .flatMap(peers::channelTo);
    if (onwards.isEmpty() || header.getViaCount() >= MAX_HOPS) {
      return StreamRelay.refuse(
          stream, Status.UNAVAILABLE.withDescription("that controller can't be reached from here"));
    }
    header.addVia(now.self().value()).setAddedAt(peers.ownAddedAt());
    Relay relay = header.build();
    return StreamRelay.open(
        stream, relay, onwards.get(), agents.maxQueuedBytes(relay.getSwitch(), relay.getHall()));
  }

  private static BindableService service(
      Function<ServerCallStreamObserver<Orders>, StreamObserver<BytesValue>> open) {
    return () ->
        ServerServiceDefinition.builder(AgentStreamGrpc.SERVICE_NAME)
            .addMethod(
                RawReports.CONNECT,
                ServerCalls.asyncBidiStreamingCall(
                    orders -> open.apply((ServerCallStreamObserver<Orders>) orders)))
            .build();
  }
}
