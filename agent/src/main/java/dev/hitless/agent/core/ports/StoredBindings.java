package dev.hitless.agent.core.ports;

import dev.hitless.agent.core.ports.PortUse.Arrival;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Port;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Tenure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a switch keeps of its ports' bindings, each as {@link PortBindings} names it.
 *
 * @param present which an operator may set too
 * @param last what each port was bound to when it last had attachments. It outlasts the binding,
 *     since a rollback may bring them back
 * @param tenants the {@link PortTenants} of each port; below {@link Feature#NOTED_PORT_TENANTS},
 *     only of those that have passed from one interface to another
 * @param newcomers as {@link PortReleases#notes}
 * @param tenures the {@link PortPast} of each port
 * @param bars as {@link PortBars#notes}
 */
public record StoredBindings(
    Map<Integer, String> present,
    Map<Integer, String> last,
    Map<Integer, String> tenants,
    Map<Integer, String> newcomers,
    Map<Integer, String> tenures,
    Map<Integer, String> bars) {
  public static final StoredBindings NONE =
      new StoredBindings(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Map.of());

  /** Before a last binding whose interface had another number than its port. */
  private static final String MOVED = "moved:";

  /** Beyond so many free ports, those whose interfaces have gone are forgotten. */
  private static final int MAX_FREE_PORTS = 1_024;

  /**
   * With those bindings, and a note of each that is in use.
   *
   * @param arrivals of the ports that had no attachment until now
   */
  public StoredBindings with(
      Map<Integer, String> next,
      Set<Integer> inUse,
      PortBindings ports,
      Map<Integer, Arrival> arrivals,
      IntFunction<Set<Integer>> tenantsAt,
      int level) {
    var notes = new TreeMap<>(last);
    if (notes.size() > next.size() + MAX_FREE_PORTS) {
      notes.keySet().removeIf(port -> !next.containsKey(port) && !ports.hasFree(lastOf(port)));
    }
    // A name that another port is bound to may be another machine's by now.
    Set<String> taken = Set.copyOf(next.values());
    notes.replaceAll(
        (port, note) ->
            !next.containsKey(port) && taken.contains(lastOf(port)) ? PortBindings.AWAITS : note);
    for (int port : inUse) {
      List<BridgeInterface> serving = ports.serving(port);
      boolean moved = !serving.isEmpty() && serving.stream().noneMatch(it -> it.number() == port);
      notes.put(port, (moved ? MOVED : "") + next.getOrDefault(port, PortBindings.AWAITS));
    }
    var served = new TreeMap<>(tenants);
    served.keySet().retainAll(notes.keySet());
    for (int port : inUse) {
      String binding = next.getOrDefault(port, PortBindings.AWAITS);
      served.compute(
          port,
          (_, _) -> noteAfter(port, binding, ports, arrivals.get(port), tenantsAt).orElse(null));
      boolean isFirstNote = !served.containsKey(port) || !last.containsKey(port);
      if (Feature.NOTED_PORT_TENANTS.isOnAt(level) && isFirstNote) {
        unnoted(port)
            .noteAfter(binding, tenantsAt.apply(port), null)
            .ifPresent(note -> served.put(port, note));
      }
    }
    return new StoredBindings(next, notes, served, newcomers, tenures, bars);
  }

  /**
   * With the past of each port in use, given the bindings that these follow.
   *
   * @param now the newest that the agent knows of
   */
  public StoredBindings withPastsSince(
      StoredBindings before,
      Set<Integer> inUse,
      PortBindings ports,
      IntPredicate hasUntagged,
      Mark now) {
    var pasts = new TreeMap<>(tenures);
    pasts.keySet().retainAll(last.keySet());
    for (int port : inUse) {
      boolean keepsItsInterface =
          before.last.containsKey(port)
              && (lastOf(port).equals(before.lastOf(port)) || before.isServedByLast(port, ports));
      PortPast past = keepsItsInterface ? pastOf(port) : PortPast.beginningAt(now);
      pasts.put(port, past.serving(hasUntagged.test(port)).note());
    }
    return new StoredBindings(present, last, tenants, newcomers, pasts, bars);
  }

  private boolean isServedByLast(int port, PortBindings ports) {
    return ports.serving(port).stream().anyMatch(each -> each.answersTo(lastOf(port)));
  }

  private PortPast pastOf(int port) {
    return PortPast.parse(tenures.getOrDefault(port, ""));
  }

  /** As {@link PortPast#spans}. */
  public boolean spans(Tenure tenure) {
    int port = Attachment.portOf(tenure.getPlace());
    return (!present.containsKey(port) || keepsItsLast(port)) && pastOf(port).spans(tenure);
  }

  /** As {@link PortPast#hasMissed}. */
  public boolean hasMissed(Tenure tenure) {
    return pastOf(Attachment.portOf(tenure.getPlace())).hasMissed(tenure);
  }

  public StoredBindings hearing(Tenure tenure) {
    int port = Attachment.portOf(tenure.getPlace());
    var pasts = new TreeMap<>(tenures);
    pasts.put(port, pastOf(port).hearing(tenure).note());
    return new StoredBindings(present, last, tenants, newcomers, pasts, bars);
  }

  /**
   * Whether that interface is the one that the port last had, and belongs to one machine. A network
   * card or a bond stays when its port passes on, and so does a trunk, which carries only VLANs,
   * has no id, and has served several tenants. With one, it may be a machine that tags its own
   * frames.
   *
   * @param isUntagged whether it is to serve an untagged attachment now
   */
  public boolean isLastMachineOf(int port, BridgeInterface one, boolean isUntagged) {
    return one.isCalledAt(port, lastOf(port))
        && (!one.id().isEmpty()
            || (one.origin().hardware().isEmpty()
                && (isUntagged || pastOf(port).servedUntagged() || !tenantsOf(port).areSeveral())));
  }

  private Optional<String> noteAfter(
      int port,
      String binding,
      PortBindings ports,
      @Nullable Arrival arrival,
      IntFunction<Set<Integer>> tenantsAt) {
    boolean isRenamed =
        isServedByLast(port, ports)
            && (Origin.in(lastOf(port)).isPresent()
                || (arrival != Arrival.REUSED && lastOf(port).equals(present.get(port))));
    boolean isRebound =
        last.containsKey(port)
            ? !binding.equals(lastOf(port)) && !isRenamed
            : arrival == Arrival.REFILLED;
    if (!isRebound && !tenants.containsKey(port)) {
      return Optional.empty();
    }
    Set<Integer> attached = tenantsAt.apply(port);
    boolean changesHands =
        last.containsKey(port)
            && (!present.containsKey(port)
                || binding.equals(PortBindings.AWAITS)
                || attached.isEmpty());
    PortTenants before = tenantsOf(port);
    if (isRenamed && before.binding().equals(lastOf(port))) {
      before = new PortTenants(binding, before.tenants());
    } else if (!tenants.containsKey(port) && !changesHands) {
      before = last.containsKey(port) ? PortTenants.UNKNOWN : PortTenants.LOST;
    }
    return before.noteAfter(binding, attached, arrival);
  }

  /** With those releases made, and those bars. */
  public StoredBindings after(PortReleases releases, PortBars barred) {
    Map<Integer, String> rest = releases.takeFrom(present);
    return new StoredBindings(rest, last, tenants, releases.notes(), tenures, barred.notes(rest));
  }

  /** Whether the port has passed to an interface that only other tenants were attached to. */
  public boolean isAnothers(int port, int tenant) {
    return tenants.containsKey(port)
        && tenantsOf(port).excludes(tenant, present.getOrDefault(port, lastOf(port)));
  }

  /** Whether nothing shows that the tenant has had the interface which the port would get. */
  public boolean mayBeAnothers(int port, int tenant) {
    return !tenantsOf(port).names(tenant, present.getOrDefault(port, lastOf(port)));
  }

  /** Whether that tenant may only have been missing from the tables when the port was bound. */
  public boolean awaitsRefill(int port, int tenant) {
    return knownOf(port).awaitsRefill(tenant);
  }

  /** Whether the port's note is not there because it has passed to another interface. */
  public boolean mayBeUnchanged(int port) {
    return knownOf(port).mayBeUnchanged();
  }

  /** Whether the port's last interface is known, and it has been given no other since. */
  public boolean keepsItsLast(int port) {
    return last.containsKey(port) && lastOf(port).equals(present.getOrDefault(port, lastOf(port)));
  }

  private PortTenants knownOf(int port) {
    return tenants.containsKey(port) ? tenantsOf(port) : unnoted(port);
  }

  /** A new database can't show whether a port has changed hands. */
  private PortTenants unnoted(int port) {
    return last.containsKey(port) ? PortTenants.LOST : PortTenants.UNKNOWN;
  }

  private PortTenants tenantsOf(int port) {
    return PortTenants.parse(tenants.getOrDefault(port, ""));
  }

  /**
   * For bindings of 0.3.0, which kept no notes: each free port had the interface with its number.
   */
  public StoredBindings withFirstNotes(List<BridgeInterface> interfaces) {
    var notes = new TreeMap<Integer, String>();
    interfaces.stream()
        .filter(
            each ->
                each.number() >= 1
                    && each.number() <= Port.HIGHEST
                    && !present.containsKey(each.number()))
        .forEach(each -> notes.put(each.number(), each.identity()));
    return new StoredBindings(present, notes, tenants, newcomers, tenures, bars);
  }

  /** {@link PortBindings#AWAITS} if none is known. */
  public String lastOf(int port) {
    String note = last.getOrDefault(port, PortBindings.AWAITS);
    return hadMoved(port) ? note.substring(MOVED.length()) : note;
  }

  public boolean hadMoved(int port) {
    return last.getOrDefault(port, "").startsWith(MOVED);
  }

  /** Leaves out those that an operator has set for attachments that are yet to come. */
  public Map<Integer, String> used() {
    var used = new TreeMap<>(present);
    used.entrySet().removeIf(each -> !each.getValue().equals(lastOf(each.getKey())));
    return used;
  }
}
