package dev.hitless.agent.core.ports;

import static java.util.stream.Collectors.joining;

import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.policy.Attachment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tenants that a port doesn't serve, since their attachments came back and may have been made
 * for another interface. A bar lasts until an operator binds the port by hand, or a new commit of
 * that tenant takes the port. Its note reads {@code TENANT,...@BINDING}.
 */
public final class PortBars {
  private final InstalledTables tables;
  private final SortedMap<Integer, SortedSet<Integer>> tenantsByPort = new TreeMap<>();

  public PortBars(InstalledTables tables) {
    this.tables = tables;
  }

  public void add(int port, int tenant) {
    tenantsByPort.computeIfAbsent(port, _ -> new TreeSet<>()).add(tenant);
  }

  public void lift(int port, int tenant) {
    if (tenantsByPort.get(port) instanceof Set<Integer> tenants) {
      tenants.remove(tenant);
      tenantsByPort.remove(port, Set.of());
    }
  }

  /** Whether a write of that tenant may change which attachments are barred, or their ports. */
  public boolean mayConcern(int tenant) {
    return !tenantsByPort.isEmpty()
        && (!attachments().isEmpty()
            || tenantsByPort.values().stream().anyMatch(each -> each.contains(tenant)));
  }

  public boolean has(int port, int tenant) {
    return tenantsByPort.get(port) instanceof Set<Integer> tenants && tenants.contains(tenant);
  }

  public boolean has(Attachment place) {
    return has(place.port(), tables.tenantAt(place));
  }

  /** Those that the tables have, without their addresses. */
  public List<Attachment> attachments() {
    return tenantsByPort.keySet().stream()
        .flatMap(tables::attachmentsAt)
        .filter(this::has)
        .toList();
  }

  /** Those that have no other attachments. They are closed, and otherwise count as free. */
  public Set<Integer> wholePorts() {
    return tenantsByPort.keySet().stream()
        .filter(tables.edgePorts()::contains)
        .filter(port -> tables.attachmentsAt(port).allMatch(this::has))
        .collect(Collectors.toSet());
  }

  /** For storing with those bindings. */
  public Map<Integer, String> notes(Map<Integer, String> bindings) {
    var notes = new TreeMap<Integer, String>();
    tenantsByPort.forEach(
        (port, tenants) ->
            notes.put(
                port,
                tenants.stream().map(String::valueOf).collect(joining(","))
                    + endOfNote(port, bindings)));
    return notes;
  }

  /**
   * Takes up what the last agent has stored, and what it had only written to the tables.
   *
   * @param found the {@link Attachment#place}s that the tables bar
   */
  public void recall(StoredBindings stored, Set<Integer> found) {
    stored
        .bars()
        .forEach(
            (port, note) ->
                Stream.of(note.split("@", -1)[0].split(",", -1))
                    .filter(tenant -> tenant.matches("[0-9]{1,9}"))
                    .forEach(tenant -> add(port, Integer.parseInt(tenant))));
    found.stream()
        .map(Attachment::portOf)
        .distinct()
        .filter(tables.edgePorts()::contains)
        .flatMap(tables::attachmentsAt)
        .filter(each -> found.contains(each.place()))
        .filter(each -> stored.mayBeAnothers(each.port(), tables.tenantAt(each)))
        .forEach(each -> add(each.port(), tables.tenantAt(each)));
  }

  /** The agent stores a note with its binding, so only an operator makes the two differ. */
  public void liftWhereBoundByHand(StoredBindings stored) {
    stored
        .bars()
        .forEach(
            (port, note) -> {
              if (stored.present().containsKey(port)
                  && !note.endsWith(endOfNote(port, stored.present()))) {
                tenantsByPort.remove(port);
              }
            });
  }

  private static String endOfNote(int port, Map<Integer, String> bindings) {
    return "@" + bindings.getOrDefault(port, PortBindings.IN_DOUBT);
  }
}
