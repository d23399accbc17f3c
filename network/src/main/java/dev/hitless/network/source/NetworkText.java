package dev.hitless.network.source;

import dev.hitless.network.source.Piece.Author;
import dev.hitless.policy.Prefix;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The text of a network file, in a form that can be edited item by item. Comments in it say what
 * edits have written and removed, so that no later file undoes that unawares.
 */
public final class NetworkText {
  static final String ABSENT = "absent";
  static final String REPLIES = "replies";

  private static final String REMOVAL = "# removed by an edit: ";

  /** So that they never fill a file whose machines keep changing their names. */
  private static final int MOST_REMOVALS_PASSED_ON = 10_000;

  private final List<Part> parts;

  /** A comment for each item that a file brought and an edit removed. They end the text. */
  private final List<Piece> removals;

  private NetworkText(List<Part> parts, List<Piece> removals) {
    this.parts = parts;
    this.removals = removals;
  }

  /**
   * Its own text then differs from the given one only if that can't be edited line by line, or has
   * other line ends.
   *
   * @throws NetworkException if it hasn't even the shape of a network
   */
  public static NetworkText parse(String file, String text) {
    return parse(file, text, (parsed, _) -> parsed);
  }

  static <T> T parse(String file, String text, BiFunction<NetworkText, YamlValue, T> then) {
    var lines = new StringBuilder();
    var removals = new ArrayList<Piece>();
    for (String line : text.replaceFirst("^\\x{feff}", "").lines().toList()) {
      if (line.startsWith(REMOVAL)) {
        removals.add(Piece.between(line + "\n"));
      } else {
        lines.append(line).append('\n');
      }
    }
    String rest = lines.toString();
    YamlValue root = YamlValue.parse(file, rest);
    return then.apply(new NetworkText(PartReader.read(root, rest), removals), root);
  }

  /** It is quick, and misses none. */
  public static boolean mayHaveEdits(String text) {
    return text.contains(" by an edit");
  }

  public String text() {
    var text = new StringBuilder(length());
    pieces().forEach(each -> text.append(each.text()));
    return text.toString();
  }

  public int length() {
    int length = 0;
    for (Piece each : pieces()) {
      length += each.text().length();
    }
    return length;
  }

  /** What makes this text of one that it was edited from. */
  public List<Splice> splicesFrom(NetworkText earlier) {
    return Splice.between(earlier.pieces(), pieces());
  }

  private List<Piece> pieces() {
    var pieces = new ArrayList<Piece>();
    for (Part each : parts) {
      pieces.add(each.heading());
      pieces.addAll(each.pieces());
    }
    pieces.addAll(removals);
    return pieces;
  }

  /** Given one that it was edited from. */
  @SuppressWarnings("ReferenceEquality")
  boolean differsOnlyInEndpointsFrom(NetworkText earlier) {
    return parts.size() == earlier.parts.size()
        && IntStream.range(0, parts.size())
            .allMatch(
                at ->
                    parts.get(at) == earlier.parts.get(at) || parts.get(at).is(Section.ENDPOINTS));
  }

  /** The words by which rules and groups select endpoints. */
  Stream<String> mentions() {
    return Stream.of(Section.GROUPS, Section.RULES)
        .flatMap(section -> part(section).items())
        .flatMap(each -> each.mentions().stream());
  }

  /** The file that has only those of its endpoints, and otherwise means the same. */
  YamlValue withOnly(Set<String> endpoints) {
    Part all = part(Section.ENDPOINTS);
    Part some =
        all.with(all.pieces().stream().filter(each -> endpoints.contains(each.name())).toList());
    NetworkText excerpt =
        new NetworkText(partsWith(some), List.of()).with(ABSENT, listOf(mentions().distinct()));
    if (part(REPLIES).isEmpty()) {
      excerpt = excerpt.with(REPLIES, String.valueOf(tracksByDefault()));
    }
    return YamlValue.parse(FileEdit.NAME, excerpt.text());
  }

  private static String listOf(Stream<String> names) {
    return names.map(FlowStyle::ofText).collect(Collectors.joining(", ", "[", "]"));
  }

  Optional<Part> part(String key) {
    return parts.stream().filter(each -> each.key().equals(key)).findFirst();
  }

  Part part(Section section) {
    return part(section.key()).orElseGet(() -> Part.empty(section));
  }

  /** Those of its items that have names, in order. */
  Map<String, Piece> itemsOf(Section section) {
    var items = new LinkedHashMap<String, Piece>();
    part(section).items().forEach(each -> items.put(each.name(), each));
    items.remove("");
    return items;
  }

  /** Tells whether an edit has removed an item that a file brought. */
  Set<String> removals() {
    return removals.stream().map(Piece::text).collect(Collectors.toSet());
  }

  static String removalOf(Section section, String name) {
    return REMOVAL + section.singular() + " " + FlowStyle.ofText(name) + "\n";
  }

  /**
   * The other lines mean afterwards what they meant before. Whether the result is a valid network
   * is for {@link NetworkReader} to say.
   *
   * @throws NetworkException if an item hasn't even the shape of its kind, or can't be placed
   */
  public NetworkText after(FileEdit edit) {
    List<FileEdit.Item> items = withSecondPlaces(edit.items());
    NetworkText result = this;
    var gone = new HashSet<String>();
    for (Section section : Section.values()) {
      List<FileEdit.Item> own = items.stream().filter(each -> each.section() == section).toList();
      result = own.isEmpty() ? result : result.edited(section, own, gone);
    }
    return result.notingAbsent(gone).keepingDefaultOf(this);
  }

  /** The endpoints that the edit sets or removes, with the second places that it ends. */
  public List<String> endpointsChangedBy(FileEdit edit) {
    return new FileEdit(withSecondPlaces(edit.items())).endpoints();
  }

  /** With the latest of the removals that the other text notes. */
  NetworkText withRemovalsOf(NetworkText other) {
    List<Piece> all = Stream.concat(other.removals.stream(), removals.stream()).distinct().toList();
    int most = Math.max(MOST_REMOVALS_PASSED_ON, removals.size());
    return new NetworkText(parts, all.subList(Math.max(0, all.size() - most), all.size()));
  }

  /** Lists as absent what the other text does, if it is in use and means nothing here. */
  NetworkText withAbsentOf(NetworkText other) {
    Set<String> names = other.absent();
    return absent().containsAll(names) ? this : notingAbsent(names);
  }

  /** A second place ends with its machine, or when the machine is given that place. */
  private List<FileEdit.Item> withSecondPlaces(List<FileEdit.Item> items) {
    Part endpoints = part(Section.ENDPOINTS);
    var secondPlaces = new HashMap<String, Piece>();
    for (Piece each : endpoints.pieces()) {
      if (each.name().endsWith(Network.SECOND_PLACE)) {
        secondPlaces.put(each.name(), each);
      }
    }
    List<FileEdit.Item> own =
        items.stream().filter(each -> each.section() == Section.ENDPOINTS).toList();
    own.forEach(each -> secondPlaces.remove(each.name()));
    Map<String, Piece> places = secondPlaces.isEmpty() ? Map.of() : itemsOf(Section.ENDPOINTS);
    var all = new ArrayList<>(items);
    for (FileEdit.Item item : own) {
      if (secondPlaces.get(item.name() + Network.SECOND_PLACE) instanceof Piece second
          && places.get(item.name()) instanceof Piece first
          && shareAnAddress(first, second)
          && item.value()
              .map(value -> YamlValue.parse(FileEdit.NAME, value))
              .map(value -> placeOf(value).equals(placeOf(second.value())))
              .orElse(true)) {
        all.add(FileEdit.Item.removing(Section.ENDPOINTS, second.name()));
      }
    }
    return all;
  }

  private static boolean shareAnAddress(Piece one, Piece other) {
    List<Prefix> addresses = EndpointReader.addresses(one.value());
    return !Collections.disjoint(addresses, EndpointReader.addresses(other.value()));
  }

  private static List<Optional<String>> placeOf(YamlValue endpoint) {
    return Stream.of("switch", "port", "interface")
        .map(key -> endpoint.find(key).map(FlowStyle::of))
        .toList();
  }

  /** Adds to {@code gone} the names that may have lost their meaning with an endpoint. */
  private NetworkText edited(Section section, List<FileEdit.Item> items, Set<String> gone) {
    Part part = part(section);
    var waiting = new LinkedHashMap<String, FileEdit.Item>();
    items.forEach(each -> waiting.put(each.name(), each));
    var removed = new LinkedHashMap<String, Piece>();
    removals.forEach(each -> removed.put(each.text(), each));
    var pieces = new ArrayList<Piece>(part.pieces().size() + items.size());
    var replaced = new HashMap<String, Piece>();
    for (Piece old : part.pieces()) {
      FileEdit.Item item = waiting.get(old.name());
      if (item == null) {
        pieces.add(old);
        continue;
      }
      replaced.put(old.name(), old);
      if (section == Section.ENDPOINTS) {
        gone.add(old.name());
        gone.addAll(old.groups());
      }
      if (item.value().isEmpty() && old.author() != Author.EDIT) {
        removed.computeIfAbsent(removalOf(section, old.name()), Piece::between);
      } else if (item.value().isPresent() && !item.isFirst() && item.before().isEmpty()) {
        waiting.remove(old.name());
        pieces.add(written(part, item, old.author() != Author.EDIT));
      }
    }
    var placed = new LinkedHashMap<FileEdit.Item, Piece>();
    for (FileEdit.Item item : waiting.values()) {
      if (item.value().isPresent()) {
        boolean cameInAFile =
            removed.remove(removalOf(section, item.name())) != null
                || (replaced.get(item.name()) instanceof Piece old && old.author() != Author.EDIT);
        placed.put(item, written(part, item, cameInAFile));
      }
    }
    return new NetworkText(
        partsWith(part.with(NewItems.among(pieces, placed))), List.copyOf(removed.values()));
  }

  private static Piece written(Part part, FileEdit.Item item, boolean cameInAFile) {
    Author author = cameInAFile ? Author.EDIT_OVER_FILE : Author.EDIT;
    String line =
        Piece.line(
            item.section(), part.indentation(), item.name(), item.value().orElseThrow(), author);
    return Piece.of(item.section(), Piece.between(line).value(), line);
  }

  private List<Part> partsWith(Part part) {
    var changed = new ArrayList<>(parts);
    changed.replaceAll(each -> each.key().equals(part.key()) ? part : each);
    if (part(part.key()).isEmpty()
        && (part.items().findAny().isPresent() || part.indentation().isEmpty())) {
      changed.add(parts.size() - (part(PartReader.END).isPresent() ? 1 : 0), part);
    }
    return changed;
  }

  /** Gives a key that is no section this value, and keeps the comments below it. */
  private NetworkText with(String key, String value) {
    List<Piece> below = part(key).map(Part::pieces).orElse(List.of());
    return new NetworkText(
        partsWith(new Part(key, Part.of(key, value).heading(), "", below)), removals);
  }

  /** The names that rules and groups may use although no endpoint has them now. */
  private Set<String> absent() {
    return part(ABSENT).stream()
        .flatMap(part -> part.heading().value().items().stream())
        .map(YamlValue::text)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Lists as absent those of the names that are in use and mean nothing, and no others. */
  private NetworkText notingAbsent(Set<String> names) {
    Set<String> before = absent();
    var absent = new TreeSet<String>();
    mentions().filter(name -> names.contains(name) || before.contains(name)).forEach(absent::add);
    part(Section.GROUPS).items().forEach(each -> absent.remove(each.name()));
    for (Piece each : part(Section.ENDPOINTS).pieces()) {
      if (absent.isEmpty()) {
        break;
      }
      absent.remove(each.name());
      each.groups().forEach(absent::remove);
    }
    return absent.equals(before) ? this : with(ABSENT, listOf(absent.stream()));
  }

  /** Whether replies pass depends on which keys a file has, and a machine must not change that. */
  private NetworkText keepingDefaultOf(NetworkText earlier) {
    return part(REPLIES).isEmpty()
            && earlier.part(Section.RULES).items().anyMatch(Piece::usesDefault)
            && tracksByDefault() != earlier.tracksByDefault()
        ? with(REPLIES, String.valueOf(earlier.tracksByDefault()))
        : this;
  }

  private boolean tracksByDefault() {
    return parts.stream().map(Part::key).anyMatch(ClauseReader.KEYS_THAT_TRACK::contains)
        || part(Section.ENDPOINTS).items().anyMatch(Piece::setsDefault);
  }
}
