package dev.hitless.network.apply;

import dev.hitless.network.source.Effort;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Prefix;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Addresses that the last file had at one port, and the next has at another. */
record Move(Endpoint old, Endpoint now, Prefix addresses) {
  private static final int STEPS_PER_SUCCESSOR = 100;

  /** An endpoint's successors are those of its name, and all that get some of its addresses. */
  static List<Move> between(List<Endpoint> before, List<Endpoint> after, Effort effort) {
    Map<String, List<Endpoint>> byName =
        after.stream().collect(Collectors.groupingBy(Endpoint::name));
    Map<Prefix, List<Endpoint>> earlier =
        before.stream().collect(Collectors.groupingBy(Endpoint::address));
    Map<Prefix, List<Endpoint>> later =
        after.stream().collect(Collectors.groupingBy(Endpoint::address));
    var moves = new LinkedHashSet<Move>();
    Consumer<Move> consider =
        move -> {
          effort.spend(STEPS_PER_SUCCESSOR);
          if (move.changesPort() && moves.add(move)) {
            effort.spend(Effort.PER_ITEM);
          }
        };
    for (Endpoint old : before) {
      byName
          .getOrDefault(old.name(), List.of())
          .forEach(now -> consider.accept(new Move(old, now, now.address())));
      holders(old.address(), later)
          .forEach(now -> consider.accept(new Move(old, now, old.address())));
    }
    for (Endpoint now : after) {
      holders(now.address(), earlier)
          .forEach(old -> consider.accept(new Move(old, now, now.address())));
    }
    return List.copyOf(moves);
  }

  /** Those with the longest prefix around the addresses. */
  private static List<Endpoint> holders(Prefix addresses, Map<Prefix, List<Endpoint>> byAddress) {
    for (int length = addresses.length(); length >= 0; length--) {
      if (byAddress.get(addresses.withLength(length)) instanceof List<Endpoint> found) {
        return found;
      }
    }
    return List.of();
  }

  /** Every machine that is added or removed trades its address with a default route. */
  boolean mayBeAnotherMachine() {
    return addresses.length() > 0
        && (old.address().length() == 0 || now.address().length() == 0)
        && !old.name().equals(now.name());
  }

  boolean changesSwitch() {
    return !old.switchId().equals(now.switchId());
  }

  private boolean changesPort() {
    return changesSwitch() || old.attachment().port() != now.attachment().port();
  }
}
