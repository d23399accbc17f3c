package dev.hitless.agent;

import dev.hitless.openflow.frame.Probe;
import dev.hitless.policy.Action;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Condition;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Groups;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.Subnet;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Survey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Slices and orders for tests. Port 49 is a link, and the low ports are edge ports. */
public final class Examples {
  public static final int LINK = 49;
  public static final int SHARDS = 4;
  public static final DigestKey KEY = new DigestKey(1, 2);

  /** By mac. The source of every {@link #frame} is among each one's addresses. */
  private static final Map<Long, Addressing> ADDRESSINGS =
      Map.of(
          0x0200_0000_00aaL,
          leasing(0xfffe, "10.0.0.0/16"),
          0L,
          Addressing.of(Prefix.ANY, Prefix.parse("10.0.0.1")));

  private Examples() {}

  /** That host by DHCP, in 10.0.0.0/16, and those further addresses. */
  public static Addressing leasing(int host, String... more) {
    var dhcp =
        new Subnet.Dhcp(
            List.of(new Prefix(address(53), 32), new Prefix(address(54), 32)),
            OptionalInt.of(1400));
    return new Addressing(
        Stream.concat(Stream.of(new Prefix(address(host), 32)), Stream.of(more).map(Prefix::parse))
            .toList(),
        Optional.of(
            new Subnet(
                Prefix.parse("10.0.0.0/16"),
                Optional.of(new Prefix(address(254), 32)),
                Optional.of(dhcp))));
  }

  /** Sends what is addressed to 10.0.0.0 plus {@code host} onto the link. */
  public static Rule forward(int host) {
    return rule(host, new Action.Output(LINK, Action.Output.NO_VLAN, Action.Output.KEEP_DSCP));
  }

  public static Rule deliver(int host, int port, int vlan) {
    return rule(host, new Action.Output(port, vlan, Action.Output.KEEP_DSCP));
  }

  public static Rule rule(int host, Action action) {
    int any = Match.ANY;
    var to = new Prefix(address(host), 32);
    return new Rule(100, new Match(any, Prefix.ANY, to, any, any, any, any), action);
  }

  public static int address(int host) {
    return 10 << 24 | host;
  }

  public static Attachment attachment(int port, int vlan) {
    return new Attachment(port, vlan, Attachment.NO_MAC);
  }

  public static Slice forwarding(int firstHost, int count) {
    return Slice.of(
        IntStream.range(firstHost, firstHost + count).mapToObj(Examples::forward).toList());
  }

  /** The slices are those of versions 1, 2 and so on, and the last is open-ended. */
  public static LiveSlice live(int stamp, Slice... slices) {
    List<LiveSlice.Row> rows =
        IntStream.range(0, slices.length)
            .mapToObj(i -> row(i + 1, slices[i], i + 1 < slices.length ? i + 1 : 0))
            .toList();
    return new LiveSlice(rows, true, Stamp.firstOf(new Version(stamp)));
  }

  public static LiveSlice.Row row(int version, Slice slice, int series) {
    return new LiveSlice.Row(new Version(version), slice, new Version(series));
  }

  public static LiveSlice settled(int version, Slice slice) {
    var stamp = Stamp.firstOf(new Version(slice.attachmentCount() > 0 ? version : 0));
    return new LiveSlice(List.of(new LiveSlice.Row(new Version(version), slice)), true, stamp);
  }

  public static Order.Builder write(long epoch, int tenant, LiveSlice desired, Slice... held) {
    return Order.newBuilder()
        .setEpoch(epoch)
        .setWrite(SliceWrites.describe(new TenantNumber(tenant), desired, List.of(held), KEY));
  }

  /** A write of epoch 1, by a controller that says which version is committed. */
  public static Order.Builder writeAfter(int committed, int tenant, LiveSlice desired) {
    Order.Builder order = write(1, tenant, desired);
    order.getWriteBuilder().setCommitted(SliceWrites.nameOf(Stamp.firstOf(new Version(committed))));
    return order;
  }

  public static Order.Builder survey(long epoch, int capacity) {
    var survey = Survey.newBuilder().setShardCount(SHARDS).setRevision(1).addLinkPorts(LINK);
    return Order.newBuilder()
        .setEpoch(epoch)
        .setSurvey(
            survey
                .setLevel(FormatLevel.SUPPORTED)
                .setCapacity(capacity)
                .setDigestKey(DigestKeys.write(KEY)));
  }

  /** For {@code ovs-ofctl}: a rule that no row sees yet, as a large write begins with. */
  public static String stagedRuleOf(int tenant) {
    return "table=5,cookie=%1$d,ip,dl_dst=02:00:00:00:00:%1$02x,metadata=0/0xffffffff,actions=drop"
        .formatted(tenant);
  }

  public static byte[] frame(int vlan, int host) {
    return new Probe(1, 0, vlan, address(0xffff), address(host), Match.UDP, 1, 2).toFrame();
  }

  /** As tenant 7's frames are on a link: no VLAN tag, and the tenant and stamp as addresses. */
  public static byte[] tagged(int version, int host) {
    return tagged(version, version, host);
  }

  public static byte[] tagged(int version, int series, int host) {
    byte[] frame = frame(20, host);
    return ByteBuffer.allocate(frame.length - 4)
        .putShort((short) 0x0200)
        .putInt(7)
        .put((byte) (series >>> 8 << 2 | 2))
        .put((byte) series)
        .putInt(version)
        .put(frame, 16, frame.length - 16)
        .array();
  }

  /** Few enough distinct entries that the slices of one tenant share many. */
  public static LiveSlice randomLive(Random random, int tenant, List<Slice> reusable) {
    var rows = new ArrayList<LiveSlice.Row>();
    boolean openEnded = random.nextInt(4) > 0;
    int version = 0;
    int series = 1;
    for (int count = random.nextInt(10) == 0 ? LiveSlice.MAX_ROWS : random.nextInt(4);
        count > 0;
        count--) {
      version += 1 + random.nextInt(2);
      boolean reuse = !reusable.isEmpty() && random.nextInt(3) > 0 && count < 5;
      Slice slice = reuse ? pick(random, reusable) : randomSlice(random, tenant);
      boolean endsSeries = random.nextBoolean() && (count > 1 || !openEnded);
      rows.add(row(version, slice, endsSeries ? series : 0));
      series = endsSeries ? version + 1 : series;
    }
    if (rows.isEmpty()) {
      return LiveSlice.ABSENT;
    }
    LiveSlice.Row stamped = pick(random, rows);
    var stamp =
        new Stamp(stamped.version(), stamped.servesSeries() ? stamped.series() : stamped.version());
    return new LiveSlice(
        rows, openEnded, stamped.slice().attachmentCount() > 0 ? stamp : Stamp.NONE);
  }

  private static Slice randomSlice(Random random, int tenant) {
    var entries = new ArrayList<Entry>(List.of(forward(0), everyField()));
    for (int laterFragment : List.of(Match.NOT_LATER, Match.LATER)) {
      var match =
          new Match(
              -1, Prefix.ANY, Prefix.parse("192.0.2.1"), Match.UDP, -1, -1, -1, laterFragment);
      entries.add(new Rule(1, match, Action.DROP));
    }
    entries.add(dropOpenings(1, Prefix.parse("192.0.2.1")));
    entries.add(dropping(Match.UDP, new Condition(MatchField.DST_PORT, 1024, 2047)));
    entries.add(dropping(Match.SCTP, Condition.of(MatchField.DST_PORT, 2905)));
    Match grouped =
        Match.of(
            List.of(
                Condition.of(MatchField.IP_DST, Prefix.parse("192.0.2.1")),
                Condition.of(MatchField.STAGE, 1),
                Condition.of(MatchField.SRC_GROUP, 30)));
    entries.add(
        new Rule(1, grouped, new Action.NextStage(2, Groups.of(0), Groups.of(31, 32, 127))));
    entries.add(dropping(Match.ICMP, Condition.of(MatchField.ICMP_TYPE, 0)));
    entries.add(dropping(Match.ICMP, Condition.of(MatchField.ICMP_CODE, 4)));
    for (int host = 1; host < 8; host++) {
      switch (random.nextInt(5)) {
        case 0 -> entries.add(rule(host, Action.DROP));
        case 1 -> entries.add(rule(host, new Action.Output(1 + host % 2, tenant, host)));
        case 2 -> entries.add(forward(host));
        default -> {}
      }
    }
    for (int port = 1; port <= 2; port++) {
      if (random.nextInt(3) > 0) {
        long mac = pick(random, List.of(Attachment.NO_MAC, 0L, 0x0200_0000_00aaL, (1L << 48) - 1));
        entries.add(
            new Attachment(port, tenant, mac, ADDRESSINGS.getOrDefault(mac, Addressing.NONE)));
      }
    }
    return Slice.of(entries);
  }

  public static Rule dropOpenings(int priority, Prefix to) {
    var match = new Match(-1, Prefix.ANY, to, Match.TCP, 443, -1, -1, -1, true);
    return new Rule(priority, match, Action.DROP);
  }

  private static Rule dropping(int ipProto, Condition wide) {
    var match = new Match(-1, Prefix.ANY, Prefix.parse("192.0.2.1"), ipProto, -1, -1, -1);
    return new Rule(1, match.and(List.of(wide)), Action.DROP);
  }

  private static Rule everyField() {
    var match =
        new Match(
            3,
            Prefix.parse("192.168.0.0/17"),
            Prefix.parse("128.0.0.0/1"),
            Match.TCP,
            0,
            65_535,
            0);
    return new Rule(Rule.HIGHEST_PRIORITY, match, new Action.Output(LINK, 0, 0));
  }

  private static <T> T pick(Random random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
