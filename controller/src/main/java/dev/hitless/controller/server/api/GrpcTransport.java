package dev.hitless.controller.server.api;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.common.grpc.protocol.GrpcHeaderNames;
import com.linecorp.armeria.common.grpc.protocol.StatusMessageEscaper;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.grpc.GrpcService;
import com.linecorp.armeria.server.grpc.GrpcServiceBuilder;
import dev.hitless.protocol.Problems;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import io.grpc.Status;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * The endpoints as gRPC. Each call is one message each way, and is framed here: a library would
 * unpack a message on the network's threads, and before its size could be counted.
 */
final class GrpcTransport implements ApiTransport {
  private static final int PREFIX_BYTES = 5;
  private static final int UNPACKING_STEP_BYTES = 8 << 10;
  private static final int USUAL_HEADER_BYTES = 8 << 10;
  private static final int OTHER_HEADER_BYTES = 1 << 10;
  private static final int SHORT_MESSAGE = 100;
  private static final MediaType TYPE = GrpcSerializationFormats.PROTO.mediaType();
  private static final ResponseHeaders BEGINNING =
      ResponseHeaders.builder(HttpStatus.OK)
          .contentType(TYPE)
          .add(GrpcHeaderNames.GRPC_ACCEPT_ENCODING, "gzip")
          .build();
  private static final HttpHeaders SUCCESS = HttpHeaders.of(GrpcHeaderNames.GRPC_STATUS, "0");

  @Override
  public Message parse(
      ApiMethod<?, ?> endpoint,
      ServiceRequestContext context,
      ByteString body,
      LongConsumer charge) {
    if (body.size() < PREFIX_BYTES
        || body.substring(1, PREFIX_BYTES).asReadOnlyByteBuffer().getInt()
            != body.size() - PREFIX_BYTES) {
      throw ProblemException.invalid("the body must be exactly one gRPC message");
    }
    ByteString message = body.substring(PREFIX_BYTES);
    if (body.byteAt(0) != 0) {
      message = unpack(message, endpoint, charge);
    }
    return BinaryReader.read(message, endpoint.emptyRequest(), charge);
  }

  /** A packed one would have to be unpacked, which is what it may be waiting to do. */
  @Override
  public Duration skimTimeout(ServiceRequestContext context, ByteString body) {
    return body.size() < PREFIX_BYTES || body.byteAt(0) != 0
        ? Duration.ZERO
        : BinaryReader.skimTimeout(body.substring(PREFIX_BYTES));
  }

  private static ByteString unpack(
      ByteString packed, ApiMethod<?, ?> endpoint, LongConsumer charge) {
    int maxBytes = RequestLimits.maxBytes(endpoint);
    try (var in = new GZIPInputStream(packed.newInput())) {
      var unpacked = ByteString.newOutput();
      var step = new byte[UNPACKING_STEP_BYTES];
      for (int length = in.read(step); length >= 0; length = in.read(step)) {
        RequestLimits.requireBytes(unpacked.size() + length, maxBytes);
        if (unpacked.size() >= CallBudgets.CALL_BYTES && endpoint.isCommit()) {
          LargeResponseLimit.awaitTurn(() -> Duration.ZERO);
        } else if (unpacked.size() >= CallBudgets.CALL_BYTES) {
          LargeResponseLimit.awaitTurn();
        }
        charge.accept(length);
        unpacked.write(step, 0, length);
      }
      return unpacked.toByteString();
    } catch (IOException e) {
      throw ProblemException.invalid("a compressed message must be gzip: " + e.getMessage());
    }
  }

  @Override
  public AggregatedHttpResponse encode(Message answer) {
    if (answer instanceof Problem problem) {
      Status.Code code = Problems.toException(problem).getStatus().getCode();
      return AggregatedHttpResponse.of(
          ending(code, problem.getMessage())
              .add(Problems.TRAILER_NAME, Base64.getEncoder().encodeToString(problem.toByteArray()))
              .build());
    }
    int size = answer.getSerializedSize();
    byte[] framed = ByteBuffer.allocate(PREFIX_BYTES + size).putInt(1, size).array();
    try {
      answer.writeTo(CodedOutputStream.newInstance(framed, PREFIX_BYTES, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return AggregatedHttpResponse.of(BEGINNING, HttpData.wrap(framed), SUCCESS);
  }

  /** A problem travels in the trailers, and a client ends its connection if they are too large. */
  @Override
  public Message fitted(Message answer, RequestHeaders request) {
    if (!(answer instanceof Problem whole)) {
      return answer;
    }
    Long stated = Longs.tryParse(request.get(Problems.MAX_METADATA_HEADER, ""));
    long maxHeaderBytes = Math.max(USUAL_HEADER_BYTES, stated == null ? 0 : stated);
    Problem problem = whole;
    while (headerBytesOf(problem) > maxHeaderBytes && problem.getPendingSwitchesCount() > 0) {
      int listed = problem.getPendingSwitchesCount() * 3 / 4;
      problem =
          whole.toBuilder()
              .clearPendingSwitches()
              .addAllPendingSwitches(whole.getPendingSwitchesList().subList(0, listed))
              .setMessage(
                  "%s. Only %d of the %d pendingSwitches fit into this client's metadata"
                      .formatted(whole.getMessage(), listed, whole.getPendingSwitchesCount()))
              .build();
    }
    while (headerBytesOf(problem) > maxHeaderBytes
        && problem.getMessage().length() > SHORT_MESSAGE) {
      String message = problem.getMessage();
      int end = message.offsetByCodePoints(0, message.codePointCount(0, message.length()) * 3 / 4);
      problem = problem.toBuilder().setMessage(message.substring(0, end) + "...").build();
    }
    return problem;
  }

  private static long headerBytesOf(Problem problem) {
    return OTHER_HEADER_BYTES
        + StatusMessageEscaper.escape(problem.getMessage()).length()
        + problem.getSerializedSize() * 4L / 3;
  }

  /** Such as a call of a later release. */
  static HttpResponse noSuchCall(String path) {
    String message = "this release has no call %.200s".formatted(path);
    return HttpResponse.of(ending(Status.Code.UNIMPLEMENTED, message).build());
  }

  /** Serves nothing. Reflection finds the API's description in it. */
  static HttpService description() {
    return binaryService().addService(new OperatorGrpc.OperatorImplBase() {}).build();
  }

  /** Many clients know only the deprecated v1alpha. */
  @SuppressWarnings("deprecation")
  static List<GrpcService> reflection() {
    // On a network thread "ready" is signalled during a send, and the answer goes out twice.
    return Stream.of(
            ProtoReflectionServiceV1.newInstance(),
            io.grpc.protobuf.services.ProtoReflectionService.newInstance())
        .map(
            one ->
                binaryService()
                    .addService(one)
                    .useBlockingTaskExecutor(true)
                    .useClientTimeoutHeader(false)
                    .maxRequestMessageLength(CallBudgets.CALL_BYTES)
                    .build())
        .toList();
  }

  /** For gRPC in JSON, the library would spend a second of each start on generating code. */
  private static GrpcServiceBuilder binaryService() {
    return GrpcService.builder()
        .supportedSerializationFormats(
            GrpcSerializationFormats.PROTO,
            GrpcSerializationFormats.PROTO_WEB,
            GrpcSerializationFormats.PROTO_WEB_TEXT);
  }

  private static ResponseHeadersBuilder ending(Status.Code code, String message) {
    return ResponseHeaders.builder(HttpStatus.OK)
        .contentType(TYPE)
        .addInt(GrpcHeaderNames.GRPC_STATUS, code.value())
        .add(GrpcHeaderNames.GRPC_MESSAGE, StatusMessageEscaper.escape(message))
        .endOfStream(true);
  }
}
