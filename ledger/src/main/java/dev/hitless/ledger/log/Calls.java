package dev.hitless.ledger.log;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.hitless.ledger.log.transport.Call;
import dev.hitless.ledger.log.transport.Call.Codec;
import dev.hitless.ledger.log.transport.Call.Parser;
import dev.hitless.wire.replication.AddressCheck;
import dev.hitless.wire.replication.AddressCheckAnswer;
import dev.hitless.wire.replication.Introduction;
import dev.hitless.wire.replication.Parcel;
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
import org.apache.ratis.thirdparty.com.google.protobuf.Message;

/** Everything that one member can ask of another. */
final class Calls {
  static final Call<AppendEntriesRequestProto, AppendEntriesReplyProto> APPEND =
      new Call<>(
          "Append",
          ratis(AppendEntriesRequestProto::parseFrom),
          ratis(AppendEntriesReplyProto::parseFrom));
  static final Call<RequestVoteRequestProto, RequestVoteReplyProto> VOTE =
      new Call<>(
          "Vote",
          ratis(RequestVoteRequestProto::parseFrom),
          ratis(RequestVoteReplyProto::parseFrom));
  static final Call<InstallSnapshotRequestProto, InstallSnapshotReplyProto> INSTALL =
      new Call<>(
          "Install",
          ratis(InstallSnapshotRequestProto::parseFrom),
          ratis(InstallSnapshotReplyProto::parseFrom));
  static final Call<StartLeaderElectionRequestProto, StartLeaderElectionReplyProto> TAKE_OVER =
      new Call<>(
          "TakeOver",
          ratis(StartLeaderElectionRequestProto::parseFrom),
          ratis(StartLeaderElectionReplyProto::parseFrom));
  static final Call<Parcel, Empty> PROPOSE =
      new Call<>("Propose", own(Parcel::parseFrom), own(Empty::parseFrom));
  static final Call<RollCallRequest, RollCallAnswer> ROLL_CALL =
      new Call<>("RollCall", own(RollCallRequest::parseFrom), own(RollCallAnswer::parseFrom));
  static final Call<Empty, Introduction> INTRODUCE =
      new Call<>("Introduce", own(Empty::parseFrom), own(Introduction::parseFrom));
  static final Call<RoleChange, RoleChangeResult> CHANGE_ROLE =
      new Call<>("ChangeRole", own(RoleChange::parseFrom), own(RoleChangeResult::parseFrom));
  static final Call<AddressCheck, AddressCheckAnswer> CHECK_ADDRESSES =
      new Call<>(
          "CheckAddresses", own(AddressCheck::parseFrom), own(AddressCheckAnswer::parseFrom));

  private Calls() {}

  /** Ratis has its own, renamed copy of protobuf. */
  private static <T extends Message> Codec<T> ratis(Parser<T> parser) {
    return new Codec<>(message -> message.toByteArray(), parser);
  }

  private static <T extends MessageLite> Codec<T> own(Parser<T> parser) {
    return new Codec<>(MessageLite::toByteArray, parser);
  }
}
