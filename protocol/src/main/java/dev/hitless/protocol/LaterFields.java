package dev.hitless.protocol;

import com.google.protobuf.MessageOrBuilder;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.RuleSpec;
import java.util.List;

/**
 * A later release may give rules and attachments fields that this one doesn't know. Without those
 * they mean something else, so they must be neither shown nor saved.
 */
public final class LaterFields {
  private LaterFields() {}

  /** Other parts of an answer may have such fields, as they do throughout an upgrade. */
  public static void requireNoneIn(MessageOrBuilder answer) {
    if (areIn(answer, false)) {
      throw new InvalidPolicyException(
          "the cluster's rules or attachments have fields that this release doesn't know. Use the command of the cluster's release");
    }
  }

  private static boolean areIn(Object value, boolean isInItem) {
    return switch (value) {
      case List<?> values -> values.stream().anyMatch(each -> areIn(each, isInItem));
      case MessageOrBuilder message -> {
        boolean isItem =
            isInItem || message instanceof RuleSpec || message instanceof AttachmentSpec;
        yield (isItem && !message.getUnknownFields().isEmpty())
            || message.getAllFields().values().stream().anyMatch(each -> areIn(each, isItem));
      }
      default -> false;
    };
  }
}
