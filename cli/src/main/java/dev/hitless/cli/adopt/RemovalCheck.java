package dev.hitless.cli.adopt;

import com.google.common.base.Suppliers;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Keeps the bridges of hitless from being removed under tenants. A switch that only passes their
 * packets on steers none itself, so all that are joined to it are asked. They name their own
 * neighbours, so that the adoption can be undone with no controller.
 */
final class RemovalCheck {
  private final OperatorCommand command;
  private final SwitchShell shell;
  private final Supplier<Fabric> fabric;

  RemovalCheck(OperatorCommand command, SwitchShell shell) {
    this.command = command;
    this.shell = shell;
    fabric = Suppliers.memoize(() -> command.session().fabric());
  }

  void requireUnused(List<SwitchId> switches) {
    var seen = new TreeSet<>(switches);
    for (List<SwitchId> ring = switches; !ring.isEmpty(); ) {
      var read = new ConcurrentHashMap<SwitchId, Steering>();
      List<String> obstacles =
          new Batches(command.err(), "switches read", ring.size())
              .map(ring, id -> obstacleAt(id, read)).stream().flatMap(Optional::stream).toList();
      if (!obstacles.isEmpty()) {
        if (!ring.equals(switches) && areUnlinked(switches)) {
          return;
        }
        throw new CommandFailure(
            Exit.REFUSED,
            "refused: tenants may still cross those bridges, so none was removed: "
                + Phrases.some(obstacles)
                + ". See: hitless adopt status. A tenant that is returning needs: hitless adopt back --now");
      }
      ring =
          ring.stream()
              .flatMap(id -> neighboursOf(id, Objects.requireNonNull(read.get(id))).stream())
              .filter(seen::add)
              .toList();
    }
  }

  static List<SwitchId> neighboursOf(Fabric.Switch at) {
    return at.links().values().stream().map(link -> link.peer().switchId()).distinct().toList();
  }

  private List<SwitchId> neighboursOf(SwitchId id, Steering said) {
    return said.isPrepared()
        ? said.neighbours().orElseGet(() -> neighboursInFabric(id))
        : List.of();
  }

  private List<SwitchId> neighboursInFabric(SwitchId id) {
    return fabric.get().find(id).map(RemovalCheck::neighboursOf).orElse(List.of());
  }

  /** Whether a controller says that they have been taken out of the fabric. */
  private boolean areUnlinked(List<SwitchId> switches) {
    return switches.stream().allMatch(id -> neighboursInFabric(id).isEmpty());
  }

  private Optional<String> obstacleAt(SwitchId id, Map<SwitchId, Steering> read) {
    try {
      Steering said = shell.steering(id);
      read.put(id, said);
      return Optional.of(id + " still steers packets to hitless").filter(_ -> said.steersAny());
    } catch (SwitchShell.SwitchFailure e) {
      return Optional.ofNullable(e.getMessage());
    }
  }
}
