package dev.hitless.network.source;

import dev.hitless.network.source.Machines.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A valid network file, read so that an edit of a few machines needn't read it again. */
public record EditableFile(NetworkText text, Machines machines) {
  /** An edit of more is no quicker than reading the file. */
  private static final int MOST_MACHINES = 32;

  /**
   * Reads one that has been applied.
   *
   * @throws NetworkException if this release can't read it
   */
  public static EditableFile read(String name, String text) {
    return NetworkText.parse(name, text, (parsed, root) -> of(parsed, NetworkReader.read(root)));
  }

  public static EditableFile of(NetworkText text, Network network) {
    return new EditableFile(text, Machines.of(network));
  }

  /**
   * The file with that text, which the edit has made of this one's.
   *
   * @return empty if only reading all of it can tell what it is, or whether it is valid
   */
  public Optional<EditableFile> after(FileEdit edit, NetworkText edited) {
    if (edit.endpoints().size() > MOST_MACHINES || !edited.differsOnlyInEndpointsFrom(text)) {
      return Optional.empty();
    }
    Set<String> items = withBothPlaces(edit.endpoints());
    var groups = new HashSet<String>();
    var order = new ArrayList<String>();
    List<Piece> endpoints = edited.part(Section.ENDPOINTS).pieces();
    for (Piece each : endpoints) {
      if (each.isItem()) {
        order.add(each.name());
        if (items.contains(each.name())) {
          groups.addAll(each.groups());
        }
      }
    }
    // What a name stands for can change if a rule uses it, or if it is a group's too.
    for (Piece each : endpoints) {
      if (groups.contains(each.name()) || containsAny(items, each.groups())) {
        return Optional.empty();
      }
    }
    if (edited.mentions().anyMatch(items::contains) || concernsAll(items)) {
      return Optional.empty();
    }
    try {
      return machines
          .replacing(items, readNew(edited.withOnly(items), edit), order)
          .map(result -> new EditableFile(edited, result));
    } catch (NetworkException _) {
      // Only the whole file has the right line for the message.
      return Optional.empty();
    }
  }

  /**
   * Reads the whole text that an edit has made.
   *
   * @throws NetworkException at the first mistake
   */
  public static Network readEdited(String name, NetworkText edited, FileEdit edit) {
    return readNew(YamlValue.parse(name, edited.text()), edit);
  }

  private static Network readNew(YamlValue root, FileEdit edit) {
    Network network = NetworkReader.read(root);
    Typos.requireNoneIn(edit, root, network.endpoints());
    return network;
  }

  private static boolean containsAny(Set<String> names, List<String> some) {
    for (String each : some) {
      if (names.contains(each)) {
        return true;
      }
    }
    return false;
  }

  private boolean concernsAll(Set<String> items) {
    for (Machine each : machines.all()) {
      if (each.concernsAll() && items.contains(each.item())) {
        return true;
      }
    }
    return false;
  }

  /** With the names that the other places of the same machines would have. */
  private static Set<String> withBothPlaces(List<String> names) {
    var all = new HashSet<String>();
    for (String name : names) {
      String first = Network.firstPlaceOf(name);
      Stream.iterate(first, each -> each + Network.SECOND_PLACE)
          .takeWhile(each -> each.length() <= name.length() + 2 * Network.SECOND_PLACE.length())
          .forEach(all::add);
    }
    return all;
  }
}
