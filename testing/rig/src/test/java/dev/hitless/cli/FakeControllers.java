package dev.hitless.cli;

import static dev.hitless.cli.Finished.inProcess;

import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PingRequest;
import dev.hitless.wire.api.Pong;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.stream.Stream;

/** An API whose answers a test writes itself. */
abstract class FakeControllers extends OperatorGrpc.OperatorImplBase {
  final Finished answer(String... command) throws IOException {
    Server server = serve();
    try {
      String address = addressOf(server);
      return inProcess(
          Stream.concat(Stream.of(command), Stream.of("--controller", address))
              .toArray(String[]::new));
    } finally {
      server.shutdownNow();
    }
  }

  final Server serve() throws IOException {
    return NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
        .addService(this)
        .build()
        .start();
  }

  static String addressOf(Server server) {
    return "http://127.0.0.1:" + server.getPort();
  }

  static <T> void reply(StreamObserver<T> answer, T message) {
    answer.onNext(message);
    answer.onCompleted();
  }

  @Override
  public void ping(PingRequest request, StreamObserver<Pong> answer) {
    reply(answer, Pong.getDefaultInstance());
  }
}
