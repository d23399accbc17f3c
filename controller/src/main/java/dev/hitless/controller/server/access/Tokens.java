package dev.hitless.controller.server.access;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.trust.AdminToken;
import dev.hitless.trust.Secrets;
import dev.hitless.wire.api.TokenInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/**
 * The valid tokens, as this replica of the ledger has them. Each is a setting whose key holds the
 * hash of its secret; the secret itself is stored nowhere. Any thread may look one up.
 */
public final class Tokens {
  /**
   * No controller accepts a token on the word of a copy of the ledger that may be older than this.
   * So a revocation holds everywhere once this long has passed, whoever lags or is cut off.
   */
  public static final Duration MAX_AGE = Duration.ofSeconds(1);

  /** Of their keys among the ledger's settings. */
  public static final String PREFIX = "token/";

  private final AdminToken firstAdmin;
  private volatile Map<String, TokenInfo> byKey = Map.of();
  private volatile boolean isUnwitnessed;

  public Tokens(AdminToken firstAdmin) {
    this.firstAdmin = firstAdmin;
  }

  public static String keyOf(String secret) {
    return PREFIX + Secrets.hash(secret);
  }

  /** The tokens among the ledger's settings, by key. */
  public static Map<String, TokenInfo> in(SortedMap<String, ByteString> settings) {
    return under(PREFIX, settings);
  }

  public static Map<String, TokenInfo> under(
      String prefix, SortedMap<String, ByteString> settings) {
    var tokens = new HashMap<String, TokenInfo>();
    for (var setting : settings.subMap(prefix, prefix + Character.MAX_VALUE).entrySet()) {
      try {
        tokens.put(setting.getKey(), TokenInfo.parseFrom(setting.getValue()));
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException("the ledger holds a damaged token", e);
      }
    }
    return tokens;
  }

  public void follow(SortedMap<String, ByteString> settings) {
    byKey = in(settings);
  }

  public void setUnwitnessed(boolean unwitnessed) {
    isUnwitnessed = unwitnessed;
  }

  /** Whether no agent has yet had the chance to show that the ledger has lost a revocation. */
  public boolean isUnwitnessed() {
    return isUnwitnessed;
  }

  public Optional<Principal> find(String secretHash) {
    if (firstAdmin.hasHash(secretHash)) {
      return Optional.of(Principal.FIRST_ADMIN);
    }
    String key = PREFIX + secretHash;
    return Optional.ofNullable(byKey.get(key))
        .map(token -> new Principal(token.getName(), token.getRole(), token.getTenantsList(), key));
  }
}
