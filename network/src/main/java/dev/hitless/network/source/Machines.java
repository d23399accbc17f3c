package dev.hitless.network.source;

import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A network's endpoints, sorted into <i>kinds</i>. No rule tells two of one kind apart, so a few of
 * them can stand for all.
 */
public final class Machines {
  /** An edit of more is no quicker than reading the file. */
  private static final int MOST_EDITED_ADDRESSES = 256;

  private static final int BYTES_PER_OBJECT = 120;
  private static final int BYTES_PER_MACHINE = 400;

  /**
   * One address at one place.
   *
   * @param item its name in the file, which for a second place is not its machine's
   * @param isSingular whether rules may depend on it alone: it is a prefix, a rule names it, or it
   *     is a second place
   */
  public record Machine(String item, Endpoint endpoint, int kind, boolean isSingular) {
    /** Whether the other machines' kinds may change as it comes or goes. */
    boolean concernsAll() {
      return !endpoint.address().isSingle() || endpoint.attachment().isPeering();
    }
  }

  /**
   * @param included by index, the sides of rules that name it
   * @param within the longest prefix around it that a rule or a wide endpoint has
   */
  private record Kind(
      BitSet included,
      BitSet excepted,
      IpVersion version,
      Optional<Prefix> within,
      boolean isWide) {}

  /** Only its rules and paths count. */
  private final Network network;

  private final List<Selection> sides;
  private final NavigableSet<Prefix> prefixes;
  private final List<Kind> kinds;
  private final List<Machine> all;

  private Machines(
      Network network,
      List<Selection> sides,
      NavigableSet<Prefix> prefixes,
      List<Kind> kinds,
      List<Machine> all) {
    this.network = network;
    this.sides = sides;
    this.prefixes = prefixes;
    this.kinds = kinds;
    this.all = all;
  }

  static Machines of(Network network) {
    List<Selection> sides = sidesOf(network);
    var prefixes = new TreeSet<Prefix>();
    for (Selection side : sides) {
      prefixes.addAll(side.included().prefixes());
      prefixes.addAll(side.excepted().prefixes());
    }
    network.endpoints().stream()
        .map(Endpoint::address)
        .filter(address -> !address.isSingle())
        .forEach(prefixes::add);
    Network bare = network.with(List.of(), side -> side.among(Set.of(), Set.of()));
    var kinds = new LinkedHashMap<Kind, Integer>();
    List<Machine> all = sorted(network, prefixes, kinds);
    return new Machines(bare, sidesOf(bare), prefixes, List.copyOf(kinds.keySet()), all);
  }

  /** The side of {@link Peers} comes last, so the others' places are the same without any peers. */
  private static List<Selection> sidesOf(Network network) {
    return network.clauses().reversed().stream()
        .flatMap(each -> Stream.of(each.from(), each.to()))
        .distinct()
        .toList();
  }

  /** Adds the kinds that are new. */
  private static List<Machine> sorted(
      Network network, NavigableSet<Prefix> prefixes, Map<Kind, Integer> kinds) {
    List<Selection> sides = sidesOf(network);
    int[] lengths =
        prefixes.stream().mapToInt(each -> -each.length()).distinct().sorted().toArray();
    // A step for each bit that the kinds may hold. The sides' members were paid for when read.
    new Effort(network.start()).spend((long) network.endpoints().size() * sides.size());
    Map<String, BitSet> including = sidesByMember(sides, Selection::included);
    Map<String, BitSet> excepting = sidesByMember(sides, Selection::excepted);
    var naming = new BitSet();
    for (int index = 0; index < sides.size(); index++) {
      naming.set(index, sides.get(index).form() == Selection.Form.ONE_ENDPOINT_OR_PREFIX);
    }
    var none = new BitSet();
    var seen = new HashSet<Prefix>();
    var machines = new ArrayList<Machine>();
    for (Endpoint each : network.endpoints()) {
      BitSet included = including.getOrDefault(each.name(), none);
      BitSet excepted = excepting.getOrDefault(each.name(), none);
      boolean isNamed = included.intersects(naming);
      Prefix address = each.address();
      Optional<Prefix> within = Optional.empty();
      for (int index = 0; index < lengths.length && within.isEmpty(); index++) {
        if (-lengths[index] <= address.length()) {
          within = Optional.of(address.withLength(-lengths[index])).filter(prefixes::contains);
        }
      }
      var kind = new Kind(included, excepted, address.version(), within, !address.isSingle());
      boolean isSecondPlace = !seen.add(address);
      machines.add(
          new Machine(
              isSecondPlace ? each.name() + Network.SECOND_PLACE : each.name(),
              each,
              kinds.computeIfAbsent(kind, _ -> kinds.size()),
              isNamed || isSecondPlace || !address.isSingle()));
    }
    return machines;
  }

  private static Map<String, BitSet> sidesByMember(
      List<Selection> sides, Function<Selection, Selection.Members> members) {
    var byMember = new HashMap<String, BitSet>();
    for (int index = 0; index < sides.size(); index++) {
      for (String name : members.apply(sides.get(index)).endpoints()) {
        byMember.computeIfAbsent(name, _ -> new BitSet()).set(index);
      }
    }
    return byMember;
  }

  /** The number of different lists, groups and names that rules have as their from or to. */
  public int sideCount() {
    return sides.size();
  }

  public List<Clause> clauses() {
    return network.clauses();
  }

  /** About the memory that it takes, apart from what it shares with the other. */
  @SuppressWarnings("ReferenceEquality")
  long bytesBeside(@Nullable Machines other) {
    long kindBytes = BYTES_PER_OBJECT + sides.size() / Byte.SIZE * 2L;
    if (other != null && other.network == network) {
      return (long) Integer.BYTES * (all.size() + kinds.size())
          + kindBytes * Math.abs(kinds.size() - other.kinds.size());
    }
    long bytes = kindBytes * kinds.size() + (long) BYTES_PER_OBJECT * network.clauses().size();
    for (Selection side : sides) {
      int named = side.included().prefixes().size() + side.excepted().prefixes().size();
      bytes += BYTES_PER_OBJECT * (2L + named) + (long) Character.BYTES * side.toString().length();
    }
    for (Machine each : all) {
      bytes += BYTES_PER_MACHINE + each.item().length();
    }
    return bytes;
  }

  /** In the order of the file. The caller must not change the list. */
  public List<Machine> all() {
    return all;
  }

  /** Those that rules name, and those of the endpoints that are more than one address. */
  public NavigableSet<Prefix> prefixes() {
    return prefixes;
  }

  /** Whether the replies to some rule about that version of IP are tracked. */
  public boolean tracks(IpVersion version) {
    return network.in(version).clauses().stream().anyMatch(Clause::tracked);
  }

  /** The network that has only those, which must be in the order of the file. */
  public Network among(List<Machine> some) {
    var included = new HashMap<Selection, Set<String>>();
    var excepted = new HashMap<Selection, Set<String>>();
    for (Machine each : some) {
      Kind kind = kinds.get(each.kind());
      add(each, kind.included(), included);
      add(each, kind.excepted(), excepted);
    }
    return network.with(
        some.stream().map(Machine::endpoint).toList(),
        side ->
            side.among(
                included.getOrDefault(side, Set.of()), excepted.getOrDefault(side, Set.of())));
  }

  private void add(Machine machine, BitSet to, Map<Selection, Set<String>> members) {
    for (int index = to.nextSetBit(0); index >= 0; index = to.nextSetBit(index + 1)) {
      members
          .computeIfAbsent(sides.get(index), _ -> new HashSet<>())
          .add(machine.endpoint().name());
    }
  }

  /**
   * With other endpoints under those names.
   *
   * @param read the same rules, with only the endpoints that have those names now
   * @param order the names of all items of endpoints, in the order of the file
   * @return empty if only reading the whole file can tell what it is, or whether it is valid
   */
  Optional<Machines> replacing(Set<String> items, Network read, List<String> order) {
    var numbers = new LinkedHashMap<Kind, Integer>();
    kinds.forEach(each -> numbers.put(each, numbers.size()));
    List<Machine> fresh = sorted(read, prefixes, numbers);
    if (fresh.size() > MOST_EDITED_ADDRESSES || fresh.stream().anyMatch(Machine::concernsAll)) {
      return Optional.empty();
    }
    Map<String, List<Machine>> byItem =
        fresh.stream().collect(Collectors.groupingBy(Machine::item));
    var result = new ArrayList<Machine>(all.size() + fresh.size());
    int next = 0;
    for (String item : order) {
      boolean isReplaced = items.contains(item);
      if (isReplaced) {
        result.addAll(byItem.getOrDefault(item, List.of()));
      }
      for (; next < all.size(); next++) {
        Machine old = all.get(next);
        if (!isReplaced && old.item().equals(item)) {
          if (clashes(old.endpoint(), fresh)) {
            return Optional.empty();
          }
          result.add(old);
        } else if (!items.contains(old.item())) {
          break;
        }
      }
    }
    if (all.size() + fresh.size() - result.size() > MOST_EDITED_ADDRESSES) {
      return Optional.empty();
    }
    return Optional.of(
        new Machines(network, sides, prefixes, List.copyOf(numbers.keySet()), result));
  }

  private static boolean clashes(Endpoint old, List<Machine> fresh) {
    for (Machine each : fresh) {
      if (!EndpointReader.areDistinct(old, each.endpoint())) {
        return true;
      }
    }
    return false;
  }
}
