package dev.hitless.lab.drive;

import dev.hitless.client.HitlessClient;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.workload.CommitLine;
import dev.hitless.lab.workload.Traffic;
import dev.hitless.wire.api.CreateTokenRequest;
import dev.hitless.wire.api.OperatorGrpc;
import dev.hitless.wire.api.Role;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Who sends a run's requests. Tenants with costly ones have a token and connections of their own,
 * as another team would, so that what they cost the others is the controllers' doing.
 */
final class Clients implements AutoCloseable {
  private final HitlessClient usual;
  private final Set<String> costlyTenants = new TreeSet<>();
  private final @Nullable HitlessClient costly;

  Clients(HitlessClient usual, LabFile lab, Traffic traffic) {
    this.usual = usual;
    traffic.commits().forEach(line -> note(line.label(), line.tenant()));
    traffic.requests().forEach(line -> note(line.label(), line.tenant()));
    costly = costlyTenants.isEmpty() ? null : connect(usual, lab, costlyTenants);
  }

  HitlessClient of(String tenant) {
    return costly != null && costlyTenants.contains(tenant) ? costly : usual;
  }

  @Override
  public void close() {
    if (costly != null) {
      costly.close();
    }
  }

  private void note(String label, String tenant) {
    if (label.startsWith(CommitLine.COSTLY) && !tenant.isEmpty()) {
      costlyTenants.add(tenant);
    }
  }

  private static HitlessClient connect(HitlessClient admin, LabFile lab, Set<String> tenants) {
    var request =
        CreateTokenRequest.newBuilder()
            .setName(CommitLine.COSTLY + "-" + UUID.randomUUID())
            .setRole(Role.OPERATOR)
            .addAllTenants(tenants)
            .addPorts("*:*")
            .build();
    String secret =
        Waiting.result("create a token", admin.call(OperatorGrpc.getCreateTokenMethod(), request))
            .getSecret();
    return lab.client(secret);
  }
}
