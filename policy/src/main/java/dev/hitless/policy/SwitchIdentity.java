package dev.hitless.policy;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * Whose a switch's tables are, as one entry in them says.
 *
 * @param nameHash of the switch's id, which is too long for a flow entry
 * @param instance drawn at random by the agent that found the tables blank. It tells apart two
 *     switches that have the same name and the same datapath id
 */
public record SwitchIdentity(ClusterId cluster, long nameHash, long instance) {
  /** Each of the two is kept in an Ethernet address. */
  private static final long MASK = (1L << 48) - 1;

  /** It is kept with the id, since a survey needs it for the far end of every link. */
  public static long hashOf(SwitchId id) {
    if (id.identityHash == 0) {
      byte[] name = id.value().getBytes(StandardCharsets.UTF_8);
      id.identityHash = UUID.nameUUIDFromBytes(name).getLeastSignificantBits() & MASK;
    }
    return id.identityHash;
  }

  /** Never 0, which stands for none. */
  public static long instanceFrom(long random) {
    return Math.max(1, random & MASK);
  }

  public boolean names(SwitchId id) {
    return nameHash == hashOf(id);
  }
}
