package dev.hitless.controller.server.stream;

import dev.hitless.ledger.raft.Member;
import dev.hitless.ledger.raft.MemberPorts;
import dev.hitless.protocol.HostAndPort;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Identity;
import dev.hitless.wire.peer.IdentifyRequest;
import dev.hitless.wire.peer.NewcomerGrpc;
import dev.hitless.wire.peer.PortIdentity;
import dev.hitless.wire.peer.PortIdentity.Purpose;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Checks a newcomer's peer and agent addresses before it is added. A controller serves those ports
 * only once it has caught up, so for the time of the check it opens them just to say who it is.
 */
public final class JoiningMemberPorts implements MemberPorts {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final Credentials credentials;
  private final InetSocketAddress peers;
  private final InetSocketAddress agents;
  private final List<MutualTlsServer> open = new ArrayList<>();
  private int checks;
  private boolean released;

  /** Takes the addresses that this controller binds. */
  public JoiningMemberPorts(
      Credentials credentials, InetSocketAddress peers, InetSocketAddress agents) {
    this.credentials = credentials;
    this.peers = peers;
    this.agents = agents;
  }

  @Override
  public synchronized Optional<String> open(long token) {
    if (released) {
      return Optional.of(
          "it serves a cluster already, or did until it was removed. If it is the right machine,"
              + " stop it, and start it with --join and a new data folder");
    }
    try {
      if (open.isEmpty()) {
        open.add(listen(peers, identity(Purpose.PEERS, token)));
        open.add(listen(agents, identity(Purpose.AGENTS, token)));
      }
      checks++;
      return Optional.empty();
    } catch (IOException e) {
      closePorts();
      return Optional.of(
          "it can't open its ports (%s). Stop whatever has them".formatted(e.getMessage()));
    }
  }

  private MutualTlsServer listen(InetSocketAddress address, PortIdentity identity)
      throws IOException {
    var service =
        new NewcomerGrpc.NewcomerImplBase() {
          @Override
          public void identify(IdentifyRequest request, StreamObserver<PortIdentity> reply) {
            reply.onNext(identity);
            reply.onCompleted();
          }
        };
    return new MutualTlsServer(address, credentials, Identity.Kind.CONTROLLER, 1, service);
  }

  @Override
  public synchronized void close() {
    checks = Math.max(0, checks - 1);
    if (checks == 0) {
      closePorts();
    }
  }

  private void closePorts() {
    open.forEach(MutualTlsServer::close);
    open.clear();
  }

  /** Closes the ports for good, so that the controller can serve them. */
  public synchronized void release() {
    released = true;
    closePorts();
  }

  @Override
  public Optional<String> objectionTo(Member newcomer, long token) {
    ControllerAddresses given = ControllerAddresses.of(newcomer);
    if (!answers(given.peer(), identity(Purpose.PEERS, token))) {
      return Optional.of(
          "its peer port doesn't answer at %s. Give the address at which other controllers reach its --peer-listen"
              .formatted(given.peer()));
    }
    return given
        .agents()
        .filter(address -> !answers(address, identity(Purpose.AGENTS, token)))
        .map(
            ("its agent port doesn't answer at %s. Give the address of its --agent-listen. If"
                    + " only agents can reach that, leave it out, and put it in their flags")
                ::formatted);
  }

  private boolean answers(String address, PortIdentity expected) {
    ManagedChannel channel =
        NettyChannelBuilder.forTarget(HostAndPort.asGrpcTarget(address))
            .sslContext(credentials.forDialingControllers())
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, HostAndPort.MS_FOR_EACH_ADDRESS)
            .proxyDetector(_ -> null)
            .build();
    try {
      return NewcomerGrpc.newBlockingStub(channel)
          .withDeadlineAfter(CALL_TIMEOUT)
          .identify(IdentifyRequest.getDefaultInstance())
          .equals(expected);
    } catch (StatusRuntimeException _) {
      return false;
    } finally {
      channel.shutdownNow();
    }
  }

  private static PortIdentity identity(Purpose purpose, long token) {
    return PortIdentity.newBuilder().setPurpose(purpose).setToken(token).build();
  }
}
