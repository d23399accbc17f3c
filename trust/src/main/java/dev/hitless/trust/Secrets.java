package dev.hitless.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;

/** Bearer tokens. Each has 256 random bits, so a plain hash is enough to store them safely. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  public static String generate() {
    byte[] bits = new byte[32];
    RANDOM.nextBytes(bits);
    return of(bits);
  }

  /** The 256 bits must be as hard to guess as random ones. */
  public static String of(byte[] bits) {
    return "hitless_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
  }

  public static String hash(String secret) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
