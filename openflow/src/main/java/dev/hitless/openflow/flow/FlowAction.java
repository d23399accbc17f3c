package dev.hitless.openflow.flow;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One step of a flow entry. OpenFlow's actions and instructions share one list, as they do in
 * {@code ovs-ofctl}: first the actions to apply, then at most one {@link WriteMetadata}, then at
 * most one {@link GotoTable}. An empty list drops.
 */
public sealed interface FlowAction {
  /** Does nothing if the port is the one the packet came in by: that takes {@link #IN_PORT}. */
  record Output(int port) implements FlowAction {
    public static final int IN_PORT = 0xfffffff8;
    public static final int CONTROLLER = 0xfffffffd;
    public static final int MAX_PORT = 0xfeff;

    @Override
    public String toString() {
      return switch (port) {
        case IN_PORT -> "in_port";
        case CONTROLLER -> "controller";
        default -> "output:" + port;
      };
    }
  }

  record PushVlan() implements FlowAction {
    @Override
    public String toString() {
      return "push_vlan:0x8100";
    }
  }

  record PopVlan() implements FlowAction {
    @Override
    public String toString() {
      return "pop_vlan";
    }
  }

  record SetField(Field field, long value) implements FlowAction {
    public SetField {
      if (!field.settable() || !field.holds(value)) {
        throw new IllegalArgumentException("can't set %s to 0x%x".formatted(field.label(), value));
      }
    }

    @Override
    public String toString() {
      return "set_field:" + field.format(value) + "->" + field.label();
    }
  }

  /** Ends the packet if its time to live would reach zero. */
  record DecrementTtl() implements FlowAction {
    @Override
    public String toString() {
      return "dec_ttl";
    }
  }

  /**
   * Open vSwitch's extension: entries and outputs now take the packet to have come by that port.
   */
  record SetInPort(int port) implements FlowAction {
    @Override
    public String toString() {
      return "set_field:" + port + "->in_port";
    }
  }

  /** Open vSwitch's extension: as {@link GotoTable}, but to any table. It comes last. */
  record Resubmit(int table) implements FlowAction {
    @Override
    public String toString() {
      return "resubmit(," + table + ")";
    }
  }

  /**
   * Open vSwitch's extension: outputs to one of the ports that work, by carrier, LACP or BFD.
   *
   * @param balanced whether a hash of the connection chooses, and not their order
   */
  record OutputToLive(List<Integer> ports, boolean balanced) implements FlowAction {
    @Override
    public String toString() {
      return "bundle(%s,ofport,members:%s)"
          .formatted(
              balanced ? "symmetric_l4,0,hrw" : "eth_src,0,active_backup",
              ports.stream().map(String::valueOf).collect(Collectors.joining(",")));
    }
  }

  /**
   * Open vSwitch's extension: writes the port's number if it works, by carrier, LACP or BFD, and
   * otherwise {@link ChooseLive#NO_PORT}. It hashes nothing.
   *
   * @param intoInPort whether it writes as {@link SetInPort} does, and not as {@link ChooseLive}
   */
  record LoadIfLive(int port, boolean intoInPort) implements FlowAction {
    @Override
    public String toString() {
      return "bundle_load(eth_src,0,active_backup,ofport,%s,members:%d)"
          .formatted(intoInPort ? "in_port" : "metadata[32..47]", port);
    }
  }

  /** Drops what exceeds that meter's rate. It comes first. */
  record Meter(int id) implements FlowAction {
    @Override
    public String toString() {
      return "meter:" + id;
    }
  }

  /**
   * Open vSwitch's extension: outputs to the controller, within that meter's rate. Unlike {@link
   * Meter}, it is accepted though the meter doesn't exist, and then has no limit.
   */
  record ToController(int meter) implements FlowAction {
    @Override
    public String toString() {
      return "controller(meter_id=" + meter + ")";
    }
  }

  /** Open vSwitch's extension: does nothing, and keeps these words for whoever reads the entry. */
  record Note(List<Long> words) implements FlowAction {
    @Override
    public String toString() {
      return words.stream()
          .map("%016x"::formatted)
          .collect(Collectors.joining("", "note:000000000000", ""));
    }
  }

  /**
   * Turns an ARP request into the reply that gives this Ethernet address. On the wire it is a fixed
   * run of Open vSwitch's actions, since plain OpenFlow can't copy a field.
   */
  record ReplyToArp(long mac) implements FlowAction {
    @Override
    public String toString() {
      return ("push:eth_src,pop:eth_dst,push:arp_sha,pop:arp_tha,"
              + "push:arp_spa,push:arp_tpa,pop:arp_spa,pop:arp_tpa,"
              + "set_field:2->arp_op,set_field:%1$s->arp_sha,set_field:%1$s->eth_src")
          .formatted(Field.ETH_SRC.format(mac));
    }
  }

  /**
   * Turns a neighbour solicitation round, to come from the address that it asks for. On the wire it
   * is a fixed run of Open vSwitch's actions.
   *
   * @param advertises whether it becomes a router's advertisement of that address, which only the
   *     user-space datapath can write. Otherwise it becomes a solicitation of the one who asked
   */
  record AnswerSolicitation(boolean advertises) implements FlowAction {
    @Override
    public String toString() {
      return "push:eth_src,pop:eth_dst,push:ipv6_src,pop:ipv6_dst,push:nd_target,pop:ipv6_src,"
          + (advertises
              ? "set_field:0xe0000000->nd_reserved,set_field:2->nd_options_type,set_field:136->icmpv6_type"
              : "push:ipv6_dst,pop:nd_target");
    }
  }

  /**
   * Open vSwitch's extension: sets some bits of an Ethernet address, the metadata or {@link
   * Field#REG11}, at once.
   */
  record Load(Field field, int offset, int bits, long value) implements FlowAction {
    public Load {
      if (!(field == Field.ETH_DST
              || field == Field.ETH_SRC
              || field == Field.METADATA
              || field == Field.REG11)
          || offset < 0
          || bits < 1
          || bits >= Long.SIZE
          || offset + bits > Long.bitCount(field.fullMask())
          || value >>> bits != 0) {
        throw new IllegalArgumentException(
            "can't load 0x%x into %s".formatted(value, field.label()));
      }
    }

    public long applyTo(long before) {
      return before & ~((1L << bits) - 1 << offset) | value << offset;
    }

    @Override
    public String toString() {
      return "load:0x%x->%s[%d..%d]".formatted(value, field.label(), offset, offset + bits - 1);
    }
  }

  /**
   * Open vSwitch's extension: looks up the packet's connection in that zone, sets {@link
   * Field#CT_STATE}, and goes on in that table. It comes last.
   */
  record Track(int zone, int table) implements FlowAction {
    /** The one that {@link Field#REG12} names. */
    public static final int NAMED_ZONE = 0;

    @Override
    public String toString() {
      return "ct(table=%d,zone=%s)".formatted(table, zone == NAMED_ZONE ? "reg12[0..15]" : zone);
    }
  }

  /**
   * Open vSwitch's extension: writes one of the ports that work, by carrier and BFD, into bits 32
   * to 47 of the metadata. A hash of the connection chooses.
   *
   * @param basis 16 bits that vary the hash
   * @param sampled whether only a {@link SampleConnection} is hashed, so that connections share
   *     cached flows. An entry of {@link #SAMPLING_TABLE} for {@link #SAMPLING_PORT} must take it.
   *     On the wire this is then a fixed run of actions
   */
  record ChooseLive(List<Integer> ports, int basis, boolean sampled) implements FlowAction {
    public static final int SAMPLING_TABLE = 7;
    public static final int SAMPLING_PORT = 65_529;
    public static final int OFFSET = 32;
    public static final int BITS = 16;

    /** Is written if none works. */
    public static final int NO_PORT = 0xffff;

    @Override
    public String toString() {
      String choice =
          "bundle_load(%s,%d,hrw,ofport,metadata[32..47],members:%s)"
              .formatted(
                  sampled ? "eth_src" : "symmetric_l3l4+udp",
                  basis,
                  ports.stream().map(String::valueOf).collect(Collectors.joining(",")));
      return sampled
          ? "push:eth_src,set_field:00:00:00:00:00:00->eth_src,load:0x%x->metadata[32..47],resubmit(,%d),%s,pop:eth_src"
              .formatted(SAMPLING_PORT, SAMPLING_TABLE, choice)
          : choice;
    }
  }

  /**
   * Copies a few bits of both addresses and both ports into the Ethernet source. On the wire it is
   * a fixed run of Open vSwitch's actions.
   *
   * @param ipProto TCP, UDP or SCTP, or 0 to take no ports
   */
  record SampleConnection(boolean isIpv6, int ipProto) implements FlowAction {
    public static final int ADDRESS_BITS = 4;
    public static final int PORT_BITS = 6;

    /** Linux gives its connections even ports. */
    public static final int FIRST_PORT_BIT = 1;

    public static List<SampleConnection> all() {
      return Stream.of(0, Field.IP_PROTO_TCP, Field.IP_PROTO_UDP, Field.IP_PROTO_SCTP)
          .flatMap(
              ipProto ->
                  Stream.of(
                      new SampleConnection(false, ipProto), new SampleConnection(true, ipProto)))
          .toList();
    }

    @Override
    public String toString() {
      String addresses =
          "push:%1$s_src[0..3],pop:eth_src[0..3],push:%1$s_dst[0..3],pop:eth_src[8..11]"
              .formatted(isIpv6 ? "ipv6" : "ip");
      return ipProto == 0
          ? addresses
          : addresses
              + ",push:%1$s_src[1..6],pop:eth_src[16..21],push:%1$s_dst[1..6],pop:eth_src[24..29]"
                  .formatted(
                      ipProto == Field.IP_PROTO_TCP
                          ? "tcp"
                          : ipProto == Field.IP_PROTO_UDP ? "udp" : "sctp");
    }
  }

  /**
   * Open vSwitch's extension: remembers the packet's connection, and clears {@link Field#CT_STATE}.
   * The tracker gets a copy, since it may give back fragments of other packets too.
   */
  record CommitConnection(int zone) implements FlowAction {
    /** The one in which the packet was tracked. */
    public static final int SAME_ZONE = 0;

    @Override
    public String toString() {
      return "clone(ct(commit,zone=%s)),ct_clear".formatted(zone == SAME_ZONE ? "ct_zone" : zone);
    }
  }

  /**
   * Open vSwitch's extension: a copy, with that value in {@link Field#REG2}, goes through that
   * table first.
   */
  record ResubmitCopy(int reg2, int table) implements FlowAction {
    @Override
    public String toString() {
      return "clone(set_field:%d->reg2,resubmit(,%d))".formatted(reg2, table);
    }
  }

  /** Open vSwitch's extension: remembers a tracked packet's connection anew, as opened by it. */
  record ReopenConnection() implements FlowAction {
    @Override
    public String toString() {
      return "clone(ct(commit,force,zone=ct_zone))";
    }
  }

  /**
   * Open vSwitch's extension: commits a copy in the zone that {@link Field#REG12} names.
   *
   * @param marks whether {@link Field#CT_MARK} becomes 1
   */
  record CommitCopy(Turning turning, boolean marks) implements FlowAction {
    /** Whether a connection that the tracker has the other way round is made anew. */
    public enum Turning {
      NEVER,
      AT_ONCE,
      /** The kernel turns only the connection of a packet that it has looked up before. */
      AFTER_LOOKUP,
      /** Nothing is committed. A connection that the tracker has already is kept up to date. */
      ONLY_LOOKUP
    }

    @Override
    public String toString() {
      return "clone(%sct(commit,%szone=reg12[0..15]%s))"
          .formatted(
              turning == Turning.AFTER_LOOKUP ? "ct(zone=reg12[0..15])," : "",
              turning == Turning.NEVER ? "" : "force,",
              marks ? ",exec(set_field:1->ct_mark)" : "");
    }
  }

  /** Open vSwitch's extension: puts the Ethernet destination on the stack, or takes it off. */
  record StackDestination(boolean pushes) implements FlowAction {
    @Override
    public String toString() {
      return pushes ? "push:eth_dst" : "pop:eth_dst";
    }
  }

  /**
   * The packet goes through that table without its VLAN tag, and then gets its tag, its Ethernet
   * source and its port back. On the wire it is a fixed run of Open vSwitch's actions.
   */
  record VisitUntagged(int table) implements FlowAction {
    @Override
    public String toString() {
      return "push:vlan_tci,push:eth_src,push:in_port,set_field:0->vlan_tci,resubmit(,%d),pop:in_port,pop:eth_src,pop:vlan_tci"
          .formatted(table);
    }
  }

  /** As {@link Track}, for a copy. The packet itself goes on with the next action. */
  record TrackCopy(Track track) implements FlowAction {
    @Override
    public String toString() {
      return "clone(" + track + ")";
    }
  }

  /** Open vSwitch's extension: clears {@link Field#CT_STATE}. */
  record ClearState() implements FlowAction {
    @Override
    public String toString() {
      return "ct_clear";
    }
  }

  /**
   * Fills {@link Field#CT_PROTO} and {@link Field#CT_DST_PORT} on Open vSwitch. The built-in
   * switch's tracker does that itself.
   */
  record NoteConnection() implements FlowAction {
    @Override
    public String toString() {
      return "push:ct_nw_proto,pop:reg13[0..7],push:ct_tp_dst,pop:reg14[0..15]";
    }
  }

  /**
   * Runs that table for an ICMP error as if it came from {@link Field#CT_END}, and then puts its
   * source and its VLAN tag back. Only Open vSwitch has it.
   */
  record VisitAsConnectionEnd(int table, boolean isIpv6, boolean isReply) implements FlowAction {
    @Override
    public String toString() {
      String version = isIpv6 ? "ipv6" : "nw";
      return "push:%1$s_src,push:vlan_tci,push:ct_%1$s_%2$s,pop:%1$s_src,resubmit(,%3$d),pop:vlan_tci,pop:%1$s_src"
          .formatted(version, isReply ? "dst" : "src", table);
    }
  }

  /** As {@link SetInPort}, with the last two bytes of the Ethernet source. */
  record SetInPortFromSource() implements FlowAction {
    @Override
    public String toString() {
      return "move:eth_src[0..15]->in_port";
    }
  }

  /**
   * Open vSwitch's extension: adds or renews an entry that expires after so many seconds. That
   * outputs to the port by which this packet came.
   *
   * @param key the upper half of the metadata, which is all that the entry matches
   */
  record LearnOutput(int table, int priority, long cookie, int key, int seconds)
      implements FlowAction {
    @Override
    public String toString() {
      return "learn(table=%d,hard_timeout=%d,priority=%d,cookie=0x%x,metadata[32..63]=0x%x,output:in_port)"
          .formatted(table, seconds, priority, cookie, key);
    }
  }

  record WriteMetadata(long value, long mask) implements FlowAction {
    @Override
    public String toString() {
      return "write_metadata:0x%x/0x%x".formatted(value, mask);
    }
  }

  record GotoTable(int table) implements FlowAction {
    @Override
    public String toString() {
      return "goto_table:" + table;
    }
  }
}
