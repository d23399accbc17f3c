package dev.hitless.controller.core.compile;

import com.google.common.base.Suppliers;
import dev.hitless.controller.core.compile.NetworkCompiler.Compiled;
import dev.hitless.network.compile.Sparing;
import dev.hitless.network.source.Effort;
import dev.hitless.network.source.FileEdit;
import dev.hitless.network.source.Growth;
import dev.hitless.network.source.Growths;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import java.util.function.Supplier;

/** Lets a file or an edit that adds little to its tenant go beyond the limits of the compiler. */
public final class Leeway {
  private Leeway() {}

  /** Compiles the call within the limits for its growth, and sparingly if it asks for that. */
  static Compiled compile(Call call, TenantFiles files, Supplier<Compiled> work) {
    Supplier<Growth> growth = Suppliers.memoize(() -> growthOf(call, files));
    Compiled compiled = Effort.allowing(growth, work);
    return call.getCompile().getSpares() && growth.get().onlyTakesAway()
        ? spared(compiled, Sparing.of(compiled.change(), files.policy(), files.fabric()))
        : compiled;
  }

  /**
   * A rollback that keeps the entries of its version, for which there is room, where they serve.
   */
  static Compiled sparingThoseOf(Policy then, Compiled rollback, Fabric fabric) {
    Policy result = then.after(Sparing.of(rollback.change(), then, fabric), then.version());
    return spared(rollback, new Change(Policy.NONE.differenceTo(result).edits(), true));
  }

  private static Compiled spared(Compiled compiled, Change spared) {
    // These are not quite its file's rules, so the next edit must compile all of it.
    Provenance.Builder provenance = compiled.provenance().toBuilder();
    if (provenance.hasFile()) {
      provenance.getFileBuilder().clearCompiledAt();
    }
    return new Compiled(spared, provenance.build());
  }

  /** The same call, which puts as few entries as it can if it only takes access away. */
  public static Call sparing(Call call) {
    return call.toBuilder().setCompile(call.getCompile().toBuilder().setSpares(true)).build();
  }

  /** Whether {@link #sparing} would make a difference to it. */
  public static boolean mayYetSpare(Call call, TenantFiles files) {
    return call.hasCompile()
        && !call.getCompile().getSpares()
        && growthOf(call, files).onlyTakesAway();
  }

  /** What a call with a file or an edit adds to the present file. */
  public static Growth growthOf(Call call, TenantFiles files) {
    Compile how = call.getCompile();
    try {
      return Effort.onStoredFiles(
          () -> {
            if (!how.getEdit().isEmpty()) {
              FileEdit edit = FileEdit.parse(how.getEdit());
              return files.editable().map(it -> Growths.ofEdit(edit, it.text())).orElse(Growth.ANY);
            } else if (files.state().file().isEmpty()) {
              return Growth.ANY;
            }
            return how.getAgain()
                ? Growth.MOVES
                : Growths.ofFile(call.getProvenance().getSource(), files.state().file());
          });
    } catch (RuntimeException _) {
      // Whatever is wrong with it is for the compiler to say.
      return Growth.ANY;
    }
  }
}
