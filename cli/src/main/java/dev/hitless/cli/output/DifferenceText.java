package dev.hitless.cli.output;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Entry;
import dev.hitless.policy.Rule;
import dev.hitless.protocol.LaterFields;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.wire.api.Difference;
import picocli.CommandLine.Help.Ansi;

/** A difference by switch: + for what is added, ~ for what changes, - for what is removed. */
public final class DifferenceText {
  private enum Mark {
    ADD('+', Ansi.Style.fg_green),
    CHANGE('~', Ansi.Style.fg_yellow),
    REMOVE('-', Ansi.Style.fg_red);

    private final char sign;
    private final Ansi.Style colour;

    Mark(char sign, Ansi.Style colour) {
      this.sign = sign;
      this.colour = colour;
    }
  }

  private final StringBuilder text = new StringBuilder();
  private final int[] counts = new int[Mark.values().length];
  private final boolean coloured = Ansi.AUTO.enabled();

  private DifferenceText() {}

  public static String of(Difference difference) {
    LaterFields.requireNoneIn(difference);
    Change change =
        PolicyReader.whole(difference.getDelete())
            .differenceTo(PolicyReader.whole(difference.getPut()));
    if (change.edits().isEmpty()) {
      return "No differences.\n";
    }
    var lines = new DifferenceText();
    change.edits().forEach((id, edit) -> lines.add(id.value(), edit));
    return "%s%n%d to add, %d to change, %d to remove, on %s.%n"
        .formatted(
            lines.text,
            lines.counts[Mark.ADD.ordinal()],
            lines.counts[Mark.CHANGE.ordinal()],
            lines.counts[Mark.REMOVE.ordinal()],
            Phrases.count(change.edits().size(), "switch"));
  }

  private void add(String switchId, Edit edit) {
    text.append(switchId).append('\n');
    for (Entry gone : edit.delete().withoutIdentities(edit.put())) {
      line(Mark.REMOVE, identity(gone) + " -> " + value(gone));
    }
    for (Entry entry : edit.put()) {
      int replaced = edit.delete().indexOf(entry);
      String described = identity(entry) + " -> " + value(entry);
      if (replaced < 0) {
        line(Mark.ADD, described);
      } else {
        line(Mark.CHANGE, described + " (was " + value(edit.delete().get(replaced)) + ")");
      }
    }
  }

  private void line(Mark mark, String described) {
    counts[mark.ordinal()]++;
    String line = "  " + mark.sign + " " + described;
    text.append(coloured ? mark.colour.on() + line + mark.colour.off() : line).append('\n');
  }

  private static String identity(Entry entry) {
    return switch (entry) {
      case Rule rule -> "rule %-5d %s".formatted(rule.priority(), rule.match());
      case Attachment at ->
          "attachment port=" + at.port() + " " + Attachment.describeVlan("vlan=", at.vlan());
    };
  }

  private static String value(Entry entry) {
    return switch (entry) {
      case Rule rule -> rule.action().toString();
      case Attachment at -> (at.macText().orElse("any host") + " " + at.addressing()).strip();
    };
  }
}
