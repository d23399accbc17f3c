package dev.hitless.controller.core.rollout;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.api.TokenInfo;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the ports at which an operator's token may add attachments. Without such a list, it
 * could take a free VLAN at another tenant's machine.
 *
 * @param switches a switch's name, or a prefix that ends in a star
 */
public record TokenPorts(String switches, Range ports, Range vlans) {
  private static final String RANGE = "(\\*|\\d{1,5}(?:-\\d{1,5})?)";
  private static final Pattern FORM =
      Pattern.compile(
          "(\\*|[a-z0-9][a-z0-9-]{0,62}\\*?):" + RANGE + "(?::(untagged)|:" + RANGE + ")?");

  /** Both ends are included. */
  record Range(int first, int last) {
    private static final Range ALL = new Range(0, Integer.MAX_VALUE);

    private static Range parse(String name, @Nullable String text, int highest) {
      if (text == null || text.equals("*")) {
        return ALL;
      }
      String[] ends = text.split("-", 2);
      var range = new Range(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]));
      InvalidPolicyException.requireRange(name, range.first, 1, highest);
      InvalidPolicyException.requireRange("the last " + name, range.last, range.first, highest);
      return range;
    }

    private boolean includes(int number) {
      return first <= number && number <= last;
    }
  }

  /** Reads {@code SWITCH:PORTS} or {@code SWITCH:PORTS:VLANS}, and refuses anything else. */
  public static TokenPorts parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new InvalidPolicyException(
          "\"%.80s\" names no ports. Write it like leaf-1:3, rack7-*:1-24 or, with VLANs, leaf-2:*:100-199"
              .formatted(text));
    }
    return new TokenPorts(
        parts.group(1),
        Range.parse("port", parts.group(2), Port.HIGHEST),
        parts.group(3) == null
            ? Range.parse("vlan", parts.group(4), Attachment.HIGHEST_VLAN)
            : new Range(Attachment.UNTAGGED, Attachment.UNTAGGED));
  }

  boolean covers(SwitchId on, Attachment attachment) {
    return NamePatterns.covers(switches, on.value())
        && ports.includes(attachment.port())
        && vlans.includes(attachment.vlan());
  }

  /** An attachment that the tenant has already may be changed, whoever added it. */
  static Optional<Blocker> obstacleTo(Call call, ResolvedChange.Edits edits, Ledger ledger) {
    var changed = edits.difference().edits();
    if (!call.getBounded()
        || changed.values().stream().allMatch(edit -> edit.put().attachmentCount() == 0)) {
      return Optional.empty();
    }
    List<TokenPorts> allowed =
        ledger.setting(call.getTokenKey()).map(TokenPorts::namedIn).orElse(List.of());
    if (allowed.isEmpty()) {
      return Optional.empty();
    }
    for (var edit : changed.entrySet()) {
      SwitchId on = edit.getKey();
      for (Attachment attachment : edit.getValue().put().attachments()) {
        if (edits.basis().policy().sliceOn(on).indexOf(attachment) < 0
            && allowed.stream().noneMatch(each -> each.covers(on, attachment))) {
          return Optional.of(
              Blocker.lasting(
                  Refusal.Reason.INVALID,
                  "%s on %s is not at one of the ports of the token %s. An admin can add it, or make a token that may"
                      .formatted(attachment, on, call.getProvenance().getAuthor())));
        }
      }
    }
    return Optional.empty();
  }

  private static List<TokenPorts> namedIn(ByteString token) {
    try {
      return TokenInfo.parseFrom(token).getPortsList().stream().map(TokenPorts::parse).toList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the ledger holds a damaged token", e);
    }
  }
}
