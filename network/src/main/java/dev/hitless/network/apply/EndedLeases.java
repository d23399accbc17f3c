package dev.hitless.network.apply;

import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Subnet;
import dev.hitless.policy.SwitchId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Has the edge go on hearing the hosts whose file no longer gives them DHCP, since a lease can be
 * ended only when its host asks.
 */
public final class EndedLeases {
  /** A host is known by its Ethernet address wherever it moves, or else by its place. */
  private record Lessee(String host, IpVersion version) {
    Lessee(SwitchId on, Attachment at, IpVersion version) {
      this(at.macText().orElseGet(() -> on + " " + at.place()), version);
    }
  }

  private final Map<Lessee, Subnet> leasedIn = new HashMap<>();

  private EndedLeases(Policy before, Predicate<Subnet> counts) {
    for (SwitchId edge : before.edges()) {
      for (Attachment at : before.sliceOn(edge).attachments()) {
        for (Subnet subnet : at.addressing().subnets()) {
          if (counts.test(subnet)) {
            leasedIn.put(new Lessee(edge, at, subnet.prefix().version()), subnet);
          }
        }
      }
    }
  }

  /** The leases that the policy gives, and those that it is ending. */
  public static EndedLeases allOf(Policy before) {
    return new EndedLeases(before, subnet -> subnet.dhcp().isPresent());
  }

  /** As {@link #addTo} for all of them. It reads the policy only if some host has no DHCP. */
  public static Change addAllOf(Policy before, Change change) {
    boolean allHear =
        change.edits().values().stream()
            .flatMap(edit -> edit.put().attachments().stream())
            .map(Attachment::addressing)
            .allMatch(
                each ->
                    Stream.of(IpVersion.values())
                        .allMatch(
                            version ->
                                each.hearsDhcp(version) || each.addresses(version).isEmpty()));
    return allHear ? change : allOf(before).addTo(change);
  }

  /** Forgets those that it is ending. */
  public static EndedLeases givenBy(Policy before) {
    return new EndedLeases(before, Subnet::leases);
  }

  /** The whole policy that a file compiles to, which then ends the leases that it doesn't give. */
  public Change addTo(Change whole) {
    if (leasedIn.isEmpty()) {
      return whole;
    }
    var edits = new TreeMap<>(whole.edits());
    edits.replaceAll(
        (id, edit) -> {
          List<Attachment> plain = edit.put().attachments();
          List<Attachment> ending = plain.stream().map(at -> endingLeases(id, at)).toList();
          return ending.equals(plain)
              ? edit
              : new Edit(edit.delete(), edit.put().with(Slice.of(ending)));
        });
    return new Change(edits, whole.replace());
  }

  private Attachment endingLeases(SwitchId on, Attachment at) {
    Addressing now = at.addressing();
    var subnets = new ArrayList<>(now.subnets());
    for (IpVersion version : IpVersion.values()) {
      Subnet former = leasedIn.get(new Lessee(on, at, version));
      if (former != null && !now.hearsDhcp(version) && !now.addresses(version).isEmpty()) {
        Subnet subnet = now.subnet(version).orElse(former);
        subnets.remove(subnet);
        subnets.add(new Subnet(subnet.prefix(), subnet.gateway(), Optional.of(Subnet.Dhcp.ENDED)));
      }
    }
    return new Attachment(
        at.port(),
        at.vlan(),
        at.mac(),
        new Addressing(
            now.addresses(), subnets, now.proxyArp(), now.learnsMac(), now.interfaceId()));
  }
}
