package dev.hitless.cli.fabric;

import static dev.hitless.protocol.FabricPlan.name;

import com.google.protobuf.ListValue;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.AdminCommand;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.Milliseconds;
import dev.hitless.cli.session.TextFiles;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricPlan;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.wire.api.EditFabricRequest;
import dev.hitless.wire.api.FabricDescription;
import dev.hitless.wire.api.FabricRevision;
import dev.hitless.wire.api.FabricSpec;
import dev.hitless.wire.api.GetDrainRequest;
import dev.hitless.wire.api.HallMembers;
import dev.hitless.wire.api.LinkSpec;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.PortSpec;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.PutFabricRequest;
import dev.hitless.wire.api.SwitchSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fabric",
    description = {
      "Show and change the switches and links.",
      "A link is named by either of its ends, as SWITCH:PORT."
    },
    footer = {
      "  hitless fabric get -o json > fabric.json",
      "  hitless fabric plan -f fabric.json",
      "  hitless fabric apply -f fabric.json",
      "  hitless fabric add spine-3 leaf-1:51=spine-3:1 --capacity 20000",
      "  hitless fabric drain spine-1 leaf-2:50",
      "  hitless fabric undrain leaf-2:50",
      "  hitless fabric remove spine-1",
      "  hitless fabric capacity leaf-1 30000",
      "  hitless fabric hall east leaf-1 leaf-2 spine-1"
    })
public final class FabricCommand extends AdminCommand {
  private static final String ITEM = "SWITCH[:PORT]";

  static final class FabricFile {
    @Option(
        names = {"-f", "--file"},
        required = true,
        paramLabel = "FILE",
        description = "The fabric, in JSON.")
    private Path path;

    PutFabricRequest read() {
      return TextFiles.parseJson(path, TextFiles.read(path), PutFabricRequest.newBuilder()).build();
    }
  }

  @Command(description = "Show the fabric. With -o json it is a file that apply takes.")
  void get() {
    FabricDescription fabric = session().fabricDescription();
    print(
        fabric,
        () ->
            "Revision %d%n%n%s%n%s"
                .formatted(
                    fabric.getRevision(),
                    Table.of(
                        "SWITCH CAPACITY STATE",
                        fabric.getSwitchesList(),
                        each ->
                            List.of(
                                each.getId(),
                                each.getCapacity(),
                                Phrases.draining(each.getDraining()))),
                    Table.of(
                        "LINK PEER STATE",
                        fabric.getLinksList(),
                        each ->
                            List.of(
                                name(each.getA()),
                                name(each.getB()),
                                Phrases.draining(each.getDraining())))));
  }

  @Command(description = "Show what applying a fabric would add, change and remove.")
  void plan(@Mixin FabricFile file) {
    List<String> lines = planFor(file.read()).lines();
    var json = ListValue.newBuilder();
    lines.forEach(line -> json.addValuesBuilder().setStringValue(line));
    print(json, () -> lines.isEmpty() ? "No differences." : String.join("\n", lines));
  }

  @Command(
      description = {
        "Replace the whole fabric. Removing what a policy uses is refused.",
        "If that removes anything or ends a drain, it shows the plan first."
      })
  void apply(
      @Mixin FabricFile file,
      @Option(names = "--yes", description = "Go on, whatever the plan removes.") boolean yes) {
    PutFabricRequest fabric = file.read();
    FabricPlan plan = planFor(fabric);
    // A file with a revision is refused unless it is an edit of the present fabric.
    boolean mayUndo = yes || fabric.hasRevision();

    if (plan.undoesSomething()) {
      plan.lines().forEach(err()::println);
      // Only the cluster can tell a repeat from a mistake.
      if (!mayUndo && !hasRequestId()) {
        throw new CommandFailure(
            Exit.REFUSED,
            "refused: this would remove switches, links or halls, or end a drain. If that is meant, add --yes");
      }
    }
    report(
        change(
            OperatorGrpc.getPutFabricMethod(),
            fabric.toBuilder().setUndoNothing(!mayUndo).build()));
  }

  private FabricPlan planFor(PutFabricRequest file) {
    Fabric present = session().fabric();
    try {
      return FabricPlan.between(
          present,
          FabricSpecs.readOver(
              present,
              FabricSpec.newBuilder()
                  .addAllSwitches(file.getSwitchesList())
                  .addAllLinks(file.getLinksList())
                  .build()));
    } catch (InvalidPolicyException e) {
      throw CommandFailure.of(
          Problem.newBuilder().setReason(Problem.Reason.INVALID).setMessage(e.reason()).build());
    }
  }

  @Command(description = "Add switches and links.")
  void add(
      @Parameters(
              arity = "1..*",
              paramLabel = "ITEM",
              description = "A switch, or a link as SWITCH:PORT=SWITCH:PORT.")
          List<String> items,
      @Option(names = "--capacity", paramLabel = "RULES", description = "Of each new switch.")
          int capacity,
      @Option(
              names = "--hall",
              paramLabel = "HALL",
              defaultValue = "",
              description = "Of each new switch.")
          String hall) {
    Fabric fabric = session().fabric();
    // Only the cluster can tell a repeat from a mistake.
    var edit = EditFabricRequest.newBuilder().setOnlyNewSwitches(true);
    for (String item : items) {
      String[] ends = item.split("=", 2);
      if (ends.length == 2) {
        edit.addPutLinks(LinkSpec.newBuilder().setA(port(ends[0])).setB(port(ends[1])));
      } else if (fabric.find(new SwitchId(item)).isPresent() && !hasRequestId()) {
        throw CommandFailure.notSent(item + " is in the fabric already");
      } else if (capacity < 1) {
        throw CommandFailure.notSent("how many rules does " + item + " hold? Give --capacity");
      } else {
        edit.addPutSwitches(SwitchSpec.newBuilder().setId(item).setCapacity(capacity));
        if (!hall.isEmpty()) {
          edit.addMoveToHallsBuilder().setHall(hall).addSwitches(item);
        }
      }
    }
    submit(edit);
  }

  @Command(
      description = {
        "Move the underlay's traffic off these switches or links, and let no new rule use them.",
        "A tenant with explicit paths moves with --wait, or when its network is next applied."
      })
  void drain(
      @Parameters(arity = "1..*", paramLabel = ITEM) List<String> items,
      @Option(
              names = "--wait",
              description = "Move those too, and return once it is safe to unplug.")
          boolean wait,
      @Option(
              names = "--timeout",
              paramLabel = "TIME",
              converter = Milliseconds.class,
              defaultValue = "5m",
              description = "Of --wait (default: ${DEFAULT-VALUE}).")
          int timeoutMs)
      throws InterruptedException {
    var edit = EditFabricRequest.newBuilder();
    divide(items, edit::addDrainSwitches, edit::addDrainLinks);

    submit(edit);
    if (wait) {
      awaitDrains(items, new DrainWait(this, Duration.ofMillis(timeoutMs)));
    }
  }

  private void awaitDrains(List<String> items, DrainWait wait) throws InterruptedException {
    var left = new ArrayList<String>();
    for (String item : items) {
      var request = GetDrainRequest.newBuilder();
      divide(
          List.of(item),
          request::setId,
          end -> request.setId(end.getSwitch()).setPort(end.getPort()));
      left.addAll(wait.await(item, request.build()));
    }
    left.forEach(err()::println);
    if (!left.isEmpty()) {
      throw new CommandFailure(Exit.PARTLY_DONE, "it drains, but is not yet safe to unplug");
    }
    (wantsJson() ? err() : out()).println("It is safe to unplug " + String.join(", ", items) + ".");
  }

  @Command(description = "Let new rules use these switches or links again.")
  void undrain(@Parameters(arity = "1..*", paramLabel = ITEM) List<String> items) {
    var edit = EditFabricRequest.newBuilder();
    divide(items, edit::addUndrainSwitches, edit::addUndrainLinks);
    submit(edit);
  }

  @Command(description = "Remove switches, with their links, or links. Refused while in use.")
  void remove(
      @Parameters(arity = "1..*", paramLabel = ITEM) List<String> items,
      @Option(
              names = "--powered-off",
              description =
                  "These switches forward nothing, so the commits that they have not confirmed may come into force.")
          boolean poweredOff) {
    var edit = EditFabricRequest.newBuilder().setPoweredOff(poweredOff);
    divide(items, edit::addRemoveSwitches, edit::addRemoveLinks);
    // To the cluster, removing what isn't there is a repeat. Without a request id it is a mistake.
    Fabric fabric = session().fabric();
    for (String item : items) {
      if (!isIn(fabric, item)) {
        if (!hasRequestId()) {
          throw CommandFailure.notSent(item + " is not in the fabric. See: hitless fabric get");
        }
        err().println("warning: " + item + " is not in the fabric, or is removed already");
      }
    }
    submit(edit);
  }

  private static boolean isIn(Fabric fabric, String item) {
    if (!item.contains(":")) {
      return fabric.find(new SwitchId(item)).isPresent();
    }
    PortSpec end = port(item);
    return fabric
        .find(new SwitchId(end.getSwitch()))
        .filter(each -> each.links().containsKey(end.getPort()))
        .isPresent();
  }

  @Command(description = "Change how many rules a switch may hold.")
  void capacity(
      @Parameters(paramLabel = "SWITCH") String id, @Parameters(paramLabel = "RULES") int rules) {
    session().fabric().require(new SwitchId(id));
    submit(
        EditFabricRequest.newBuilder()
            .addPutSwitches(SwitchSpec.newBuilder().setId(id).setCapacity(rules)));
  }

  @Command(
      description = "Put switches in a hall, so that its hubs may carry their agents' streams.")
  void hall(
      @Parameters(index = "0", paramLabel = "HALL", description = "Its name, or \"\" for none.")
          String hall,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "SWITCH") List<String> ids) {
    submit(
        EditFabricRequest.newBuilder()
            .addMoveToHalls(HallMembers.newBuilder().setHall(hall).addAllSwitches(ids)));
  }

  private static void divide(
      List<String> items, Consumer<String> switches, Consumer<PortSpec> links) {
    for (String item : items) {
      if (item.contains(":")) {
        links.accept(port(item));
      } else {
        switches.accept(item);
      }
    }
  }

  private static PortSpec port(String text) {
    if (!text.matches("[^:]+:[0-9]{1,9}")) {
      throw CommandFailure.notSent(text + " is not a port, such as leaf-1:49");
    }
    String[] parts = text.split(":", 2);
    return PortSpec.newBuilder().setSwitch(parts[0]).setPort(Integer.parseInt(parts[1])).build();
  }

  private void submit(EditFabricRequest.Builder edit) {
    report(change(OperatorGrpc.getEditFabricMethod(), edit.build()));
  }

  private void report(FabricRevision fabric) {
    print(
        fabric,
        () ->
            "The fabric is at revision %d, with %s and %s."
                .formatted(
                    fabric.getRevision(),
                    Phrases.count(fabric.getSwitchCount(), "switch"),
                    Phrases.count(fabric.getLinkCount(), "link")));
  }
}
