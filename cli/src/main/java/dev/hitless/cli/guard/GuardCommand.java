package dev.hitless.cli.guard;

import static java.util.stream.Collectors.joining;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.AdminCommand;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.Milliseconds;
import dev.hitless.network.trace.Packet;
import dev.hitless.policy.Match;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.api.GuardList;
import dev.hitless.wire.api.GuardSpec;
import dev.hitless.wire.api.GuardStatus;
import dev.hitless.wire.api.ListGuardsRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.RemoveGuardRequest;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "guard",
    description = "Deny packets for all tenants, or some, whatever their own rules say.",
    footer = {
      "  hitless guard add smb --protocol tcp,udp --ports 137-139,445 --expires 7d",
      "  hitless guard add unpaid --everything --tenants shop,bank -m 'ticket 17'",
      "  hitless guard status smb",
      "  hitless guard remove smb"
    })
public final class GuardCommand extends AdminCommand {
  private static final long POLL_MS = 50;
  private static final int POLLS_PER_REPORT = 20;

  /** How long to wait for the switches. */
  static final class Patience {
    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        converter = Milliseconds.class,
        defaultValue = "10s",
        description =
            "Exit with 6 if a switch is still awaited by then. Default: ${DEFAULT-VALUE}.")
    private int timeoutMs;
  }

  @Command(description = "Add a guard, and wait until it is in force.")
  int add(
      @Parameters(paramLabel = "NAME", description = "What status and trace call it.") String name,
      @Mixin DeniedPackets packets,
      @Option(
              names = "--tenants",
              paramLabel = "NAMES",
              description = "Only these, separated by commas. Default: all, and those to come.")
          @Nullable String tenants,
      @Option(
              names = "--expires",
              paramLabel = "TIME",
              converter = Milliseconds.class,
              description = "Lift it after this long, such as 12h or 7d.")
          @Nullable Integer expiresMs,
      @Option(
              names = {"-m", "--message"},
              paramLabel = "WHY",
              defaultValue = "",
              description = "Kept with it. Its tenants can read this.")
          String comment,
      @Mixin Patience patience)
      throws InterruptedException {
    var spec =
        GuardSpec.newBuilder().setName(name).addAllDeny(packets.matches()).setComment(comment);
    if (tenants != null && !tenants.equals("*")) {
      spec.addAllTenants(List.of(tenants.split(" *, *", -1)));
    }
    if (expiresMs != null) {
      spec.setExpiresInSeconds(Math.ceilDiv(expiresMs, 1_000));
    }
    change(OperatorGrpc.getAddGuardMethod(), spec.build());
    return await(name + " is in force", patience, list -> only(name, list));
  }

  @Command(description = "Lift a guard, and wait until no switch has it.")
  int remove(
      @Parameters(paramLabel = "NAME", description = "As status lists it.") String name,
      @Mixin Patience patience)
      throws InterruptedException {
    change(
        OperatorGrpc.getRemoveGuardMethod(), RemoveGuardRequest.newBuilder().setName(name).build());
    return await(name + " is lifted", patience, list -> list);
  }

  @Command(
      aliases = "list",
      description = "List the guards, or name every switch that one still waits for.")
  void status(
      @Parameters(paramLabel = "NAME", arity = "0..1", description = "All, if left out.")
          @Nullable String name) {
    GuardList list = name == null ? list(session()) : only(name, list(session()));
    List<String> awaited = list.getPendingSwitchesList();
    print(
        list,
        () ->
            (list.getGuardsCount() == 0 ? "There are no guards.\n" : table(list).toString())
                + (awaited.isEmpty()
                    ? ""
                    : "Waiting for "
                        + (name == null ? Phrases.some(awaited) : String.join(", ", awaited))
                        + "."));
  }

  /** The first guard that drops that packet of that tenant. */
  public static Optional<String> guardAgainst(
      ClusterSession session, String tenant, Packet packet) {

    return list(session).getGuardsList().stream()
        .map(GuardStatus::getGuard)
        .filter(guard -> guard.getTenantsCount() == 0 || guard.getTenantsList().contains(tenant))
        .filter(
            guard ->
                GuardSpecs.matches(guard.getDenyList()).stream().anyMatch(packet::hasHeadersOf))
        .map(GuardSpec::getName)
        .findFirst();
  }

  private int await(String result, Patience patience, UnaryOperator<GuardList> narrowing)
      throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(patience.timeoutMs);
    for (int poll = 1; ; poll++) {
      GuardList list;
      try {
        list = narrowing.apply(list(session()));
      } catch (CompletionException | CommandFailure e) {
        throw new CommandFailure(
            Exit.PARTLY_DONE,
            "the change is recorded, but was not seen to reach every switch: "
                + CommandFailure.from(e).orElseThrow(() -> e).getMessage());
      }
      String standing =
          result
              + " at "
              + Phrases.tally(list.getSwitchCount(), "switch", list.getPendingSwitchesList())
              + ".";
      if (list.getPendingSwitchesCount() == 0 || System.nanoTime() - deadline >= 0) {
        print(list, () -> standing);
        return (list.getPendingSwitchesCount() == 0 ? Exit.OK : Exit.PARTLY_DONE).code();
      } else if (poll % POLLS_PER_REPORT == 0) {
        err().println(standing);
      }
      Thread.sleep(POLL_MS);
    }
  }

  private static GuardList list(ClusterSession session) {
    return session.call(OperatorGrpc.getListGuardsMethod(), ListGuardsRequest.getDefaultInstance());
  }

  private static GuardList only(String name, GuardList all) {
    GuardStatus found =
        all.getGuardsList().stream()
            .filter(each -> each.getGuard().getName().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    CommandFailure.of(
                        Problem.newBuilder()
                            .setReason(Problem.Reason.NOT_FOUND)
                            .setMessage("there is no guard " + name)
                            .build()));
    return all.toBuilder()
        .clearGuards()
        .addGuards(found)
        .clearPendingSwitches()
        .addAllPendingSwitches(found.getPendingSwitchesList())
        .build();
  }

  private static Table table(GuardList list) {
    return Table.of(
        "GUARD IN-FORCE TENANTS EXPIRES ADDED BY DENIES COMMENT",
        list.getGuardsList(),
        status -> {
          GuardSpec guard = status.getGuard();
          return List.of(
              guard.getName(),
              (list.getSwitchCount() - status.getPendingSwitchesCount())
                  + "/"
                  + list.getSwitchCount(),
              guard.getTenantsCount() == 0 ? "*" : String.join(",", guard.getTenantsList()),
              guard.hasExpiresInSeconds()
                  ? Instant.ofEpochSecond(
                      Instant.now().getEpochSecond() + guard.getExpiresInSeconds())
                  : "never",
              Phrases.time(status.getAdded()),
              status.getAuthor(),
              GuardSpecs.matches(guard.getDenyList()).stream()
                  .map(Match::toString)
                  .collect(joining("; ")),
              guard.getComment());
        });
  }
}
