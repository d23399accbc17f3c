package dev.hitless.agent.server.stream;

import com.google.protobuf.ByteString;
import dev.hitless.trust.PackedSerials;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Reports;
import dev.hitless.wire.agent.Revoked;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The certificates that a controller calls revoked, on one stream or channel. A thief could call
 * the true controllers so, and it takes a second controller's word to refuse one for good.
 */
final class ListedRevocations {
  private final Set<SerialNumber> serials = new HashSet<>();
  private final String controller;
  private long revision;

  ListedRevocations(String controller) {
    this.controller = controller;
  }

  /**
   * Takes in this stream's next list, and returns the answer if it asks for one. What a controller
   * says of its own certificate doesn't count. A thief wouldn't say it, and one that has been
   * reinstated may not know yet.
   *
   * @param all those of every open stream
   * @param isAlone whether the cluster has no second controller to ask
   */
  Optional<Reports> take(
      Revoked list,
      Set<SerialNumber> own,
      List<ListedRevocations> all,
      boolean isAlone,
      ConnectionContext dialer) {
    Set<SerialNumber> named =
        list.getSerialsList().stream()
            .map(ListedRevocations::serialOf)
            .filter(each -> !own.contains(each))
            .collect(Collectors.toSet());
    boolean replaces = list.getWhole() || list.getAsks();
    if (replaces) {
      serials.clear();
    }
    serials.addAll(named);
    revision = list.getRevision();
    list.getReinstatedList()
        .forEach(
            each -> dialer.revoked().reinstate(serialOf(each.getSerial()), each.getRevision()));
    // One that lags may be between a certificate's reinstatement and its next revocation.
    var kept = new HashSet<>(named);
    if (replaces) {
      all.stream()
          .filter(other -> other.revision > revision)
          .forEach(other -> kept.addAll(other.serials));
    }
    Predicate<SerialNumber> isCertain = each -> isAlone || isNamedByTwo(each, all);
    dialer.revoked().learn(revision, kept, isCertain, list.getWhole(), dialer.disk());
    if (!list.getAsks()) {
      return Optional.empty();
    }
    byte[] others = PackedSerials.pack(dialer.revoked().besides(named));
    return Optional.of(Reports.newBuilder().setRemembered(ByteString.copyFrom(others)).build());
  }

  boolean names(SerialNumber serial) {
    return serials.contains(serial);
  }

  private static boolean isNamedByTwo(SerialNumber serial, List<ListedRevocations> all) {
    return all.stream()
            .filter(each -> each.names(serial))
            .map(each -> each.controller)
            .distinct()
            .count()
        > 1;
  }

  static SerialNumber serialOf(ByteString bytes) {
    return new SerialNumber(new BigInteger(1, bytes.toByteArray()));
  }
}
