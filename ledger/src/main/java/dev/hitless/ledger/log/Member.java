package dev.hitless.ledger.log;

import dev.hitless.wire.replication.MemberAddress;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeer;

/**
 * A controller, as the log knows it.
 *
 * @param address where its log is reached, as host:port
 * @param details text that the log keeps for its user, such as the member's other addresses
 */
public record Member(String name, String address, String details) {
  static Member of(RaftPeer peer) {
    return new Member(
        peer.getId().toString(),
        Objects.requireNonNullElse(peer.getAddress(), ""),
        Objects.requireNonNullElse(peer.getClientAddress(), ""));
  }

  static Member of(MemberAddress wire) {
    return new Member(wire.getName(), wire.getAddress(), wire.getDetails());
  }

  /** No Ratis client is ever used, which leaves the client address free to carry the details. */
  RaftPeer toPeer(RaftPeerRole role) {
    return RaftPeer.newBuilder()
        .setId(name)
        .setAddress(address)
        .setClientAddress(details)
        .setStartupRole(role)
        .build();
  }

  MemberAddress toWire() {
    return MemberAddress.newBuilder().setName(name).setAddress(address).setDetails(details).build();
  }
}
