package dev.hitless.client;

import com.google.protobuf.MessageLite;
import dev.hitless.wire.api.CancelCommitRequest;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.FinishRestoreRequest;
import dev.hitless.wire.api.ForceStartRequest;
import dev.hitless.wire.api.InitClusterRequest;
import dev.hitless.wire.api.RaiseLevelRequest;
import dev.hitless.wire.api.UpgradeLease;
import io.grpc.MethodDescriptor;
import java.util.regex.Pattern;

/** What an attempt at a call may do, and so when another is safe. */
enum RetrySafety {
  /** It changes nothing. */
  NONE,
  /** However often and however late it comes, it does the same. */
  REPEATABLE,
  /** It is repeatable, and a refusal is true of the cluster whatever earlier attempts did. */
  BY_STATE,
  /** It is repeatable only in a cluster that keeps the request id in its header. */
  BY_REQUEST_ID,
  /** It acts on the controller that gets it, which has no ledger to keep an id in. */
  UNREPEATABLE;

  /** Any other call is taken for a change, so that a new one is safe by default. */
  private static final Pattern READS =
      Pattern.compile("/((Get|List|Read)[A-Z]|(Watch|Ping|Floor)$)");

  static RetrySafety of(MethodDescriptor<?, ?> method, MessageLite request) {
    return switch (request) {
      case CommitRequest commit when commit.getValidateOnly() -> NONE;
      case CommitRequest commit -> commit.getRequestId().isEmpty() ? UNREPEATABLE : REPEATABLE;
      case CancelCommitRequest _, RaiseLevelRequest _, UpgradeLease _ -> REPEATABLE;
      case InitClusterRequest _ -> BY_STATE;
      case ForceStartRequest start -> start.getAcceptRisk() ? UNREPEATABLE : NONE;
      case FinishRestoreRequest restore when !restore.getConfirm() -> NONE;
      default -> READS.matcher(method.getFullMethodName()).find() ? NONE : BY_REQUEST_ID;
    };
  }
}
