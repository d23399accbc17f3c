package dev.hitless.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.controller.server.metrics.CoreMeters;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Change;
import dev.hitless.wire.peer.Stage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableUseMetricTest extends ThreeSwitches {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itShowsWhicheverTableIsFullest(boolean withRules) {
    var change = new Change.Builder();
    for (int n = 1; n <= 97; n++) {
      change.put(WEST, withRules ? rule(n) : new Attachment(1, n, Attachment.NO_MAC));
    }
    assertThat(commit(change, Stage.COLLECTED).hasCommitted()).isTrue();
    var registry = new SimpleMeterRegistry();

    new CoreMeters(bench.controllers.firstKey(), registry)
        .sample(bench.controllers.firstEntry().getValue());

    assertThat(registry.get("hitless.table.use.max.ratio").gauge().value()).isEqualTo(0.97);
  }
}
