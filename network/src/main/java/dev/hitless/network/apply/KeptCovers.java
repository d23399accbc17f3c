package dev.hitless.network.apply;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.source.SourceLocation;
import dev.hitless.policy.Change;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a tenant's blocks have come to cover of the machines that a rollback keeps. The other
 * machines go back to what covered them in that version.
 */
public final class KeptCovers {
  private final List<Endpoint> earlier;
  private final List<Endpoint> present;
  private final Set<String> edited;
  private final Effort effort = new Effort(new SourceLocation("the last file", 1));
  private final Map<IpVersion, AddressSet> goingBack = new EnumMap<>(IpVersion.class);

  private KeptCovers(String earlierFile, String presentFile, Set<String> edited) {
    earlier = NetworkReader.endpointsOf("that version's file", earlierFile);
    present = NetworkReader.endpointsOf("the last file", presentFile);
    this.edited = edited;
  }

  /**
   * That earlier state, with the present notes of its blocks about those machines.
   *
   * @param edited the endpoints that edits have set or removed since
   */
  public static TenantState addTo(TenantState then, TenantState now, Set<String> edited) {
    if (edited.isEmpty()
        || then.file().isEmpty()
        || now.file().isEmpty()
        || !Blocks.areIn(then.policy())) {
      return then;
    }
    var covers = new KeptCovers(then.file(), now.file(), edited);
    Blocks before = Blocks.of(then.policy());
    Blocks since = Blocks.of(now.policy());
    var notes = new Change.Builder();
    for (Block block : before.all().stream().flatMap(Block::inBothVersions).toList()) {
      for (BlockRule kind : Blocks.NOTES) {
        covers
            .keptOf(Cover.noted(block, kind, since), Cover.noted(block, kind, before))
            .forEach(part -> notes.put(block.on(), kind.noteOf(block.match(), part)));
      }
    }
    Policy policy = then.policy();
    Change more = policy.differenceMadeBy(notes.build(false));
    return more.edits().isEmpty()
        ? then
        : new TenantState(
            policy.after(more, policy.version()), then.file(), then.compiled(), false);
  }

  private List<Prefix> keptOf(Cover now, Cover then) {
    IpVersion version = now.named().version();
    AddressSet added = now.addresses().minus(then.addresses());
    boolean keepsDefaultRoute =
        now.hasDefaultRoute()
            && present.stream()
                .anyMatch(each -> isKept(each) && each.address().equals(version.any()));
    return new Cover(
            now.kind(),
            now.named(),
            added.isEmpty()
                ? added
                : added.minus(goingBack.computeIfAbsent(version, this::goingBack)),
            keepsDefaultRoute)
        .asNoted();
  }

  /** A machine that has been removed is in neither file, so it is the others that are listed. */
  private AddressSet goingBack(IpVersion version) {
    return heldIn(earlier, version, false)
        .or(heldIn(present, version, false))
        .minus(heldIn(present, version, true));
  }

  private AddressSet heldIn(List<Endpoint> file, IpVersion version, boolean kept) {
    var holdings = new Holdings(file, version, effort);
    return holdings.heldBy(
        holdings.endpoints().stream()
            .filter(each -> each.address().length() > 0 && isKept(each) == kept)
            .toList());
  }

  private boolean isKept(Endpoint endpoint) {
    return edited.contains(endpoint.name())
        || edited.contains(endpoint.name() + Network.SECOND_PLACE);
  }
}
