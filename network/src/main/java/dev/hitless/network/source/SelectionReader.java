package dev.hitless.network.source;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Selection.Form;
import dev.hitless.network.source.Selection.Members;
import dev.hitless.policy.Prefix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a network's groups, and the {@code from} and {@code to} of its rules. */
final class SelectionReader {
  static final String ANY = "any";

  private static final int MAX_WARNINGS = 10;
  private static final int STEPS_PER_KEPT_CHARACTER = 20;

  /** Each is searched for the names of those after it, whenever a side's endpoints are listed. */
  private static final int MOST_SHARED_SETS = 8;

  private static final int STEPS_PER_SHARED_NAME = 15;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]*");
  private static final Pattern LIKE_AN_ADDRESS = Pattern.compile("[0-9]+\\.[0-9.]*|[^/:]*+[/:].*");

  private final NavigableSet<String> endpoints = new TreeSet<>();
  private final Map<String, Members> groups = new TreeMap<>();
  private final Map<String, String> machinesBySecondPlace = new HashMap<>();
  private final Map<String, Selection> byText = new HashMap<>();
  private final Map<Prefix, SourceLocation> prefixes = new LinkedHashMap<>();
  private final List<String> warnings = new ArrayList<>();
  private final Set<String> absent = new HashSet<>();
  private final Consumer<YamlValue> needsLevel6;

  /**
   * @param needsLevel6 hears of each value that is more than names and patterns of endpoints
   */
  SelectionReader(YamlValue file, List<Endpoint> all, Consumer<YamlValue> needsLevel6) {
    this.needsLevel6 = needsLevel6;
    file.find(NetworkText.ABSENT)
        .ifPresent(names -> names.items().forEach(name -> absent.add(name.text())));
    Network.secondPlacesIn(all)
        .forEach(
            each -> machinesBySecondPlace.put(each.name() + Network.SECOND_PLACE, each.name()));
    Map<String, YamlValue> written = file.require("endpoints", "{}").entries();
    endpoints.addAll(written.keySet());
    var firstNamedAt = new LinkedHashMap<String, YamlValue>();
    for (YamlValue endpoint : written.values()) {
      for (YamlValue name : endpoint.find("groups").map(YamlValue::items).orElse(List.of())) {
        group(name.text(), name, firstNamedAt).endpoints().add(endpoint.name());
      }
    }
    file.find("groups").ifPresent(declared -> declare(declared, firstNamedAt));
    for (YamlValue endpoint : written.values()) {
      for (YamlValue name : endpoint.find("groups").map(YamlValue::items).orElse(List.of())) {
        requireItsMachine(endpoint.name(), name, requireNonNull(groups.get(name.text())));
      }
    }
    firstNamedAt.forEach(
        (name, at) -> {
          if (endpoints.contains(name)
              && !group(name, at, firstNamedAt).endpoints().contains(name)) {
            throw at.line()
                .error("%s is both a group and an endpoint outside it. Rename one", name);
          }
        });
  }

  private void declare(YamlValue declared, Map<String, YamlValue> firstNamedAt) {
    if (!declared.isMapping()) {
      declared.items().forEach(name -> group(name.text(), name, firstNamedAt));
      return;
    }
    for (YamlValue each : declared.entries().values()) {
      Members group = group(each.name(), each, firstNamedAt);
      boolean isEmptyMapping = each.isMapping() && each.entries().isEmpty();
      List<YamlValue> members = isEmptyMapping ? List.of() : each.items();
      for (YamlValue member : members) {
        if (!addUnlessUnknown(member, group)) {
          throw member
              .line()
              .error(
                  "there is no endpoint %s. %s",
                  member.text(),
                  Spelling.didYouMean(member.text(), endpoints)
                      .orElse("A group holds endpoints, patterns and prefixes, but no groups"));
        }
      }
      members.forEach(member -> requireItsMachine(member.text(), member, group));
    }
  }

  /** A second place has its machine's rights, so it would select nothing by itself. */
  private void requireItsMachine(String name, YamlValue at, Members among) {
    if (machinesBySecondPlace.get(name) instanceof String machine
        && !among.endpoints().contains(machine)) {
      throw at.line()
          .error("%s is the second place of %s, and has the same rights. Name %<s", name, machine);
    }
  }

  private Members group(String name, YamlValue at, Map<String, YamlValue> firstNamedAt) {
    if (!isName(name) || LIKE_AN_ADDRESS.matcher(name).matches()) {
      throw at.line().error("a group can't be called \"%s\". Use a name like web", name);
    }
    at.effort().spend(Effort.PER_ITEM);
    firstNamedAt.putIfAbsent(name, at);
    return groups.computeIfAbsent(name, _ -> Members.none());
  }

  static boolean isName(String text) {
    return !text.equals(ANY) && NAME.matcher(text).matches();
  }

  Selection read(YamlValue side) {
    if (!side.isMapping()) {
      return select(side.atLeastOneItem(), List.of());
    }
    needsLevel6.accept(side.withKeys("in", "except"));
    return select(
        side.require("in", "10.0.0.0/8").atLeastOneItem(),
        side.find("except").map(YamlValue::items).orElse(List.of()));
  }

  private Selection select(List<YamlValue> included, List<YamlValue> excepted) {
    Effort effort = included.getFirst().effort();
    long steps =
        STEPS_PER_KEPT_CHARACTER
            * Stream.concat(included.stream(), excepted.stream())
                .mapToLong(each -> each.text().length())
                .sum();
    effort.foresee(steps);
    String text = textOf(included) + (excepted.isEmpty() ? "" : " except " + textOf(excepted));
    if (!byText.containsKey(text)) {
      effort.spend(steps);
    }
    return byText.computeIfAbsent(
        text,
        _ ->
            new Selection(
                text,
                included.size() == 1 && excepted.isEmpty()
                    ? formOf(included.getFirst().text())
                    : Form.SET,
                members(included),
                members(excepted)));
  }

  private Form formOf(String item) {
    if (item.equals(ANY)) {
      return Form.ANY;
    }
    return groups.containsKey(item) || item.endsWith("*") ? Form.SET : Form.ONE_ENDPOINT_OR_PREFIX;
  }

  /** The count keeps a quoted "a, b" from passing for that list. */
  private static String textOf(List<YamlValue> items) {
    return items.size() + " of " + items.stream().map(YamlValue::text).sorted().toList();
  }

  /** Many rules may name one large group, so its endpoints are shared with it and not copied. */
  private Members members(List<YamlValue> items) {
    Members own = Members.none();
    Set<String> names = own.endpoints();
    int sharedSets = 0;
    for (YamlValue item : items) {
      Members set = groups.get(item.text());
      if (set != null) {
        needsLevel6.accept(item);
      } else if (isPattern(item)) {
        set = new Members(matching(item), Set.of());
      }
      if (set != null) {
        item.effort().spend((long) Effort.PER_ITEM * (1 + set.prefixes().size()));
        own.prefixes().addAll(set.prefixes());
        if (++sharedSets <= MOST_SHARED_SETS) {
          item.effort().spend((long) STEPS_PER_SHARED_NAME * sharedSets * set.endpoints().size());
          names = items.size() == 1 ? set.endpoints() : Sets.union(names, set.endpoints());
        } else {
          item.effort().spend((long) Effort.PER_ITEM * set.endpoints().size());
          own.endpoints().addAll(set.endpoints());
        }
      } else if (!addUnlessUnknown(item, own)) {
        List<String> known = Stream.concat(groups.keySet().stream(), endpoints.stream()).toList();
        throw item.line()
            .error(
                "there is no endpoint %s, and no such group. %s",
                item.text(),
                Spelling.didYouMean(item.text(), known)
                    .orElse("Add it under endpoints, or under groups if it may be empty"));
      }
    }
    var all = new Members(names, own.prefixes());
    items.forEach(item -> requireItsMachine(item.text(), item, all));
    return all;
  }

  /** Adds an endpoint, a prefix or what a pattern matches, which may be nothing. */
  private boolean addUnlessUnknown(YamlValue item, Members to) {
    String text = item.text();
    if (endpoints.contains(text)) {
      to.endpoints().add(text);
    } else if (isPattern(item)) {
      Set<String> matching = matching(item);
      item.effort().spend((long) Effort.PER_ITEM * matching.size());
      to.endpoints().addAll(matching);
    } else if (LIKE_AN_ADDRESS.matcher(text).matches()) {
      needsLevel6.accept(item);
      to.prefixes().add(item.as(Prefix::parse));
      prefixes.putIfAbsent(item.as(Prefix::parse), item.line());
    } else if (!absent.contains(text)) {
      return false;
    }
    item.effort().spend(Effort.PER_ITEM);
    return true;
  }

  private static boolean isPattern(YamlValue item) {
    return item.text().equals(ANY) || item.text().endsWith("*");
  }

  private Set<String> matching(YamlValue pattern) {
    String text = pattern.text();
    String start = text.equals(ANY) ? "" : text.substring(0, text.length() - 1);
    Set<String> matching = endpoints.subSet(start, start + Character.MAX_VALUE);
    if (matching.isEmpty() && warnings.size() < MAX_WARNINGS) {
      warnings.add("%s: %s matches no endpoint".formatted(pattern.line(), text));
    }
    return matching;
  }

  private static boolean overlapsAny(Prefix prefix, NavigableSet<Prefix> others) {
    return !others.subSet(prefix, true, prefix.last(), true).isEmpty()
        || IntStream.range(0, prefix.length())
            .mapToObj(prefix::withLength)
            .anyMatch(others::contains);
  }

  /** One for each pattern or prefix that no packet can come from or go to. */
  List<String> warnings(List<Endpoint> all) {
    var held = new TreeSet<Prefix>();
    all.forEach(endpoint -> held.add(endpoint.address()));
    Stream<String> ofPrefixes =
        prefixes.entrySet().stream()
            .filter(each -> !overlapsAny(each.getKey(), held))
            .limit(MAX_WARNINGS)
            .map(
                each ->
                    "%s: no endpoint has an address of %s, so it matches nothing. Add the gateway that it lies behind"
                        .formatted(each.getValue(), each.getKey()));
    return Stream.concat(warnings.stream(), ofPrefixes).toList();
  }
}
