package dev.hitless.controller.api;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.common.grpc.protocol.GrpcHeaderNames;
import com.linecorp.armeria.common.grpc.protocol.StatusMessageEscaper;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import dev.hitless.protocol.Problems;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * The endpoints as gRPC. Messages cross the network's threads as bytes, so that parsing a huge
 * change delays no other call.
 */
final class GrpcFront {
  private static final MethodDescriptor.Marshaller<byte[]> BYTES =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
          return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
          try {
            return stream.readAllBytes();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  private GrpcFront() {}

  static GrpcService service(List<Endpoint<?, ?>> endpoints, Gateway gateway) {
    var handlers =
        new LinkedHashMap<MethodDescriptor<byte[], byte[]>, ServerCallHandler<byte[], byte[]>>();
    for (Endpoint<?, ?> endpoint : endpoints) {
      handlers.put(
          endpoint.method().toBuilder(BYTES, BYTES).build(),
          ServerCalls.asyncUnaryCall((bytes, reply) -> call(gateway, endpoint, bytes, reply)));
    }
    var descriptor =
        ServiceDescriptor.newBuilder(OperatorGrpc.SERVICE_NAME)
            .setSchemaDescriptor(OperatorGrpc.getServiceDescriptor().getSchemaDescriptor());
    handlers.keySet().forEach(descriptor::addMethod);
    var definition = ServerServiceDefinition.builder(descriptor.build());
    handlers.forEach(definition::addMethod);
    return GrpcService.builder()
        .addService(definition.build())
        .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
        .maxRequestMessageLength(Limits.MOST_BYTES)
        .build();
  }

  /** Many clients know only the deprecated v1alpha. */
  @SuppressWarnings("deprecation")
  static List<GrpcService> reflection() {
    // On a network thread "ready" is signalled during a send, and the answer goes out twice.
    return Stream.of(
            ProtoReflectionServiceV1.newInstance(),
            io.grpc.protobuf.services.ProtoReflectionService.newInstance())
        .map(one -> GrpcService.builder().addService(one).useBlockingTaskExecutor(true).build())
        .toList();
  }

  private static void call(
      Gateway gateway, Endpoint<?, ?> endpoint, byte[] bytes, StreamObserver<byte[]> reply) {
    // With a handler, answering a client that has gone is no error. Its commit carries on.
    ((ServerCallStreamObserver<byte[]>) reply).setOnCancelHandler(() -> {});
    gateway.call(
        endpoint,
        Entrance.callerOf(ServiceRequestContext.current()),
        () -> BinaryReader.read(bytes, endpoint.emptyRequest()),
        answer -> {
          if (answer instanceof Problem problem) {
            reply.onError(Problems.toException(problem));
          } else {
            reply.onNext(answer.toByteArray());
            reply.onCompleted();
          }
        });
  }

  /** Answers a call that never reached the service. */
  static HttpResponse refuse(Problem problem) {
    Status.Code code = Problems.toException(problem).getStatus().getCode();
    return HttpResponse.of(
        ending(code, problem.getMessage())
            .add(Problems.TRAILER_NAME, Base64.getEncoder().encodeToString(problem.toByteArray()))
            .build());
  }

  /** Such as a call of a later release. */
  static HttpResponse noSuchCall(String path) {
    String message = "this release has no call %.200s".formatted(path);
    return HttpResponse.of(ending(Status.Code.UNIMPLEMENTED, message).build());
  }

  private static ResponseHeadersBuilder ending(Status.Code code, String message) {
    return ResponseHeaders.builder(HttpStatus.OK)
        .contentType(GrpcSerializationFormats.PROTO.mediaType())
        .addInt(GrpcHeaderNames.GRPC_STATUS, code.value())
        .add(GrpcHeaderNames.GRPC_MESSAGE, StatusMessageEscaper.escape(message))
        .endOfStream(true);
  }
}
