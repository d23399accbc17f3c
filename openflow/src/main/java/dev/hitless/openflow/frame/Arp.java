package dev.hitless.openflow.frame;

import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;

/** ARP for IPv4 over Ethernet (RFC 826). */
public final class Arp {
  public static final int REPLY = 2;

  /** The kinds of its two addresses, and their lengths. */
  private static final long ETHERNET_AND_IPV4 = 0x0001_0800_0604L;

  private static final int OPERATION_AT = 6;
  private static final int SENDER_AT = 8;
  private static final int TARGET_AT = 18;
  private static final int BYTES = 28;
  private static final int MAC_BYTES = 6;

  private Arp() {}

  /** A host's question. VLAN 0 leaves it untagged. */
  public static byte[] request(int vlan, long mac, int sender, int target) {
    byte[] frame = Headers.ethernet(Headers.BROADCAST, mac, vlan, Field.ETH_TYPE_ARP, BYTES);
    int at = Headers.payloadAt(frame);
    Headers.write(frame, at, 8, ETHERNET_AND_IPV4 << Short.SIZE | Field.ARP_REQUEST);
    writeAddresses(frame, at + SENDER_AT, mac, sender);
    writeAddresses(frame, at + TARGET_AT, 0, target);
    return frame;
  }

  /** Turns a request, in place, into the reply that gives that address. */
  public static void reply(byte[] frame, long mac) {
    if (isIn(frame)) {
      int at = Headers.payloadAt(frame);
      long asked = Headers.read(frame, at + TARGET_AT + MAC_BYTES, 4);
      System.arraycopy(frame, MAC_BYTES, frame, 0, MAC_BYTES);
      Headers.write(frame, MAC_BYTES, MAC_BYTES, mac);
      Headers.write(frame, at + OPERATION_AT, 2, REPLY);
      System.arraycopy(frame, at + SENDER_AT, frame, at + TARGET_AT, TARGET_AT - SENDER_AT);
      writeAddresses(frame, at + SENDER_AT, mac, asked);
    }
  }

  /** Those headers with ARP's fields, if the frame has them. */
  static Bits addTo(Bits ethernet, byte[] frame) {
    if (!isIn(frame)) {
      return ethernet;
    }
    int at = Headers.payloadAt(frame);
    long operation = Headers.read(frame, at + OPERATION_AT, 2);
    return ethernet
        .with(Field.ARP_OP, Field.ARP_OP.holds(operation) ? operation : 0)
        .with(Field.ARP_SPA, Headers.read(frame, at + SENDER_AT + MAC_BYTES, 4))
        .with(Field.ARP_TPA, Headers.read(frame, at + TARGET_AT + MAC_BYTES, 4));
  }

  private static boolean isIn(byte[] frame) {
    int at = Headers.payloadAt(frame);
    return frame.length >= at + BYTES
        && Headers.read(frame, at - 2, 2) == Field.ETH_TYPE_ARP
        && Headers.read(frame, at, OPERATION_AT) == ETHERNET_AND_IPV4;
  }

  private static void writeAddresses(byte[] frame, int at, long mac, long ip) {
    Headers.write(frame, at, MAC_BYTES, mac);
    Headers.write(frame, at + MAC_BYTES, 4, ip);
  }
}
