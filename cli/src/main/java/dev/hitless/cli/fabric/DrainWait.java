package dev.hitless.cli.fabric;

import dev.hitless.cli.change.VersionHistory;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.client.HitlessClient;
import dev.hitless.client.Outcome;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Difference;
import dev.hitless.wire.api.DrainStatus;
import dev.hitless.wire.api.GetDrainRequest;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Has tenants' files compiled again, and waits until nothing uses a switch or a link. */
final class DrainWait {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final int COMMITS_AT_ONCE = 32;

  private final OperatorCommand command;
  private final long deadlineNanos;

  /** By tenant: why it would still be there after its file was compiled again. */
  private final Map<String, String> tried = new ConcurrentHashMap<>();

  DrainWait(OperatorCommand command, Duration timeout) {
    this.command = command;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Returns a line for all that still uses it. */
  List<String> await(String item, GetDrainRequest request) throws InterruptedException {
    String shown = "";
    while (true) {
      DrainStatus status;
      try {
        status = command.session().call(OperatorGrpc.getGetDrainMethod(), request);
      } catch (CompletionException failure) {
        // The drain has been recorded, so this must not end as a refusal, which changes nothing.
        return List.of(
            "%s drains, but what still uses it is unknown: %s"
                .formatted(item, Phrases.printable(reasonOf(failure))));
      }
      if (!status.getDraining()) {
        return List.of(item + " no longer drains");
      }
      List<String> untried =
          status.getCrossingTenantsList().stream()
              .filter(each -> !tried.containsKey(each))
              .toList();
      int switches = status.getRoutingSwitchesCount() + status.getSilentSwitchesCount();
      int tenants = untried.size() + status.getLeavingTenantsCount();
      if (switches + tenants == 0 || isLate()) {
        return remaining(item, status);
      }
      String progress =
          "%s: waiting for %s and the routes of %s"
              .formatted(item, Phrases.count(tenants, "tenant"), Phrases.count(switches, "switch"));
      if (!progress.equals(shown)) {
        command.err().println(progress);
        shown = progress;
      }
      recompile(untried, item);
      Thread.sleep(POLL);
    }
  }

  private boolean isLate() {
    return System.nanoTime() - deadlineNanos > 0;
  }

  private void recompile(List<String> tenants, String item) throws InterruptedException {
    var turns = new Semaphore(COMMITS_AT_ONCE);
    for (int sent = 0; sent < tenants.size() && !isLate(); sent++) {
      String tenant = tenants.get(sent);
      turns.acquire();
      var _ =
          move(tenant, item)
              .whenComplete(
                  (why, failure) -> {
                    tried.put(tenant, failure == null ? why : reasonOf(failure));
                    turns.release();
                  });
      if ((sent + 1) % 500 == 0) {
        command.err().printf("%s: %d of %d tenants sent%n", item, sent + 1, tenants.size());
      }
    }
    turns.acquire(COMMITS_AT_ONCE);
  }

  private CompletableFuture<String> move(String tenant, String item) {
    HitlessClient client = command.session().client();
    var request =
        CommitRequest.newBuilder()
            .setTenant(tenant)
            .setRecompile(true)
            .setComment("Drain " + item)
            .setRequestId(VersionHistory.MOVED_BY_DRAIN + UUID.randomUUID());
    return client
        .call(OperatorGrpc.getCommitMethod(), request.clone().setValidateOnly(true).build())
        .thenCompose(
            planned ->
                altersVerdicts(planned.getPlan().getDifference())
                    ? CompletableFuture.completedFuture(
                        "compiling its file again would change more than its paths. Plan and apply it yourself")
                    : client
                        .commit(request.setBaseVersion(planned.getVersion()).build())
                        .thenApply(DrainWait::whyLeft));
  }

  /** A file that an earlier release compiled may now get address checks, or tracked replies. */
  private static boolean altersVerdicts(Difference edits) {
    return edits.getPut().getAttachmentsCount() > 0
        || (tracks(edits.getPut()) && !tracks(edits.getDelete()));
  }

  private static boolean tracks(Items items) {
    return items.getRulesList().stream().anyMatch(rule -> rule.getMatch().getRelated());
  }

  private static String reasonOf(Throwable failure) {
    return String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
  }

  private static String whyLeft(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Committed _ -> "its file has no other path";
      case Outcome.Refused(Problem problem) -> problem.getMessage();
      case Outcome.Unknown(Problem problem) -> problem.getMessage();
    };
  }

  private List<String> remaining(String item, DrainStatus status) {
    var lines = new ArrayList<String>();
    status
        .getRoutingSwitchesList()
        .forEach(id -> lines.add(id + " still routes over it, and may have no other way"));
    status
        .getSilentSwitchesList()
        .forEach(id -> lines.add(id + " doesn't answer, and may still route over it"));
    status
        .getAttachedTenantsList()
        .forEach(name -> lines.add("tenant " + name + " has attachments there"));
    status
        .getCrossingTenantsList()
        .forEach(
            name ->
                lines.add(
                    "tenant "
                        + name
                        + " was not moved: "
                        + tried.getOrDefault(name, "time ran out")));
    status
        .getLeavingTenantsList()
        .forEach(
            name ->
                lines.add(
                    "tenant "
                        + name
                        + " has another version there that is still live, or that its rollback would bring back"));
    return lines.stream().map(line -> item + ": " + Phrases.printable(line)).toList();
  }
}
