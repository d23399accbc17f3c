package dev.hitless.lab.command;

import picocli.CommandLine.Command;

/** The {@code hitless lab} commands. */
@Command(
    name = "lab",
    description = "Run a whole network on this machine, break it, and check the promises.",
    mixinStandardHelpOptions = true,
    subcommands = {})
public final class LabCommand {}
