package dev.hitless.controller.server.service;

import static dev.hitless.controller.server.service.CommitRequests.require;

import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Call;
import java.util.List;

/** The commits that bring a network file in place of a change. The tenant's owner compiles it. */
final class NetworkRequests {
  private static final int LONGEST_NAME = 200;

  private NetworkRequests() {}

  static boolean isOne(CommitRequest request) {
    return request.hasNetwork() || request.getRecompile();
  }

  static void describe(Call.Builder call, CommitRequest request) {
    if (!isOne(request)) {
      require(
          !request.getOverwrite() && request.getNetworkName().isEmpty(),
          "overwrite and networkName go only with network");
      return;
    }
    require(
        !(request.hasNetwork() && request.getRecompile()),
        "give either network or recompile, not both");
    require(
        !request.hasPut()
            && !request.hasDelete()
            && !request.getReplace()
            && !request.hasRollbackTo()
            && request.getSource().isEmpty(),
        "a network stands in place of put, delete, replace, rollbackTo and source. Leave those out");
    require(
        request.getNetwork().length() <= CommitRequests.LONGEST_SOURCE,
        "a network may have " + CommitRequests.LONGEST_SOURCE + " characters at most");
    String name = request.getNetworkName().replaceAll("\\p{C}", "?");
    call.getCompileBuilder()
        .setFileName(name.substring(Math.max(0, name.length() - LONGEST_NAME)))
        .setOverwrite(request.getOverwrite())
        .setAgain(request.getRecompile());
    call.getProvenanceBuilder().setSource(request.getNetwork());
  }

  /**
   * Those of the version that a call made. They are left out rather than put its outcome in doubt.
   */
  static List<String> warnings(CoreQueries coreQueries, Call call, int version) {
    try {
      TenantView view =
          coreQueries.read(ledger -> TenantView.of(ledger, new TenantId(call.getTenant())));
      return view.archive()
          .provenance(view.tenant(), new Version(version))
          .<List<String>>map(Provenance::getWarningsList)
          .orElse(List.of());
    } catch (ProblemException _) {
      return List.of();
    }
  }
}
