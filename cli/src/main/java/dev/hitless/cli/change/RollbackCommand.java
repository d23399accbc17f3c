package dev.hitless.cli.change;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.apply.Drains;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.TenantPolicy;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rollback",
    description = "Commit an earlier version's policy again, as a new version.",
    footer = {"  hitless rollback shop", "  hitless rollback shop --to 3 -m 'checkout broke'"})
public final class RollbackCommand extends OperatorCommand implements Runnable {
  @Parameters(paramLabel = "TENANT")
  private String tenant;

  @Option(
      names = "--to",
      paramLabel = "VERSION",
      description =
          "If left out, the last one whose policy differs from the latest; 0 is the empty policy.")
  private @Nullable Integer version;

  @Option(names = "--overwrite", description = "Also undo what edits have done to endpoints since.")
  private boolean overwrite;

  @Mixin private CommitOptions options;

  @Override
  public void run() {
    var past = new VersionHistory(session(), tenant);
    if (version instanceof Integer target) {
      if (target == 0) {
        // Emptying a mistyped tenant would succeed, by making it.
        session().summary(tenant, null);
      }
      Submission.commit(
          this,
          options,
          backTo(target, detourTo(target, null)),
          made -> requestThatMade(made, IntStream.of(target), past));
      return;
    }
    TenantPolicy now = session().summary(tenant, null);
    if (!overwrite
        && past.endsWithMachines(now.getVersion())
        && options
            .givenRequestId()
            .flatMap(id -> Submission.versionMadeBy(session(), tenant, id))
            .isEmpty()) {
      throw CommandFailure.notSent(
          "the last change of %s was an edit of endpoints, which a rollback keeps. Give --to, or --overwrite to undo that edit. See: hitless history %<s"
              .formatted(tenant));
    }
    CommitRequest.Builder request =
        undoing(now.getVersion(), past)
            .or(() -> reviving(now, past))
            .or(() -> repeating(past))
            .orElseThrow(
                () ->
                    CommandFailure.notSent(
                        "the history of %s has no earlier version with another policy. To empty it, give --to 0"
                            .formatted(tenant)));
    Submission.commit(
        this,
        options,
        request,
        made -> {
          int base = past.versionBefore(made);
          return requestThatMade(made, past.beforeEachChangeUpTo(base), past)
              .map(first -> first.setBaseVersion(base));
        });
  }

  /** For a tenant that was always empty, whose deletion has changed no policy. */
  private Optional<CommitRequest.Builder> reviving(TenantPolicy now, VersionHistory past) {
    return now.getDeleted()
        ? past.oldest()
            .map(first -> backTo(first, Optional.empty()).setBaseVersion(now.getVersion()))
        : Optional.empty();
  }

  /** Once such a tenant is back, only the request's id shows that there was something to undo. */
  private Optional<CommitRequest.Builder> repeating(VersionHistory past) {
    return options
        .givenRequestId()
        .flatMap(id -> Submission.versionMadeBy(session(), tenant, id))
        .flatMap(
            made ->
                past.oldest()
                    .map(
                        first ->
                            backTo(first, Optional.empty())
                                .setBaseVersion(past.versionBefore(made))));
  }

  /** It is read from the history, since drains may have begun or ended since. */
  private Optional<CommitRequest.Builder> requestThatMade(
      int made, IntStream targets, VersionHistory past) {
    OptionalInt plain = past.rollbackToOf(made);
    if (plain.isPresent()) {
      return targets
          .filter(target -> target == plain.getAsInt())
          .mapToObj(target -> backTo(target, Optional.empty()))
          .findFirst();
    }
    TenantState result = past.stateAt(made);
    var detour = new Detour(Policy.NONE.differenceTo(result.policy()), result.file(), false);
    return targets
        .filter(target -> Drains.differOnlyInPaths(past.stateAt(target), result))
        .mapToObj(target -> backTo(target, Optional.of(detour)))
        .findFirst();
  }

  /** The base version keeps two who roll back at once from undoing each other. */
  private Optional<CommitRequest.Builder> undoing(int latest, VersionHistory past) {
    return past.beforeEachChangeUpTo(latest)
        .takeWhile(target -> target > 0)
        .mapToObj(
            target -> {
              Optional<Detour> detour = detourTo(target, latest);
              return Optional.of(backTo(target, detour).setBaseVersion(latest))
                  .filter(
                      _ ->
                          detour.filter(Detour::undoesNothing).isEmpty()
                              || !past.wasOnlyMovedAfter(target));
            })
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** A version whose paths drain or are down comes back as its network, on other paths. */
  private record Detour(Change policy, String file, boolean undoesNothing) {}

  private Optional<Detour> detourTo(int target, @Nullable Integer latest) {
    Fabric fabric = session().fabric();
    Set<Port> dead =
        session().linksDown().getLinksList().stream()
            .map(link -> FabricSpecs.port(link.getA()))
            .collect(Collectors.toSet());

    if (dead.isEmpty() && fabric.switches().stream().noneMatch(Drains::touch)) {
      return Optional.empty();
    }
    var past = new VersionHistory(session(), tenant);
    TenantState then = past.stateAt(target);
    TenantState now = past.stateAt(latest);
    var limits = PathLimits.lenient(dead, now.policy());
    return Drains.reroute(then, fabric, limits)
        .map(
            policy ->
                new Detour(
                    policy, then.file(), now.policy().differenceMadeBy(policy).edits().isEmpty()));
  }

  private CommitRequest.Builder backTo(int target, Optional<Detour> detour) {
    var request =
        CommitRequest.newBuilder().setTenant(tenant).setComment("roll back to version " + target);
    detour.ifPresent(
        way ->
            request
                .setPut(PolicyWriter.difference(way.policy()).getPut())
                .setReplace(true)
                .setSource(way.file()));
    return request.setRollbackTo(target).setOverwrite(overwrite);
  }
}
