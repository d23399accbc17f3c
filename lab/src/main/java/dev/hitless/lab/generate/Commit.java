package dev.hitless.lab.generate;

import dev.hitless.checker.history.Event.Expectation;
import dev.hitless.checker.model.Change;
import java.util.function.Supplier;

/** A scheduled change, whose rules are computed only when it is written. */
record Commit(
    long atMs, Tenant tenant, String label, Expectation expectation, Supplier<Change> change) {
  Commit labelled(String otherLabel) {
    return new Commit(atMs, tenant, otherLabel, expectation, change);
  }

  Commit expecting(Expectation otherExpectation) {
    return new Commit(atMs, tenant, label, otherExpectation, change);
  }
}
