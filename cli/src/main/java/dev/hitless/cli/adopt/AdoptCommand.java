package dev.hitless.cli.adopt;

import com.google.protobuf.util.Structs;
import com.google.protobuf.util.Values;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.ClusterSession;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.cli.session.TextFiles;
import dev.hitless.network.adopt.Comparison;
import dev.hitless.network.adopt.Finding;
import dev.hitless.network.adopt.FlowDump;
import dev.hitless.network.adopt.OldFabric;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PolicyReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "adopt",
    description = "Take a live fabric over from another controller, tenant by tenant, or go back.",
    footer = {
      "  export HITLESS_VIA='ssh \"root@$1\" /opt/hitless/bin/hitless-steer'",
      "  hitless adopt prepare --bridge br0",
      "  hitless adopt import shop.yaml --to imported",
      "  hitless adopt compare shop",
      "  hitless adopt move shop 'test-*'",
      "  hitless adopt back shop",
      "  hitless adopt finish shop --accept uncarried",
      "  hitless adopt status",
      "  hitless adopt complete"
    })
public final class AdoptCommand extends OperatorCommand {
  private static final String TENANTS = "Names, in which * stands for anything.";

  /** What the operator has looked at, and is content with. */
  static final class Accepted {
    @Option(
        names = "--accept",
        paramLabel = "KIND",
        split = ",",
        description = "Go on despite such findings: different, unknown, uncarried or fragments.")
    private List<Finding.Kind> kinds = new ArrayList<>();

    Set<Finding.Kind> and(Finding.Kind... harmless) {
      return Stream.concat(kinds.stream(), Stream.of(harmless)).collect(Collectors.toSet());
    }
  }

  /** Where the old flows are read. */
  static final class Dumps {
    @Mixin private SwitchShell shell;

    @Option(
        names = "--dumps",
        paramLabel = "FOLDER",
        description = "Read each switch's flows from ID.flows there, and not from the switch.")
    private @Nullable Path folder;

    OldFabric of(Fabric fabric) {
      Path saved = folder;
      return new OldFabric(
          fabric,
          saved == null
              ? shell.required()::dump
              : id -> {
                Path file = saved.resolve(id + ".flows");
                String text = TextFiles.read(file);
                if (text.isBlank()) {
                  throw CommandFailure.notSent(file + " is empty. Save the dump again");
                }
                return FlowDump.read(file.toString(), text);
              });
    }
  }

  @Command(
      description = {
        "Add the bridge hitless, for the agent, beside the old controller's.",
        "No tenant's packet goes there yet. Run it again after changing the fabric's links."
      })
  int prepare(
      @Mixin SwitchShell shell,
      @Option(
              names = "--bridge",
              paramLabel = "NAME",
              defaultValue = "br0",
              description = "The old controller's. Default: ${DEFAULT-VALUE}.")
          String bridge,
      @Option(
              names = "--link-vlan",
              paramLabel = "N",
              defaultValue = "4094",
              description = "A VLAN that nothing uses, for the links. Default: ${DEFAULT-VALUE}.")
          int vlan,
      @Option(names = "--undo", description = "Remove all that was added.") boolean undo,
      @Parameters(paramLabel = "SWITCH", arity = "0..*", description = "All, if left out.")
          @Nullable List<String> ids) {
    shell.required();
    Attachment.requireVlanId(vlan);
    if (!bridge.matches("[A-Za-z_][\\w.-]{0,62}")) {
      throw CommandFailure.notSent("--bridge takes the name of a bridge, such as br0");
    } else if (undo) {
      List<SwitchId> switches = ids == null ? allSwitches() : named(ids);
      new RemovalCheck(this, shell).requireUnused(switches);
      return tellAll(switches, id -> shell.tell(id, "remove"), "as before");
    }
    Fabric fabric = session().fabric();
    List<SwitchId> switches = ids == null ? allSwitches() : named(ids);
    switches.forEach(fabric::require);
    String scope = ids == null ? "\nall" : "\nsome";
    return tellAll(
        switches,
        id -> shell.tell(id, preparation(fabric.require(id), bridge, vlan) + scope),
        "prepared");
  }

  private static String preparation(Fabric.Switch at, String bridge, int vlan) {
    var request = new StringJoiner(" ").add("prepare " + bridge + " " + vlan);
    request.add(at.datapath().equals(DatapathId.NONE) ? "-" : at.datapath().toString());
    at.links().keySet().forEach(port -> request.add(port.toString()));
    return request
        + RemovalCheck.neighboursOf(at).stream()
            .map(SwitchId::value)
            .collect(Collectors.joining(".", "\n.", ""));
  }

  @Command(
      name = "import",
      description = {
        "Write rules that do what the old flows do for a tenant, and name the flows that no rule can match.",
        "Nothing is committed: apply the files that it writes."
      })
  int importTenants(
      @Mixin Dumps dumps,
      @Mixin Accepted accepted,
      @Option(
              names = "--to",
              paramLabel = "FOLDER",
              required = true,
              description = "Gets a TENANT.json for each.")
          Path folder,
      @Parameters(
              paramLabel = "FILE",
              arity = "1..*",
              description = "Network files, or folders of them. Only endpoints and subnets count.")
          List<Path> files) {
    return new TenantImport(
            this, dumps.of(session().fabric()), accepted.and(Finding.Kind.UNCARRIED))
        .run(files, folder);
  }

  @Command(
      description = {
        "Compare the old flows' verdicts with a tenant's rules, for all its packets.",
        "Exits with 3 if they differ, or may."
      })
  int compare(
      @Mixin Dumps dumps,
      @Mixin Accepted accepted,
      @Parameters(paramLabel = "TENANT", arity = "1..*", description = TENANTS)
          List<String> names) {
    OldFabric old = dumps.of(session().fabric());
    List<String> tenants = new TenantNames(names).resolve(session());
    Set<Finding.Kind> kinds = accepted.and(Finding.Kind.UNCARRIED);
    CoveringGuards guards = CoveringGuards.read(session());
    var batches = new Batches(err(), "tenants compared", tenants.size());
    return TenantReport.print(
        this,
        batches.map(
            tenants,
            tenant -> TenantReport.orFailure(tenant, () -> compared(tenant, old, guards, kinds))),
        false);
  }

  private TenantReport compared(
      String tenant, OldFabric old, CoveringGuards guards, Set<Finding.Kind> accepted) {
    Policy policy =
        PolicyReader.whole(ClusterSession.itemsOf(session().policy(tenant, null, true)));
    var findings = new ArrayList<>(guards.findingsOf(tenant, old, policy));
    findings.addAll(Comparison.of(old, policy));
    Comparison.ofIpv6(policy).ifPresent(findings::add);
    return TenantReport.judged(tenant, "can move", findings, accepted);
  }

  @Command(description = "Compare, and then send a tenant's unicast IPv4 to hitless.")
  int move(
      @Mixin SwitchShell shell,
      @Mixin Accepted accepted,
      @Parameters(paramLabel = "TENANT", arity = "1..*", description = TENANTS)
          List<String> names) {
    return new TenantMover(this, shell, Stage.MOVED).run(new TenantNames(names), accepted.and());
  }

  @Command(description = "The same with its ARP and DHCP, so that it needs its old flows no more.")
  int finish(
      @Mixin SwitchShell shell,
      @Mixin Accepted accepted,
      @Parameters(paramLabel = "TENANT", arity = "1..*", description = TENANTS)
          List<String> names) {
    return new TenantMover(this, shell, Stage.FINISHED).run(new TenantNames(names), accepted.and());
  }

  @Command(description = "Compare, and then give a tenant's packets back to the old flows.")
  int back(
      @Mixin SwitchShell shell,
      @Mixin Accepted accepted,
      @Option(
              names = "--switch",
              paramLabel = "ID",
              split = ",",
              description = "Only there. It then compares nothing, and needs no controller.")
          @Nullable List<String> ids,
      @Option(
              names = "--now",
              description =
                  "Also those that hosts still send to the MAC address of hitless, after finish.")
          boolean now,
      @Parameters(paramLabel = "TENANT", arity = "1..*", description = TENANTS)
          List<String> names) {
    var mover = new TenantMover(this, shell, now ? Stage.OLD : Stage.RETURNING);
    var tenants = new TenantNames(names);
    return ids == null
        ? mover.run(tenants, accepted.and())
        : mover.runUnchecked(tenants, named(ids));
  }

  @Command(
      description =
          "Say where tenants' packets go. Exits with 3 if some switch is not as it should be.")
  int status(
      @Mixin SwitchShell shell,
      @Parameters(paramLabel = "TENANT", arity = "0..*", description = TENANTS)
          @Nullable List<String> names) {
    var status = new AdoptionStatus(this, shell.required(), allSwitches());
    List<String> tenants =
        names == null ? status.allTenants() : new TenantNames(names).resolve(session());
    TenantReport.print(this, status.of(tenants), false);
    status.faults().forEach(fault -> err().println(Phrases.escaped(fault)));
    return (status.faults().isEmpty() ? Exit.OK : Exit.REFUSED).code();
  }

  @Command(
      description = {
        "Send all packets of all edge ports to hitless, once every tenant is finished.",
        "New tenants then need no moving. Whatever only the old flows know is cut off."
      })
  int complete(
      @Mixin SwitchShell shell,
      @Mixin Accepted accepted,
      @Option(names = "--undo", description = "Steer tenant by tenant again. All stay finished.")
          boolean undo) {
    shell.required();
    if (undo) {
      var places =
          new CompletedPlaces(this, new OldFabric(session().fabric(), shell::dump), accepted.and());
      return tellAll(
          allSwitches(), id -> places.undoCompletion(shell, id), "steering tenant by tenant");
    }
    var status = new AdoptionStatus(this, shell, allSwitches());
    var obstacles = new ArrayList<>(status.faults());
    for (TenantReport each : status.of(TenantNames.startingWith(session(), ""))) {
      if (!each.state().startsWith(Stage.FINISHED.word())
          && !each.state().startsWith(Stage.summary(List.of()))) {
        obstacles.add(each.tenant() + " is not finished");
      }
    }
    if (!obstacles.isEmpty()) {
      throw new CommandFailure(Exit.REFUSED, "refused: " + Phrases.some(obstacles));
    }
    return tellAll(
        allSwitches(), id -> shell.tell(id, "complete true"), "sending everything to hitless");
  }

  private int tellAll(
      List<SwitchId> switches, Function<SwitchId, Optional<String>> tell, String result) {
    List<String> failures =
        new Batches(err(), "switches asked", switches.size())
            .map(switches, tell).stream().flatMap(Optional::stream).toList();
    int done = switches.size() - failures.size();
    failures.forEach(each -> err().println(Phrases.escaped(each)));
    print(
        Structs.of(
            "done",
            Values.of(done),
            "failures",
            Values.of(failures.stream().map(Values::of).toList())),
        () -> "%s %s.".formatted(done + " of " + Phrases.count(switches.size(), "switch"), result));
    return (failures.isEmpty() ? Exit.OK : done == 0 ? Exit.REFUSED : Exit.PARTLY_DONE).code();
  }

  private List<SwitchId> allSwitches() {
    return session().fabric().switches().stream().map(Fabric.Switch::id).sorted().toList();
  }

  private static List<SwitchId> named(List<String> ids) {
    return ids.stream().distinct().map(SwitchId::new).toList();
  }
}
