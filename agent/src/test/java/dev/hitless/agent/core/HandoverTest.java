package dev.hitless.agent.core;

import static dev.hitless.agent.Examples.forwarding;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.UnknownFieldSet;
import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.pipeline.PlacedSlice;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.agent.core.tables.TableCopy;
import dev.hitless.agent.core.tables.TableCopyCodec;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.TenantNumber;
import dev.hitless.wire.agent.TableCopyHead;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

class HandoverTest {
  private final Rig rig = new Rig();
  private final Rig.Running old = rig.serving();

  HandoverTest() {
    IntStream.rangeClosed(1, 5).forEach(n -> old.ask(write(1, n, settled(1, forwarding(0, 10)))));
    rig.predecessor = () -> copyFrom(old);
  }

  @Test
  void aSuccessorKnowsEveryRuleAndHasReadNone() {
    List<Long> digests = old.digests();

    Rig.Running fresh = rig.serving();

    assertThat(rulesReadBy(fresh)).isZero();
    assertThat(fresh.digests()).isEqualTo(digests);
  }

  @Test
  void whatThePredecessorFoundDamagedIsRead() {
    old.tell(new Event.Demoted());
    deleteARow();
    Rig.Running finder = rig.serving();
    List<Long> digests = finder.digests();
    rig.predecessor = () -> copyFrom(finder);

    Rig.Running fresh = rig.serving();

    assertThat(rulesReadBy(fresh)).isEqualTo(10);
    assertThat(fresh.digests()).isEqualTo(digests);
  }

  @Test
  void anAgentThatHearsOfAStrangersWriteMeanwhileVouchesForNothing() {
    old.tell(new Event.SuccessorAsked());
    deleteARow();
    old.settle();

    assertThat(old.seen).contains(new Effect.TellSuccessor(Optional.empty()));
  }

  @Test
  void aCopyCountsOnlyIfItIsFromThisSwitchsMaster() {
    Optional<TableCopy> first = copyFrom(old);
    Rig.Running second = rig.serving();

    rig.predecessor = () -> copyFrom(second);
    rig.datapath = new DatapathId(2);
    assertThat(rulesReadBy(rig.serving())).isEqualTo(50);

    rig.predecessor = () -> first;
    rig.datapath = first.orElseThrow().datapath();
    assertThat(rulesReadBy(rig.serving())).isEqualTo(50);
  }

  @Test
  void aCopyArrivesAsItLeftOrNotAtAll() throws IOException {
    old.rereadAll();
    for (TableCopy copy : List.of(copyFrom(old).orElseThrow(), randomCopy(1))) {
      byte[] bytes = bytesOf(copy);

      assertThat(read(bytes)).isEqualTo(copy);
      for (int length = 0; length < bytes.length; length++) {
        byte[] part = Arrays.copyOf(bytes, length);
        assertThatIOException().isThrownBy(() -> read(part));
      }
    }
  }

  @Test
  void aCopyLeavesNothingOfASliceOut() {
    assertThat(
            Stream.of(
                    PlacedSlice.class,
                    PlacedSlice.Generation.class,
                    LiveSlice.class,
                    LiveSlice.Row.class)
                .map(type -> type.getRecordComponents().length))
        .as("a new component belongs in handover.proto and TableCopyCodec too")
        .containsExactly(6, 3, 3, 3);
  }

  @Test
  void aCopyThatSaysMoreThanThisReleaseUnderstandsIsRefused() throws IOException {
    var rest = new ByteArrayInputStream(bytesOf(randomCopy(1)));
    var later = new ByteArrayOutputStream();
    TableCopyHead.parseDelimitedFrom(rest).toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().mergeVarintField(999, 1).build())
        .build()
        .writeDelimitedTo(later);
    rest.transferTo(later);

    assertThatIOException().isThrownBy(() -> read(later.toByteArray()));
  }

  static Stream<byte[]> soundCopies() {
    return IntStream.range(0, 10).mapToObj(seed -> bytesOf(randomCopy(seed)));
  }

  @MethodSource("soundCopies")
  @FuzzTest
  void anyBytesAreACopyOrAreRefused(byte[] bytes) throws IOException {
    TableCopy copy;
    try {
      copy = read(bytes);
    } catch (IOException _) {
      return;
    }
    assertThat(read(bytesOf(copy))).isEqualTo(copy);
  }

  static Optional<TableCopy> copyFrom(Rig.Running agent) {
    int before = agent.seen.size();
    agent.tell(new Event.SuccessorAsked());
    agent.settle();
    return agent.seen.stream()
        .skip(before)
        .flatMap(
            each ->
                each instanceof Effect.TellSuccessor told ? told.copy().stream() : Stream.empty())
        .findFirst();
  }

  private void deleteARow() {
    rig.writeAsAStranger(
        List.of(FlowMod.deleteStrict(rig.flowsIn(PipelineLayout.VERSIONS).getFirst())));
  }

  private static int rulesReadBy(Rig.Running agent) {
    return agent.seen.stream()
        .filter(Effect.Serving.class::isInstance)
        .map(Effect.Serving.class::cast)
        .findFirst()
        .orElseThrow()
        .rulesRead();
  }

  private static TableCopy randomCopy(long seed) {
    var random = new Random(seed);
    var tables = new InstalledTables();
    for (int tenant = 1; tenant < 10; tenant++) {
      PlacedSlice placed =
          PlacedSlice.ABSENT.next(Examples.randomLive(random, tenant, List.of()), Examples.KEY);
      if (!placed.live().isAbsent()) {
        tables.put(
            new TenantNumber(tenant),
            InstalledSlice.of(
                random.nextBoolean()
                    ? placed
                    : placed
                        .inZone(40_000 + tenant)
                        .droppingFragments(random.nextBoolean())
                        .hidingOldEntries(true)));
      }
    }
    return tables.copy(new DatapathId(1), 1);
  }

  private static byte[] bytesOf(TableCopy copy) {
    try {
      var bytes = new ByteArrayOutputStream();
      TableCopyCodec.write(copy, bytes);
      return bytes.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static TableCopy read(byte[] bytes) throws IOException {
    return TableCopyCodec.read(new ByteArrayInputStream(bytes));
  }
}
