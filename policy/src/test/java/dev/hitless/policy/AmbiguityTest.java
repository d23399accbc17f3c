package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class AmbiguityTest {
  private static boolean overlap(int left, int right) {
    return left == Match.ANY || right == Match.ANY || left == right;
  }

  private static boolean overlap(Prefix left, Prefix right) {
    return left.contains(right.address()) || right.contains(left.address());
  }

  private static boolean clash(Rule left, Rule right) {
    Match a = left.match();
    Match b = right.match();
    return left.priority() == right.priority()
        && !left.action().equals(right.action())
        && overlap(a.inPort(), b.inPort())
        && overlap(a.ipSrc(), b.ipSrc())
        && overlap(a.ipDst(), b.ipDst())
        && overlap(a.ipProto(), b.ipProto())
        && overlap(a.srcPort(), b.srcPort())
        && overlap(a.dstPort(), b.dstPort())
        && overlap(a.dscp(), b.dscp())
        && overlap(a.laterFragment(), b.laterFragment());
  }

  @Property
  void agreesWithComparingEveryPair(@ForAll long seed) {
    var random = new Random(seed);
    Slice slice =
        Slice.of(
            Stream.generate(() -> Samples.rule(random)).limit(2 + random.nextInt(12)).toList());
    boolean expected =
        slice.rules().stream()
            .anyMatch(left -> slice.rules().stream().anyMatch(right -> clash(left, right)));

    assertThat(Ambiguity.find(slice, slice).isPresent()).isEqualTo(expected);
  }

  @Test
  void findsTheOneClashAmongTwoHundredThousandRules() {
    var rules = new ArrayList<Rule>();
    for (int i = 0; i < 100_000; i++) {
      rules.add(to(new Prefix(0x0a000000 + i, 32), 1 + i % 7));
      rules.add(to(new Prefix(0x20000000 + (i << 8), 24), 1 + i % 5));
    }
    assertThat(Ambiguity.find(Slice.of(rules), Slice.of(rules))).isEmpty();

    rules.add(to(new Prefix(0x20000000 + (77 << 8) + 1, 32), 9));
    assertThat(Ambiguity.find(Slice.of(rules), Slice.of(rules)))
        .hasValueSatisfying(found -> assertThat(clash(found.added(), found.other())).isTrue());
  }

  private static Rule to(Prefix destination, int port) {
    return new Rule(
        5, new Match(-1, Prefix.ANY, destination, -1, -1, -1, -1), new Action.Output(port, 0, -1));
  }

  @Test
  void aRuleForLaterFragmentsOverlapsNoRuleThatNamesAPort() {
    var later = new Match(-1, Prefix.ANY, Prefix.ANY, Match.UDP, -1, -1, -1, Match.LATER);
    var portZero = new Match(-1, Prefix.ANY, Prefix.ANY, Match.UDP, -1, 0, -1);
    var passLater = new Rule(5, later, new Action.Output(1, 0, -1));
    Slice apart = Slice.of(passLater, new Rule(5, portZero, Action.DROP));
    Slice overlapping = Slice.of(passLater, new Rule(5, Match.ALL, Action.DROP));

    assertThat(Ambiguity.find(apart, apart)).isEmpty();
    assertThat(Ambiguity.find(overlapping, overlapping)).isPresent();
  }
}
