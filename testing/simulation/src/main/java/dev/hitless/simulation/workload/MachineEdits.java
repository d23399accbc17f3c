package dev.hitless.simulation.workload;

import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.simulation.engine.Dice;
import dev.hitless.simulation.reference.Amendment;
import dev.hitless.simulation.reference.MachineFile;
import dev.hitless.simulation.reference.Request;
import dev.hitless.wire.peer.Call;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Draws one tenant's first file, and edits that add, move, regroup and remove its machines. Each
 * name has an address and a VLAN of its own, so the edits are valid in any order.
 */
record MachineEdits(Dice dice, List<SwitchId> switches, TenantId tenant, int tenantIndex) {
  private static final int NAMES = 16;
  private static final int FIRST_MACHINES = 12;

  /** Only a long file is stored by its splices, and kept in memory between edits. */
  private static final String PADDING = ("# " + "-".repeat(1_000) + "\n").repeat(8);

  private static final String RULES =
      """
      groups: {web: [], db: []}
      rules:
        - allow: {from: any, to: web, protocol: tcp, ports: 443, replies: false}
        - allow: {from: web, to: db, protocol: tcp, ports: 80}
      """;

  Request firstFile(Call.Builder call) {
    var machines = new LinkedHashMap<String, String>();
    for (int number = 0; number < FIRST_MACHINES; number++) {
      machines.put("vm-" + number, keysOf(number));
    }
    var file = new MachineFile(PADDING + "tenant: " + tenant + "\n" + RULES, machines);
    call.clearChange().getCompileBuilder().setOverwrite(true);
    call.getProvenanceBuilder().setSource(file.text());
    return new Request(call.build(), Amendment.NOTHING, Optional.of(_ -> file));
  }

  Request anyEdit(Call.Builder call) {
    int number = dice.between(0, NAMES - 1);
    String name = "vm-" + number;
    Optional<String> keys = dice.percent(30) ? Optional.empty() : Optional.of(keysOf(number));
    call.clearChange()
        .getCompileBuilder()
        .setEdit("{endpoints: {%s: %s}}".formatted(name, keys.orElse("null")))
        .setOnlyEndpoints(true);
    return new Request(call.build(), Amendment.NOTHING, Optional.of(file -> file.with(name, keys)));
  }

  private String keysOf(int number) {
    return "{switch: %s, port: %d, vlan: %d, mac: \"02:00:00:00:00:01\", address: 10.0.0.%d, groups: [%s]}"
        .formatted(
            dice.oneOf(switches),
            dice.between(1, Amendments.EDGE_PORTS),
            1 + tenantIndex * NAMES + number,
            number,
            dice.oneOf(List.of("web", "db")));
  }
}
