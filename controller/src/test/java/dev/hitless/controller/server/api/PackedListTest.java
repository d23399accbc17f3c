package dev.hitless.controller.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.GroupList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PackedListTest {
  @Test
  void aListOfNumbersInOnePieceIsReadAndChargedFor() {
    var request = CommitRequest.newBuilder();
    request
        .getPutBuilder()
        .addRulesBuilder()
        .getActionBuilder()
        .setSetSrcGroups(GroupList.newBuilder().addNumbers(0).addNumbers(127));
    var charged = new AtomicLong();

    assertThat(
            BinaryReader.read(
                request.build().toByteString(),
                CommitRequest.getDefaultInstance(),
                charged::addAndGet))
        .isEqualTo(request.build());
    assertThat(charged).hasValue(3L * RequestLimits.BYTES_PER_ITEM);
  }
}
