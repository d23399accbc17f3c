package dev.hitless.agent.server.stream;

import dev.hitless.agent.server.disk.VoterCountFile;
import dev.hitless.agent.server.disk.VoterCountFile.Voters;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Orders;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Decides which controllers are obeyed. An agent may have missed a revocation, so in a cluster of
 * three or more it takes no controller's word alone. That stops no honest one, which has a majority
 * with it whenever it may write. Confined to its dialer's loop.
 */
final class EndorsementPolicy {
  private static final int MIN_VOTERS = 3;

  private final ConnectionContext dialer;
  private final VoterCountFile voterCountFile;
  private final int givenCount;
  private final Supplier<List<EndorsementGate>> streams;

  /**
   * By the first hello. Only a mark without a seal shows controllers that may be too old to vouch.
   */
  private Optional<Boolean> controllersCanVouch = Optional.empty();

  EndorsementPolicy(
      ConnectionContext dialer, int givenCount, Supplier<List<EndorsementGate>> streams) {
    this.dialer = dialer;
    this.givenCount = givenCount;
    this.streams = streams;
    voterCountFile = dialer.revoked().voters();
  }

  void onHello(Hello hello) {
    Mark mark = hello.getMark();
    controllersCanVouch =
        controllersCanVouch.or(() -> Optional.of(mark.getSeal() != 0 || mark.getPosition() == 0));
  }

  boolean obeys(EndorsementGate endorsementGate) {
    return !needsRenewal(endorsementGate) || endorsementGate.isValid();
  }

  /** Whether only a countersignature can renew it. */
  boolean needsChallenge(EndorsementGate endorsementGate) {
    return needsRenewal(endorsementGate) && !awaitsHello();
  }

  private boolean needsRenewal(EndorsementGate endorsementGate) {
    if (!isOn() || !endorsementGate.isDue()) {
      return false;
    }
    streams.get().forEach(endorsementGate::renewBy);
    return endorsementGate.isDue();
  }

  /** An operator who gives one address says that this one will do. */
  private boolean isOn() {
    return switch (voterCountFile.get()) {
      case THREE_OR_MORE -> givenCount > 1;
      case ONE_OR_TWO -> false;
      case UNKNOWN -> givenCount >= MIN_VOTERS && controllersCanVouch.orElse(true);
    };
  }

  private boolean awaitsHello() {
    return voterCountFile.get() == Voters.UNKNOWN && controllersCanVouch.isEmpty();
  }

  /** An agent that knows nothing may have to be admitted before it can read its switch's mark. */
  boolean isAdmission(Orders orders) {
    return awaitsHello()
        && orders.getOrdersCount() > 0
        && orders.getOrdersList().stream()
            .allMatch(each -> each.hasAdmit() || each.hasTurnAway() || each.hasEcho())
        && orders.toBuilder().clearOrders().build().equals(Orders.getDefaultInstance());
  }

  /** It takes two to say that the cluster has shrunk, or a thief could prepare by saying so. */
  void countVoters() {
    List<EndorsementGate> said =
        streams.get().stream()
            .filter(
                each ->
                    each.voters() > 0
                        && each.call().silence().compareTo(ControllerConnection.SILENCE) < 0)
            .toList();
    long fewer =
        said.stream()
            .filter(each -> each.voters() < MIN_VOTERS)
            .map(each -> each.call().controller())
            .distinct()
            .count();
    if (fewer < 2 && said.stream().anyMatch(each -> each.voters() >= MIN_VOTERS)) {
      voterCountFile.set(Voters.THREE_OR_MORE, dialer.disk());
    } else if (fewer >= (isOn() ? 2 : 1)) {
      voterCountFile.set(Voters.ONE_OR_TWO, dialer.disk());
    }
  }
}
