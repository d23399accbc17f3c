package dev.hitless.client;

import com.google.protobuf.MessageLite;
import dev.hitless.wire.api.AddControllerRequest;
import dev.hitless.wire.api.BackUpRequest;
import dev.hitless.wire.api.CancelCommitRequest;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CreateTokenRequest;
import dev.hitless.wire.api.EditFabricRequest;
import dev.hitless.wire.api.EvictSwitchRequest;
import dev.hitless.wire.api.FinishRestoreRequest;
import dev.hitless.wire.api.ForceStartRequest;
import dev.hitless.wire.api.HandOverRequest;
import dev.hitless.wire.api.HoldClusterRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PutFabricRequest;
import dev.hitless.wire.api.QueueRequest;
import dev.hitless.wire.api.RaiseLevelRequest;
import dev.hitless.wire.api.ReinstateCertificateRequest;
import dev.hitless.wire.api.ReleaseSwitchesRequest;
import dev.hitless.wire.api.RemoveControllerRequest;
import dev.hitless.wire.api.ReplaceSwitchRequest;
import dev.hitless.wire.api.ResumeClusterRequest;
import dev.hitless.wire.api.RevokeCertificateRequest;
import dev.hitless.wire.api.RevokeTokenRequest;
import dev.hitless.wire.api.UpgradeLease;
import io.grpc.MethodDescriptor;

/** What an attempt at a call may do, and so when another is safe. */
enum RetrySafety {
  /** It changes nothing. */
  NONE,
  /** However often and however late it comes, it does the same. */
  REPEATABLE,
  /** It is repeatable only in a cluster that keeps the request id in its header. */
  BY_REQUEST_ID,
  /** It acts on the controller that gets it, which has no ledger to keep an id in. */
  UNREPEATABLE;

  static RetrySafety of(MethodDescriptor<?, ?> method, MessageLite request) {
    return switch (request) {
      case CommitRequest commit when commit.getValidateOnly() -> NONE;
      case CommitRequest commit -> commit.getRequestId().isEmpty() ? UNREPEATABLE : REPEATABLE;
      case CancelCommitRequest _, RaiseLevelRequest _, UpgradeLease _ -> REPEATABLE;
      case ForceStartRequest start when start.getAcceptRisk() -> UNREPEATABLE;
      case FinishRestoreRequest restore when restore.getConfirm() -> BY_REQUEST_ID;
      case QueueRequest _ when isCancellation(method) -> BY_REQUEST_ID;
      case PutFabricRequest _,
          EditFabricRequest _,
          EvictSwitchRequest _,
          ReplaceSwitchRequest _,
          ReleaseSwitchesRequest _,
          HoldClusterRequest _,
          ResumeClusterRequest _,
          AddControllerRequest _,
          RemoveControllerRequest _,
          HandOverRequest _,
          BackUpRequest _,
          CreateTokenRequest _,
          RevokeTokenRequest _,
          RevokeCertificateRequest _,
          ReinstateCertificateRequest _ ->
          BY_REQUEST_ID;
      default -> NONE;
    };
  }

  private static boolean isCancellation(MethodDescriptor<?, ?> method) {
    return method
        .getFullMethodName()
        .equals(OperatorGrpc.getCancelQueuedMethod().getFullMethodName());
  }
}
