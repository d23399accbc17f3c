package dev.hitless.cli.fabric;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.AdminCommand;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.wire.api.GetSwitchRequest;
import dev.hitless.wire.api.IsolateSwitchRequest;
import dev.hitless.wire.api.IsolationStatus;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.SwitchStatus;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "isolate",
    description = {
      "Take a switch out, for a reboot or because it is silent. Commits go on without it.",
      "The underlay goes around it, and then its links are closed to all tenants' packets.",
      "It returns by itself once it has been away and its tables are right."
    },
    footer = "  hitless switch isolate leaf-7 && ssh leaf-7 reboot")
final class IsolateSwitchCommand extends AdminCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(100);

  @Parameters(paramLabel = "SWITCH")
  private String id;

  @Override
  public Integer call() throws InterruptedException {
    var request = IsolateSwitchRequest.newBuilder().setId(id).build();
    SwitchStatus status = awaitClosedLinks(change(OperatorGrpc.getIsolateSwitchMethod(), request));
    print(status, () -> describe(status));
    return (isClosed(status) ? Exit.OK : Exit.PARTLY_DONE).code();
  }

  private SwitchStatus awaitClosedLinks(SwitchStatus first) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    SwitchStatus status = first;
    while (status.hasIsolation() && !isClosed(status) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL);
      try {
        var request = GetSwitchRequest.newBuilder().setId(id).build();
        status = session().call(OperatorGrpc.getGetSwitchMethod(), request);
      } catch (CompletionException _) {
        // The isolation has been recorded, so this must not end as a refusal, which changes
        // nothing.
        throw new CommandFailure(
            Exit.PARTLY_DONE,
            "%s is being isolated, but how far is unknown. See: hitless switch show %s"
                .formatted(id, id));
      }
    }
    return status;
  }

  private static boolean isClosed(SwitchStatus status) {
    return status.hasIsolation()
        && status.getIsolation().getState() != IsolationStatus.State.LEAVING
        && status.getIsolation().getOpenAtCount() == 0;
  }

  static String describe(SwitchStatus status) {
    if (!status.hasIsolation()) {
      return status.getId() + " is not isolated now. See: hitless switch show " + status.getId();
    }
    IsolationStatus isolation = status.getIsolation();
    return isolation.getOpenAtCount() == 0
        ? isolation.getMessage()
        : ("%s is being isolated, but its links may still be open at %s. Commits that could send"
                + " packets there wait. Bring those agents back, or isolate their switches too")
            .formatted(status.getId(), Phrases.some(isolation.getOpenAtList()));
  }
}
