package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.policy.Change;
import dev.hitless.policy.Port;
import dev.hitless.wire.agent.Cabling;
import dev.hitless.wire.agent.LinkFinding;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Stage;
import org.junit.jupiter.api.Test;

/** Acme has no rule on the spine, and its packets go through there all the same. */
class CarriedWaysTest extends TwoSpines {
  @Test
  void noCommitPassesAnEvictedTargetWhileASpineMayStillCarryPacketsThere() {
    evictEastBesideASilentSpine();

    assertThat(changeWest().getRefused().getMessage()).contains("hitless switch evict spine");

    bench.connect(SPINE);
    assertCommitted(changeWest());
    assertThat(bench.agent(SPINE).openLinks).containsExactly(1);
  }

  @Test
  void thatSpineCanBeEvictedToo() {
    evictEastBesideASilentSpine();

    evict(SPINE);

    assertCommitted(changeWest());
    assertThat(bench.agent(WEST).openLinks).containsExactly(TO_CORE);
  }

  @Test
  void aRevocationIsNotInForceWhileASpineStillCarriesFromItsRemovedEdge() {
    bench.disconnect(SPINE);
    bench.disconnect(WEST);
    Call.Builder revocation =
        call(new Change.Builder().delete(WEST, HOST).delete(WEST, towards(EAST)), Stage.COMMITTED);
    assertCommitted(bench.await(submit(revocation)));
    evict(WEST);
    bench.run(15_000);
    putFabric(
        linked().unlink(new Port(WEST, TO_CORE)).unlink(new Port(WEST, TO_SPINE)).remove(WEST));
    bench.run(6_000);

    assertThat(bench.await(submit(revocation)).getCommitted().getPendingSwitchesList())
        .containsExactly("spine");

    bench.connect(SPINE);
    bench.runUntil(() -> !acme().isUnfinished());
  }

  @Test
  void nothingIsInForceWhileASpineCarriesItsPacketsToAnotherInstanceOfTheirTarget() {
    var other = LinkFinding.newBuilder().setPort(2).setState(LinkFinding.State.OTHER_INSTANCE);
    say(EAST, Cabling.newBuilder());
    say(SPINE, Cabling.newBuilder().addLinks(other.setExpectedInstance(1)));

    Answer answer = commit(new Change.Builder().put(EAST, rule(2)), Stage.IN_FORCE);

    assertThat(answer.getCommitted().getPendingSwitchesList()).containsExactly("east");
  }

  @Test
  void noCommitBeginsToSendTowardsASwitchWhoseLinksAreAllClosed() {
    say(CORE, Cabling.newBuilder().addUnproven(1));
    say(SPINE, Cabling.newBuilder().addUnproven(1));
    assertCommitted(changeWest());

    CallId back = submit(call(new Change.Builder().put(EAST, towards(WEST)), Stage.COMMITTED));
    bench.run(1_000);
    assertThat(bench.isAnswered(back)).isFalse();

    say(SPINE, Cabling.newBuilder());
    assertCommitted(bench.await(back));
  }

  /** East falls silent in a wave that continues a series, and so is in the way. */
  private void evictEastBesideASilentSpine() {
    bench.agent(CORE).connected = false;
    Call.Builder first = call(new Change.Builder().put(CORE, rule(2)), Stage.COMMITTED);
    assertThat(bench.await(submit(first.setTimeoutMs(100))).hasRefused()).isTrue();
    bench.disconnect(CORE);
    CallId second = submit(call(new Change.Builder().put(EAST, rule(3)), Stage.COMMITTED));
    bench.runUntil(() -> acme().open().isPresent());
    bench.disconnect(EAST);
    assertThat(bench.await(second).hasRefused()).isTrue();
    bench.connect(CORE);
    bench.disconnect(SPINE);
    evict(EAST);
  }

  private Answer changeWest() {
    return commit(new Change.Builder().put(WEST, rule(9)), Stage.COMMITTED);
  }
}
