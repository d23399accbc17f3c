package dev.hitless.cli;

import dev.hitless.agent.process.AgentCommand;
import dev.hitless.lab.command.DemoCommand;
import dev.hitless.lab.command.LabCommand;
import dev.hitless.trust.CertsCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of every hitless process. */
@Command(
    name = "hitless",
    mixinStandardHelpOptions = true,
    subcommands = {
      AgentCommand.class,
      CertsCommand.class,
      DemoCommand.class,
      LabCommand.class,
      SwitchCommand.class
    })
public final class Hitless {
  private Hitless() {}

  public static void main(String[] args) {
    System.exit(new CommandLine(new Hitless()).execute(args));
  }
}
