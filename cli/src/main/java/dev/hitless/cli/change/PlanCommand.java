package dev.hitless.cli.change;

import dev.hitless.cli.output.DifferenceText;
import dev.hitless.cli.output.Json;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.cli.session.TextFiles;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.Difference;
import dev.hitless.wire.api.Items;
import dev.hitless.wire.api.LinkList;
import dev.hitless.wire.api.Plan;
import dev.hitless.wire.api.TableUse;
import dev.hitless.wire.api.TenantResult;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "plan",
    description = "Show what applying files would change, and change nothing.",
    footer = {
      "  hitless plan -f shop.yaml",
      "  hitless plan -f tenants/ --exit-code",
      "  hitless plan -f shop.yaml --save shop.plan && hitless apply -f shop.plan"
    })
public final class PlanCommand extends OperatorCommand implements Runnable {
  private static final int FULLEST_SHOWN = 5;
  private static final int MOST_LISTED = 1_000;

  @Mixin private ChangeFile file;

  @Option(
      names = "--save",
      paramLabel = "FILE",
      description = "Save the plan for apply, which refuses it if the tenant has changed since.")
  private @Nullable Path saved;

  @Option(names = "--exit-code", description = "Exit with 8 if a tenant differs from its file.")
  private boolean exitCode;

  @Option(names = "--all", description = "List the rules even if over 1,000 change.")
  private boolean all;

  @Override
  public void run() {
    List<ChangeFile.Item> items = file.read(this);
    boolean differs =
        file.isSingle(items) ? planOne(items.getFirst().request().get()) : planAll(items);
    if (exitCode && differs) {
      throw new CommandFailure(Exit.DIFFERS, "Applying this would make a change.");
    }
  }

  private boolean planAll(List<ChangeFile.Item> items) {
    if (saved != null) {
      throw CommandFailure.notSent("--save takes the plan of one tenant. Give its file alone");
    }
    BatchReport report = new Batch(this, items).plan();
    report.print(this, "Try again");
    return report.count(TenantResult.Result.DIFFERS) > 0;
  }

  private boolean planOne(CommitRequest.Builder request) {
    CommitStatus checked =
        all || saved != null || wantsJson()
            ? Drift.dryRun(session(), request)
            : Drift.dryRun(session(), request, MOST_LISTED);
    ChangeFile.warn(this, checked.getWarningsList());
    print(checked, () -> describe(checked));
    LinkList down = session().linksDown();
    CommitStatus listed =
        checked.getPlan().hasDifference() || down.getLinksCount() == 0
            ? checked
            : Drift.dryRun(session(), request);
    DownLinkWarnings.of(listed.getPlan().getDifference().getPut().getRulesList(), down)
        .forEach(err()::println);
    if (saved != null) {
      CommitRequest.Builder plan =
          exactly(request.clone(), checked).setBaseVersion(checked.getVersion());
      if (checked.hasVersionTag()) {
        plan.setBaseTag(checked.getVersionTag());
      }
      TextFiles.write(saved, Json.pretty(plan));
      err().println("To make exactly this change: hitless apply -f " + saved);
    }
    return exitCode && Drift.ifNone(session(), request, checked).isEmpty();
  }

  /** A network would be compiled again, over a fabric that may have changed. */
  private static CommitRequest.Builder exactly(
      CommitRequest.Builder request, CommitStatus checked) {
    Difference edits = checked.getPlan().getDifference();
    return request.hasNetwork()
        ? request
            .clearValidateOnly()
            .setSource(request.getNetwork())
            .clearNetwork()
            .clearNetworkName()
            .clearOverwrite()
            .setPut(edits.getPut())
            .setDelete(edits.getDelete())
        : request.clearValidateOnly();
  }

  private String describe(CommitStatus checked) {
    String against =
        checked.getVersion() == 0 ? "a new tenant" : "against version " + checked.getVersion();
    return "Plan for %s, %s:%n%n%s%s"
        .formatted(
            checked.getTenant(),
            against,
            rules(checked.getPlan()),
            peaks(checked.getPlan().getSwitchesList()));
  }

  private String rules(Plan plan) {
    if (!plan.hasDifference()) {
      return "Rules change on %s. To list them, add --all.%n"
          .formatted(Phrases.count(plan.getSwitchesCount(), "switch"));
    }
    int put = size(plan.getDifference().getPut());
    int deleted = size(plan.getDifference().getDelete());
    return all || put + deleted <= MOST_LISTED
        ? DifferenceText.of(plan.getDifference())
        : "%,d to put and %,d to delete, on %s. To list them, add --all.%n"
            .formatted(put, deleted, Phrases.count(plan.getSwitchesCount(), "switch"));
  }

  private static int size(Items items) {
    return items.getAttachmentsCount() + items.getRulesCount();
  }

  private static String peaks(List<TableUse> touched) {
    if (touched.isEmpty()) {
      return "";
    }
    List<TableUse> fullest =
        touched.stream()
            .sorted(Comparator.comparingDouble(use -> -1.0 * use.getPeak() / use.getCapacity()))
            .limit(FULLEST_SHOWN)
            .toList();
    return entries(touched)
        + attachmentEntries(touched)
        + "\nThe fullest tables, while both versions are live:\n"
        + Table.of(
            "SWITCH PEAK CAPACITY USE",
            fullest,
            use ->
                List.of(
                    use.getSwitch(),
                    use.getPeak(),
                    use.getCapacity(),
                    Phrases.percent(use.getPeak(), use.getCapacity())));
  }

  /** Empty if no flow entry changes. */
  private static String entries(List<TableUse> touched) {
    long added = touched.stream().mapToLong(TableUse::getAdded).sum();
    long removed = touched.stream().mapToLong(TableUse::getRemoved).sum();
    TableUse most = Collections.max(touched, Comparator.comparingInt(TableUse::getEntries));
    return added + removed == 0
        ? ""
        : "%nFlow entries: %,d added and %,d removed. Of the switches that change, %s then has most of this tenant's: %,d.%n"
            .formatted(added, removed, most.getSwitch(), most.getEntries());
  }

  private static String attachmentEntries(List<TableUse> touched) {
    TableUse most =
        Collections.max(touched, Comparator.comparingInt(TableUse::getAttachmentEntries));
    return most.getAttachmentEntries() == 0
        ? ""
        : "Its attachments then take most entries on %s: %,d, in a table of their own.%n"
            .formatted(most.getSwitch(), most.getAttachmentEntries());
  }
}
