package dev.hitless.network.apply;

import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.Prefix;
import java.util.ArrayList;
import java.util.List;

/**
 * The sources, or the destinations, whose packets a block stops wherever they are.
 *
 * <p>Every new machine takes its address from the default route, and must not get the blocks of the
 * gateway with it. So unless the block names a prefix on this side, it covers the default route as
 * such, and not the addresses that this has at the moment.
 *
 * @param named the prefix that the block has on this side
 */
record Cover(BlockRule kind, Prefix named, AddressSet addresses, boolean hasDefaultRoute) {
  /** What the notes beside the block say. */
  static Cover noted(Block block, BlockRule kind, Blocks blocks) {
    var cover = new Cover(kind, kind.sideOf(block.match()), AddressSet.NONE, false);
    for (Block note : blocks.notesOf(block, kind)) {
      Prefix noted = kind.sideOf(note.match());
      cover = cover.with(noted, AddressSet.of(noted));
    }
    return cover;
  }

  /** With those of an endpoint that has that prefix. */
  Cover with(Prefix address, AddressSet region) {
    return address.length() == 0 && named.length() == 0
        ? new Cover(kind, named, addresses, true)
        : with(region);
  }

  Cover with(AddressSet more) {
    return new Cover(kind, named, addresses.or(more.and(AddressSet.of(named))), hasDefaultRoute);
  }

  Cover with(List<Endpoint> endpoints, Holdings holdings) {
    List<Endpoint> specific =
        endpoints.stream().filter(each -> each.address().length() + named.length() > 0).toList();
    return new Cover(kind, named, addresses, hasDefaultRoute || specific.size() < endpoints.size())
        .with(holdings.heldBy(specific));
  }

  Cover cleared() {
    return new Cover(kind, named, AddressSet.NONE, false);
  }

  /** Less what is with those endpoints and nowhere else. */
  Cover without(List<Endpoint> endpoints, Holdings holdings) {
    Cover theirs = cleared().with(endpoints, holdings);
    return new Cover(
        kind,
        named,
        addresses.minus(theirs.addresses.minus(holdings.heldTwice())),
        hasDefaultRoute && !theirs.hasDefaultRoute);
  }

  /** Whether every packet of the block is covered by this side alone. */
  boolean isWhole() {
    return addresses.containsAll(AddressSet.of(named));
  }

  /** What it comes to in that file. */
  AddressSet in(Holdings holdings) {
    return hasDefaultRoute ? addresses.or(holdings.outside()) : addresses;
  }

  /** One for each note. All addresses are written as two halves, unlike the default route. */
  List<Prefix> asNoted() {
    if (named.length() == 0 && isWhole()) {
      return List.of(named.withLength(1), named.last().withLength(1));
    }
    var prefixes = new ArrayList<>(addresses.prefixes(named.version()));
    if (hasDefaultRoute) {
      prefixes.add(named);
    }
    return prefixes;
  }
}
