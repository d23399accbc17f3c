package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Ipv6RulesTest {
  private static final Action ONWARD =
      new Action.Output(9, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);

  @ParameterizedTest
  @CsvSource({
    "::/0, ::/0",
    "::1, ::1/128",
    "::ffff:0:0/96, ::ffff:0:0/96",
    "2001:0DB8:0:0:1:0:0:1, 2001:db8::1:0:0:1/128",
    "1:0:0:2:0:0:0:0/64, 1:0:0:2::/64",
    "10:0:20:0:30:0:40:0, 10:0:20:0:30:0:40:0/128",
    "64:ff9b::10.0.0.0/104, 64:ff9b::a00:0/104"
  })
  void aPrefixIsWrittenInItsShortestForm(String written, String shortest) {
    assertThat(Prefix.parse(written)).hasToString(shortest).isEqualTo(Prefix.parse(shortest));
  }

  @ParameterizedTest
  @CsvSource({
    "2001:db8::1/64, write 2001:db8::/64",
    "::/129, is not an IPv6",
    "1::2::3, is not an IPv6",
    "fe80::1%eth0, is not an IPv6",
    "1:2:3:4:5:6:7, is not an IPv6",
    "1:2:3:4::5:6:7:8, is not an IPv6",
    ":::, is not an IPv6",
    "12345::, is not an IPv6",
    "10.0.0.1:80, is not an IPv6"
  })
  void aMistakeIsRefused(String written, String why) {
    assertThatThrownBy(() -> Prefix.parse(written))
        .isInstanceOf(InvalidPolicyException.class)
        .hasMessageContaining(why);
  }

  @Test
  void addressesOfIpv4AreStoredAsBefore() {
    long[] words = {
      0x120_0a000005L,
      0x218_0a000000L,
      0x300_0a000001L,
      0x400_00000000L,
      0x500_0a000002L,
      0x600_00000578L,
      0x720_0a000007L
    };

    Addressing read = Addressing.fromWords(words);

    assertThat(read)
        .hasToString("10.0.0.5/32 subnet=10.0.0.0/24 gateway=10.0.0.1 dhcp dns=10.0.0.2 mtu=1400");
    assertThat(read.toWords()).isEqualTo(words);
  }

  @Test
  void rulesAreAmbiguousExactlyWhenTheyOverlap() {
    var random = new Random(1);
    int ambiguous = 0;
    for (int trial = 0; trial < 2_000; trial++) {
      List<Entry> dropping = rules(random, random.nextBoolean() ? 2 : 40, Action.DROP);
      List<Entry> sending = rules(random, 40, ONWARD);
      Slice added = Slice.of(dropping);
      Slice all = Slice.of(sending).with(added);
      boolean overlap =
          all.rules().stream()
              .filter(one -> one.action().equals(ONWARD))
              .anyMatch(
                  one ->
                      dropping.stream()
                          .anyMatch(
                              other ->
                                  ((Rule) other).match().ipDst().overlaps(one.match().ipDst())));

      assertThat(Ambiguity.find(added, all, new WorkBudget(Validation.MAX_STEPS)).isPresent())
          .isEqualTo(overlap);
      ambiguous += overlap ? 1 : 0;
    }
    assertThat(ambiguous).isBetween(200, 1_800);
  }

  private static List<Entry> rules(Random random, int count, Action action) {
    return Stream.<Entry>generate(
            () -> new Rule(1, Match.ALL.between(Prefix.ANY, prefix(random)), action))
        .limit(count)
        .toList();
  }

  private static Prefix prefix(Random random) {
    return random.nextInt(4) == 0
        ? new Prefix(random.nextInt(4_096), 32)
        : new Prefix(IpVersion.V6, random.nextInt(64) << 9, random.nextInt(64) << 17, 128)
            .withLength(random.nextInt(99) == 0 ? 53 : random.nextInt(110, 129));
  }

  @Test
  void aRuleForAllOfIpv4HidesNoPathOfIpv6() {
    var west = new SwitchId("west");
    var east = new SwitchId("east");
    Fabric fabric =
        new Fabric.Builder()
            .add(west, 99, false)
            .add(east, 99, false)
            .link(new Port(west, 9), new Port(east, 9), false)
            .build();
    Match six = Match.ALL.between(Prefix.ANY, Prefix.parse("2001:db8::/32"));
    var change = new Change.Builder();
    change.put(west, new Attachment(1, 1, Attachment.NO_MAC));
    change.put(west, new Rule(2, Match.ALL, Action.DROP));
    change.put(west, new Rule(1, six, ONWARD));
    change.put(east, new Rule(1, six, Action.DROP));
    Policy policy = Policy.NONE.after(change.build(false), new Version(1));
    var attaching = new Change.Builder();
    attaching.put(east, new Attachment(1, 1, Attachment.NO_MAC));

    assertThat(LongestPath.of(policy, fabric, new WorkBudget(1_000))).hasValue(1);
    assertThat(
            AffectedEdges.of(policy, policy.after(attaching.build(false), new Version(2)), fabric))
        .contains(Set.of(west, east));
  }
}
