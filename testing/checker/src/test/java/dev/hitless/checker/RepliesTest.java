package dev.hitless.checker;

import dev.hitless.checker.history.Ending;
import dev.hitless.checker.history.Event;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Json;
import dev.hitless.checker.model.Packet;
import dev.hitless.checker.model.Rule;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client on port 2, and a server on port 3 that may only reply, and is moving to port 4. */
class RepliesTest {
  private static final Change POLICY =
      Json.change(
          """
          {"tenant": "shop", "put": {
           "rules": [
            {"switch": "west", "priority": 1, "match": {"inPort": 2, "stage": 0}, "action": {"output": 3, "vlan": 7, "copy": true}},
            {"switch": "west", "priority": 2, "match": {"inPort": 3, "reply": true}, "action": {"output": 2, "untagged": true}},
            {"switch": "west", "priority": 3, "match": {"stage": 49}, "action": {"output": 4, "vlan": 7}}],
           "attachments": [
            {"switch": "west", "port": 2, "untagged": true, "addresses": ["0.0.0.1"]},
            {"switch": "west", "port": 3, "vlan": 7},
            {"switch": "west", "port": 4, "vlan": 7}]}}
          """);

  private static final Attachment CLIENT = new Attachment("west", 2, Attachment.UNTAGGED);
  private static final Attachment SERVER = new Attachment("west", 3, 7);
  private static final Rule ASKING = (Rule) POLICY.put().get(3);
  private static final Rule ANSWERING = (Rule) POLICY.put().get(4);
  private static final Packet REQUEST = new Packet(1, 2, 17, 1024, 53);
  private static final Packet REPLY = new Packet(2, 1, 17, 53, 1024);
  private static final String MIX = "mixed: one version per packet";

  private final Scene scene = new Scene(100).record(new Event.Loaded(POLICY));

  @Test
  void aReplyPassesOnceItsRequestHas() {
    replyDropped(10);
    requestDelivered(20, SERVER);
    replyDelivered(30);
    scene.isClean();
  }

  @Test
  void aReplyBeforeAnyRequestFitsNoVersion() {
    replyDelivered(10);
    requestDelivered(20, SERVER);
    scene.finds(MIX);
  }

  @Test
  void aForgottenConnectionIsALoss() {
    requestDelivered(20, SERVER);
    replyDropped(30);
    scene.finds("dropped: no loss");
  }

  @Test
  void aRebootOrALongSilenceMayEndAConnection() {
    requestDelivered(20, SERVER);
    scene.outage(Event.Outage.Kind.REBOOTED, "west", 0, 25, 26);
    replyDropped(30);
    requestDelivered(40, SERVER);
    replyDropped(60_000);
    scene.isClean();
  }

  @Test
  void aCopyMayArriveOnlyWhereItsRulesSendIt() {
    requestDelivered(10, new Attachment("west", 4, 7));
    requestDelivered(20, new Attachment("west", 5, 7));
    scene.finds(MIX);
  }

  @Test
  void aForeignSourceMustNotGetIn() {
    var forged = new Packet(9, 2, 17, 1024, 53);
    probe(10, CLIENT, forged, new Ending.Dropped("west", Ending.Cause.NOT_ADMITTED));
    probe(20, CLIENT, forged, new Ending.Delivered(SERVER, 0), ASKING);
    scene.finds(MIX);
  }

  private void requestDelivered(long atMs, Attachment at) {
    probe(atMs, CLIENT, REQUEST, new Ending.Delivered(at, 0), ASKING);
  }

  private void replyDelivered(long atMs) {
    probe(atMs, SERVER, REPLY, new Ending.Delivered(CLIENT, 0), ANSWERING);
  }

  private void replyDropped(long atMs) {
    probe(atMs, SERVER, REPLY, new Ending.Dropped("west", Ending.Cause.NO_MATCH));
  }

  private void probe(long atMs, Attachment entry, Packet packet, Ending ending, Rule... hits) {
    List<Event.Hop> hops = Stream.of(hits).map(rule -> new Event.Hop("shop", rule)).toList();
    scene.record(
        new Event.Probe(
            "shop", entry, packet, Scene.nanos(atMs), Scene.nanos(atMs + 1), true, hops, ending));
  }
}
