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
    var counted = new ArrayList<Slice>(generations.size());
    int rules = 0;
    int attachments = 0;
    Slice previous = Slice.EMPTY;
    for (Slice generation : generations) {
      Slice fresh = generation.editFrom(previous).put();
      for (Slice earlier : counted) {
        fresh = fresh.minus(earlier);
      }
      counted.add(fresh);
      rules += fresh.ruleCount();
      attachments += fresh.attachmentFlowCount();
      previous = generation;
    }
    return new LiveSlice.Size(rules, attachments);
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
      Slice own = generation.attachmentsAlone();
      attachments.addAll(own.minus(previous).attachments());
      previous = own;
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
    edits.forEach(edit -> parts.add(edit.applyTo(parts.getLast())));
    return parts;
  }
}
