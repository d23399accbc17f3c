package dev.hitless.ledger.raft;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.hitless.ledger.raft.transport.RpcMethod;
import dev.hitless.ledger.raft.transport.RpcMethod.Codec;
import dev.hitless.ledger.raft.transport.RpcMethod.Parser;
import dev.hitless.wire.replication.AddressCheck;
import dev.hitless.wire.replication.AddressCheckAnswer;
import dev.hitless.wire.replication.Introduction;
import dev.hitless.wire.replication.Parcel;
import dev.hitless.wire.replication.ParcelPlace;
import dev.hitless.wire.replication.RoleChange;
import dev.hitless.wire.replication.RoleChangeResult;
import dev.hitless.wire.replication.RollCallAnswer;
import dev.hitless.wire.replication.RollCallRequest;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;

/** Everything that one member can ask of another. */
final class RaftRpcs {
  static final RpcMethod<AppendEntriesRequestProto, AppendEntriesReplyProto> APPEND =
      new RpcMethod<>(
          "Append",
          ratis(AppendEntriesRequestProto::parseFrom),
          ratis(AppendEntriesReplyProto::parseFrom));
  static final RpcMethod<RequestVoteRequestProto, RequestVoteReplyProto> VOTE =
      new RpcMethod<>(
          "Vote",
          ratis(RequestVoteRequestProto::parseFrom),
          ratis(RequestVoteReplyProto::parseFrom));
  static final RpcMethod<InstallSnapshotRequestProto, InstallSnapshotReplyProto> INSTALL =
      new RpcMethod<>(
          "Install",
          ratis(InstallSnapshotRequestProto::parseFrom),
          ratis(InstallSnapshotReplyProto::parseFrom));
  static final RpcMethod<StartLeaderElectionRequestProto, StartLeaderElectionReplyProto> TAKE_OVER =
      new RpcMethod<>(
          "TakeOver",
          ratis(StartLeaderElectionRequestProto::parseFrom),
          ratis(StartLeaderElectionReplyProto::parseFrom));

  /** The entries that follow that one. Releases before 0.10 lack it. */
  static final RpcMethod<TermIndexProto, AppendEntriesRequestProto> FETCH =
      new RpcMethod<>(
          "Fetch", ratis(TermIndexProto::parseFrom), ratis(AppendEntriesRequestProto::parseFrom));

  static final RpcMethod<Parcel, ParcelPlace> PROPOSE =
      new RpcMethod<>("Propose", own(Parcel::parseFrom), own(ParcelPlace::parseFrom));
  static final RpcMethod<RollCallRequest, RollCallAnswer> ROLL_CALL =
      new RpcMethod<>("RollCall", own(RollCallRequest::parseFrom), own(RollCallAnswer::parseFrom));
  static final RpcMethod<Empty, Introduction> INTRODUCE =
      new RpcMethod<>("Introduce", own(Empty::parseFrom), own(Introduction::parseFrom));
  static final RpcMethod<RollCallRequest, Empty> SHOW_REFERENCES =
      new RpcMethod<>("ShowReferences", own(RollCallRequest::parseFrom), own(Empty::parseFrom));
  static final RpcMethod<RoleChange, RoleChangeResult> CHANGE_ROLE =
      new RpcMethod<>("ChangeRole", own(RoleChange::parseFrom), own(RoleChangeResult::parseFrom));
  static final RpcMethod<AddressCheck, AddressCheckAnswer> CHECK_ADDRESSES =
      new RpcMethod<>(
          "CheckAddresses", own(AddressCheck::parseFrom), own(AddressCheckAnswer::parseFrom));

  private RaftRpcs() {}

  /** Ratis has its own, renamed copy of protobuf. */
  private static <T extends Message> Codec<T> ratis(Parser<T> parser) {
    return new Codec<>(message -> message.toByteArray(), parser);
  }

  private static <T extends MessageLite> Codec<T> own(Parser<T> parser) {
    return new Codec<>(MessageLite::toByteArray, parser);
  }
}
