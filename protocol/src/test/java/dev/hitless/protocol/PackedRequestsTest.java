package dev.hitless.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.wire.api.ActionSpec;
import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.MatchSpec;
import dev.hitless.wire.api.PackedItems;
import dev.hitless.wire.api.RuleSpec;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PackedRequestsTest {
  private static final CommitRequest LARGE = large();

  private static CommitRequest large() {
    var request = CommitRequest.newBuilder().setTenant("acme").setComment("kept");
    for (int number = 0; number < 1_000; number++) {
      var rule =
          RuleSpec.newBuilder()
              .setSwitch("leaf-" + number % 50)
              .setPriority(100)
              .setMatch(MatchSpec.newBuilder().setIpProto(6).setDstPort(1 + number))
              .setAction(ActionSpec.newBuilder().setOutput(1).setVlan(10));
      request.getPutBuilder().addRules(rule);
      request.getDeleteBuilder().addRules(rule.setPriority(200));
    }
    request
        .getPutBuilder()
        .addAttachments(AttachmentSpec.newBuilder().setSwitch("leaf-1").setPort(1).setVlan(10));
    return request.build();
  }

  @Test
  void aPackedCommitIsTheSameChangeUnderTheSameFingerprint() {
    CommitRequest packed = PackedRequests.pack(LARGE);

    assertThat(packed.getPackedCount()).isEqualTo(50);
    assertThat(packed.toBuilder().clearPacked().build())
        .isEqualTo(LARGE.toBuilder().clearPut().clearDelete().build());
    assertThat(PackedRequests.changeOf(packed)).isEqualTo(PackedRequests.changeOf(LARGE));
    assertThat(Fingerprints.of(packed)).isEqualTo(Fingerprints.of(LARGE));
  }

  @Test
  void whatPackingWouldLoseOrHideIsSentAsItIs() {
    var unknown =
        UnknownFieldSet.newBuilder()
            .addField(9_999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    List<Consumer<RuleSpec.Builder>> changes =
        List.of(
            rule -> rule.setUnknownFields(unknown),
            rule -> rule.getMatchBuilder().setUnknownFields(unknown),
            rule -> rule.getActionBuilder().setUnknownFields(unknown),
            rule -> rule.getMatchBuilder().setStage(3),
            rule -> rule.setAction(ActionSpec.newBuilder().setTowards("leaf-2")),
            rule -> rule.getMatchBuilder().setIpDst("no address"));
    for (Consumer<RuleSpec.Builder> change : changes) {
      CommitRequest.Builder request = LARGE.toBuilder();
      change.accept(request.getPutBuilder().getRulesBuilder(7));
      assertThat(PackedRequests.pack(request.build()).getPackedCount()).isZero();
    }
  }

  @Test
  void packedItemsThatTheApiCouldNotHaveSaidAreRefused() {
    PackedItems good = PackedRequests.pack(LARGE).getPacked(0);
    var toLabel = new Rule(1, Match.ALL, new Action.ToLabel(5, Action.Output.KEEP_DSCP));

    assertRefused("twice", requestOf(good, good));
    assertRefused("drop", requestOf(good.toBuilder().setDelete(good.getPut()).build()));
    assertRefused(
        "can't be packed",
        requestOf(good.toBuilder().setPut(PackedChanges.pack(Slice.of(toLabel))).build()));
    assertRefused("middle", requestOf(good.toBuilder().setPut(good.getPut().substring(1)).build()));
    assertRefused("in place of", requestOf(good).toBuilder().setPut(LARGE.getPut()).build());
    assertRefused("in place of", requestOf(good).toBuilder().setRollbackTo(1).build());
  }

  @Test
  void damagedItemsAreRefusedOrMeanWhatPlainOnesCan() {
    PackedItems good = PackedRequests.pack(LARGE).getPacked(1);
    var random = new Random(1);
    int taken = 0;
    for (int round = 0; round < 20_000; round++) {
      int at = random.nextInt(2) * Slice.ENTRY_BYTES;
      byte[] item = good.getPut().substring(at, at + Slice.ENTRY_BYTES).toByteArray();
      for (int flips = random.nextInt(1, 5); flips > 0; flips--) {
        item[random.nextInt(item.length)] ^= (byte) random.nextInt(256);
      }
      CommitRequest request =
          requestOf(good.toBuilder().clearDelete().setPut(ByteString.copyFrom(item)).build());
      Change change;
      try {
        change = PackedRequests.changeOf(request);
      } catch (InvalidPolicyException _) {
        continue;
      }
      taken++;
      Items plain = PolicyWriter.difference(change).getPut();
      assertThat(PolicyReader.read(plain, Items.getDefaultInstance(), false)).isEqualTo(change);
    }
    assertThat(taken).isBetween(100, 19_000);
  }

  @Test
  void twoMalformedOnesHaveDifferentFingerprints() {
    List<PackedItems> parts = PackedRequests.pack(LARGE).getPackedList();
    assertThat(Fingerprints.of(requestOf(parts.get(0), parts.get(0))))
        .isNotEqualTo(Fingerprints.of(requestOf(parts.get(1), parts.get(1))));
  }

  private static CommitRequest requestOf(PackedItems... parts) {
    return CommitRequest.newBuilder().addAllPacked(List.of(parts)).build();
  }

  private static void assertRefused(String reason, CommitRequest request) {
    assertThatThrownBy(() -> PackedRequests.changeOf(request))
        .isInstanceOf(InvalidPolicyException.class)
        .hasMessageContaining(reason);
  }
}
