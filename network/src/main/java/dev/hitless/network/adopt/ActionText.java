package dev.hitless.network.adopt;

import dev.hitless.network.adopt.OldAction.Part;
import dev.hitless.policy.InvalidPolicyException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a flow's or a bucket's actions, from text in lower case. */
final class ActionText {
  private static final Pattern ACTION = Pattern.compile("([a-z_0-9]+)(?:[:=](.*)|\\((.*)\\))?");
  private static final Pattern PART =
      Pattern.compile(
          "(?:nxm_of_|nxm_nx_|oxm_of_)?(\\w+)(?:\\[(?:(\\d{1,3})(?:\\.\\.(\\d{1,3}))?)?])?");

  private ActionText() {}

  static List<OldAction> read(String text) {
    return ValueText.words(text).stream().flatMap(word -> action(word).stream()).toList();
  }

  static int table(String text) {
    if (!text.isEmpty() && !Character.isDigit(text.charAt(0))) {
      throw new InvalidPolicyException(
          "the table %.40s is given by name. Dump the flows again with ovs-ofctl --no-names"
              .formatted(text));
    }
    return (int) ValueText.number(text, Byte.SIZE);
  }

  /** Empty if it makes no difference to a verdict. */
  private static Optional<OldAction> action(String word) {
    if (Character.isDigit(word.charAt(0)) || ValueText.isReservedPort(word)) {
      return Optional.of(output(word));
    }
    Matcher parts = ACTION.matcher(word);
    if (!parts.matches()) {
      throw new InvalidPolicyException("\"%.40s\" is not an action".formatted(word));
    }
    String argument =
        Objects.requireNonNullElse(parts.group(2), Objects.requireNonNullElse(parts.group(3), ""));
    return switch (parts.group(1)) {
      case "drop", "note", "dec_ttl", "clear_actions" -> Optional.empty();
      default ->
          Optional.of(
              known(parts.group(1), argument)
                  .orElseGet(
                      () ->
                          new OldAction.Unsupported(
                              "has the action %.60s, which no rule has".formatted(word))));
    };
  }

  private static Optional<OldAction> known(String name, String argument) {
    return switch (name) {
      case "output" ->
          argument.endsWith("]")
              ? part(argument).map(OldAction.OutputTo::new)
              : Optional.of(argument).filter(port -> !port.contains("=")).map(ActionText::output);
      case "controller" -> Optional.of(output(name));
      case "goto_table" -> Optional.of(new OldAction.LookUp(table(argument)));
      case "resubmit" ->
          argument.startsWith(",") && argument.lastIndexOf(',') == 0
              ? Optional.of(new OldAction.LookUp(table(argument.substring(1).strip())))
              : Optional.empty();
      case "group" -> Optional.of(new OldAction.Group(ValueText.number(argument, Integer.SIZE)));
      case "push_vlan" ->
          argument.equals("0x8100") ? Optional.of(new OldAction.PushVlan()) : Optional.empty();
      case "strip_vlan", "pop_vlan" -> write(HeaderField.VLAN_TCI.is(0));
      case "mod_vlan_vid", "set_vlan_vid" ->
          write(MatchText.taggedWith(ValueText.number(argument, 12)));
      case "mod_dl_src" -> write(ValueText.bits(HeaderField.ETH_SRC, argument));
      case "mod_dl_dst" -> write(ValueText.bits(HeaderField.ETH_DST, argument));
      case "mod_nw_tos" -> write(HeaderField.DSCP.is(ValueText.number(argument, Byte.SIZE) >> 2));
      case "write_metadata" -> write(ValueText.bits(HeaderField.METADATA, argument));
      case "set_field", "load", "move" -> assignment(name, argument);
      default -> Optional.empty();
    };
  }

  private static Optional<OldAction> assignment(String name, String argument) {
    int arrow = argument.indexOf("->");
    if (arrow < 0) {
      throw new InvalidPolicyException(name + " lacks its -> and its field");
    }
    String value = argument.substring(0, arrow);
    String target = argument.substring(arrow + 2);
    if (name.equals("set_field") && target.equals("vlan_vid") && !value.contains("/")) {
      return write(MatchText.taggedWith(ValueText.number(value, 13)));
    }
    return part(target)
        .filter(to -> to.field().mayBeWritten())
        .flatMap(
            to ->
                switch (name) {
                  case "set_field" -> write(ValueText.bits(to.field(), value));
                  case "load" -> write(to.is(ValueText.number(value, to.bits())));
                  default ->
                      part(value)
                          .filter(_ -> to.field() != HeaderField.DSCP)
                          .map(from -> new OldAction.Copy(from, to));
                });
  }

  private static Optional<OldAction> write(FieldBits bits) {
    return bits.field() == HeaderField.DSCP && bits.mask() != HeaderField.DSCP.fullMask()
        ? Optional.empty()
        : Optional.of(new OldAction.Write(bits));
  }

  private static Optional<Part> part(String text) {
    Matcher parts = PART.matcher(text);
    if (!parts.matches()) {
      throw new InvalidPolicyException("\"%.40s\" is not a field".formatted(text));
    }
    return HeaderField.named(parts.group(1))
        .map(
            field -> {
              if (parts.group(2) == null) {
                return new Part(field, 0, field.bits());
              }
              int first = Integer.parseInt(parts.group(2));
              int last = parts.group(3) == null ? first : Integer.parseInt(parts.group(3));
              InvalidPolicyException.requireRange(
                  "the last bit of " + text, last, first, field.bits() - 1);
              return new Part(field, first, last - first + 1);
            });
  }

  private static OldAction output(String port) {
    return outputTo(ValueText.port(port));
  }

  static OldAction outputTo(int port) {
    if (port < ValueText.FIRST_RESERVED_PORT) {
      return new OldAction.Output(port);
    }
    return switch (ValueText.reservedPort(port)) {
      case "in_port" -> new OldAction.TurnBack();
      case "controller" -> new OldAction.Unsupported("leaves the verdict to the old controller");
      case "normal" -> new OldAction.Unsupported("leaves the verdict to the bridge's MAC learning");
      case "flood", "all" -> new OldAction.Flood();
      default -> new OldAction.Unsupported("outputs to a port that no attachment can have");
    };
  }
}
