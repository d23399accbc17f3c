package dev.hitless.cli;

import static java.util.Map.entry;

import dev.hitless.agent.server.process.AgentCommand;
import dev.hitless.cli.admin.AuditCommand;
import dev.hitless.cli.admin.BackupCommand;
import dev.hitless.cli.admin.CertificateCommand;
import dev.hitless.cli.admin.ClusterCommand;
import dev.hitless.cli.admin.RestoreCommand;
import dev.hitless.cli.admin.TokenCommand;
import dev.hitless.cli.adopt.AdoptCommand;
import dev.hitless.cli.change.ApplyCommand;
import dev.hitless.cli.change.CancelCommand;
import dev.hitless.cli.change.ConfirmCommand;
import dev.hitless.cli.change.DeleteCommand;
import dev.hitless.cli.change.EndpointCommand;
import dev.hitless.cli.change.GroupCommand;
import dev.hitless.cli.change.PlanCommand;
import dev.hitless.cli.change.RecompileCommand;
import dev.hitless.cli.change.RollbackCommand;
import dev.hitless.cli.change.RuleCommand;
import dev.hitless.cli.change.SubnetCommand;
import dev.hitless.cli.fabric.FabricCommand;
import dev.hitless.cli.fabric.LinkCommand;
import dev.hitless.cli.fabric.SwitchCommand;
import dev.hitless.cli.guard.GuardCommand;
import dev.hitless.cli.inspect.DiffCommand;
import dev.hitless.cli.inspect.GetCommand;
import dev.hitless.cli.inspect.HistoryCommand;
import dev.hitless.cli.inspect.QueueCommand;
import dev.hitless.cli.inspect.StatusCommand;
import dev.hitless.cli.inspect.WatchCommand;
import dev.hitless.cli.output.Json;
import dev.hitless.cli.packet.TraceCommand;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.FailureHandler;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.controller.server.node.ControllerCommand;
import dev.hitless.hub.server.HubCommand;
import dev.hitless.protocol.Release;
import dev.hitless.trust.CertsCommand;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of every hitless process. */
@Command(
    name = "hitless",
    description =
        "A network controller whose updates, failovers and upgrades tenants don't notice.",
    mixinStandardHelpOptions = true,
    versionProvider = ReleaseName.class,
    usageHelpWidth = 100,
    exitCodeListHeading = "%nExit codes of the operator commands:%n",
    footer = "%nEach command has its own help, with examples: hitless apply --help")
public final class Hitless {
  /** What the JVM makes of an argument's bytes that the locale has no character for. */
  private static final String UNDECODABLE = Character.toString(0xFFFD);

  private static final Pattern ASKS_FOR_JSON =
      Pattern.compile("\0(-o|--output)[\0=]?(?i:json)(\0|\\z)");

  private static final Optional<TestRig> TEST_RIG = ServiceLoader.load(TestRig.class).findFirst();

  /** How the rig's commands begin, so that their user can be told what to install. */
  private static final List<String> TEST_RIG_WORDS =
      List.of("probe ", "demo ", "lab ", "simulate ", "switch run ", "switch admin ");

  /** In the order of the help. */
  static final List<Map.Entry<String, Class<?>>> COMMANDS =
      withTestRig(
          List.of(
              entry("plan", PlanCommand.class),
              entry("apply", ApplyCommand.class),
              entry("endpoint", EndpointCommand.class),
              entry("subnet", SubnetCommand.class),
              entry("group", GroupCommand.class),
              entry("rule", RuleCommand.class),
              entry("recompile", RecompileCommand.class),
              entry("confirm", ConfirmCommand.class),
              entry("rollback", RollbackCommand.class),
              entry("delete", DeleteCommand.class),
              entry("queue", QueueCommand.class),
              entry("cancel", CancelCommand.class),
              entry("get", GetCommand.class),
              entry("status", StatusCommand.class),
              entry("history", HistoryCommand.class),
              entry("diff", DiffCommand.class),
              entry("watch", WatchCommand.class),
              entry("trace", TraceCommand.class),
              entry("switch", SwitchCommand.class),
              entry("link", LinkCommand.class),
              entry("fabric", FabricCommand.class),
              entry("guard", GuardCommand.class),
              entry("adopt", AdoptCommand.class),
              entry("cluster", ClusterCommand.class),
              entry("token", TokenCommand.class),
              entry("certificate", CertificateCommand.class),
              entry("audit", AuditCommand.class),
              entry("backup", BackupCommand.class),
              entry("restore", RestoreCommand.class),
              entry("certs", CertsCommand.class),
              entry("controller", ControllerCommand.class),
              entry("agent", AgentCommand.class),
              entry("hub", HubCommand.class),
              entry("cache", CacheCommand.class),
              entry("completion", CompletionCommand.class)));

  private Hitless() {}

  private static List<Map.Entry<String, Class<?>>> withTestRig(
      List<Map.Entry<String, Class<?>>> own) {
    return Stream.concat(own.stream(), TEST_RIG.stream().flatMap(rig -> rig.commands().stream()))
        .toList();
  }

  public static void main(String[] args) {
    var preloader =
        Preloader.start(named(args).stream().map(Map.Entry::getValue).anyMatch(Hitless::usesTls));
    // Picocli's own writer can't tell that the standard output has failed.
    var out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    CommandLine root = commandLine(args).setOut(out);
    root.setExecutionStrategy(
        parsed -> {
          preloader.await();
          return execute(parsed);
        });
    System.exit(root.execute(args));
  }

  private static List<Map.Entry<String, Class<?>>> named(String... args) {
    return COMMANDS.stream()
        .filter(each -> args.length > 0 && each.getKey().equals(args[0]))
        .toList();
  }

  private static boolean usesTls(Class<?> command) {
    return Stream.of(
            OperatorCommand.class, AgentCommand.class, HubCommand.class, ControllerCommand.class)
        .anyMatch(kind -> kind.isAssignableFrom(command));
  }

  /**
   * Builds only the command that the arguments name, if they name one. A lab starts hundreds of
   * processes, and none should pay for reflecting on every operator command.
   */
  static CommandLine commandLine(String... args) {
    var named = named(args);
    var root = new CommandLine(new Hitless());
    (named.isEmpty() ? COMMANDS : named).forEach(each -> root.addSubcommand(each.getValue()));
    if (root.getSubcommands().get("switch") instanceof CommandLine switches) {
      TEST_RIG.ifPresent(rig -> rig.switchCommands().forEach(switches::addSubcommand));
    }
    root.getSubcommands().values().forEach(Hitless::shareHelp);
    var exitCodes = new LinkedHashMap<String, String>();
    for (Exit exit : Exit.values()) {
      exitCodes.put(String.valueOf(exit.code()), exit.meaning());
    }
    root.getCommandSpec().usageMessage().exitCodeList(exitCodes);
    // An operator's request id or comment may begin with an @.
    boolean readsArgumentFiles =
        named.stream().noneMatch(each -> OperatorCommand.class.isAssignableFrom(each.getValue()));
    return root.setExpandAtFiles(readsArgumentFiles)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(Hitless::execute)
        .setParameterExceptionHandler(Hitless::explain)
        .setExecutionExceptionHandler(
            new FailureHandler(
                failure -> TEST_RIG.filter(rig -> rig.explains(failure)).isPresent()));
  }

  /** An unset variable must not stand for the working folder, or for a new request id. */
  private static void requireNoneEmpty(ParseResult parsed) {
    for (ArgSpec each : parsed.matchedArgs()) {
      boolean namesSomething =
          List.of(each.auxiliaryTypes()).contains(Path.class)
              || List.of("PATH", "ID").contains(each.paramLabel());
      if (namesSomething && each.originalStringValues().contains("")) {
        String name = each instanceof OptionSpec option ? option.longestName() : each.paramLabel();
        throw new ParameterException(
            parsed.commandSpec().commandLine(), name + " is empty. Give it a value");
      }
    }
    parsed.subcommands().forEach(Hitless::requireNoneEmpty);
  }

  /** A subcommand without examples of its own shows those of its group's that use it. */
  private static void shareHelp(CommandLine group) {
    UsageMessageSpec shared = group.getCommandSpec().usageMessage();
    for (CommandLine each : group.getSubcommands().values()) {
      String words = each.getCommandSpec().qualifiedName();
      UsageMessageSpec own = each.getCommandSpec().usageMessage();
      String[] examples =
          Stream.of(shared.footer()).filter(line -> line.contains(words)).toArray(String[]::new);
      if (own.footer().length == 0 && examples.length > 0) {
        own.footerHeading("%nExamples:%n")
            .footer(examples)
            .abbreviateSynopsis(true)
            .width(shared.width());
      }
    }
  }

  /**
   * The whole help would push the mistake off the screen, unless the mistake is to name no command.
   */
  private static int explain(ParameterException mistake, String[] args) {
    CommandLine command = mistake.getCommandLine();
    PrintWriter err = command.getErr();
    if (TEST_RIG.isEmpty()
        && TEST_RIG_WORDS.stream().anyMatch((String.join(" ", args) + " ")::startsWith)) {
      err.printf(
          "error: this command is part of the test rig. Unpack hitless-%s-testing.tar.gz over this installation%n",
          Release.NAME);
      return Exit.USAGE.code();
    }
    err.println("error: " + mistake.getMessage());
    // Parsing stops at the mistake, which may come before the format.
    if (ASKS_FOR_JSON.matcher(String.join("\0", args)).find()) {
      command
          .getOut()
          .println(
              Json.pretty(
                  new CommandFailure(Exit.USAGE, String.valueOf(mistake.getMessage())).problem()));
    }
    if (!UnmatchedArgumentException.printSuggestions(mistake, err)
        && !command.getSubcommands().isEmpty()) {
      command.usage(err);
    } else {
      err.println("See: " + command.getCommandSpec().qualifiedName() + " --help");
    }
    return Exit.USAGE.code();
  }

  private static int execute(ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    if (parsed.originalArgs().stream().anyMatch(word -> word.contains(UNDECODABLE))) {
      throw new ParameterException(
          command, "an argument is not text in this locale. For UTF-8, set LC_ALL=C.UTF-8");
    }
    requireNoneEmpty(parsed);
    int code = runAndDisconnect(parsed);
    boolean isOperators =
        parsed.asCommandLineList().stream()
            .anyMatch(each -> each.getCommand() instanceof OperatorCommand);
    if (code == Exit.OK.code() && isOperators && command.getOut().checkError()) {
      command
          .getErr()
          .println(
              "error: the command was carried out, but its output could not be written in full");
      return Exit.NOT_PRINTED.code();
    }
    return code;
  }

  private static int runAndDisconnect(ParseResult parsed) {
    try {
      return new RunLast().execute(parsed);
    } finally {
      for (CommandLine each : parsed.asCommandLineList()) {
        if (each.getCommand() instanceof OperatorCommand command) {
          command.disconnect();
        }
      }
    }
  }
}
