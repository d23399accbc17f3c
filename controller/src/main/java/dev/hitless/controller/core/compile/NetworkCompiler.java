package dev.hitless.controller.core.compile;

import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.EndedLeases;
import dev.hitless.network.apply.FileCommit;
import dev.hitless.network.apply.OverwriteException;
import dev.hitless.network.apply.StoredFile;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.source.NetworkSearch;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Version;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import dev.hitless.wire.peer.Compile;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a call with a network file comes to. It reads only immutable values and the archive. */
public final class NetworkCompiler {
  private static final int MAX_WARNINGS = 20;

  /** Messages quote the file, and are stored. */
  private static final int LONGEST_MESSAGE = 1_000;

  private static final String NOT_ITS_SOURCE =
      "these rules are not what their source compiles to now, so they are stored without it, and the next network file will need --overwrite";

  private NetworkCompiler() {}

  /** The file can't be applied. */
  public static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Refusal.Reason reason;

    private Refused(Refusal.Reason reason, String message) {
      super(shortened(message), null, false, false);
      this.reason = reason;
    }

    public Blocker obstacle() {
      return Blocker.lasting(reason, String.valueOf(getMessage()));
    }
  }

  public static FileCommit compile(
      Call call, Fabric fabric, int level, Tenant tenant, TenantState state) {
    Compile how = call.getCompile();

    if (how.getAgain() && state.file().isEmpty()) {
      throw new Refused(
          Refusal.Reason.INVALID,
          "the history of " + tenant.id() + " has no network file to compile again");
    }
    String name = how.getFileName().isEmpty() ? "network" : how.getFileName();
    String text = how.getAgain() ? state.file() : call.getProvenance().getSource();
    try {
      Network network =
          how.getAgain() ? NetworkReader.readStored(name, text) : NetworkReader.read(name, text);
      if (!Feature.ONLY_KNOWN_OPENERS.isOnAt(level)) {
        network = network.belowLevel10();
      } else if (!Feature.EXACT_CONNECTIONS.isOnAt(level)) {
        network = network.belowLevel11();
      }
      if (!network.tenant().equals(tenant.id())) {
        throw network
            .start()
            .error("the file is for tenant %s, and was sent to %s", network.tenant(), tenant.id());
      }
      Set<Port> dead = deadLinksOf(call);
      PathLimits limits =
          how.getAgain() ? PathLimits.strict(dead) : PathLimits.lenient(dead, state.policy());
      FileCommit commit =
          how.getOverwrite()
              ? FileCommit.overwriting(text, network, fabric, limits, state)
              : FileCommit.of(text, network, fabric, limits, state);
      Change policy = commit.policy();
      if (Feature.ENDED_LEASES.isOnAt(level)) {
        Policy before = state.policy();
        policy =
            (how.getOverwrite() ? EndedLeases.givenBy(before) : EndedLeases.allOf(before))
                .addTo(policy);
      }
      return new FileCommit(
          policy,
          commit.base(),
          commit.source(),
          commit.warnings().stream().limit(MAX_WARNINGS).map(NetworkCompiler::shortened).toList());
    } catch (NetworkException | InvalidPolicyException mistake) {
      throw new Refused(Refusal.Reason.INVALID, String.valueOf(mistake.getMessage()));
    } catch (OverwriteException undoes) {
      throw new Refused(
          Refusal.Reason.CONFLICT,
          undoes.getMessage()
              + ". To apply the file all the same, add --overwrite, or in the API \"overwrite\": true");
    } catch (RuntimeException bug) {
      // It would otherwise stop each owner in turn, as the client sends the file again.
      throw new Refused(
          Refusal.Reason.INVALID, name + " could not be compiled. Please report this bug: " + bug);
    }
  }

  private static Set<Port> deadLinksOf(Call call) {
    return call.getDeadLinksList().stream().map(FabricSpecs::port).collect(Collectors.toSet());
  }

  /** Whether it is a change in JSON whose source may be a network file. */
  public static boolean mayClaimFile(Call call) {
    return !call.hasCompile()
        && !call.hasRollbackTo()
        && NetworkSearch.mayBeNetwork(call.getProvenance().getSource());
  }

  /**
   * Such a change would pass for compiled, and the next file would undo it. So it keeps that source
   * only if it is.
   */
  public static Provenance withTrueSource(
      Call call, Policy result, Fabric fabric, Supplier<TenantState> state) {
    Provenance claimed = call.getProvenance();
    String source = claimed.getSource();
    boolean isTrue;
    try {
      isTrue =
          !new NetworkSearch(call.getTenant()).isNetwork(source)
              || CompiledPolicies.comeFrom(source, result, state.get(), fabric, deadLinksOf(call));
    } catch (RuntimeException _) {
      // A bug in the compiler must not stop each owner in turn.
      isTrue = false;
    }
    return isTrue ? claimed : claimed.toBuilder().clearSource().addWarnings(NOT_ITS_SOURCE).build();
  }

  /** As it is committed. */
  public static TenantState stateOf(Tenant tenant, Archive archive) {
    Stream<StoredFile.Past> newestFirst =
        Stream.iterate(
                tenant.version(),
                version -> version.value() > 0,
                version -> archive.before(tenant, version))
            .map(version -> archive.provenance(tenant, version).map(each -> past(version, each)))
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow);
    StoredFile file = StoredFile.lastIn(tenant.id().value(), newestFirst);
    Policy compiled = archive.policyAt(tenant, new Version(file.version())).orElse(Policy.NONE);
    return new TenantState(
        tenant.committed(),
        file.text(),
        compiled,
        tenant.rollback().isPresent(),
        file.lastApplied());
  }

  private static StoredFile.Past past(Version version, Provenance made) {
    return new StoredFile.Past(
        version.value(),
        made.hasRollbackTo() ? OptionalInt.of(made.getRollbackTo()) : OptionalInt.empty(),
        made::getSource);
  }

  private static String shortened(String message) {
    int half = LONGEST_MESSAGE / 2;
    return message.length() <= LONGEST_MESSAGE
        ? message
        : message.substring(0, half) + "..." + message.substring(message.length() - half);
  }
}
