package dev.hitless.openflow.flow;

import java.util.HashMap;
import java.util.Map;

/** An error's type and code, as OpenFlow 1.4 numbers them. */
public record OpenFlowError(int type, int code) {
  private static final Map<Integer, String> MEANINGS = new HashMap<>();

  public static final OpenFlowError INCOMPATIBLE = known(0, 0, "OpenFlow 1.4 is not on offer");
  public static final OpenFlowError BAD_VERSION = known(1, 0, "not OpenFlow 1.4");
  public static final OpenFlowError BAD_TYPE = known(1, 1, "unsupported message");
  public static final OpenFlowError BAD_MULTIPART = known(1, 2, "unsupported statistics");
  public static final OpenFlowError BAD_EXPERIMENTER = known(1, 3, "unsupported extension");
  public static final OpenFlowError NO_TRACKER =
      known(1, 4, "it can't track and limit connections, which rules with reply or related need");
  public static final OpenFlowError BAD_LENGTH = known(1, 6, "malformed message");
  public static final OpenFlowError BAD_STATISTICS_TABLE = known(1, 9, "no such table to read");
  public static final OpenFlowError IS_SLAVE = known(1, 10, "a slave may not write");
  public static final OpenFlowError BAD_ACTION = known(2, 0, "unsupported action");
  public static final OpenFlowError BAD_ACTION_LENGTH = known(2, 1, "malformed action");
  public static final OpenFlowError BAD_OUT_PORT = known(2, 4, "unsupported output port");
  public static final OpenFlowError BAD_ARGUMENT = known(2, 5, "bad argument of an action");
  public static final OpenFlowError TOO_MANY_ACTIONS = known(2, 7, "too many actions");
  public static final OpenFlowError MATCH_INCONSISTENT =
      known(2, 10, "an action needs a header that the match does not require");
  public static final OpenFlowError BAD_SET_FIELD = known(2, 13, "the field can't be set");
  public static final OpenFlowError BAD_SET_VALUE = known(2, 15, "bad value to set");
  public static final OpenFlowError BAD_INSTRUCTION = known(3, 1, "unsupported instruction");
  public static final OpenFlowError BAD_GOTO = known(3, 2, "goto must name a later table");
  public static final OpenFlowError BAD_INSTRUCTION_LENGTH = known(3, 7, "malformed instruction");
  public static final OpenFlowError REPEATED_INSTRUCTION = known(3, 9, "repeated instruction");
  public static final OpenFlowError BAD_MATCH_TYPE = known(4, 0, "unsupported kind of match");
  public static final OpenFlowError BAD_MATCH_LENGTH = known(4, 1, "malformed match");
  public static final OpenFlowError BAD_WILDCARDS = known(4, 5, "a value exceeds its mask");
  public static final OpenFlowError BAD_FIELD = known(4, 6, "unsupported match field");
  public static final OpenFlowError BAD_VALUE = known(4, 7, "bad value to match");
  public static final OpenFlowError BAD_MASK = known(4, 8, "the field can't be masked");
  public static final OpenFlowError BAD_PREREQUISITE =
      known(4, 9, "a field is matched without its protocol");
  public static final OpenFlowError REPEATED_FIELD = known(4, 10, "a field is matched twice");
  public static final OpenFlowError TABLE_FULL = known(5, 1, "the table is full");
  public static final OpenFlowError BAD_TABLE = known(5, 2, "no such table");
  public static final OpenFlowError BAD_TIMEOUT = known(5, 5, "timeouts are not supported");
  public static final OpenFlowError BAD_COMMAND = known(5, 6, "unknown flow-mod command");
  public static final OpenFlowError BAD_FLAGS = known(5, 7, "unsupported flow-mod flags");
  public static final OpenFlowError STALE_ROLE = known(11, 0, "a later generation has been seen");
  public static final OpenFlowError METER_EXISTS = known(12, 1, "the meter exists");
  public static final OpenFlowError NO_METERS =
      known(12, 2, "it has no meter, which an attachment's addresses need");
  public static final OpenFlowError OUT_OF_METERS =
      known(12, 10, "it is out of meters, which attachments' addresses need");
  public static final OpenFlowError BAD_LIMIT_TABLE = known(13, 0, "no such table to limit");
  public static final OpenFlowError BAD_LIMIT =
      known(13, 5, "the limit is too high, or below what the table holds");
  public static final OpenFlowError BAD_MONITOR = known(16, 2, "unsupported kind of flow monitor");
  public static final OpenFlowError BAD_BUNDLE = known(17, 2, "no such bundle");
  public static final OpenFlowError BUNDLE_CLOSED = known(17, 4, "the bundle is closed");
  public static final OpenFlowError TOO_MANY_BUNDLES = known(17, 5, "too many open bundles");
  public static final OpenFlowError BAD_BUNDLE_TYPE = known(17, 6, "unknown bundle operation");
  public static final OpenFlowError BAD_BUNDLE_XID = known(17, 9, "a bundled xid differs");
  public static final OpenFlowError CANNOT_BUNDLE = known(17, 10, "only flow-mods can be bundled");
  public static final OpenFlowError BUNDLE_TOO_LARGE = known(17, 12, "too many bundled messages");
  public static final OpenFlowError BUNDLE_FAILED = known(17, 13, "a bundled message failed");
  public static final OpenFlowError BUNDLE_TIMED_OUT = known(17, 14, "the bundle idled too long");

  // No switch sends these two. They have the type that is left to extensions.
  public static final OpenFlowError ZONE_TAKEN =
      known(0xffff, 1, "another bridge has that zone of the connection tracker");
  public static final OpenFlowError ZONE_UNCLAIMED =
      known(
          0xffff,
          2,
          "its database doesn't answer, where a new tenant's zone of the connection tracker must be noted");

  private static OpenFlowError known(int type, int code, String meaning) {
    MEANINGS.put(type << 16 | code, meaning);
    return new OpenFlowError(type, code);
  }

  public OpenFlowException exception() {
    return new OpenFlowException(this);
  }

  /** Throws this error unless the condition holds. */
  public void unless(boolean condition) {
    if (!condition) {
      throw exception();
    }
  }

  @Override
  public String toString() {
    String meaning = MEANINGS.getOrDefault(type << 16 | code, "refused");
    return "%s (OpenFlow error type %d, code %d)".formatted(meaning, type, code);
  }
}
