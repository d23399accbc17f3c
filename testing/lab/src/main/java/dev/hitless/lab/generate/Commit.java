package dev.hitless.lab.generate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.checker.model.Change;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A scheduled change, whose rules are computed only when it is written.
 *
 * @param options further fields of its line
 */
record Commit(
    long atMs,
    Tenant tenant,
    String label,
    Expectation expectation,
    Content content,
    Map<String, Integer> options) {
  sealed interface Content {}

  record Rules(Supplier<Change> change) implements Content {}

  /** The fields of a change that the generator's own model can't say. */
  record Line(Supplier<ObjectNode> fields) implements Content {}

  Commit(long atMs, Tenant tenant, String label, Expectation expectation, Supplier<Change> change) {
    this(atMs, tenant, label, expectation, new Rules(change), Map.of());
  }

  Commit labelled(String otherLabel) {
    return new Commit(atMs, tenant, otherLabel, expectation, content, options);
  }

  Commit expecting(Expectation otherExpectation) {
    return new Commit(atMs, tenant, label, otherExpectation, content, options);
  }
}
