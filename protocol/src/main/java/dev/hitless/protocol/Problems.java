package dev.hitless.protocol;

import dev.hitless.wire.api.Problem;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import java.util.Optional;

/** How a {@link Problem} travels over gRPC. */
public final class Problems {
  public static final String TRAILER_NAME = "hitless-problem-bin";

  /** A request's header: how many bytes of metadata its client takes, if more than the usual. */
  public static final String MAX_METADATA_HEADER = "hitless-max-metadata";

  private static final Metadata.Key<Problem> TRAILER =
      Metadata.Key.of(TRAILER_NAME, ProtoUtils.metadataMarshaller(Problem.getDefaultInstance()));

  private Problems() {}

  /** Empty if the failure isn't a controller's own word, so says nothing about the outcome. */
  public static Optional<Problem> in(Throwable failure) {
    return Optional.ofNullable(Status.trailersFromThrowable(failure))
        .map(trailers -> trailers.get(TRAILER));
  }

  public static StatusRuntimeException toException(Problem problem) {
    var trailers = new Metadata();
    trailers.put(TRAILER, problem);
    return status(problem.getReason())
        .withDescription(problem.getMessage())
        .asRuntimeException(trailers);
  }

  private static Status status(Problem.Reason reason) {
    return switch (reason) {
      case UNKNOWN, UNRECOGNIZED -> Status.UNAVAILABLE;
      case INVALID -> Status.INVALID_ARGUMENT;
      case CONFLICT -> Status.ABORTED;
      case TABLE_FULL, SWITCH_UNREACHABLE, TIMED_OUT, QUOTA, CANCELLED ->
          Status.FAILED_PRECONDITION;
      case REQUEST_ID_REUSED -> Status.ALREADY_EXISTS;
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
      case FORBIDDEN -> Status.PERMISSION_DENIED;
      case NOT_FOUND -> Status.NOT_FOUND;
    };
  }
}
