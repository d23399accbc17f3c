package dev.hitless.cli.admin;

import dev.hitless.cli.session.AdminCommand;
import dev.hitless.wire.api.BackUpRequest;
import dev.hitless.wire.api.Backup;
import dev.hitless.wire.api.OperatorGrpc;
import java.time.Duration;
import picocli.CommandLine.Command;

@Command(
    name = "backup",
    description = {
      "Copy the ledger while commits go on.",
      "The copy is on the disk of the controller that answers. Move it somewhere safe."
    },
    footer = "  hitless backup --controller https://c2.example.net:7100")
public final class BackupCommand extends AdminCommand implements Runnable {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @Override
  public void run() {
    Backup backup =
        change(OperatorGrpc.getBackUpMethod(), BackUpRequest.getDefaultInstance(), PATIENCE);
    print(backup, () -> "Backed up to " + backup.getDirectory() + " on " + backup.getController());
  }
}
