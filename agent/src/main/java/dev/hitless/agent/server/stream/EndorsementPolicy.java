package dev.hitless.agent.server.stream;

import dev.hitless.agent.server.disk.SeveralVotersFile;
import java.util.List;
import java.util.function.Supplier;

/**
 * Decides which controllers are obeyed. An agent may have missed a revocation, so it takes no
 * controller's word alone. That stops no honest one, which has a majority with it whenever it may
 * write. Only an operator can say that the cluster has one voter, since a thief would say so too. A
 * hub is obeyed likewise, while a controller or the other hub vouches for it. Confined to its
 * dialer's loop.
 */
final class EndorsementPolicy {
  private final ConnectionContext dialer;
  private final SeveralVotersFile severalVotersFile;
  private final boolean isLone;
  private final boolean hasOneAddress;
  private final Supplier<List<EndorsementGate>> streams;

  EndorsementPolicy(
      ConnectionContext dialer,
      ControllerList controllers,
      Supplier<List<EndorsementGate>> streams) {
    this.dialer = dialer;
    this.streams = streams;
    isLone = controllers.lone();
    hasOneAddress = controllers.given().size() == 1 && !controllers.areHubs();
    severalVotersFile = dialer.revoked().severalVoters();
  }

  boolean obeys(EndorsementGate stream) {
    return !needsChallenge(stream) || stream.isValid();
  }

  /** Whether only a countersignature can renew it. */
  boolean needsChallenge(EndorsementGate stream) {
    if (obeysAlone(stream) || !stream.isDue()) {
      return false;
    }
    streams.get().forEach(stream::renewBy);
    return stream.isDue();
  }

  /**
   * A single address stands for a cluster of one, unless its certificate or any controller has said
   * otherwise.
   */
  boolean obeysAlone(EndorsementGate stream) {
    return isLone || (hasOneAddress && !stream.isOneOfSeveral() && !severalVotersFile.exists());
  }

  /** A controller that is obeyed has said how many voters there are. */
  void onVoters(int count) {
    if (count > 1 || isLone) {
      severalVotersFile.set(count > 1, dialer.disk());
    }
  }
}
