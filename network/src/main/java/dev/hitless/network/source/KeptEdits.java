package dev.hitless.network.source;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A network file that takes the place of one which edits have changed, with what it keeps of those.
 * The stored file says which items are edits', and this class passes that on from each file to the
 * next, so that it never depends on what an author does to comments.
 *
 * @param kept the items that it didn't have, such as "the endpoint vm-7"
 * @param undone what it would undo all the same, which it must not
 */
public record KeptEdits(String text, List<String> kept, Optional<String> undone) {

  /**
   * A file that may have been written without a look at the present one. It keeps the items of
   * edits that it leaves out, and may contradict none.
   *
   * @throws NetworkException if the file hasn't even the shape of a network
   */
  public static KeptEdits inFile(String name, String text, String present) {
    if (haveNoEdits(text, present)) {
      return none(text);
    }
    NetworkText file = NetworkText.parse(name, text);
    NetworkText now = NetworkText.parse("the last file", present);
    Set<String> removals = now.removals();
    var missing = new ArrayList<FileEdit.Item>();
    for (Section section : Section.values()) {
      Map<String, Piece> brought = file.itemsOf(section);
      Map<String, Piece> had = now.itemsOf(section);
      for (Piece each : brought.values()) {
        Piece old = had.get(each.name());
        if (old == null
            ? each.isEdited() || removals.contains(NetworkText.removalOf(section, each.name()))
            : (old.isEdited() || each.isEdited()) && !old.saysTheSameAs(each)) {
          return undoing(text, old == null ? "the removal of" : "a change of", section, each);
        }
      }
      for (Piece old : had.values()) {
        if (old.isEdited() && !brought.containsKey(old.name())) {
          if (section == Section.RULES) {
            // Rules decide in their order, and nothing says where in the new file this one belongs.
            return undoing(text, "the addition of", section, old);
          }
          missing.add(setting(section, old));
        }
      }
    }
    if (RuleOrder.firstDisplaced(now, file).orElse(null) instanceof Piece rule) {
      return undoing(text, "the placing of", Section.RULES, rule);
    }
    var items = new ArrayList<>(unmarkedIn(file, now, EnumSet.allOf(Section.class)));
    items.addAll(missing);
    NetworkText result = after(file, items).withAbsentOf(now).withRemovalsOf(now);
    return new KeptEdits(
        result.text().equals(file.text()) ? text : result.text(),
        namesOf(missing),
        Optional.empty());
  }

  /**
   * A file that was made from the present one, and is taken as it stands. The endpoints, subnets
   * and groups of edits that it still has stay theirs, whatever has become of its comments.
   */
  public static KeptEdits inCopy(String name, String text, String present) {
    if (!NetworkText.mayHaveEdits(present)) {
      return none(text);
    }
    NetworkText file = NetworkText.parse(name, text);
    List<FileEdit.Item> items =
        unmarkedIn(
            file,
            NetworkText.parse("the last file", present),
            EnumSet.complementOf(EnumSet.of(Section.RULES)));
    return none(items.isEmpty() ? text : after(file, items).text());
  }

  /** What writes those of its items again that are edits' and don't say so. */
  private static List<FileEdit.Item> unmarkedIn(
      NetworkText file, NetworkText now, Set<Section> sections) {
    var items = new ArrayList<FileEdit.Item>();
    for (Section section : sections) {
      Map<String, Piece> had = now.itemsOf(section);
      for (Piece each : file.itemsOf(section).values()) {
        if (!each.isEdited() && had.get(each.name()) instanceof Piece old && old.isEdited()) {
          items.add(setting(section, each));
        }
      }
    }
    return items;
  }

  /**
   * The file of an earlier version, or no text if it had none. Machines don't go back with it.
   *
   * @param edited the endpoints that edits have set or removed since. They stay as they are now
   */
  public static KeptEdits inRollback(String text, String present, Set<String> edited) {
    if (edited.isEmpty() || present.isEmpty()) {
      return none(text);
    }
    Map<String, Piece> had = NetworkText.parse("the last file", present).itemsOf(Section.ENDPOINTS);
    List<Piece> staying =
        had.values().stream().filter(each -> edited.contains(each.name())).toList();
    if (text.isEmpty()) {
      return staying.isEmpty()
          ? none(text)
          : undoing(text, "the addition of", Section.ENDPOINTS, staying.getFirst());
    }
    NetworkText file = NetworkText.parse("that version's file", text);
    Map<String, Piece> brought = file.itemsOf(Section.ENDPOINTS);
    var since = new ArrayList<FileEdit.Item>();
    brought.keySet().stream()
        .filter(name -> edited.contains(name) && !had.containsKey(name))
        .forEach(name -> since.add(FileEdit.Item.removing(Section.ENDPOINTS, name)));
    var unmarked = new ArrayList<FileEdit.Item>();
    for (Piece each : staying) {
      if (!(brought.get(each.name()) instanceof Piece then && then.saysTheSameAs(each))) {
        since.add(setting(Section.ENDPOINTS, each));
      } else if (each.isEdited() && !then.isEdited()) {
        unmarked.add(setting(Section.ENDPOINTS, each));
      }
    }
    List<FileEdit.Item> items = Stream.concat(since.stream(), unmarked.stream()).toList();
    return new KeptEdits(
        items.isEmpty() ? text : after(file, items).text(), namesOf(since), Optional.empty());
  }

  /**
   * Whether it shows that it was made from the present file, since both have an item or a removal
   * with an edit's comment. A file of rules may have been given such a rule, so if edits have
   * brought machines, it must show one of those.
   */
  public static boolean areShownIn(String name, String text, String present) {
    if (!NetworkText.mayHaveEdits(text) || !NetworkText.mayHaveEdits(present)) {
      return false;
    }
    NetworkText file = NetworkText.parse(name, text);
    NetworkText now = NetworkText.parse("the last file", present);
    Predicate<Section> sharesOne =
        section -> !Collections.disjoint(editedIn(file, section), editedIn(now, section));
    if (!editedIn(now, Section.ENDPOINTS).isEmpty()) {
      return sharesOne.test(Section.ENDPOINTS);
    }
    return Stream.of(Section.values()).anyMatch(sharesOne)
        || !Collections.disjoint(file.removals(), now.removals());
  }

  private static Set<String> editedIn(NetworkText file, Section section) {
    return file.part(section).items().filter(Piece::isEdited).map(Piece::name).collect(toSet());
  }

  private static boolean haveNoEdits(String text, String present) {
    return present.isEmpty()
        || !(NetworkText.mayHaveEdits(present) || NetworkText.mayHaveEdits(text));
  }

  /** A file that is stored as it is. */
  public static KeptEdits none(String text) {
    return new KeptEdits(text, List.of(), Optional.empty());
  }

  /**
   * Reads it with what it keeps, which its rules may name.
   *
   * @param written the file as its author has it, at whose lines a mistake is shown if it can be
   * @param reader takes a file's name and its text
   */
  public Network read(String name, String written, BiFunction<String, String, Network> reader) {
    if (text.equals(written)) {
      return reader.apply(name, text);
    }
    try {
      return reader.apply(name + " with the items of edits", text);
    } catch (NetworkException withEdits) {
      try {
        var _ = reader.apply(name, written);
      } catch (NetworkException alone) {
        if (complaintOf(alone).equals(complaintOf(withEdits))) {
          throw alone;
        }
      }
      throw withEdits;
    }
  }

  /** Without the lines that it names, and without its advice. */
  private static String complaintOf(NetworkException mistake) {
    return String.valueOf(mistake.getMessage()).replaceAll("(?s)^.*?:\\d+: |line \\d+|\\. .*", "");
  }

  /** One of those endpoints that the file doesn't have. */
  public static Optional<String> firstRemoved(String present, Set<String> edited) {
    if (edited.isEmpty() || present.isEmpty()) {
      return Optional.empty();
    }
    Set<String> had =
        NetworkText.parse("the last file", present).itemsOf(Section.ENDPOINTS).keySet();
    return edited.stream()
        .filter(name -> !had.contains(name))
        .sorted()
        .findFirst()
        .map(name -> nameOf(Section.ENDPOINTS, name));
  }

  private static FileEdit.Item setting(Section section, Piece item) {
    return FileEdit.Item.setting(section, item.name(), FlowStyle.of(item.value()));
  }

  private static NetworkText after(NetworkText file, List<FileEdit.Item> items) {
    return items.isEmpty() ? file : file.after(new FileEdit(items));
  }

  private static List<String> namesOf(List<FileEdit.Item> items) {
    return items.stream().map(each -> nameOf(each.section(), each.name())).toList();
  }

  private static KeptEdits undoing(String text, String what, Section section, Piece item) {
    return new KeptEdits(text, List.of(), Optional.of(what + " " + nameOf(section, item.name())));
  }

  private static String nameOf(Section section, String name) {
    return "the " + section.singular() + " " + name;
  }

  /** Says what is kept, if anything is. */
  public Optional<String> warning(String tenant) {
    return kept.stream()
        .findFirst()
        .map(
            first ->
                "%s keeps what edits have done to %s%s. To undo that too, add --overwrite"
                    .formatted(
                        tenant,
                        first,
                        kept.size() == 1 ? "" : " and %,d more".formatted(kept.size() - 1)));
  }
}
