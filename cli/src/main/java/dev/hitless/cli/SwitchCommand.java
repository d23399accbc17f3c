package dev.hitless.cli;

import dev.hitless.softswitch.AdminSwitchCommand;
import dev.hitless.softswitch.RunSwitchCommand;
import picocli.CommandLine.Command;

/** The commands about switches. */
@Command(
    name = "switch",
    description = "Runs and inspects switches.",
    mixinStandardHelpOptions = true,
    subcommands = {RunSwitchCommand.class, AdminSwitchCommand.class})
final class SwitchCommand {}
