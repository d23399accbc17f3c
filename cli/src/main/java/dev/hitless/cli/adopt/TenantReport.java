package dev.hitless.cli.adopt;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import com.google.protobuf.util.Structs;
import com.google.protobuf.util.Values;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.adopt.Finding;
import dev.hitless.network.adopt.TooManyCasesException;
import dev.hitless.policy.InvalidPolicyException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** What a command has made of one tenant, or found. */
record TenantReport(String tenant, boolean isDone, String state, List<Finding> findings) {
  static TenantReport failed(String tenant, String why) {
    return new TenantReport(tenant, false, why, List.of());
  }

  /** It is done if all those findings are accepted. */
  static TenantReport judged(
      String tenant, String ifDone, List<Finding> findings, Set<Finding.Kind> accepted) {
    String open =
        findings.stream()
            .map(Finding::kind)
            .filter(kind -> !accepted.contains(kind))
            .distinct()
            .map(Finding.Kind::word)
            .collect(joining(","));
    return new TenantReport(
        tenant,
        open.isEmpty(),
        open.isEmpty()
            ? ifDone
            : "held back by the flows below. To go on regardless: --accept " + open,
        findings);
  }

  /** A tenant that can't be dealt with stops no other. */
  static TenantReport orFailure(String tenant, Supplier<TenantReport> work) {
    try {
      return work.get();
    } catch (SwitchShell.SwitchFailure | TooManyCasesException | InvalidPolicyException e) {
      return failed(tenant, String.valueOf(e.getMessage()));
    }
  }

  TenantReport in(String newState) {
    return new TenantReport(tenant, isDone, newState, findings);
  }

  /** Returns the exit code. */
  static int print(OperatorCommand command, List<TenantReport> reports, boolean hasChangedAny) {
    List<Value> values =
        command.wantsJson() ? reports.stream().map(TenantReport::toJson).toList() : List.of();
    command.print(
        Structs.of("tenants", Values.of(values)),
        () -> reports.stream().map(TenantReport::toText).collect(joining()));
    return reports.stream().allMatch(TenantReport::isDone)
        ? Exit.OK.code()
        : (hasChangedAny ? Exit.PARTLY_DONE : Exit.REFUSED).code();
  }

  private String toText() {
    return tenant
        + ": "
        + state
        + "\n"
        + findings.stream().map(each -> each.toString().indent(2)).collect(joining());
  }

  private Value toJson() {
    return Values.of(
        Structs.of(
                "tenant", Values.of(tenant), "done", Values.of(isDone), "state", Values.of(state))
            .toBuilder()
            .putFields("findings", Values.of(findings.stream().map(TenantReport::toJson).toList()))
            .build());
  }

  private static Value toJson(Finding finding) {
    return Values.of(
        Struct.newBuilder()
            .putFields("kind", Values.of(finding.kind().name()))
            .putFields("place", Values.of(finding.place()))
            .putFields("message", Values.of(finding.message()))
            .putFields("flow", Values.of(finding.flow()))
            .build());
  }
}
