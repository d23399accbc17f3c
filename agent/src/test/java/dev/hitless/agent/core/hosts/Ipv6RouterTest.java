package dev.hitless.agent.core.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.PlacedSlice;
import dev.hitless.agent.core.tables.InstalledSlice;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Subnet;
import dev.hitless.policy.TenantNumber;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class Ipv6RouterTest {
  private static final int OPTIONS_AT = 14 + 40 + 16;

  private record Offer(int subnet, boolean isAutonomous, int preferredSeconds) {}

  private final InstalledTables tables = new InstalledTables();
  private final Ipv6Router router = new Ipv6Router(tables);

  @Test
  void aHostMayMakeAnAddressThatIsNotItsEndpointsFirst() {
    give("2001:db8:0:1::80", "2001:db8:0:1:5054:ff:fe00:101");

    assertThat(offersAfter(1)).singleElement().matches(Offer::isAutonomous);
  }

  @Test
  void aFormerPrefixIsWithdrawnAtOnceAndUntilItWouldHaveLapsed() {
    give("2001:db8:0:1:5054:ff:fe00:101");
    assertThat(offersAfter(1)).hasSize(1);
    assertThat(offersAfter(1)).isEmpty();

    give("2001:db8:0:2:5054:ff:fe00:101");

    var present = new Offer(2, true, 1_800);
    assertThat(offersAfter(1)).containsExactly(present, new Offer(1, true, 0));
    assertThat(offersAfter(1)).isEmpty();
    assertThat(offersAfter(600_000)).containsExactly(present, new Offer(1, true, 0));
    assertThat(offersAfter(1_800_000)).containsExactly(present);
  }

  private void give(String... addresses) {
    List<Prefix> own = Stream.of(addresses).map(Prefix::parse).toList();
    var dhcp = new Subnet.Dhcp(List.of(), OptionalInt.empty());
    var subnet = new Subnet(own.getFirst().withLength(64), Optional.empty(), Optional.of(dhcp));
    var at =
        new Attachment(
            1, Attachment.UNTAGGED, 0x5254_0000_0101L, new Addressing(own, Optional.of(subnet)));
    PlacedSlice placed =
        PlacedSlice.ABSENT.next(Examples.settled(1, Slice.of(at)), new DigestKey(1, 2));
    tables.put(new TenantNumber(7), InstalledSlice.of(placed));
  }

  private List<Offer> offersAfter(long ms) {
    var offers = new ArrayList<Offer>();
    for (PortFrame frame : router.after(ms)) {
      ByteBuffer in = ByteBuffer.wrap(frame.bytes());
      for (int at = OPTIONS_AT; at < in.limit(); at += 8 * in.get(at + 1)) {
        if (in.get(at) == 3) {
          offers.add(
              new Offer(in.getShort(at + 22), (in.get(at + 3) & 0x40) != 0, in.getInt(at + 8)));
        }
      }
    }
    return offers;
  }
}
