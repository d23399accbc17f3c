package dev.hitless.policy;

import java.util.ArrayList;
import java.util.List;

/**
 * What successive contents of a slice have in common. It works from the edit between each and the
 * next, so its cost follows the changes and not the size of the slice.
 */
public final class Generations {
  private Generations() {}

  /** Counts once each entry that any of them has. */
  static LiveSlice.Size sizeOf(List<Slice> generations) {
    var deleted = new ArrayList<Slice>(generations.size());
    int rules = 0;
    int attachments = 0;
    Slice previous = Slice.EMPTY;
    for (Slice generation : generations) {
      Edit step = generation.editFrom(previous);
      Slice fresh = without(step.put(), deleted);
      deleted.add(step.delete());
      rules += fresh.ruleCount();
      attachments += fresh.attachmentFlowCount();
      previous = generation;
    }
    return new LiveSlice.Size(rules, attachments);
  }

  /** The entries that none of the others holds exactly. */
  public static Slice without(Slice entries, List<Slice> others) {
    Slice rest = entries;
    for (int at = 0; at < others.size() && !rest.isEmpty(); at++) {
      rest = rest.minus(others.get(at));
    }
    return rest;
  }

  /**
   * Beside a rule for IPv6, an attachment without addresses takes a second entry to let that in.
   */
  public static int ipv6Twins(List<Slice> generations) {
    return generations.stream().noneMatch(Slice::hasIpv6Rules)
        ? 0
        : (int)
            generations.stream()
                .flatMap(each -> each.attachments().stream())
                .filter(each -> each.addressing().isNone())
                .distinct()
                .count();
  }

  /** Those that any of them has, each once for every time that it appears anew. */
  public static List<Attachment> attachmentsOf(List<Slice> generations) {
    var attachments = new ArrayList<Attachment>();
    Slice previous = Slice.EMPTY;
    for (Slice generation : generations) {
      attachments.addAll(generation.attachmentsSince(previous));
      previous = generation;
    }
    return attachments;
  }

  /** Each of them, without the entries that all of them have. */
  public static List<Slice> varyingParts(List<Slice> generations) {
    var edits = new ArrayList<Edit>(generations.size());
    Slice first = generations.getFirst();
    Slice varying = Slice.EMPTY;
    for (int i = 1; i < generations.size(); i++) {
      edits.add(generations.get(i).editFrom(generations.get(i - 1)));
      Slice deleted = edits.getLast().delete();
      varying = varying.with(deleted.minus(deleted.minus(first)));
    }
    var parts = new ArrayList<>(List.of(varying));
    edits.forEach(edit -> parts.add(parts.getLast().edited(edit.delete(), edit.put())));
    return parts;
  }
}
