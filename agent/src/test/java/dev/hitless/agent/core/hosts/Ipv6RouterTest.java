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
import dev.hitless.policy.LiveSlice;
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
  private static final long MAC = 0x5254_0000_0101L;
  private static final Subnet.Dhcp PLAIN = new Subnet.Dhcp(List.of(), OptionalInt.empty());

  private record Offer(int subnet, boolean isAutonomous, int preferredSeconds) {}

  private final InstalledTables tables = new InstalledTables();
  private final Ipv6Router router = new Ipv6Router(tables);

  @Test
  void aHostMayMakeAnAddressThatIsNotItsEndpointsFirst() {
    give("2001:db8:0:1::80", "2001:db8:0:1:5054:ff:fe00:101");

    assertThat(offersAfter(1)).singleElement().matches(Offer::isAutonomous);
  }

  @Test
  void aSecondSubnetIsAdvertisedBesideTheFirst() {
    give("2001:db8:0:1:5054:ff:fe00:101");
    offersAfter(1);

    give("2001:db8:0:2:5054:ff:fe00:101", "2001:db8:0:1:5054:ff:fe00:101");

    assertThat(offersAfter(1))
        .containsExactly(new Offer(2, true, 1_800), new Offer(1, true, 1_800));
    assertThat(offersAfter(1)).isEmpty();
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

  @Test
  void aDnsServerAndAnMtuThatAreGoneAreWithdrawnAtOnce() {
    hold(host(new Subnet.Dhcp(List.of(dns(53), dns(54)), OptionalInt.of(1_400)), true));
    assertThat(saidAfter(1)).contains("dns 53 604800", "dns 54 604800", "mtu 1400");

    hold(host(new Subnet.Dhcp(List.of(dns(54)), OptionalInt.empty()), true));

    assertThat(saidAfter(1)).contains("dns 53 0", "dns 54 604800", "mtu 1500");
    assertThat(saidAfter(1)).isEmpty();
  }

  @Test
  void aRouteAndAPrefixOnTheLinkWithdrawEachOther() {
    hold(host(PLAIN, true));
    assertThat(saidAfter(1)).containsExactly("router 65535");

    hold(host(PLAIN, false));
    assertThat(saidAfter(1)).containsExactly("router 0", "on link 604800");

    hold(host(PLAIN, true));
    assertThat(saidAfter(1)).containsExactly("router 65535", "on link 0");
  }

  @Test
  void aHostThatLosesIpv6IsToldSoForHalfAnHour() {
    hold(host(new Subnet.Dhcp(List.of(dns(53)), OptionalInt.empty()), true));
    saidAfter(1);

    hold(new Attachment(1, Attachment.UNTAGGED, MAC));

    assertThat(saidAfter(1)).containsExactly("router 0", "dns 53 0");
    assertThat(saidAfter(600_000)).containsExactly("router 0", "dns 53 0");
    assertThat(saidAfter(1_800_000)).isEmpty();
  }

  @Test
  void anotherHostAtItsPlaceHearsNothingOfIt() {
    hold(host(PLAIN, true));
    saidAfter(1);

    hold(new Attachment(1, Attachment.UNTAGGED, MAC + 1));

    assertThat(saidAfter(1)).isEmpty();
  }

  @Test
  void aNewAgentWithdrawsWhatOnlyAnOlderLiveVersionHas() {
    Slice older = Slice.of(host(new Subnet.Dhcp(List.of(dns(53)), OptionalInt.empty()), true));
    hold(Examples.live(2, older, Slice.of(host(PLAIN, true))));

    assertThat(saidAfter(1)).contains("dns 53 0");
  }

  private static Prefix dns(int last) {
    return Prefix.parse("2001:db8::" + last);
  }

  private static Attachment host(Subnet.Dhcp dhcp, boolean hasGateway) {
    var subnet =
        new Subnet(
            Prefix.parse("2001:db8:0:1::/64"),
            Optional.of(Prefix.parse("2001:db8:0:1::1")).filter(_ -> hasGateway),
            Optional.of(dhcp));
    var addressing = new Addressing(List.of(Prefix.parse("2001:db8:0:1::80")), Optional.of(subnet));
    return new Attachment(1, Attachment.UNTAGGED, MAC, addressing);
  }

  /** With the lifetimes, and of a DNS server the last byte. */
  private List<String> saidAfter(long ms) {
    var said = new ArrayList<String>();
    for (PortFrame frame : router.after(ms)) {
      ByteBuffer in = ByteBuffer.wrap(frame.bytes());
      said.add("router " + (int) in.getChar(OPTIONS_AT - 10));
      for (int at = OPTIONS_AT; at < in.limit(); at += 8 * in.get(at + 1)) {
        int value = in.getInt(at + 4);
        if (in.get(at) == 3 && (in.get(at + 3) & 0x80) != 0) {
          said.add("on link " + value);
        } else if (in.get(at) == 5) {
          said.add("mtu " + value);
        } else if (in.get(at) == 25) {
          for (int server = 1; 2 * server < in.get(at + 1); server++) {
            said.add("dns %x %d".formatted(in.get(at + 7 + 16 * server), value));
          }
        }
      }
    }
    return said;
  }

  private void give(String... addresses) {
    List<Prefix> own = Stream.of(addresses).map(Prefix::parse).toList();
    var subnet = new Subnet(own.getFirst().withLength(64), Optional.empty(), Optional.of(PLAIN));
    hold(new Attachment(1, Attachment.UNTAGGED, MAC, new Addressing(own, Optional.of(subnet))));
  }

  private void hold(Attachment at) {
    hold(Examples.settled(1, Slice.of(at)));
  }

  private void hold(LiveSlice live) {
    PlacedSlice placed = PlacedSlice.ABSENT.next(live, new DigestKey(1, 2));
    tables.put(new TenantNumber(7), InstalledSlice.of(placed));
  }

  private List<Offer> offersAfter(long ms) {
    var offers = new ArrayList<Offer>();
    for (PortFrame frame : router.after(ms)) {
      ByteBuffer in = ByteBuffer.wrap(frame.bytes());
      for (int at = OPTIONS_AT; at < in.limit(); at += 8 * in.get(at + 1)) {
        if (in.get(at) == 3 && (in.get(at + 3) & 0x40) != 0) {
          offers.add(
              new Offer(in.getShort(at + 22), (in.get(at + 3) & 0x40) != 0, in.getInt(at + 8)));
        }
      }
    }
    return offers;
  }
}
