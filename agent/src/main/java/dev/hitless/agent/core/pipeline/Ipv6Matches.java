package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.Ipv6Address;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;

/** IPv6's prefixes as flow entries and frames have them. */
public final class Ipv6Matches {
  private Ipv6Matches() {}

  static int ethTypeOf(IpVersion version) {
    return version == IpVersion.V6 ? Field.ETH_TYPE_IPV6 : Field.ETH_TYPE_IPV4;
  }

  static boolean isIpv6(Flow flow) {
    return flow.match().guarantees(Field.IPV6_SRC);
  }

  /** The same entry for IPv6. It must match no address. */
  static Flow twinOf(Flow flow) {
    return flow.withMatch(flow.match().with(Field.ETH_TYPE, Field.ETH_TYPE_IPV6));
  }

  public static Ipv6Address addressOf(Prefix prefix) {
    return new Ipv6Address(prefix.high(), prefix.low());
  }
}
