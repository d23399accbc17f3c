package dev.hitless.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "completion",
    description = "Print the script that completes commands and flags in bash and zsh.",
    mixinStandardHelpOptions = true,
    footer = "%nExample:%n  source <(hitless completion)")
final class CompletionCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Override
  public void run() {
    spec.commandLine().getOut().println(AutoComplete.bash("hitless", Hitless.commandLine()));
  }
}
