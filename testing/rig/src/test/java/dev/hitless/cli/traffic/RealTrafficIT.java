package dev.hitless.cli.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.checker.model.Json;
import dev.hitless.cli.inplace.InPlaceUpdater;
import dev.hitless.cli.traffic.Traffic.Tally;
import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.OwnLab;
import dev.hitless.lab.drive.Cluster;
import dev.hitless.lab.drive.Loader;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.workload.Workload;
import dev.hitless.wire.api.CommitRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Linux's own ping and TCP across a fabric of Open vSwitches. See docs/testing.md. */
class RealTrafficIT {
  private static final int FLIPS = 300;
  private static final String MAC = "02:00:00:aa:bb:cc";

  /** {@code scripts/real-traffic} and {@code check} show this file. */
  private static final Path SUMMARY =
      Path.of(System.getProperty("hitless.root"), "cli/target/real-traffic.txt");

  private record Result(int flips, Tally tally) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path scratch;

  @Test
  void hostsNoticeNothingWhereUpdatesInPlaceLosePackets() throws IOException {
    requireNamespaces();
    Workload workload = workload();

    Result hitless = underHitless(workload);
    Result inPlace = inPlace(workload, hitless.flips());
    Files.writeString(SUMMARY, summary(hitless, inPlace));

    Tally seen = hitless.tally();
    assertThat(seen.failures()).isEmpty();
    assertThat(seen.lost()).as("lost: %s", seen).isZero();
    assertThat(seen.intactTransfers()).isEqualTo(Traffic.HONEST.size());
    assertThat(seen.strangers()).as("another tenant's packets: %s", seen).isZero();
    assertThat(seen.keptInOwnTenant()).isPositive().isEqualTo(seen.forgedOnOwnVlan());
    assertThat(seen.pings()).isGreaterThan(FLIPS);
    assertThat(inPlace.tally().lost()).isPositive();
  }

  private static void requireNamespaces() throws IOException {
    if (!Host.canBeMade()) {
      String why = "this user can't make network namespaces with veth interfaces. Run it as root.";
      assertThat(System.getenv("CI")).as("CI may skip nothing, but " + why).isNotEqualTo("true");
      Files.writeString(SUMMARY, "Skipped the test with real hosts, ping and TCP: " + why + "\n");
      abort(why);
    }
  }

  private Workload workload() throws IOException {
    Path tenants = Files.createDirectories(scratch.resolve("workload/tenants"));
    Files.writeString(tenants.resolveSibling("fabric.json"), Tenant.FABRIC);
    Files.write(
        tenants.resolve("all.jsonl"), Stream.of(Tenant.values()).map(t -> t.policy(MAC)).toList());
    return Workload.in(scratch.resolve("workload"));
  }

  private Result underHitless(Workload workload) throws IOException {
    try (var own = new OwnLab(scratch.resolve("hitless"), workload, Dataplane.OVS)) {
      Lab lab = own.lab();
      LabFile file = lab.start();
      try (var cluster = new Cluster(file);
          HitlessClient client = file.client();
          var traffic = new Traffic(lab, MAC, scratch)) {
        List<Integer> numbers = new CopyOnWriteArrayList<>();
        new Loader(cluster, (_, status) -> numbers.add(status.getTenantNumber())).load(workload);
        traffic.requireLeases("bound");
        traffic.start(numbers);
        var flipper = new Flipper(traffic, change -> commit(client, change));
        flipper.during(
            () -> {
              new Ordeal(lab, client, flipper).run();
              traffic.requireLeases("renew");
              flipper.awaitMore(FLIPS - flipper.flips());
            });
        return new Result(flipper.flips(), traffic.finish(Duration.ofSeconds(30)));
      }
    }
  }

  /** As many flips, with no controller and so no fault. */
  private Result inPlace(Workload workload, int flips) throws IOException {
    try (var own = new OwnLab(scratch.resolve("in-place"), workload, Dataplane.OVS)) {
      Lab lab = own.lab();
      lab.switches().start(lab.site().layout().groups());
      try (var updater = new InPlaceUpdater(workload.fabric(), lab.switches()::openflow);
          var traffic = new Traffic(lab, MAC, scratch)) {
        Stream.of(Tenant.values())
            .forEach(t -> updater.apply(Json.change(t.policy(MAC)), () -> {}));
        traffic.setUpByHand();
        traffic.start(Stream.of(Tenant.values()).map(t -> updater.number(t.id())).toList());
        var flipper = new Flipper(traffic, change -> updater.apply(Json.change(change), () -> {}));
        flipper.during(() -> flipper.awaitMore(flips));
        return new Result(flipper.flips(), traffic.finish(Duration.ofSeconds(1)));
      }
    }
  }

  private static void commit(HitlessClient client, String change) {
    var request = CommitRequest.newBuilder().setTimeoutMs((int) Traffic.PATIENCE.toMillis());
    try {
      JsonFormat.parser().merge(change, request);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    assertThat(Waiting.result("flip", client.commit(request.build())))
        .isInstanceOf(Outcome.Committed.class);
  }

  private static String summary(Result hitless, Result inPlace) {
    record Row(String label, Function<Result, Number> figure) {}
    var text = new StringBuilder("%-44s %12s %12s%n".formatted("", "hitless", "in place"));
    for (Row row :
        List.of(
            new Row("path flips, for each of two tenants", Result::flips),
            new Row("packets sent", result -> result.tally().packets()),
            new Row("packets lost", result -> result.tally().lost()),
            new Row("pings", result -> result.tally().pings()),
            new Row("TCP bytes", result -> result.tally().tcpBytes()),
            new Row("TCP transfers intact, of two", result -> result.tally().intactTransfers()),
            new Row("frames with forged tags", result -> result.tally().forged()),
            new Row("frames that reached another tenant", result -> result.tally().strangers()))) {
      text.append(
          "%-44s %,12d %,12d%n"
              .formatted(row.label(), row.figure().apply(hitless), row.figure().apply(inPlace)));
    }
    return text
        + "Under hitless the leader was also killed, each controller was frozen and woke as a\n"
        + "zombie, and every agent was upgraded. The updates in place met no fault.\n";
  }
}
