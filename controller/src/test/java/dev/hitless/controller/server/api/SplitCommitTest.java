package dev.hitless.controller.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.MatchSpec;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A large commit is read in pieces. */
class SplitCommitTest {
  private static final CommitRequest LARGE =
      CommitRequest.newBuilder()
          .setTenant("acme")
          .setPut(items(2_000))
          .setDelete(items(1_000))
          .setComment("wide")
          .setTimeoutMs(5)
          .build();

  @Test
  void itIsReadAndChargedAsAWhole() throws InvalidProtocolBufferException {
    // Protobuf merges a field that comes again.
    ByteString bytes =
        LARGE
            .toByteString()
            .concat(
                CommitRequest.newBuilder().setPut(items(1)).setTimeoutMs(0).build().toByteString())
            .concat(CommitRequest.newBuilder().setPut(items(1_000)).build().toByteString());
    var charged = new AtomicLong();

    Message read = BinaryReader.read(bytes, CommitRequest.getDefaultInstance(), charged::addAndGet);

    assertThat(read).isEqualTo(CommitRequest.parseFrom(bytes));
    assertThat(charged).hasValue(4_001L * RequestLimits.BYTES_PER_ITEM);
  }

  @Test
  void aLaterEmptyValueOverridesAnEarlierOne() throws InvalidProtocolBufferException {
    var empty = UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.EMPTY).build();
    var noTenant = UnknownFieldSet.newBuilder().addField(CommitRequest.TENANT_FIELD_NUMBER, empty);
    ByteString bytes = LARGE.toByteString().concat(noTenant.build().toByteString());

    assertThat(read(bytes)).isEqualTo(CommitRequest.parseFrom(bytes));
  }

  @Test
  void anUnknownFieldInAnyPieceIsRefused() {
    CommitRequest.Builder request = LARGE.toBuilder();
    var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
    request
        .getPutBuilder()
        .getRulesBuilder(1_500)
        .getMatchBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(9_999, field).build());

    assertThatThrownBy(() -> read(request.build().toByteString()))
        .hasMessageContaining("field 9999 of MatchSpec");
  }

  @Test
  void aDamagedOneIsRefusedOrReadAsProtobufReadsIt() throws InvalidProtocolBufferException {
    var random = new Random(1);
    byte[] whole = LARGE.toByteArray();
    for (int trial = 0; trial < 500; trial++) {
      byte[] bytes =
          Arrays.copyOf(whole, whole.length - (trial % 5 == 0 ? random.nextInt(30_000) : 0));
      bytes[random.nextInt(trial % 2 == 0 ? 40 : bytes.length)] = (byte) random.nextInt();
      Message read;
      try {
        read = read(ByteString.copyFrom(bytes));
      } catch (ProblemException _) {
        continue;
      }
      assertThat(read).isEqualTo(CommitRequest.parseFrom(bytes));
    }
  }

  private static Message read(ByteString bytes) {
    return BinaryReader.read(bytes, CommitRequest.getDefaultInstance(), _ -> {});
  }

  private static Items items(int count) {
    var items = Items.newBuilder();
    for (int number = 0; number < count; number++) {
      items
          .addRulesBuilder()
          .setSwitch("leaf-" + number / 10)
          .setPriority(number)
          .setMatch(MatchSpec.newBuilder().setIpDst("10.0.0." + number % 256));
    }
    return items.build();
  }
}
