package dev.hitless.policy;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Large sets of rules of one priority, none of them ambiguous. */
final class AccessLists {
  static final int PRIORITY = 100;

  private AccessLists() {}

  /** Drops only, with thousands of masks. */
  static List<Rule> blockList(int count, Random random) {
    return IntStream.range(0, count)
        .mapToObj(_ -> rule(prefix(random, 8), prefix(random, 16), random, Action.DROP))
        .toList();
  }

  /**
   * Thousands of masks and many actions. Addresses fall into zones, and the action follows from the
   * pair of zones, so neither address alone keeps two rules apart.
   */
  static List<Rule> betweenZones(int count, int actions, Random random) {
    return IntStream.range(0, count)
        .mapToObj(
            _ -> {
              Prefix source = prefix(random, 10);
              Prefix destination = prefix(random, 12);
              long zones = (long) (source.address() >>> 22) << 12 | destination.address() >>> 20;
              int port = (int) ((zones * 0x9e3779b97f4a7c15L >>> 40) % actions);
              return rule(source, destination, random, port == 0 ? Action.DROP : output(port));
            })
        .toList();
  }

  /** Hosts, each with a port of its own. */
  static List<Rule> hostRoutes(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            host ->
                new Rule(
                    PRIORITY,
                    new Match(-1, Prefix.ANY, new Prefix(0x0a000000 + host, 32), -1, -1, -1, -1),
                    output(1 + host % 48)))
        .toList();
  }

  static Action output(int port) {
    return new Action.Output(port, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP);
  }

  static Rule rule(Prefix source, Prefix destination, Random random, Action action) {
    int proto = random.nextInt(3) == 0 ? Match.ANY : Match.TCP;
    int dstPort = proto == Match.TCP && random.nextBoolean() ? random.nextInt(1_024) : Match.ANY;
    int inPort = random.nextInt(4) == 0 ? 1 + random.nextInt(4) : Match.ANY;
    int dscp = random.nextInt(8) == 0 ? random.nextInt(64) : Match.ANY;
    return new Rule(
        PRIORITY, new Match(inPort, source, destination, proto, Match.ANY, dstPort, dscp), action);
  }

  static Prefix prefix(Random random, int shortest) {
    int length = random.nextInt(shortest, 33);
    return new Prefix(random.nextInt() & new Prefix(0, length).mask(), length);
  }
}
