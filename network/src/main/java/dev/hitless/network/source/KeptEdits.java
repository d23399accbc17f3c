package dev.hitless.network.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A network file that takes the place of one which edits have changed, with what it keeps of those.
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
    return keeping(text, file, missing);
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
    staying.stream()
        .filter(
            each -> !(brought.get(each.name()) instanceof Piece then && then.saysTheSameAs(each)))
        .forEach(each -> since.add(setting(Section.ENDPOINTS, each)));
    return keeping(text, file, since);
  }

  /** Whether it has the comments that edits leave, and so was made from an edited file. */
  public static boolean areShownIn(String text) {
    return NetworkText.mayHaveEdits(text);
  }

  private static boolean haveNoEdits(String text, String present) {
    return present.isEmpty()
        || !(NetworkText.mayHaveEdits(present) || NetworkText.mayHaveEdits(text));
  }

  private static KeptEdits none(String text) {
    return new KeptEdits(text, List.of(), Optional.empty());
  }

  /** Whether the file as it was would have undone an edit. */
  public boolean concernsEdits() {
    return !kept.isEmpty() || undone.isPresent();
  }

  private static FileEdit.Item setting(Section section, Piece item) {
    return FileEdit.Item.setting(section, item.name(), FlowStyle.of(item.value()));
  }

  private static KeptEdits keeping(String text, NetworkText file, List<FileEdit.Item> items) {
    return items.isEmpty()
        ? none(text)
        : new KeptEdits(
            file.after(new FileEdit(items)).text(),
            items.stream().map(each -> nameOf(each.section(), each.name())).toList(),
            Optional.empty());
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
