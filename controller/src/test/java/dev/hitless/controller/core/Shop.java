package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.core.event.CallId;
import dev.hitless.ledger.state.ControllerId;
import dev.hitless.ledger.state.Ownership;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Action;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Rule;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Answer;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import dev.hitless.wire.peer.Stage;
import java.util.List;

/** A tenant with a network file, and the calls that change it. */
abstract class Shop {
  static final TenantId SHOP = new TenantId("shop");
  static final Fabric FABRIC = new Fabric.Builder().add(Bench.LEAF, 10_000, false).build();
  static final String FILE =
      """
      tenant: shop
      groups:
        web: []
      endpoints:
        db: {switch: leaf, port: 999, mac: "02:00:00:00:09:99", address: 10.0.9.9}
      rules:
        - allow: {from: web, to: db, protocol: tcp, ports: 443}
      """;
  static final String RISKY = FILE.replace("443", "22");

  Bench bench = new Bench(FABRIC);
  int requests;

  Call.Builder call(Change change) {
    return Bench.commitOf(SHOP, "r" + ++requests, change, Stage.IN_FORCE);
  }

  Call.Builder file(String text) {
    return call(Change.NOTHING)
        .setCompile(Compile.newBuilder().setFileName("shop.yaml"))
        .setProvenance(Provenance.newBuilder().setSource(text));
  }

  static String machine(int number) {
    return "{switch: leaf, port: %d, mac: \"02:00:00:00:01:%02x\", address: 10.0.1.%1$d, groups: [web]}"
        .formatted(number, number);
  }

  Call.Builder edit(String name, String value) {
    return call(Change.NOTHING)
        .setCompile(
            Compile.newBuilder()
                .setEdit("{endpoints: {%s: %s}}".formatted(name, value))
                .setOnlyEndpoints(true));
  }

  Call.Builder boot(int number) {
    return edit("vm-" + number, machine(number));
  }

  Call.Builder rollbackTo(int version) {
    return call(Change.NOTHING)
        .setRollbackTo(version)
        .setProvenance(Provenance.newBuilder().setRollbackTo(version));
  }

  Call.Builder block(String source) {
    Match match = Match.of(List.of(Condition.of(MatchField.IP_SRC, Prefix.parse(source))));
    return call(
        new Change.Builder().put(Bench.LEAF, new Rule(3_000, match, Action.DROP)).build(false));
  }

  CallId submit(Call.Builder call) {
    return bench.call(
        bench.controllers.keySet().stream()
            .filter(id -> !id.equals(owner()))
            .findFirst()
            .orElseThrow(),
        call);
  }

  Answer send(Call.Builder call) {
    return bench.await(submit(call));
  }

  int commit(Call.Builder call) {
    Answer answer = send(call);
    assertThat(answer.hasCommitted()).as(answer::toString).isTrue();
    return answer.getCommitted().getVersion();
  }

  String conflict(Call.Builder call) {
    Answer answer = send(call);
    assertThat(answer.getRefused().getReason())
        .as(answer::toString)
        .isEqualTo(Refusal.Reason.CONFLICT);
    return answer.getRefused().getMessage();
  }

  ControllerId owner() {
    Ownership ownership = bench.ledger().ownership();
    return ownership.owners().get(ownership.shardOf(SHOP));
  }

  Tenant shop() {
    return bench.ledger().tenantOrUnborn(SHOP);
  }

  List<Integer> ports() {
    return shop().committed().sliceOn(Bench.LEAF).attachments().stream()
        .map(each -> each.port())
        .toList();
  }

  String sourceOf(int version) {
    return bench
        .ledger()
        .archive()
        .provenance(shop(), new Version(version))
        .orElseThrow()
        .getSource();
  }

  String source() {
    return sourceOf(shop().version().value());
  }
}
