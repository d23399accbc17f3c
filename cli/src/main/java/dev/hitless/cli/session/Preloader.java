package dev.hitless.cli.session;

import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;

/** Does what the first TLS handshake will need on another thread, while the arguments are parsed. */
public final class Preloader {
  private Preloader() {}

  /** Java's first use of the certificates' curve builds a table, in 0.1 s. */
  public static void start() {
    Thread.ofPlatform().name("preload").daemon().start(Preloader::useCurve);
  }

  private static void useCurve() {
    try {
      var keys = KeyPairGenerator.getInstance("EC");
      keys.initialize(new ECGenParameterSpec("secp256r1"));
      keys.generateKeyPair();
    } catch (GeneralSecurityException _) {
      // The handshake will say so.
    }
  }
}
