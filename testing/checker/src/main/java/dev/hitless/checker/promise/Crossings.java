package dev.hitless.checker.promise;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Ending.Cause;
import dev.hitless.checker.history.Event.Hop;
import dev.hitless.checker.history.Event.Probe;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Walk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Follows a probe from a tenant into its peer. There it must meet one version that was possible at
 * the time, and gets in only if that version names the first tenant on the same switch.
 *
 * @param tenants by name, all that have peers or are named as one
 */
record Crossings(Map<String, Tenant> tenants) {
  /** No switch follows a packet through more. */
  private static final int MOST = 8;

  /** The candidate itself, or else one for each way on from the peering that it ends at. */
  List<Candidate> continuing(Candidate first) {
    return continuing(first, MOST);
  }

  private List<Candidate> continuing(Candidate first, int left) {
    if (!(first.walk().exit() instanceof Attachment exit) || exit.peer().isEmpty() || left == 0) {
      return List.of(first);
    }
    var all = new ArrayList<Candidate>();
    for (Candidate entering : enteringFrom(first, exit)) {
      for (Candidate onward : continuing(entering, left - 1)) {
        all.add(
            new Candidate(first.probe(), first.tenant(), first.version(), first.walk(), onward));
      }
    }
    return all;
  }

  private List<Candidate> enteringFrom(Candidate first, Attachment exit) {
    Tenant peer = tenants.get(exit.peer());
    if (peer == null) {
      return List.of(shutOut(first, exit));
    }
    Probe probe = first.probe();
    int oldest = peer.lineage().inForceBefore(probe.sentNanos(), exit.switchId());
    int newest = peer.lineage().newestPossibleAt(probe.endedNanos());
    var all = new ArrayList<Candidate>();
    for (int version = oldest; version <= newest; version++) {
      Optional<Attachment> entry =
          peer.policy().placeOfPeer(first.tenant().name(), exit.switchId(), version);
      if (entry.isEmpty()) {
        all.add(shutOut(first, exit));
        continue;
      }
      for (boolean reply : List.of(false, true)) {
        Walk walk =
            peer.walker().walk(entry.get(), probe.packet(), version, reply, first.walk().dscp());
        all.add(new Candidate(rest(first, entry.get(), probe.ending()), peer, version, walk, null));
      }
    }
    return all;
  }

  /** It ends at the first tenant's port, or at the peer's if an old version still has that. */
  private static Candidate shutOut(Candidate first, Attachment exit) {
    String at = exit.switchId();
    Ending ending = first.probe().ending();
    if (ending.equals(new Ending.Dropped(at, Cause.UNDELIVERABLE))) {
      ending = new Ending.Dropped(at, Cause.NOT_ADMITTED);
    }
    var walk = new Walk(List.of(), Walk.Fate.NOT_ADMITTED, at, 0, null, null);
    return new Candidate(rest(first, exit, ending), first.tenant(), first.version(), walk, null);
  }

  /** The probe without the hops of that candidate's walk. */
  private static Probe rest(Candidate first, Attachment entry, Ending ending) {
    Probe probe = first.probe();
    List<Hop> hops = probe.hops();
    return new Probe(
        probe.tenant(),
        entry,
        probe.packet(),
        probe.sentNanos(),
        probe.endedNanos(),
        probe.traced(),
        hops.subList(Math.min(hops.size(), first.walk().steps().size()), hops.size()),
        ending);
  }
}
