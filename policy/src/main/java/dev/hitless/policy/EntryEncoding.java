package dev.hitless.policy;

import java.util.List;

/**
 * The layout of an entry in three longs, which is also its stored and wire form.
 *
 * <pre>
 *        rule                                                 attachment
 * first  priority:16 inPort:16 ipDst:32                       0:16 port:16 vlan:32
 * second ipSrc:32 srcPort:16 dstPort:16                       mac, or -1
 * third  lengths:11 ipProto:9 dscp:7 hasSrcPort hasDstPort    0
 *        output:16 vlan:12 setDscp:7
 * </pre>
 *
 * A rule that names no port has laterFragment + 1 in the place of the ports. One that matches only
 * what opens a connection has a number beyond the protocols in the place of TCP's.
 *
 * <p>A label takes the place of the VLAN and of the low bits of an output that is beyond the ports.
 *
 * <p>Every bit is used, and none may change its meaning. All else goes in an {@link Extension}.
 *
 * <p>Ordered by identity, attachments come first, then rules by rising priority.
 */
final class EntryEncoding {
  static final int WORDS = 3;
  private static final int ACTION_BITS = 35;
  private static final int LENGTHS = 33;
  private static final int TCP_OPENING = 256;

  /** In the place of setDscp, and beyond its values. */
  private static final int COPIES = 0x7f;

  private static final int FIRST_LABELLED_OUTPUT = 0xfff0;
  private static final long HIGH_HALF = -1L << 32;

  // Of a ternary's low word.
  private static final long IN_PORT_MASK = 0xffffL << 48;
  private static final long DSCP_MASK = 0xfc;
  static final long IPV6 = 2;

  private EntryEncoding() {}

  static void pack(Entry entry, long[] words, int at) {
    switch (entry) {
      case Attachment(int port, int vlan, long mac, _) -> {
        words[at] = (long) port << 32 | vlan;
        words[at + 1] = mac;
        words[at + 2] = 0;
      }
      case Rule(int priority, Match whole, Action action) -> {
        Match match =
            whole.ipSrc().isIpv6() ? whole.withoutWide().between(Prefix.ANY, Prefix.ANY) : whole;
        words[at] =
            (long) priority << 48
                | orZero(match.inPort()) << 32
                | Integer.toUnsignedLong(match.ipDst().address());
        words[at + 1] = (long) match.ipSrc().address() << 32 | transportOf(match);
        words[at + 2] = shapeOf(match) << ACTION_BITS | actionOf(action);
      }
    }
  }

  private static long orZero(int field) {
    return Math.max(field, 0);
  }

  private static long transportOf(Match match) {
    return match.namesPort()
        ? orZero(match.srcPort()) << 16 | orZero(match.dstPort())
        : match.laterFragment() + 1;
  }

  private static int laterFragmentOf(long second, int shape) {
    return (shape & 3) == 0 ? (int) second - 1 : Match.NOT_LATER;
  }

  private static long shapeOf(Match match) {
    return (match.ipSrc().length() * LENGTHS + match.ipDst().length()) << 18
        | ((match.opensConnection() ? TCP_OPENING : match.ipProto()) + 1) << 9
        | (match.dscp() + 1) << 2
        | (match.srcPort() == Match.ANY ? 0 : 2)
        | (match.dstPort() == Match.ANY ? 0 : 1);
  }

  private static boolean opensConnection(int shape) {
    return (shape >>> 9 & 0x1ff) - 1 == TCP_OPENING;
  }

  private static int ipProtoOf(int shape) {
    return opensConnection(shape) ? Match.TCP : (shape >>> 9 & 0x1ff) - 1;
  }

  private static long actionOf(Action action) {
    return switch (action) {
      case Action.Drop _, Action.NextStage _ -> 0;
      case Action.Output(int port, int vlan, int setDscp, boolean copies) ->
          (long) port << 19 | (long) vlan << 7 | (copies ? COPIES : setDscp + 1);
      case Action.Towards to -> actionOf(new Action.ToLabel(to.label(), to.setDscp()));
      case Action.ToLabel(int label, int setDscp) ->
          (long) FIRST_LABELLED_OUTPUT << 19 | (long) label << 7 | (setDscp + 1);
    };
  }

  static Entry unpack(long[] words, int at) {
    long first = words[at];
    long second = words[at + 1];
    int port = (int) (first >>> 32) & 0xffff;
    if (isAttachment(first)) {
      return new Attachment(port, (int) first, second);
    }
    long third = words[at + 2];
    int shape = (int) (third >>> ACTION_BITS);
    var match =
        new Match(
            port == 0 ? Match.ANY : port,
            new Prefix((int) (second >>> 32), (shape >>> 18) / LENGTHS),
            new Prefix((int) first, (shape >>> 18) % LENGTHS),
            ipProtoOf(shape),
            (shape & 2) == 0 ? Match.ANY : (int) (second >>> 16) & 0xffff,
            (shape & 1) == 0 ? Match.ANY : (int) second & 0xffff,
            (shape >>> 2 & 0x7f) - 1,
            laterFragmentOf(second, shape),
            opensConnection(shape));
    return new Rule(priorityOf(first), match, unpackAction(third));
  }

  static Action unpackAction(long third) {
    if (hasLabel(third)) {
      return new Action.ToLabel((int) (third >>> 7) & 0xffff, (int) (third & 0x7f) - 1);
    }
    int output = outputOf(third);
    if (output != 0 && (third & 0x7f) == COPIES) {
      return new Action.Output(output, (int) (third >>> 7) & 0xfff, Action.Output.KEEP_DSCP, true);
    }
    return output == 0
        ? Action.DROP
        : new Action.Output(output, (int) (third >>> 7) & 0xfff, (int) (third & 0x7f) - 1);
  }

  /**
   * The addresses are in the high word; all other fields are in the low. TCP's flags are left out:
   * a rule can only ask for one value of them, so they keep no two rules apart.
   */
  static Ternary ternary(long[] words, int index) {
    long first = words[index * WORDS];
    long second = words[index * WORDS + 1];
    long third = words[index * WORDS + 2];
    int shape = (int) (third >>> ACTION_BITS);
    long inPort = first >>> 32 & 0xffff;
    int ipProto = ipProtoOf(shape);
    int dscp = (shape >>> 2 & 0x7f) - 1;
    int laterFragment = laterFragmentOf(second, shape);
    return new Ternary(
        index,
        (second & HIGH_HALF) | (first & ~HIGH_HALF),
        inPort << 48
            | (second & ~HIGH_HALF) << 16
            | orZero(ipProto) << 8
            | orZero(dscp) << 2
            | orZero(laterFragment),
        prefixMask((shape >>> 18) / LENGTHS) << 32 | prefixMask((shape >>> 18) % LENGTHS),
        caredIf(inPort, IN_PORT_MASK)
            | caredIf(shape & 2, 0xffffL << 32)
            | caredIf(shape & 1, 0xffffL << 16)
            | caredIf(ipProto + 1, 0xff00)
            | caredIf(dscp + 1, DSCP_MASK)
            | caredIf(laterFragment + 1, 1)
            | IPV6,
        third & ((1L << ACTION_BITS) - 1));
  }

  /** With the leading bits that each range of ports fixes. Other conditions have no bits here. */
  static Ternary narrowed(Ternary head, List<Condition> wide) {
    long low = head.low() & head.lowMask();
    long lowMask = head.lowMask();
    for (Condition condition : wide) {
      if (condition.field() == MatchField.SRC_PORT || condition.field() == MatchField.DST_PORT) {
        int shift = condition.field() == MatchField.SRC_PORT ? 32 : 16;
        low |= (condition.first() & condition.mask()) << shift;
        lowMask |= (condition.mask() & 0xffff) << shift;
      }
    }
    return new Ternary(head.index(), head.high(), low, head.highMask(), lowMask, head.action());
  }

  /** Of each address it has the bits that most often tell subnets and hosts apart. */
  static Ternary ofIpv6(Ternary rule, Prefix source, Prefix target) {
    return new Ternary(
        rule.index(),
        telling(source.high(), source.low()) << 32 | telling(target.high(), target.low()),
        rule.low() | IPV6,
        telling(source.highMask(), source.lowMask()) << 32
            | telling(target.highMask(), target.lowMask()),
        rule.lowMask(),
        rule.action());
  }

  private static long telling(long high, long low) {
    return (high & 0xfff) << 20 | low & 0xf_ffff;
  }

  /** With a number for its value words, above the bits of its action. */
  static Ternary withValue(Ternary rule, int number) {
    return new Ternary(
        rule.index(),
        rule.high(),
        rule.low(),
        rule.highMask(),
        rule.lowMask(),
        (long) number << ACTION_BITS | rule.action());
  }

  /** Those packets as they arrive at that port, after that action. */
  static Ternary forwarded(Ternary packets, Action.Output action, Port arrival) {
    return arriving(packets, action.setDscp(), arrival.number());
  }

  /** Those packets as the underlay hands them over, by a port that no rule names. */
  static Ternary carried(Ternary packets, int setDscp) {
    return arriving(packets, setDscp, 0);
  }

  private static Ternary arriving(Ternary packets, int setDscp, int inPort) {
    long written = IN_PORT_MASK | caredIf(setDscp + 1, DSCP_MASK);
    return new Ternary(
        packets.index(),
        packets.high(),
        (packets.low() & ~written) | (long) inPort << 48 | orZero(setDscp) << 2,
        packets.highMask(),
        packets.lowMask() | written,
        packets.action());
  }

  static int dscpOf(Ternary packets) {
    return (packets.lowMask() & DSCP_MASK) == 0
        ? Match.ANY
        : (int) (packets.low() & DSCP_MASK) >>> 2;
  }

  /**
   * How many leading bits of {@code other}'s packed form show that no packet matches both rules.
   * The same then holds for every later entry that begins with those bits. 0 if none show it.
   */
  static int bitsThatKeepApart(Ternary rule, Ternary other) {
    if (rule.lowDisagreement(other) >>> 48 != 0) {
      return Integer.SIZE;
    } else if ((other.low() & IPV6) != 0) {
      return 0; // Its packed form has no addresses.
    }
    long addresses = rule.highDisagreement(other);
    int ipDst = bitsThatKeepApart((int) addresses, (int) other.high());
    int ipSrc = bitsThatKeepApart((int) (addresses >>> 32), (int) (other.high() >>> 32));
    return ipDst > 0 ? Integer.SIZE + ipDst : ipSrc > 0 ? Long.SIZE + ipSrc : 0;
  }

  /** An address with only zeros from that bit on may be followed by one with a shorter prefix. */
  private static int bitsThatKeepApart(int disagreement, int address) {
    int agreed = Integer.numberOfLeadingZeros(disagreement);
    return disagreement != 0 && address << agreed != 0 ? agreed + 1 : 0;
  }

  /** Whether two entries begin with the same bits, of which there are from 1 to 127. */
  static boolean beginAlike(long[] words, int l, int r, int bits) {
    long first = words[l] ^ words[r];
    return first != 0
        ? Long.numberOfLeadingZeros(first) >= bits
        : Long.SIZE + Long.numberOfLeadingZeros(words[l + 1] ^ words[r + 1]) >= bits;
  }

  private static long prefixMask(int length) {
    return HIGH_HALF >>> length & ~HIGH_HALF;
  }

  private static long caredIf(long given, long mask) {
    return given == 0 ? 0 : mask;
  }

  static boolean isAttachment(long first) {
    return priorityOf(first) == 0;
  }

  static int priorityOf(long first) {
    return (int) (first >>> 48);
  }

  /** The port that a rule sends to; 0 for a drop or an attachment. */
  static int outputOf(long third) {
    return hasLabel(third) ? 0 : (int) (third >>> 19) & 0xffff;
  }

  static boolean hasLabel(long third) {
    return ((int) (third >>> 19) & 0xffff) >= FIRST_LABELLED_OUTPUT;
  }

  static int compareIdentity(long[] left, int l, long[] right, int r) {
    int order = Long.compareUnsigned(left[l], right[r]);
    if (order != 0 || isAttachment(left[l])) {
      return order;
    }
    order = Long.compare(left[l + 1], right[r + 1]);
    return order != 0
        ? order
        : Long.compare(left[l + 2] >>> ACTION_BITS, right[r + 2] >>> ACTION_BITS);
  }

  static boolean same(long[] left, int l, long[] right, int r) {
    return left[l] == right[r] && left[l + 1] == right[r + 1] && left[l + 2] == right[r + 2];
  }
}
