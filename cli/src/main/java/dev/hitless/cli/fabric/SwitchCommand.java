package dev.hitless.cli.fabric;

import dev.hitless.softswitch.AdminSwitchCommand;
import dev.hitless.softswitch.RunSwitchCommand;
import picocli.CommandLine.Command;

@Command(
    name = "switch",
    description = "List, show, evict, release and replace switches, or run built-in ones.",
    mixinStandardHelpOptions = true,
    subcommands = {
      ListSwitchesCommand.class,
      ShowSwitchCommand.class,
      EvictSwitchCommand.class,
      ReleaseSwitchCommand.class,
      ReplaceSwitchCommand.class,
      TurnedAwayCommand.class,
      RunSwitchCommand.class,
      AdminSwitchCommand.class
    })
public final class SwitchCommand {}
