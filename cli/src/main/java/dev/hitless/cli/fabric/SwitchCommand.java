package dev.hitless.cli.fabric;

import picocli.CommandLine.Command;

@Command(
    name = "switch",
    description =
        "List, show, isolate, evict, release and replace switches. The test rig also runs built-in ones.",
    mixinStandardHelpOptions = true,
    subcommands = {
      ListSwitchesCommand.class,
      ShowSwitchCommand.class,
      IsolateSwitchCommand.class,
      ReturnSwitchCommand.class,
      EvictSwitchCommand.class,
      ReleaseSwitchCommand.class,
      ReplaceSwitchCommand.class,
      TurnedAwayCommand.class
    })
public final class SwitchCommand {}
