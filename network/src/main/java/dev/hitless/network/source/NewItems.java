package dev.hitless.network.source;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** Puts the items of an edit in their places, in a time that grows only with their number. */
final class NewItems {
  private NewItems() {}

  /**
   * The section's pieces with the new ones. One that goes before another new one, which itself goes
   * before some rule, must come later in the edit.
   *
   * @throws NetworkException if an item is to go before a rule that there is not
   */
  static List<Piece> among(List<Piece> old, Map<FileEdit.Item, Piece> fresh) {
    var first = new ArrayList<Piece>();
    var last = new ArrayList<Piece>();
    fresh.forEach(
        (item, piece) -> {
          if (item.before().isEmpty()) {
            (item.isFirst() ? first : last).add(piece);
          }
        });
    int end = old.size();
    while (end > 0 && !old.get(end - 1).isItem()) {
      end--;
    }
    var pieces = new ArrayList<Piece>(old.size() + fresh.size());
    List.of(first, old.subList(0, end), last, old.subList(end, old.size())).forEach(pieces::addAll);
    return first.size() + last.size() == fresh.size() ? pieces : withThoseBefore(pieces, fresh);
  }

  private static List<Piece> withThoseBefore(List<Piece> pieces, Map<FileEdit.Item, Piece> fresh) {
    var known = new HashSet<String>();
    pieces.forEach(each -> known.add(each.name()));
    var above = new HashMap<String, List<Piece>>();
    fresh.forEach(
        (item, piece) -> {
          if (item.before().isEmpty()) {
            return;
          } else if (!known.contains(item.before())) {
            throw new NetworkException(
                "there is no rule %s for %s to go before. Name another, or give \"first\": true"
                    .formatted(item.before(), item.name()));
          }
          above.computeIfAbsent(item.before(), _ -> new ArrayList<>()).add(piece);
          known.add(piece.name());
        });
    var all = new ArrayList<Piece>();
    var waiting = new ArrayDeque<>(pieces);
    while (!waiting.isEmpty()) {
      if (above.remove(waiting.getFirst().name()) instanceof List<Piece> earlier) {
        earlier.reversed().forEach(waiting::addFirst);
      } else {
        all.add(waiting.removeFirst());
      }
    }
    return all;
  }
}
