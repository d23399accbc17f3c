package dev.hitless.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.agent.TakenAddresses;
import dev.hitless.wire.ledger.Begin;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.Progress;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AddressTakingsTest extends OneSwitchLedger {
  private static final Rule TRACKING =
      new Rule(1, Match.of(List.of(Condition.of(MatchField.REPLY, 1))), Action.DROP);
  private static final Attachment MACHINE = at(2, 2, "10.0.0.2");

  private int requests;

  @Override
  int foundingLevel() {
    return FormatLevel.NINTH_RELEASE;
  }

  @Test
  void anAddressIsNamedUntilEveryEdgeStampsItsVersion() {
    begin(TRACKING);
    wave(putting(MACHINE));
    wave(deleting(MACHINE));
    progress(Progress.newBuilder().setFlipped(3));

    assertThat(taken()).containsExactly("10.0.0.2");
    assertThat(new Ledger(store).tenantOrUnborn(ACME).takenAddresses()).isEqualTo(takings());
    progress(Progress.newBuilder().setInForce(2));
    assertThat(taken()).isEmpty();
  }

  @Test
  void aWaveThatRemovesAMachineAndAddsOneJustLikeItNamesItsAddress() {
    begin(TRACKING, MACHINE);

    wave(deleting(MACHINE), putting(MACHINE));

    assertThat(taken()).containsExactly("10.0.0.2");
    assertThat(takings().getFirst().getVersion()).isEqualTo(3);
    assertThat(takings().getFirst().getHandedOver()).isTrue();
  }

  @Test
  void aHolderIsDisplacedOnlyWhileAnEdgeMayStampAVersionThatHasIt() {
    Attachment other = at(4, 4, "10.0.0.4");
    begin(TRACKING, MACHINE, other);
    raiseLevel(FormatLevel.ELEVENTH_RELEASE);
    wave(deleting(other));
    progress(Progress.newBuilder().setFlipped(2).setInForce(2));
    wave(deleting(MACHINE));

    wave(putting(at(3, 3, "10.0.0.2", "10.0.0.4")));

    assertThat(takings().getLast().getDisplacedList()).containsExactly("10.0.0.2");
    assertThat(takings().getLast().getHandedOver()).isTrue();
    wave(deleting(at(3, 3, "10.0.0.2", "10.0.0.4")).put(LEAF, other));
    assertThat(takings().getLast().getDisplacedList()).containsExactly("10.0.0.4");
  }

  @Test
  void anAttachmentThatSpellsOutTheAddressesThatItWasSentIsNoNewHolderOfThose() {
    var bare = new Attachment(2, 10, 2);
    var toIt = Match.of(List.of(Condition.of(MatchField.IP_DST, Prefix.parse("10.0.0.2"))));
    begin(TRACKING, bare, new Rule(2, toIt, new Action.Output(2, 10, Action.Output.KEEP_DSCP)));
    raiseLevel(FormatLevel.ELEVENTH_RELEASE);

    wave(deleting(bare).put(LEAF, at(2, 2, "10.0.0.2", "10.0.0.3")));

    assertThat(taken()).containsExactly("10.0.0.3");
  }

  @Test
  void aMoveNamesNothing() {
    Attachment first = at(2, Attachment.NO_MAC, "10.0.0.2");
    Attachment other = at(4, 4, "10.0.0.4");
    begin(TRACKING, first, other);

    wave(putting(at(3, Attachment.NO_MAC, "10.0.0.2")), deleting(first));
    wave(deleting(other).put(LEAF, at(5, 4, "10.0.0.4")));

    assertThat(taken()).isEmpty();
  }

  @Test
  void aNewGatewayTakesItsPrefixWithoutTheMachinesWithin() {
    begin(TRACKING, MACHINE);

    wave(putting(at(3, 3, "10.0.0.0/29")));

    assertThat(taken()).containsExactly("10.0.0.0/31", "10.0.0.3", "10.0.0.4/30");
  }

  @Test
  void aGatewayAroundTooManyScatteredMachinesTakesEverything() {
    begin(TRACKING);
    var random = new Random(1);
    for (int port = 2; port <= 5; port++) {
      String[] scattered =
          Stream.generate(
                  () ->
                      "2001:db8:%x:%x::1".formatted(random.nextInt(65_536), random.nextInt(65_536)))
              .limit(250)
              .toArray(String[]::new);
      wave(putting(at(port, port, scattered)));
    }

    wave(putting(at(6, 6, "::/0")));

    assertThat(takings().getLast().getPrefixesCount()).isEqualTo(2);
  }

  @Test
  void anEdgeThatMissesTooManyForgetsEverythingAndNoOtherDoes() {
    begin(TRACKING);
    for (int port = 2; port <= 3; port++) {
      int net = port;
      String[] many =
          IntStream.range(0, AddressTakings.MAX_KEPT_FOR_ABSENT_EDGES)
              .mapToObj(host -> Prefix.dotted(net << 24 | host))
              .toArray(String[]::new);
      wave(putting(at(port, port, many)));
    }
    progress(Progress.newBuilder().setFlipped(3));

    wave(putting(at(4, 4, "10.0.0.4")));

    assertThat(taken()).containsExactly("0.0.0.0/0", "::/0", "10.0.0.4");
    assertThat(takings()).extracting(TakenAddresses::getVersion).containsExactly(3, 4);
  }

  @Test
  void nothingIsNotedForAnUntrackedTenant() {
    begin(HOST);
    wave(putting(MACHINE));
    assertThat(taken()).isEmpty();
  }

  @Test
  void norBeforeTheRaise() {
    commit(ACME, "first", Slice.of(TRACKING));
    wave(putting(MACHINE));
    assertThat(taken()).isEmpty();
  }

  private void begin(Entry... entries) {
    raiseLevel(FormatLevel.TENTH_RELEASE);
    assertThat(putFabric(new Fabric.Builder().add(LEAF, 10_000, false))).isEmpty();
    commit(ACME, "first", Slice.of(entries));
  }

  private static Attachment at(int port, long mac, String... addresses) {
    Prefix[] prefixes = List.of(addresses).stream().map(Prefix::parse).toArray(Prefix[]::new);
    return new Attachment(port, 10, mac, Addressing.of(prefixes));
  }

  private static Change.Builder putting(Attachment attachment) {
    return new Change.Builder().put(LEAF, attachment);
  }

  private static Change.Builder deleting(Attachment attachment) {
    return new Change.Builder().delete(LEAF, attachment);
  }

  private List<TakenAddresses> takings() {
    return ledger.tenantOrUnborn(ACME).takenAddresses();
  }

  private List<String> taken() {
    return takings().stream().flatMap(each -> each.getPrefixesList().stream()).toList();
  }

  private void wave(Change.Builder... changes) {
    int expected = ledger.tenantOrUnborn(ACME).version().value() + changes.length;
    var begin = Begin.newBuilder().setReadFabricRevision(ledger.fabricRevision());
    for (Change.Builder change : changes) {
      begin
          .addStepsBuilder()
          .setRequestId("r" + ++requests)
          .setDifference(PackedChanges.pack(change.build(false)));
    }
    ledger.apply(record(ACME, it -> it.setBegin(begin)));
    ledger.apply(record(ACME, it -> it.setCommit(Commit.getDefaultInstance())));
    assertThat(ledger.tenantOrUnborn(ACME).version().value()).isEqualTo(expected);
  }

  private void progress(Progress.Builder progress) {
    ledger.apply(record(ACME, it -> it.setProgress(progress)));
  }
}
