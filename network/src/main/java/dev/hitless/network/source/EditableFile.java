package dev.hitless.network.source;

import dev.hitless.network.source.Machines.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A valid network file, read so that an edit of a few machines needn't read it again.
 *
 * @param steps at least the {@link Effort} that reading all of it takes
 */
public record EditableFile(NetworkText text, Machines machines, long steps) {
  /** An edit of more is no quicker than reading the file. */
  private static final int MOST_MACHINES = 32;

  private static final int BYTES_PER_PIECE = 150;
  private static final int BYTES_PER_WORD = 56;

  /** A list can have a word for every second character. */
  private static final int MOST_BYTES_PER_CHARACTER = BYTES_PER_WORD / 2 + 2 * Character.BYTES;

  /** A file, and the network that all of it was read as. */
  public record Read(EditableFile file, Network network) {}

  /**
   * Reads one that has been applied.
   *
   * @throws NetworkException if this release can't read it
   */
  public static EditableFile read(String name, String text) {
    return Effort.onStoredFiles(
        () ->
            NetworkText.parse(
                name, text, (parsed, root) -> of(parsed, NetworkReader.read(root), root)));
  }

  private static EditableFile of(NetworkText text, Network network, YamlValue root) {
    return new EditableFile(text, Machines.of(network), root.effort().spent());
  }

  /**
   * The file with that text, which the edit has made of this one's.
   *
   * @return empty if only reading all of it can tell what it is, or whether it is valid
   */
  public Optional<EditableFile> after(FileEdit edit, NetworkText edited) {
    if (edit.endpoints().size() > MOST_MACHINES
        || edit.endpoints().stream().anyMatch(name -> name.length() > FileEdit.LONGEST_NAME)
        || !edited.differsOnlyInEndpointsFrom(text)) {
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
      YamlValue excerpt = edited.withOnly(items);
      Network read = readNew(excerpt, edit);
      // Only the comparison with the others on its port costs a machine more in the whole file.
      long added = excerpt.effort().spent() + 2L * read.endpoints().size() * machines.all().size();
      return machines
          .replacing(items, read, order)
          .map(result -> new EditableFile(edited, result, stepsOf(edited, steps + added)));
    } catch (NetworkException _) {
      // Only the whole file has the right line for the message.
      return Optional.empty();
    }
  }

  /** The estimate counts the rules again with each edit, so at the limit the file is measured. */
  private static long stepsOf(NetworkText text, long estimate) {
    if (Effort.allows(estimate, 0)) {
      return estimate;
    }
    YamlValue root = YamlValue.parse(FileEdit.NAME, text.text());
    NetworkReader.read(root);
    return root.effort().spent();
  }

  /** About the memory that it takes. */
  public long bytes() {
    long bytes = (long) Character.BYTES * text.length() + machines.bytesBeside(null);
    for (Section section : Section.values()) {
      for (Piece each : text.part(section).pieces()) {
        int words = each.groups().size() + each.mentions().size();
        bytes += BYTES_PER_PIECE + (long) BYTES_PER_WORD * words;
      }
    }
    return bytes;
  }

  /** At most the memory that it doesn't share with that file. */
  public long bytesBeside(EditableFile other) {
    long bytes = machines.bytesBeside(other.machines);
    for (Section section : Section.values()) {
      bytes += (long) Integer.BYTES * text.part(section).pieces().size();
    }
    for (Splice each : text.splicesFrom(other.text)) {
      bytes += (long) MOST_BYTES_PER_CHARACTER * each.inserted().length();
    }
    return bytes;
  }

  /**
   * Reads the whole text that an edit has made.
   *
   * @throws NetworkException at the first mistake
   */
  public static Read readEdited(String name, NetworkText edited, FileEdit edit) {
    YamlValue root = YamlValue.parse(name, edited.text());
    Network network = readNew(root, edit);
    return new Read(of(edited, network, root), network);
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
