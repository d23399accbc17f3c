package dev.hitless.network.apply;

import static java.util.stream.Collectors.toSet;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Keeps the TCP connections that were opened before their tenant was tracked, under rules that name
 * no port. No edge saw them open, so it has to believe a segment from a client's port. That could
 * revive a connection to a server on such a port whose rule has gone, so it is done only as long as
 * the rules about those ports stay as they were. See journal/bugs/tracking-cut-connections.md.
 */
public final class EarlierConnections {
  private EarlierConnections() {}

  /** The network as it is to be compiled for that tenant. */
  static Network keptBy(Network network, TenantState tenant) {
    boolean mayLearn =
        network.isLevel11()
            && !tenant.file().isEmpty()
            && network.clauses().stream()
                .anyMatch(each -> each.tracked() && each.service().coversClients())
            && (!CompiledPolicies.tracks(tenant.compiled())
                || Compiler.learnsOpenConnections(tenant.compiled()))
            && Blocks.of(tenant.policy()).editsSince(tenant.compiled()).edits().isEmpty()
            && allowsTheSameAs(tenant.file(), network);
    return mayLearn ? network.learningOpenConnections() : network;
  }

  /**
   * The whole policy of a rollback. The versions since may have allowed a connection that its
   * learning would revive, so it learns only if its file would, were that applied now.
   */
  public static Change inRollback(Change policy, String file, Supplier<TenantState> present) {
    return !Compiler.learnsOpenConnections(policy) || mayLearn(file, present.get())
        ? policy
        : Compiler.withoutLearning(policy);
  }

  private static boolean mayLearn(String file, TenantState present) {
    try {
      return keptBy(NetworkReader.readStored("that file", file), present).learnsOpenConnections();
    } catch (NetworkException _) {
      return false;
    }
  }

  private static boolean allowsTheSameAs(String lastFile, Network network) {
    try {
      Network last = NetworkReader.readStored("the last file", lastFile);
      return rulesAboutHighPorts(last).equals(rulesAboutHighPorts(network))
          && addresses(network).containsAll(addresses(last));
    } catch (NetworkException _) {
      return false;
    }
  }

  private static List<List<Object>> rulesAboutHighPorts(Network network) {
    return network.withoutTracking().clauses().stream()
        .filter(each -> each.service().coversHighTcpPorts())
        .map(
            each ->
                List.<Object>of(
                    each.allow(),
                    each.reply(),
                    each.service(),
                    each.from().included(),
                    each.from().excepted(),
                    each.to().included(),
                    each.to().excepted()))
        .toList();
  }

  private static Set<List<Object>> addresses(Network network) {
    return network.endpoints().stream()
        .map(each -> List.<Object>of(each.name(), each.address()))
        .collect(toSet());
  }
}
