package dev.hitless.policy;

/** Bad input. The message is for the operator: it names the item and says what to do. */
public final class InvalidPolicyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidPolicyException(String message) {
    super(message, null, false, false);
  }

  /** The message, which is never null. */
  public String reason() {
    return String.valueOf(getMessage());
  }

  public static void requireRange(String what, long value, long least, long most) {
    if (value < least || value > most) {
      throw new InvalidPolicyException(
          "%s is %d, and must be from %d to %d".formatted(what, value, least, most));
    }
  }

  /** Checks the shape that the ids of switches and tenants share. */
  static boolean isId(String id) {
    boolean valid = !id.isEmpty() && id.length() <= 63 && id.charAt(0) != '-';
    for (int i = 0; valid && i < id.length(); i++) {
      char c = id.charAt(i);
      valid = (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || c == '-';
    }
    return valid;
  }

  static void requireId(String kind, String id) {
    if (!isId(id)) {
      throw new InvalidPolicyException(
          "%s id \"%.80s\" must match [a-z0-9][a-z0-9-]{0,62}".formatted(kind, id));
    }
  }
}
