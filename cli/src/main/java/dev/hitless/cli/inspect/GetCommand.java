package dev.hitless.cli.inspect;

import dev.hitless.cli.change.ChangeFile;
import dev.hitless.cli.change.VersionHistory;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.output.Table;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.apply.CopyMark;
import dev.hitless.network.apply.StoredFile;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Rule;
import dev.hitless.protocol.LaterFields;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.wire.api.AttachmentSpec;
import dev.hitless.wire.api.ListTenantsRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.RuleSpec;
import dev.hitless.wire.api.TenantList;
import dev.hitless.wire.api.TenantPolicy;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = "List the tenants, or show one's attachments and rules.",
    footer = {
      "  hitless get",
      "  hitless get shop --version 3",
      "  hitless get shop --source > shop.yaml"
    })
public final class GetCommand extends OperatorCommand implements Runnable {
  @Parameters(arity = "0..1", paramLabel = "TENANT")
  private @Nullable String tenant;

  @Option(names = "--version", paramLabel = "N", description = "The latest if left out.")
  private @Nullable Integer version;

  @Option(
      names = "--source",
      description = "Print its network file, marked so that applying it undoes no later file.")
  private boolean source;

  @Override
  public void run() {
    if (tenant == null) {
      listTenants();
    } else if (source) {
      printSource(session().summary(tenant, version));
    } else {
      TenantPolicy policy = session().policy(tenant, version, !wantsJson());
      print(policy, () -> describe(policy));
    }
  }

  private void listTenants() {
    var all = TenantList.newBuilder();
    var request = ListTenantsRequest.newBuilder();
    do {
      TenantList page = session().call(OperatorGrpc.getListTenantsMethod(), request.build());
      all.addAllTenants(page.getTenantsList());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    print(
        all,
        () ->
            Table.of(
                "TENANT VERSION RULES ATTACHMENTS SWITCHES",
                all.getTenantsList(),
                each ->
                    List.of(
                        each.getTenant(),
                        each.getVersion(),
                        each.getRuleCount(),
                        each.getAttachmentCount(),
                        each.getSwitchCount())));
  }

  private void printSource(TenantPolicy policy) {
    StoredFile network = VersionHistory.fileOf(session(), policy);
    StoredFile file =
        network.text().isEmpty()
            ? new StoredFile(policy.getVersion(), policy.getSource())
            : network;
    if (file.text().isEmpty()) {
      throw new CommandFailure(
          Exit.REFUSED,
          "not found: version %d of %s was not compiled from a network file, nor is one in its history"
              .formatted(policy.getVersion(), policy.getTenant()));
    }
    String printed = Phrases.escaped(file.text().stripTrailing()) + System.lineSeparator();
    if (!wantsJson() && ChangeFile.reachesBeyond(policy.getTenant(), printed)) {
      throw new CommandFailure(
          Exit.REFUSED,
          "the source of version %d is not a network file of %s, and applying it could change another tenant. To read it, add -o json"
              .formatted(policy.getVersion(), policy.getTenant()));
    }
    if (file.version() != policy.getVersion()) {
      err()
          .printf(
              "This is the file of version %d. For what has changed since: hitless diff %s %1$d %3$d%n",
              file.version(), policy.getTenant(), policy.getVersion());
    }
    StoredFile latest =
        version == null
            ? network
            : VersionHistory.fileOf(session(), session().summary(policy.getTenant(), null));
    print(
        policy.toBuilder().setSource(CopyMark.takenFrom(file.text())),
        () ->
            network.text().isEmpty()
                ? file.text()
                : CopyMark.addTo(
                    file.text(), latest.lastApplied(), ThreadLocalRandom.current().nextInt()));
  }

  private static String describe(TenantPolicy policy) {
    LaterFields.requireNoneIn(policy);
    if (policy.getDeleted()) {
      return "%s is deleted. To bring it back: hitless rollback %<s".formatted(policy.getTenant());
    }
    List<RuleSpec> rules =
        policy.getRulesList().stream()
            .sorted(
                Comparator.comparing(RuleSpec::getSwitch)
                    .thenComparingInt(rule -> -rule.getPriority()))
            .toList();
    return "%s, version %d: %s, %s%n%n%s%n%s"
        .formatted(
            policy.getTenant(),
            policy.getVersion(),
            Phrases.count(policy.getAttachmentsCount(), "attachment"),
            Phrases.count(rules.size(), "rule"),
            Table.of(
                "SWITCH PORT VLAN MAC ADDRESSES",
                policy.getAttachmentsList(),
                GetCommand::attachmentCells),
            Table.of("SWITCH PRIORITY ACTION MATCH", rules, GetCommand::cells));
  }

  private static List<?> attachmentCells(AttachmentSpec spec) {
    Attachment at = PolicyReader.attachment(spec);
    return List.of(
        spec.getSwitch(),
        at.port(),
        Attachment.describeVlan("", at.vlan()),
        spec.getMac(),
        at.addressing());
  }

  private static List<?> cells(RuleSpec spec) {
    Rule rule = PolicyReader.rule(spec);
    return List.of(spec.getSwitch(), rule.priority(), rule.action(), rule.match());
  }
}
