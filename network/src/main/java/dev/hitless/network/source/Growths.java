package dev.hitless.network.source;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells the {@link Growth} of an edit or a file, from its items and those of the present file. */
public final class Growths {
  private Growths() {}

  /** To set an item as it is already takes nothing away, and so counts as a move. */
  public static Growth ofEdit(FileEdit edit, NetworkText present) {
    Growth growth = Growth.NONE;
    var had = new HashMap<Section, Map<String, Piece>>();
    for (FileEdit.Item item : edit.items()) {
      if (item.value().isPresent()) {
        Map<String, Piece> items = had.computeIfAbsent(item.section(), present::itemsOf);
        YamlValue value = YamlValue.parse(FileEdit.NAME, item.value().get());
        Growth own = ofItem(item.section(), item.name(), value, items);
        boolean isIdle =
            own == Growth.NONE
                && items.get(item.name()) instanceof Piece old
                && isWithin(old.value(), value);
        growth = growth.and(isIdle ? Growth.MOVES : own);
      }
    }
    return growth;
  }

  /** For a file that takes the place of the present one. */
  public static Growth ofFile(String text, String present) {
    NetworkText file = NetworkText.parse("the file", text);
    NetworkText last = NetworkText.parse("the last file", present);
    Growth growth = pathsOf(file).equals(pathsOf(last)) ? Growth.NONE : Growth.ANY;
    for (Section section : Section.values()) {
      Map<String, Piece> had = last.itemsOf(section);
      Set<String> unchanged =
          last.part(section).items().map(Growths::meaningOf).collect(Collectors.toSet());
      for (Piece each : file.part(section).items().toList()) {
        if (growth != Growth.ANY && !unchanged.contains(meaningOf(each))) {
          growth = growth.and(ofItem(section, each.name(), each.value(), had));
        }
      }
    }
    return growth;
  }

  private static Optional<String> pathsOf(NetworkText file) {
    return file.part("paths").map(part -> meaningOf(part.heading()));
  }

  private static String meaningOf(Piece item) {
    return item.name() + ": " + FlowStyle.sorted(item.value());
  }

  private static Growth ofItem(
      Section section, String name, YamlValue value, Map<String, Piece> had) {
    if (had.get(name) instanceof Piece old && isWithin(value, old.value())) {
      return Growth.NONE;
    } else if (section == Section.RULES && value.find("deny").isPresent()) {
      return Growth.DENIALS;
    }
    boolean isKnown = had.containsKey(name) || had.containsKey(Network.firstPlaceOf(name));
    // The ledger would take a peering that is charged to no token for an administrator's.
    boolean isMachine = section == Section.ENDPOINTS && value.find("peer").isEmpty();
    return isMachine && isKnown ? Growth.MOVES : Growth.ANY;
  }

  /** Whether it is the other value, with fewer items in its lists or without its groups. */
  private static boolean isWithin(YamlValue value, YamlValue other) {
    if (!value.isMapping() || !other.isMapping()) {
      return wordsOf(other).containsAll(wordsOf(value));
    }
    Map<String, YamlValue> own = value.entries();
    Map<String, YamlValue> others = other.entries();
    return others.keySet().containsAll(own.keySet())
        && others.values().stream()
            .allMatch(
                each ->
                    own.get(each.name()) instanceof YamlValue part
                        ? isWithin(part, each)
                        : each.name().equals("groups"));
  }

  private static Set<String> wordsOf(YamlValue list) {
    return list.items().stream().map(FlowStyle::sorted).collect(Collectors.toSet());
  }
}
