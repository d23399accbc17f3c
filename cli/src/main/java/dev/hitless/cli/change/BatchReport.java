package dev.hitless.cli.change;

import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.TableUse;
import dev.hitless.wire.api.TenantResult;
import dev.hitless.wire.api.TenantResult.Result;
import dev.hitless.wire.api.TenantResults;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What became of each tenant of a {@link Batch}. */
record BatchReport(List<TenantResult> results) {
  long count(Result result) {
    return results.stream().filter(each -> each.getResult() == result).count();
  }

  boolean hasInvalidFile() {
    return results.stream()
        .anyMatch(each -> each.getProblem().getReason() == Problem.Reason.INVALID);
  }

  /** Returns only if no tenant was refused or left unknown. */
  void print(OperatorCommand command, String adviceIfUnknown) {
    results.forEach(each -> ChangeFile.warn(command, each.getStatus().getWarningsList()));
    command.print(TenantResults.newBuilder().addAllTenants(results), this::text);
    if (count(Result.UNKNOWN) > 0) {
      throw new CommandFailure(
          Exit.UNKNOWN,
          "unknown: there is no answer for %s. %s"
              .formatted(Phrases.count(count(Result.UNKNOWN), "tenant"), adviceIfUnknown));
    } else if (count(Result.REFUSED) > 0 && count(Result.COMMITTED) > 0) {
      throw new CommandFailure(Exit.PARTLY_DONE, "some files were refused, and the others applied");
    } else if (count(Result.REFUSED) > 0) {
      throw new CommandFailure(
          Exit.REFUSED,
          "refused: %s. Nothing has changed in this run"
              .formatted(Phrases.count(count(Result.REFUSED), "file")));
    }
  }

  private String text() {
    var text = new StringBuilder();
    results.stream()
        .filter(each -> each.getResult() != Result.UNCHANGED)
        .sorted(Comparator.comparing(TenantResult::hasProblem))
        .forEach(each -> text.append(line(each)).append('\n'));
    return text
        + Phrases.count(results.size(), "tenant")
        + Stream.of(Result.values())
            .filter(each -> count(each) > 0)
            .map(
                each ->
                    "%,d %s"
                        .formatted(
                            count(each),
                            each == Result.DIFFERS
                                ? "to change"
                                : each.name().toLowerCase(Locale.ROOT)))
            .collect(Collectors.joining(", ", ": ", "."));
  }

  private static String line(TenantResult result) {
    if (result.hasProblem()) {
      return "%s (%s): %s"
          .formatted(
              result.getTenant(),
              result.getFile(),
              CommandFailure.of(result.getProblem()).getMessage());
    } else if (result.getResult() == Result.COMMITTED) {
      return Phrases.standing(result.getStatus());
    }
    List<TableUse> touched = result.getStatus().getPlan().getSwitchesList();
    return "%s %s: %,d flow entries to add and %,d to remove, on %s."
        .formatted(
            result.getTenant(),
            result.getStatus().getVersion() == 0 ? "is new" : "differs from its file",
            touched.stream().mapToLong(TableUse::getAdded).sum(),
            touched.stream().mapToLong(TableUse::getRemoved).sum(),
            Phrases.count(touched.size(), "switch"));
  }
}
