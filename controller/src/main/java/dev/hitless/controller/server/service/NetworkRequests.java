package dev.hitless.controller.server.service;

import static dev.hitless.controller.server.service.CommitRequests.require;

import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import dev.hitless.controller.core.event.CallAnswers;
import dev.hitless.controller.server.api.CallArrivalTime;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.ledger.state.Archive;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.network.source.Section;
import dev.hitless.policy.TenantId;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Edits;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.ledger.Provenance;
import dev.hitless.wire.peer.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** The commits that bring a network file in place of a change. The tenant's owner compiles it. */
final class NetworkRequests {
  private static final int LONGEST_NAME = 200;
  private static final int LONGEST_BEFORE_EDITS = 1 << 20;
  private static final int LONGEST_SUMMARY = 200;

  private NetworkRequests() {}

  static boolean isOne(CommitRequest request) {
    return request.hasNetwork() || request.getRecompile() || request.hasEdit();
  }

  /** Says what of it that level lacks. */
  static Optional<String> needOfHigherLevel(CommitRequest request, int level) {
    int length = Math.max(request.getNetwork().length(), request.getSource().length());
    if (Feature.FILE_EDITS.isOnAt(level) || !(request.hasEdit() || length > LONGEST_BEFORE_EDITS)) {
      return Optional.empty();
    }
    return Optional.of(
        (request.hasEdit() ? "an edit" : "a text of over " + LONGEST_BEFORE_EDITS + " characters")
            + " needs format level "
            + Feature.FILE_EDITS.since());
  }

  static void describe(Call.Builder call, CommitRequest request) {
    if (!isOne(request)) {
      require(
          (!request.getOverwrite() || request.hasRollbackTo())
              && request.getNetworkName().isEmpty(),
          "networkName goes only with network, and overwrite with that or rollbackTo");
      call.setUndoesEdits(request.getOverwrite());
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
        (request.hasEdit() ? "an edit" : "a network")
            + " stands in place of put, delete, replace, rollbackTo and source. Leave those out");
    if (request.hasEdit()) {
      describeEdit(call, request);
      return;
    }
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

  private static void describeEdit(Call.Builder call, CommitRequest request) {
    require(
        !request.hasNetwork()
            && !request.getRecompile()
            && !request.getOverwrite()
            && request.getNetworkName().isEmpty(),
        "an edit goes with none of network, networkName, recompile and overwrite. Leave those out");
    String json = Edits.toJson(request.getEdit());
    require(
        json.length() <= CommitRequests.LONGEST_SOURCE,
        "an edit may have " + CommitRequests.LONGEST_SOURCE + " characters at most");
    call.getCompileBuilder()
        .setEdit(json)
        .setOnlyEndpoints(
            request.getEdit().getFieldsMap().keySet().equals(Set.of(Section.ENDPOINTS.key())));
    if (request.getComment().isEmpty()) {
      call.getProvenanceBuilder().setComment(summaryOf(request.getEdit()));
    }
  }

  /** Such as "set endpoint vm-7, and 2 more". */
  private static String summaryOf(Struct edit) {
    var items = new ArrayList<String>();
    for (Section section : Section.values()) {
      edit.getFieldsOrDefault(section.key(), Value.getDefaultInstance())
          .getStructValue()
          .getFieldsMap()
          .forEach(
              (name, value) ->
                  items.add(
                      (value.hasNullValue() ? "remove " : "set ")
                          + section.singular()
                          + " "
                          + name));
    }
    String first = items.stream().findFirst().orElse("").replaceAll("\\p{C}", "?");
    return first.substring(0, Math.min(first.length(), LONGEST_SUMMARY))
        + (items.size() > 1 ? ", and %,d more".formatted(items.size() - 1) : "");
  }

  /**
   * Those of the version that a call made. They are left out rather than put its outcome in doubt,
   * or hold it past its deadline.
   */
  static List<String> warnings(CoreQueries coreQueries, Call call, int version) {
    record Seen(Tenant tenant, Archive archive) {}
    var id = new TenantId(call.getTenant());
    Function<Ledger, Seen> look = ledger -> new Seen(ledger.tenantOrUnborn(id), ledger.archive());
    try {
      // A version's warnings never change, so any replica that has it will do.
      Seen seen = coreQueries.peek(core -> look.apply(core.ledger()));
      if (seen.tenant().version().value() < version) {
        Duration left = CallArrivalTime.leftOf(Duration.ofMillis(call.getTimeoutMs()));
        seen = coreQueries.readWithin(left.plusMillis(CallAnswers.MARGIN_MS), look);
      }
      return seen.archive()
          .storedProvenance(seen.tenant(), new Version(version))
          .<List<String>>map(Provenance::getWarningsList)
          .orElse(List.of());
    } catch (ProblemException _) {
      return List.of();
    }
  }
}
