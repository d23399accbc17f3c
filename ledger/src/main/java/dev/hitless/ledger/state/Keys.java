package dev.hitless.ledger.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Sha256;
import dev.hitless.wire.api.PortSpec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The layout of the store. Numbers are big-endian, so keys sort as their parts do. */
final class Keys {
  static final byte[] OWNERSHIP = {'o'};
  static final byte[] ADMIN = {'a'};
  static final byte[] AGE = {'A'};
  static final byte[] SWITCHES = {'F'};
  static final byte[] LABELS = {'a', 'L'};
  static final byte[] GUARDS = {'a', 'G'};
  static final byte[] ABANDONED_ROLLBACKS = {'a', 'U'};
  static final byte[] LINKS = {'L'};
  static final byte[] LAST_TRIM = {'l'};
  static final byte[] COMMIT_COUNT = {'n'};
  static final byte[] ROLLBACKS = {'B', 'n'};
  static final byte[] SETTINGS = {'k'};
  static final byte[] TENANTS = {'t'};
  static final byte[] HOLD = {'H'};
  static final byte[] QUARANTINES = {'Q'};
  static final byte[] NEWEST_MARK = {'M'};
  static final byte[] BINDINGS = {'i'};
  static final byte[] SURVEY_REVISIONS = {'V'};
  static final byte[] DOUBTS = {'D'};
  static final byte[] REMOVED_GUARDS = {'a', 'g'};

  /**
   * Keys under this only repeat what the tenants' say. Releases before 0.3 leave them as they are,
   * so they count only if {@link Marks#isIndexed}.
   */
  static final byte[] INDEX = {'X'};

  static final byte[] WHOLE_SUMS = {'X', 'w'};
  static final byte[] LISTED_SUMS = {'X', 'l'};
  static final byte[] TENANT_NAMES = {'X', 'n'};
  static final byte[] SUMMARIES = {'X', 's'};

  /** In a tenant's own key, where its slices' keys have a switch. Sorts after any switch. */
  static final String NO_SWITCH = "~";

  private static final int MAX_PLAIN_ID_BYTES = 45;

  private Keys() {}

  static byte[] setting(String key) {
    return text("k" + key);
  }

  static byte[] switchSpec(String id) {
    return text("F" + id);
  }

  static byte[] link(PortSpec firstEnd) {
    return text("L" + firstEnd.getSwitch() + ' ' + firstEnd.getPort());
  }

  static byte[] surveyRevision(SwitchId switchId) {
    return text("V" + switchId);
  }

  static byte[] binding(SwitchId switchId) {
    return text("i" + switchId);
  }

  static byte[] tenant(TenantId tenant) {
    return text("t" + tenant + ' ' + NO_SWITCH);
  }

  static byte[] slice(TenantId tenant, SwitchId switchId) {
    return text("t" + tenant + ' ' + switchId);
  }

  /** A long id is hashed, so that it takes no more room. No id has a control character. */
  static byte[] outcome(TenantId tenant, String requestId) {
    byte[] id = text(requestId);
    return id.length <= MAX_PLAIN_ID_BYTES
        ? text("r" + tenant + ' ' + requestId)
        : text("r" + tenant + " \0" + Base64.getEncoder().encodeToString(Sha256.of(id)));
  }

  static byte[] callState(byte[] call) {
    return ByteBuffer.allocate(2 + call.length).put(text("ys")).put(call).array();
  }

  static byte[] callQueue(boolean ofOperators) {
    return text(ofOperators ? "yo" : "ya");
  }

  /** Holds the key of a call's state. */
  static byte[] callInQueue(boolean ofOperators, long place) {
    return ByteBuffer.allocate(10).put(callQueue(ofOperators)).putLong(place).array();
  }

  /** Holds its key among the {@link #ROLLBACKS}. */
  static byte[] lastRollback(TenantId tenant) {
    return text("Bt" + tenant);
  }

  static byte[] consents(TenantId tenant) {
    return text("Bc" + tenant);
  }

  static byte[] requestIdUsage(String account) {
    return text("I" + account);
  }

  static byte[] historyUsage(TenantNumber tenant) {
    return ByteBuffer.allocate(5).put((byte) 'U').putInt(tenant.value()).array();
  }

  static byte[] savedPolicy(TenantNumber tenant, Version version) {
    return ByteBuffer.allocate(9)
        .put((byte) 'P')
        .putInt(tenant.value())
        .putInt(version.value())
        .array();
  }

  /** Holds the source of a step that has left the history. */
  static byte[] keptFile(TenantNumber tenant, Version version) {
    return ByteBuffer.allocate(9)
        .put((byte) 'N')
        .putInt(tenant.value())
        .putInt(version.value())
        .array();
  }

  static Version versionOfStep(byte[] key) {
    return new Version(ByteBuffer.wrap(key).getInt(5));
  }

  static byte[] step(TenantNumber tenant, Version version) {
    return ByteBuffer.allocate(9)
        .put((byte) 'h')
        .putInt(tenant.value())
        .putInt(version.value())
        .array();
  }

  static byte[] trailCount(boolean ofRefusals) {
    return text(ofRefusals ? "Tr" : "Tc");
  }

  static byte[] trailEntry(boolean ofRefusals, int slot) {
    return ByteBuffer.allocate(6).put(trailCount(ofRefusals)).putInt(slot).array();
  }

  static byte[] quarantine(SwitchId switchId) {
    return text("Q" + switchId);
  }

  static byte[] recordHash(int slot) {
    return ByteBuffer.allocate(5).put((byte) 'R').putInt(slot).array();
  }

  /** Holds the mark of an epoch's last record. */
  static byte[] lastMark(int slot) {
    return ByteBuffer.allocate(5).put((byte) 'E').putInt(slot).array();
  }

  /** Lists outcomes by the ledger's age when they were recorded. */
  static byte[] expiry(long ageMs, byte[] outcome) {
    return ByteBuffer.allocate(9 + outcome.length)
        .put((byte) 'x')
        .putLong(ageMs)
        .put(outcome)
        .array();
  }

  /** Sorts before the expiry of an outcome that takes the binding's place at the same age. */
  static byte[] bindingExpiry(long ageMs, byte[] outcome) {
    byte[] key = expiry(ageMs, outcome);
    key[9] = 'b';
    return key;
  }

  static boolean isBindingExpiry(byte[] expiry) {
    return expiry[9] == 'b';
  }

  static byte[] outcomeOfExpiry(byte[] expiry) {
    byte[] key = Arrays.copyOfRange(expiry, 9, expiry.length);
    key[0] = 'r';
    return key;
  }

  /** The first key past all that start with those letters. */
  static byte[] end(byte[] prefix) {
    byte[] end = prefix.clone();
    end[end.length - 1]++;
    return end;
  }

  /** The first key that can follow that one. */
  static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  static boolean startsWith(byte[] key, byte[] prefix) {
    return Arrays.mismatch(key, prefix) == prefix.length;
  }

  static byte[] numbered(byte[] prefix, long number) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(number).array();
  }

  static long numberOf(byte[] numbered) {
    return ByteBuffer.wrap(numbered).getLong(numbered.length - Long.BYTES);
  }

  static byte[] summary(TenantId tenant) {
    return text("Xs" + tenant);
  }

  /** What the keys of its slices begin with. */
  static byte[] slices(TenantId tenant) {
    return text("t" + tenant + ' ');
  }

  /** A textual key without its first letter. */
  static String rest(byte[] key) {
    return new String(key, 1, key.length - 1, StandardCharsets.UTF_8);
  }

  static <T> T parse(Parser<T> parser, byte @Nullable [] value) {
    try {
      return parser.parseFrom(value == null ? new byte[0] : value);
    } catch (InvalidProtocolBufferException damaged) {
      throw new IllegalStateException(
          "the ledger's store holds a value that can't be read", damaged);
    }
  }

  private static byte[] text(String key) {
    return key.getBytes(StandardCharsets.UTF_8);
  }
}
