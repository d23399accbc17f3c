package dev.hitless.network.apply;

import dev.hitless.network.compile.EditCompiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.EditableFile;
import dev.hitless.network.source.Effort;
import dev.hitless.network.source.FileEdit;
import dev.hitless.network.source.Growth;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.source.NetworkText;
import dev.hitless.network.source.SourceLocation;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * What an edit of a tenant's network file comes to.
 *
 * @param change replaces the tenant's policy, unless only a part had to be compiled
 */
public record EditCommit(Change change, EditableFile file, List<String> warnings) {
  /** What messages call the tenant's file. */
  public static final String FILE = "network";

  /**
   * Keeps the tenant's blocks.
   *
   * @param form makes a network compile as it does at the cluster's format level
   * @param isCompiled whether the policy is known to be what this release made of that file, apart
   *     from blocks
   * @param tenant asked only if the whole file must be compiled
   * @throws OverwriteException if the tenant has other changes that came from no file
   * @throws NetworkException if the edited file is not valid, or doesn't fit the fabric
   */
  public static EditCommit of(
      EditableFile file,
      FileEdit edit,
      UnaryOperator<Network> form,
      Fabric fabric,
      PathLimits limits,
      Policy policy,
      boolean isCompiled,
      Supplier<TenantState> tenant) {
    NetworkText text = file.text().after(edit);
    if (text.length() > Math.max(NetworkReader.LONGEST_FILE, file.text().length())
        && Effort.growth() != Growth.NONE
        && text.length() > Effort.growth().stretch(NetworkReader.LONGEST_FILE)) {
      throw new SourceLocation(FILE, 1)
          .error(
              "the file would have more than %,d characters. Split the tenant",
              NetworkReader.LONGEST_FILE);
    }
    Optional<EditableFile> edited =
        isCompiled && !Blocks.areIn(policy) ? file.after(edit, text) : Optional.empty();
    Optional<Change> part =
        edited.flatMap(
            after ->
                EditCompiler.compile(
                    file.machines(), after.machines(), form, fabric, policy, limits));
    if (part.isPresent()) {
      return new EditCommit(
          EndedLeases.allOf(policy).addTo(part.get()), edited.orElseThrow(), List.of());
    }
    String source = text.text();
    EditableFile.Read read = EditableFile.readEdited(FILE, text, edit);
    TenantState state = tenant.get();
    FileCommit whole =
        FileCommit.keepingBlocks(source, form.apply(read.network()), fabric, limits, state, state);
    return new EditCommit(
        EndedLeases.allOf(policy).addTo(whole.policy()), read.file(), whole.warnings());
  }
}
