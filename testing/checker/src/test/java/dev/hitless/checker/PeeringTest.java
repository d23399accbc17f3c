package dev.hitless.checker;

import static dev.hitless.checker.Scene.GO_NORTH;
import static dev.hitless.checker.Scene.IN;
import static dev.hitless.checker.Scene.NORTH;
import static dev.hitless.checker.Scene.PACKET;
import static dev.hitless.checker.Scene.WEB;
import static dev.hitless.checker.Scene.delete;
import static dev.hitless.checker.Scene.nanos;
import static dev.hitless.checker.Scene.put;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Ending.Cause;
import dev.hitless.checker.history.Event;
import dev.hitless.checker.history.Event.Hop;
import dev.hitless.checker.model.Action;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Prefix;
import dev.hitless.checker.model.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Acme marks its packets and hands them to bank on east, which delivers them there. */
class PeeringTest {
  private static final Attachment TO_BANK = half(40_000, "acme>bank");
  private static final Attachment TO_ACME = half(50_000, "bank>acme");
  private static final Attachment VAULT = new Attachment("east", 2, 100);
  private static final Rule HAND_OVER =
      new Rule("east", 100, WEB, Action.deliver(TO_BANK).settingDscp(7));
  private static final Rule DELIVER = new Rule("east", 100, WEB, Action.deliver(VAULT));
  private static final Rule DENY = new Rule("east", 100, WEB, Action.DROP);
  private static final Ending ARRIVED = new Ending.Delivered(VAULT, 7);
  private static final Ending SHUT_OUT = new Ending.Dropped("east", Cause.UNDELIVERABLE);

  private final Scene scene = new Scene(1_000).commit(2, 10, 20, put("acme", TO_BANK, HAND_OVER));

  private static Attachment half(int port, String id) {
    return new Attachment(
        "east", port, Attachment.UNTAGGED, 2, Set.of(Prefix.parse("10.0.0.0/8")), id);
  }

  private Scene agreed() {
    return scene.record(new Event.Loaded(put("bank", TO_ACME, VAULT, DELIVER)));
  }

  private Scene crossed(long atMs, Ending ending, String peer, Rule... hits) {
    var hops = new ArrayList<Hop>();
    List.of(GO_NORTH, NORTH, HAND_OVER).forEach(rule -> hops.add(new Hop("acme", rule)));
    List.of(hits).forEach(rule -> hops.add(new Hop(peer, rule)));
    return scene.record(
        new Event.Probe("acme", IN, PACKET, nanos(atMs), nanos(atMs + 1), true, hops, ending));
  }

  @Test
  void aPacketMeetsOneVersionOfEachTenant() {
    agreed().commit(2, 100, 200, put("bank", DENY));

    crossed(50, ARRIVED, "bank", DELIVER).untraced(60, ARRIVED);
    crossed(150, ARRIVED, "bank", DELIVER);
    crossed(160, new Ending.Dropped("east", Cause.DROP_RULE), "bank", DENY).isClean();
  }

  @Test
  void thePeersOldVersionMayNotServeItOnceTheNextIsInForce() {
    agreed().commit(2, 100, 200, put("bank", DENY));

    crossed(250, ARRIVED, "bank", DELIVER).finds("mixed: one version per packet");
  }

  @Test
  void itMayNotBeLostBetweenTwoThatAgree() {
    agreed();

    crossed(50, SHUT_OUT, "bank")
        .untraced(60, new Ending.Lost())
        .finds("dropped: no loss", "dropped: no loss");
  }

  @Test
  void itEndsWhereThePeerHasEndedThePeering() {
    agreed().commit(2, 100, 200, delete("bank", TO_ACME));
    crossed(250, SHUT_OUT, "bank");
    crossed(260, new Ending.Dropped("east", Cause.NOT_ADMITTED), "bank").isClean();

    crossed(270, ARRIVED, "bank", DELIVER).finds("mixed: tenant isolation");
  }

  @Test
  void aTenantThatWasNotNamedMayNotGetIt() {
    scene.record(new Event.Loaded(put("thief", half(50_000, "thief>acme"), VAULT, DELIVER)));
    crossed(50, SHUT_OUT, "thief").isClean();

    crossed(60, ARRIVED, "thief", DELIVER).finds("mixed: tenant isolation");
  }
}
