package dev.hitless.trust;

import java.security.cert.X509Certificate;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/**
 * Who a certificate says that its holder is: a named controller, the agent of one switch, or a hub.
 *
 * @param hall the one that a hub may speak for, and empty for all others
 */
public record Identity(Kind kind, String name, String hall) {
  private static final String NAME = "[a-z0-9][a-z0-9-]{0,62}";
  private static final Pattern VALID_NAME = Pattern.compile(NAME);
  private static final Pattern SUBJECT =
      Pattern.compile(
          "CN=(" + NAME + "),(?:L=(" + NAME + "),)?OU=(controller|agent|hub),O=hitless");

  public enum Kind {
    CONTROLLER,
    AGENT,
    HUB;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Identity {
    if (!VALID_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("the name '" + name + "' doesn't match " + NAME);
    }
    if (kind == Kind.HUB ? !isName(hall) : !hall.isEmpty()) {
      throw new IllegalArgumentException("the hall '" + hall + "' doesn't match " + NAME);
    }
  }

  public static boolean isName(String text) {
    return VALID_NAME.matcher(text).matches();
  }

  public static Identity controller(String name) {
    return new Identity(Kind.CONTROLLER, name, "");
  }

  public static Identity agent(String switchId) {
    return new Identity(Kind.AGENT, switchId, "");
  }

  public static Identity hub(String name, String hall) {
    return new Identity(Kind.HUB, name, hall);
  }

  /** Reads the subject only. Whether to believe it is the trust manager's business. */
  public static Optional<Identity> of(X509Certificate certificate) {
    Matcher subject = SUBJECT.matcher(certificate.getSubjectX500Principal().getName());
    if (!subject.matches()) {
      return Optional.empty();
    }
    Kind kind = Kind.valueOf(subject.group(3).toUpperCase(Locale.ROOT));
    String hall = Objects.requireNonNullElse(subject.group(2), "");
    return (kind == Kind.HUB) == hall.isEmpty()
        ? Optional.empty()
        : Optional.of(new Identity(kind, subject.group(1), hall));
  }

  /** The other end of a finished handshake. */
  public static Optional<Identity> ofPeer(SSLSession session) {
    try {
      return of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException _) {
      return Optional.empty();
    }
  }

  X500Principal subject() {
    return new X500Principal(
        "CN=" + name + (hall.isEmpty() ? "" : ",L=" + hall) + ",OU=" + kind + ",O=hitless");
  }

  @Override
  public String toString() {
    return kind + " " + name + (hall.isEmpty() ? "" : " of hall " + hall);
  }
}
