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
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Has the edge go on hearing the hosts from which a change takes DHCP, since a lease can be ended
 * only when its host asks.
 */
public final class EndedLeases {
  private final Policy before;

  /** Whether the leases that this attachment is already ending are forgotten. */
  private final BiPredicate<SwitchId, Attachment> forgets;

  private EndedLeases(Policy before, BiPredicate<SwitchId, Attachment> forgets) {
    this.before = before;
    this.forgets = forgets;
  }

  /** The leases that the policy gives, and those that it is ending. */
  public static EndedLeases allOf(Policy before) {
    return new EndedLeases(before, (_, _) -> false);
  }

  /** Forgets those that it is ending. */
  public static EndedLeases givenBy(Policy before) {
    return new EndedLeases(before, (_, _) -> true);
  }

  /** Forgets those that it is ending at an attachment which that change both deletes and puts. */
  public static EndedLeases notReplacedBy(Change asked, Policy before) {
    return new EndedLeases(
        before,
        (id, at) ->
            asked.edits().get(id) instanceof Edit edit
                && inPlaceOf(at, edit.delete()).isPresent()
                && inPlaceOf(at, edit.put()).isPresent());
  }

  /** The same change, which then ends the leases that it takes away. */
  public Change addTo(Change change) {
    var leavers = new HashMap<Long, List<Subnet>>();
    var stayers = new HashMap<SwitchId, Map<Integer, List<Subnet>>>();
    for (SwitchId id : change.replace() ? before.edges() : change.edits().keySet()) {
      Edit edit = change.edits().getOrDefault(id, new Edit(Slice.EMPTY, Slice.EMPTY));
      for (Attachment former : replacedOn(id, edit, change.replace())) {
        List<Subnet> leased = leasesOf(id, former);
        if (leased.isEmpty()) {
          continue;
        }
        if (inPlaceOf(former, edit.put()).filter(now -> mayBeOneHost(former, now)).isPresent()) {
          stayers.computeIfAbsent(id, _ -> new HashMap<>()).put(former.place(), leased);
        } else if (former.mac() != Attachment.NO_MAC) {
          leavers.computeIfAbsent(former.mac(), _ -> new ArrayList<>()).addAll(leased);
        }
      }
    }
    if (leavers.isEmpty() && stayers.isEmpty()) {
      return change;
    }
    var edits = new TreeMap<>(change.edits());
    edits.replaceAll(
        (id, edit) -> {
          List<Attachment> plain = edit.put().attachments();
          var ending = new ArrayList<Attachment>();
          for (Attachment at : plain) {
            boolean hasArrived =
                inPlaceOf(at, before.sliceOn(id)).filter(old -> old.mac() == at.mac()).isEmpty();
            List<Subnet> brought =
                hasArrived ? leavers.getOrDefault(at.mac(), List.of()) : List.of();
            ending.add(
                ending(stayers.getOrDefault(id, Map.of()).getOrDefault(at.place(), brought), at));
          }
          return ending.equals(plain)
              ? edit
              : new Edit(edit.delete(), edit.put().with(Slice.of(ending)));
        });
    return edits.equals(change.edits()) ? change : new Change(edits, change.replace());
  }

  private List<Attachment> replacedOn(SwitchId id, Edit edit, boolean isWhole) {
    if (isWhole) {
      return before.sliceOn(id).attachments();
    } else if (edit.delete().attachmentCount() + edit.put().attachmentCount() == 0) {
      return List.of();
    }
    return Stream.concat(edit.delete().attachments().stream(), edit.put().attachments().stream())
        .flatMap(named -> inPlaceOf(named, before.sliceOn(id)).stream())
        .toList();
  }

  private List<Subnet> leasesOf(SwitchId id, Attachment at) {
    return at.addressing().subnets().stream()
        .filter(subnet -> subnet.leases() || (subnet.dhcp().isPresent() && !forgets.test(id, at)))
        .toList();
  }

  private static Optional<Attachment> inPlaceOf(Attachment at, Slice slice) {
    return slice.attachmentAt(at.port(), at.vlan());
  }

  private static boolean mayBeOneHost(Attachment one, Attachment other) {
    return one.mac() == other.mac()
        || one.mac() == Attachment.NO_MAC
        || other.mac() == Attachment.NO_MAC;
  }

  private static Attachment ending(List<Subnet> leased, Attachment at) {
    if (at.isPeering()) {
      return at;
    }
    Addressing now = at.addressing();
    for (Subnet former : leased) {
      IpVersion version = former.prefix().version();
      if (!now.hearsDhcp(version)) {
        Subnet subnet = now.subnet(version).orElse(former);
        var subnets = new ArrayList<>(now.subnets());
        subnets.remove(subnet);
        subnets.add(new Subnet(subnet.prefix(), subnet.gateway(), Optional.of(Subnet.Dhcp.ENDED)));
        now =
            new Addressing(
                now.addresses(), subnets, now.proxyArp(), now.learnsMac(), now.interfaceId());
      }
    }
    return new Attachment(at.port(), at.vlan(), at.mac(), now);
  }
}
