package dev.hitless.network.source;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Replaces some characters of a text. Each of a list applies to the result of the one before. */
public record Splice(int at, int removed, String inserted) {

  /** The pieces that both have must be the same objects, in the same order. */
  @SuppressWarnings("ReferenceEquality")
  static List<Splice> between(List<Piece> before, List<Piece> after) {
    int from = 0;
    int at = 0;
    for (; from < Math.min(before.size(), after.size()) && before.get(from) == after.get(from); ) {
      at += before.get(from++).text().length();
    }
    int mine = before.size();
    int theirs = after.size();
    while (Math.min(mine, theirs) > from && before.get(mine - 1) == after.get(theirs - 1)) {
      mine--;
      theirs--;
    }
    Set<Piece> staying = Collections.newSetFromMap(new IdentityHashMap<>());
    staying.addAll(after.subList(from, theirs));
    var splices = new ArrayList<Splice>();
    for (int old = from, fresh = from; old < mine || fresh < theirs; ) {
      int removed = 0;
      var inserted = new StringBuilder();
      while (old < mine && !staying.contains(before.get(old))) {
        removed += before.get(old++).text().length();
      }
      while (fresh < theirs && (old == mine || after.get(fresh) != before.get(old))) {
        inserted.append(after.get(fresh++).text());
      }
      if (removed > 0 || !inserted.isEmpty()) {
        splices.add(new Splice(at, removed, inserted.toString()));
      }
      at += inserted.length();
      if (old < mine) {
        at += before.get(old++).text().length();
        fresh++;
      }
    }
    return splices;
  }
}
