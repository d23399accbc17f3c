package dev.hitless.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.wire.api.RestorePlan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoreCommandTest {
  @Test
  void everyTenantThatLosesCommitsIsNamed() {
    List<String> tenants = IntStream.range(10, 22).mapToObj(n -> "tenant-" + n).toList();
    var plan = RestorePlan.newBuilder();
    plan.addRewritesBuilder().setSwitch("leaf-1").addAllChangedTenants(tenants);

    assertThat(RestoreCommand.describe(plan.build())).contains(tenants);
  }
}
