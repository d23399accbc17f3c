package dev.hitless.cli;

import static dev.hitless.cli.Finished.inProcess;

import dev.hitless.wire.api.OperatorGrpc;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.stream.Stream;

/** An API whose answers a test writes itself. */
abstract class FakeControllers extends OperatorGrpc.OperatorImplBase {
  final Finished answer(String... command) throws IOException {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .addService(this)
            .build()
            .start();
    try {
      String address = "http://127.0.0.1:" + server.getPort();
      return inProcess(
          Stream.concat(Stream.of(command), Stream.of("--controller", address))
              .toArray(String[]::new));
    } finally {
      server.shutdownNow();
    }
  }

  static <T> void reply(StreamObserver<T> answer, T message) {
    answer.onNext(message);
    answer.onCompleted();
  }
}
