package dev.hitless.controller.server.service;

import com.google.protobuf.util.Timestamps;
import dev.hitless.controller.core.Controller;
import dev.hitless.controller.core.guard.GuardProgress;
import dev.hitless.controller.server.access.Principal;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.api.GuardList;
import dev.hitless.wire.api.GuardSpec;
import dev.hitless.wire.api.GuardStatus;
import dev.hitless.wire.api.Notice;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.RemoveGuardRequest;
import dev.hitless.wire.ledger.AdminRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Adds, lists and removes the provider's guards. */
record GuardHandler(CoreQueries core) {
  private record View(GuardProgress.Snapshot progress, Map<Integer, String> names, long ageMs) {}

  Notice add(AdminCall call, GuardSpec spec) {
    return call.once(
        Notice.parser(),
        () ->
            call.make(
                AdminRecord.newBuilder().setAddGuard(guardOf(spec, call.caller())),
                notice(spec.getName() + " is recorded.")));
  }

  Notice remove(AdminCall call, RemoveGuardRequest request) {
    String name = request.getName();
    return call.once(
        Notice.parser(),
        () -> {
          if (core.read(Ledger::guards).getGuardsList().stream()
              .noneMatch(each -> each.getName().equals(name))) {
            throw ProblemException.notFound("there is no guard %.80s".formatted(name));
          }
          return call.make(
              AdminRecord.newBuilder().setRemoveGuard(name), notice(name + " is removed."));
        });
  }

  /** An operator sees the guards that cover its tenants, and no other tenant's name. */
  GuardList list(Principal caller) {
    core.catchUp();
    View view = core.peek(GuardHandler::viewOf);
    GuardProgress.Snapshot progress = view.progress();
    var list = GuardList.newBuilder().setSwitchCount(progress.fabric().switches().size());
    progress.awaited().forEach(id -> list.addPendingSwitches(id.value()));
    for (Guard guard : progress.wanted().getGuardsList()) {
      List<String> tenants =
          guard.getTenantsList().stream()
              .map(view.names()::get)
              .filter(Objects::nonNull)
              .filter(caller::sees)
              .distinct()
              .toList();
      if (guard.getTenantsCount() == 0 || !tenants.isEmpty()) {
        GuardStatus.Builder status =
            list.addGuardsBuilder()
                .setAuthor(guard.getAuthor())
                .setAdded(Timestamps.fromMillis(guard.getAddedMs()));
        GuardSpec.Builder spec =
            status.getGuardBuilder().setName(guard.getName()).setComment(guard.getComment());
        spec.addAllDeny(guard.getDenyList()).addAllTenants(tenants);
        if (guard.getExpiresMs() != 0) {
          spec.setExpiresInSeconds(
              Math.clamp((guard.getExpiresMs() - view.ageMs()) / 1_000, 0, Integer.MAX_VALUE));
        }
        progress.awaitedFor(guard).forEach(id -> status.addPendingSwitches(id.value()));
      }
    }
    return list.build();
  }

  /** A tenant that a restore has lost goes by its number, unless the guard has its name. */
  private static View viewOf(Controller controller) {
    Ledger ledger = controller.ledger();
    var names = new HashMap<Integer, String>();
    for (Guard guard : ledger.guards().getGuardsList()) {
      for (int i = 0; i < guard.getTenantsCount(); i++) {
        var number = new TenantNumber(guard.getTenants(i));
        String kept = i < guard.getTenantNamesCount() ? guard.getTenantNames(i) : number.toString();
        names.put(number.value(), ledger.nameOf(number).map(TenantId::value).orElse(kept));
      }
    }
    return new View(controller.guards(), names, ledger.ageMs());
  }

  private Guard guardOf(GuardSpec spec, Principal author) {
    InvalidPolicyException.requireRange(
        "the number of tenants", spec.getTenantsCount(), 0, GuardSpecs.MAX_TENANTS);
    long seconds = Integer.toUnsignedLong(spec.getExpiresInSeconds());
    if (spec.hasExpiresInSeconds()) {
      InvalidPolicyException.requireRange("expiresInSeconds", seconds, 1, Integer.MAX_VALUE);
    }
    List<String> tenants = spec.getTenantsList().stream().distinct().toList();

    Guard guard =
        Guard.newBuilder()
            .setName(spec.getName())
            .addAllDeny(spec.getDenyList())
            .addAllTenants(tenants.stream().map(this::numberOf).toList())
            .addAllTenantNames(tenants)
            .setComment(spec.getComment())
            .setAuthor(author.name())
            .setExpiresMs(seconds * 1_000)
            .build();
    GuardSpecs.requireValid(List.of(guard));
    if (core.read(Ledger::isTooOldToCommit)) {
      throw new ProblemException(Problem.Reason.CONFLICT, FormatLevel.TOO_OLD_TO_COMMIT);
    }
    return guard.toBuilder()
        .clearDeny()
        .addAllDeny(spec.getDenyList().stream().map(GuardSpecs::withIcmpOfItsVersion).toList())
        .build();
  }

  private int numberOf(String tenant) {
    if (tenant.contains("*")) {
      throw ProblemException.invalid(
          "a guard takes no pattern. Name its tenants, or none to cover all");
    }
    var id = new TenantId(tenant);
    return core.read(ledger -> ledger.tenant(id).map(Tenant::number))
        .orElseThrow(() -> ProblemException.notFound("there is no tenant " + id))
        .value();
  }

  private static Notice notice(String message) {
    return Notice.newBuilder().setMessage("The guard " + message).build();
  }
}
