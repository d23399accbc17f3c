package dev.hitless.policy;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Entries drawn from a small space, so that identities and matches collide often. */
final class Samples {
  private Samples() {}

  static Rule rule(Random random) {
    int proto = pick(random, Match.ANY, 0, Match.TCP, Match.UDP, 255);
    boolean ports = proto == Match.TCP || proto == Match.UDP;
    int srcPort = ports ? pick(random, Match.ANY, 0, 65_535) : Match.ANY;
    int dstPort = ports ? pick(random, Match.ANY, 0, 1, 2, 443) : Match.ANY;
    boolean opening = proto == Match.TCP && random.nextInt(3) == 0;
    boolean portless = srcPort == Match.ANY && dstPort == Match.ANY && !opening;
    var match =
        new Match(
            pick(random, Match.ANY, 1, Port.HIGHEST),
            prefix(random),
            prefix(random),
            proto,
            srcPort,
            dstPort,
            pick(random, Match.ANY, 0, 63),
            pick(random, Match.ANY, Match.NOT_LATER, portless ? Match.LATER : Match.ANY),
            opening);
    Action action =
        random.nextInt(4) == 0
            ? Action.DROP
            : new Action.Output(
                pick(random, 1, Port.HIGHEST), pick(random, 0, 4094), pick(random, -1, 0, 63));
    return new Rule(pick(random, 1, 40_000, Rule.HIGHEST_PRIORITY), match, action);
  }

  static Entry entry(Random random) {
    return random.nextInt(5) > 0
        ? rule(random)
        : new Attachment(
            pick(random, 1, Port.HIGHEST),
            pick(random, 1, 4094),
            random.nextBoolean() ? Attachment.NO_MAC : (1L << 48) - 1);
  }

  static List<Entry> entries(Random random, int count) {
    return Stream.generate(() -> entry(random)).limit(count).toList();
  }

  private static Prefix prefix(Random random) {
    return Prefix.parse(
        List.of("0.0.0.0/0", "10.0.0.0/8", "10.0.1.0/24", "255.255.255.255")
            .get(random.nextInt(4)));
  }

  private static int pick(Random random, int... values) {
    return values[random.nextInt(values.length)];
  }
}
