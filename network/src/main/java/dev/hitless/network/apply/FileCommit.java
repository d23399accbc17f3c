package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.policy.Change;
import dev.hitless.policy.Edit;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What applying a network file to a tenant comes to.
 *
 * @param policy replaces the tenant's
 * @param base it must be committed on top of this version or not at all, as its checks saw no other
 * @param source the text to store with it
 */
public record FileCommit(Change policy, Version base, String source, List<String> warnings) {
  /**
   * Keeps the tenant's blocks.
   *
   * @param network what the text was read as
   * @throws OverwriteException if it would undo anything else that did not come from the last file
   * @throws NetworkException if the network doesn't fit the fabric
   */
  public static FileCommit of(
      String text, Network network, Fabric fabric, PathLimits limits, TenantState tenant) {
    requireUpToDate(text, network, tenant);
    return keepingBlocks(text, network, fabric, limits, tenant, tenant);
  }

  /**
   * The same for a text that was made from the tenant's own file.
   *
   * @param present the tenant as it is now, which for a rollback is not {@code tenant}
   */
  public static FileCommit keepingBlocks(
      String text,
      Network network,
      Fabric fabric,
      PathLimits limits,
      TenantState tenant,
      TenantState present) {
    Blocks blocks = Blocks.of(tenant.policy());
    requireNoEdits(network, tenant, blocks.editsSince(tenant.compiled()));
    FileCommit plain = plain(text, network, fabric, limits, present);
    if (blocks.all().isEmpty()) {
      return plain;
    }
    var placement =
        new BlockPlacement(
            blocks,
            tenant.file(),
            limits.givingPortsTo(network, fabric, present.policy()),
            plain.policy(),
            fabric);
    var warnings = new ArrayList<>(plain.warnings());
    warnings.add(
        "%s keeps what blocks it has beside its file, %d in all, such as %s"
            .formatted(network.tenant(), blocks.all().size(), blocks.all().getFirst()));
    warnings.addAll(placement.warnings());
    return new FileCommit(placement.wholePolicy(), plain.base(), plain.source(), warnings);
  }

  /** Makes the file the tenant's whole policy, whatever that undoes. */
  public static FileCommit overwriting(
      String text, Network network, Fabric fabric, PathLimits limits, TenantState tenant) {
    return plain(text, network, fabric, limits, tenant);
  }

  private static FileCommit plain(
      String text, Network network, Fabric fabric, PathLimits limits, TenantState tenant) {
    boolean unchanged = CopyMark.areAlike(text, tenant.file());
    Change policy =
        Compiler.compile(
            EarlierConnections.keptBy(network, tenant), fabric, tenant.policy(), limits);
    var warnings = new ArrayList<>(network.warnings());
    policy.edits().entrySet().stream()
        .filter(each -> Drains.areUsedBy(each.getValue().put(), fabric.require(each.getKey())))
        .forEach(
            each ->
                warnings.add(
                    "%s stays on %s, which drains or has a link that does"
                        .formatted(network.tenant(), each.getKey())));
    // The stored text keeps its mark, so that the copy which it came from can be applied again.
    return new FileCommit(
        policy, tenant.policy().version(), unchanged ? tenant.file() : text, warnings);
  }

  private static void requireUpToDate(String text, Network network, TenantState tenant) {
    if (!tenant.lastApplied().isEmpty() && CopyMark.isOutdated(text, tenant.lastApplied())) {
      throw new OverwriteException(
          "%s has been given another file since this copy was read, or has been edited, and applying it would undo that. Read it again: hitless get %<s --source"
              .formatted(network.tenant()));
    } else if (tenant.awaitsConfirmation() && CopyMark.areAlike(text, tenant.file())) {
      throw new OverwriteException(
          "version %s of %s awaits confirmation, and applying the same file again would confirm it. Wait for its rollback, or: hitless confirm %<s"
              .formatted(tenant.policy().version(), network.tenant()));
    }
  }

  private static void requireNoEdits(Network network, TenantState tenant, Change edits) {
    if (edits.edits().isEmpty()) {
      return;
    } else if (!tenant.file().isEmpty() && tenant.compiled().version().equals(Version.NONE)) {
      throw new OverwriteException(
          "%s has changes that came from no network file, and this would undo them. To see them, give its file to: hitless plan --overwrite"
              .formatted(network.tenant()));
    }
    Map.Entry<SwitchId, Edit> first = edits.edits().firstEntry();
    Edit edit = first.getValue();
    throw new OverwriteException(
        "%s has changes that came from no network file, and this would undo them, such as %s on %s. See them: hitless diff %1$s %4$s"
            .formatted(
                network.tenant(),
                edit.put().isEmpty() ? "the removal of " + edit.delete().get(0) : edit.put().get(0),
                first.getKey(),
                tenant.compiled().version()));
  }
}
