package dev.hitless.network.source;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Rules decide in their order, so a rule's place is part of what an edit has set. */
final class RuleOrder {
  /** For a rule that the other file doesn't have. */
  private static final int NOWHERE = -1;

  private RuleOrder() {}

  /** A rule of an edit that both files have, and that some other rule passes in the later one. */
  static Optional<Piece> firstDisplaced(NetworkText present, NetworkText file) {
    List<Piece> rules = present.part(Section.RULES).items().toList();
    if (rules.stream().noneMatch(Piece::isEdited)) {
      return Optional.empty();
    }
    List<String> before = identitiesIn(present);
    List<String> after = identitiesIn(file);
    List<Integer> placesAfter = placesOf(before, after);
    List<Integer> placesBefore = placesOf(after, before);
    int firstGone = placesAfter.indexOf(NOWHERE);
    int lastGone = placesAfter.lastIndexOf(NOWHERE);
    int firstNew = placesBefore.indexOf(NOWHERE);
    int lastNew = placesBefore.lastIndexOf(NOWHERE);
    int lowestAbove = NOWHERE;
    int keptAbove = 0;
    int[] rank = ranksAmongKept(placesBefore);
    for (int was = 0; was < rules.size(); was++) {
      int is = placesAfter.get(was);
      if (is == NOWHERE) {
        continue;
      }
      // A rule without a name that is rewritten goes in one place, and is new in another.
      boolean mayBePassed =
          firstGone != NOWHERE
              && firstNew != NOWHERE
              && ((was < lastGone && firstNew < is && (was < firstGone || lastNew < is))
                  || (firstGone < was && is < lastNew && (lastGone < was || is < firstNew)));
      if (rules.get(was).isEdited() && (lowestAbove > is || rank[is] != keptAbove || mayBePassed)) {
        return Optional.of(rules.get(was));
      }
      lowestAbove = Math.max(lowestAbove, is);
      keptAbove++;
    }
    return Optional.empty();
  }

  /** By place, how many rules above it are in both files. */
  private static int[] ranksAmongKept(List<Integer> placesInOther) {
    int[] ranks = new int[placesInOther.size()];
    for (int at = 1; at < ranks.length; at++) {
      ranks[at] = ranks[at - 1] + (placesInOther.get(at - 1) == NOWHERE ? 0 : 1);
    }
    return ranks;
  }

  /** A rule is known by its name, or else by what it says and by how many said so before it. */
  private static List<String> identitiesIn(NetworkText file) {
    var counts = new HashMap<String, Integer>();
    var identities = new ArrayList<String>();
    for (Piece each : file.part(Section.RULES).items().toList()) {
      String identity = each.name().isEmpty() ? FlowStyle.sorted(each.value()) : each.name();
      identities.add(counts.merge(identity, 1, Integer::sum) + " " + identity);
    }
    return identities;
  }

  private static List<Integer> placesOf(List<String> rules, List<String> among) {
    Map<String, Integer> places = new HashMap<>();
    among.forEach(each -> places.put(each, places.size()));
    return rules.stream().map(each -> places.getOrDefault(each, NOWHERE)).toList();
  }
}
