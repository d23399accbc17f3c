package dev.hitless.client;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.hitless.wire.api.Pong;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps the token from a controller whose certificate is revoked. Each ping asks a controller about
 * the others' certificates. One gets the token once another controller has cleared it, or all
 * others in reach have been asked and none has objected. Confined to the dispatcher's thread,
 * unless said otherwise.
 */
final class RevocationCheck {
  /** A ping may take 1 KiB. */
  private static final int MAX_ASKED = 16;

  /** After a renewal, a controller's two connections have different ones. */
  private static final int CERTIFICATES_PER_ADDRESS = 2;

  /** Its serial number is in hexadecimal. */
  record Certificate(String subject, String serial) {
    static Certificate of(X509Certificate shown) {
      return new Certificate(
          shown.getSubjectX500Principal().getName(), shown.getSerialNumber().abs().toString(16));
    }
  }

  /** What the controller at one address has shown, and has said of the others. */
  final class Address {
    private final List<Certificate> shown = new ArrayList<>();
    private final Set<String> revoked = new HashSet<>();
    private List<String> asked = List.of();
    private boolean isReady;
    private boolean isOutOfReach;

    void onShown(Certificate certificate) {
      if (shown.isEmpty() || !shown.getLast().equals(certificate)) {
        shown.remove(certificate);
        shown.add(certificate);
        if (shown.size() > CERTIFICATES_PER_ADDRESS) {
          shown.removeFirst();
        }
        judge();
      }
    }

    /** The serial numbers for its next ping. */
    List<String> question() {
      return addresses.stream()
          .filter(other -> other != this)
          .flatMap(other -> other.shown.stream())
          .map(Certificate::serial)
          .distinct()
          .limit(MAX_ASKED)
          .toList();
    }

    /** An objection stands until its controller is ready, since one with an empty disk has none. */
    void onPingEnded(List<String> question, Optional<Pong> pong) {
      asked = question;
      isOutOfReach = pong.isEmpty();
      isReady = pong.filter(Pong::getReady).isPresent();
      if (pong.isPresent()) {
        if (isReady) {
          revoked.clear();
        }
        question.stream()
            .filter(pong.get().getRevokedCertificatesList()::contains)
            .forEach(revoked::add);
      }
      judge();
    }

    /** True without TLS, where there is no certificate. */
    boolean mayHaveToken() {
      return shown.isEmpty() || allows(shown.getLast());
    }

    /** Whether its certificate is refused, and not only yet to be asked about. */
    boolean isRevoked() {
      return !shown.isEmpty() && refuses(shown.getLast());
    }

    private boolean clears(Certificate certificate) {
      return isReady
          && isOfAnotherThan(certificate)
          && asked.contains(certificate.serial())
          && !revoked.contains(certificate.serial());
    }

    private boolean objectsTo(Certificate certificate) {
      return revoked.contains(certificate.serial());
    }

    private boolean isOfAnotherThan(Certificate certificate) {
      return shown.stream().noneMatch(own -> own.subject().equals(certificate.subject()));
    }

    private boolean isYetToBeAskedAbout(Certificate certificate) {
      return !isOutOfReach
          && !shown.contains(certificate)
          && !asked.contains(certificate.serial())
          && asked.size() < MAX_ASKED;
    }
  }

  private final List<Address> addresses = new ArrayList<>();
  private volatile Set<Certificate> allowed = Set.of();

  Address add() {
    var address = new Address();
    addresses.add(address);
    return address;
  }

  /** Any thread. */
  boolean allows(Certificate certificate) {
    return allowed.contains(certificate);
  }

  private boolean refuses(Certificate certificate) {
    return !allows(certificate)
        && addresses.stream().anyMatch(other -> other.objectsTo(certificate));
  }

  private void judge() {
    allowed =
        addresses.stream()
            .flatMap(address -> address.shown.stream())
            .filter(this::deservesToken)
            .collect(toUnmodifiableSet());
  }

  /** One word for it outweighs an objection, or a thief could shut out the true controllers. */
  private boolean deservesToken(Certificate certificate) {
    return addresses.stream().anyMatch(other -> other.clears(certificate))
        || addresses.stream()
            .noneMatch(
                other -> other.objectsTo(certificate) || other.isYetToBeAskedAbout(certificate));
  }
}
