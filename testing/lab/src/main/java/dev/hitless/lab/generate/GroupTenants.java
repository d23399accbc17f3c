package dev.hitless.lab.generate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Tenants with security groups, and their commits. A commit sends the file, and its line also has
 * the rules that the controller must make of it, by which the checker judges.
 */
final class GroupTenants {
  private static final int AT_FULL_SIZE = 2_000;
  private static final int FEWEST_MACHINES = 10;
  private static final int MOST_MACHINES = 1_000;
  private static final int MOST_LEAVES = 16;

  /** A commit: the tenant's whole file, so that any order of them is valid. */
  record Apply(long atMs, GroupTenant tenant, int shape) {}

  private final List<GroupTenant> tenants = new ArrayList<>();
  private final List<Apply> commits = new ArrayList<>();
  private Fabric fabric = Fabric.EMPTY;

  /** A tenant's edits all concern one machine, so that in any order the last decides its file. */
  private boolean sendsEdits;

  void draw(Recipe recipe, Clos clos, long[] commitTimesMs, Room room, RandomGenerator random) {
    fabric = fabricOf(clos);
    sendsEdits = recipe.scenario() == Scenario.BOOTS;
    for (int number = 0; number < recipe.scaled(AT_FULL_SIZE, 3); number++) {
      int machines = (int) Math.min(MOST_MACHINES, FEWEST_MACHINES / (1 - random.nextDouble()));
      List<Clos.Node> leaves =
          Draw.some(clos.leaves(), Math.min(MOST_LEAVES, 2 + machines / 10), random);
      tenants.add(new GroupTenant(number, machines, leaves.stream().map(Clos.Node::id).toList()));
    }
    Map<GroupTenant, List<Integer>> shapes = new HashMap<>();
    tenants.forEach(tenant -> shapes.put(tenant, new ArrayList<>(List.of(0))));
    for (long atMs : commitTimesMs) {
      GroupTenant tenant = Draw.one(tenants, random);
      List<Integer> had = Objects.requireNonNull(shapes.get(tenant));
      had.add(had.getLast() ^ (sendsEdits ? 1 : 1 << random.nextInt(GroupTenant.CHANGES)));
      commits.add(new Apply(atMs, tenant, had.getLast()));
    }
    shapes.entrySet().parallelStream()
        .forEach(each -> makeRoom(each.getKey(), each.getValue(), room));
  }

  /** For all its shapes at once. The same capacity bounds the attachments. */
  private void makeRoom(GroupTenant tenant, List<Integer> shapes, Room room) {
    var entries = new HashMap<SwitchId, Set<Object>>();
    for (int shape : new TreeSet<>(shapes)) {
      compile(tenant.file(shape))
          .edits()
          .forEach(
              (id, edit) -> {
                Slice flows = edit.put().asFlows();
                entries.computeIfAbsent(id, _ -> new HashSet<>()).addAll(flows.rules());
                room.allowFor(id.value(), shape == 0 ? flows.attachmentFlowCount() : 0);
              });
    }
    entries.forEach((id, rules) -> room.allowFor(id.value(), rules.size()));
  }

  private static Fabric fabricOf(Clos clos) {
    var fabric = new Fabric.Builder();
    clos.switches().forEach(node -> fabric.add(new SwitchId(node.id()), 1_000, false));
    clos.links()
        .forEach(
            link ->
                fabric.link(
                    new Port(new SwitchId(link.a().switchId()), link.a().number()),
                    new Port(new SwitchId(link.b().switchId()), link.b().number()),
                    false));
    return fabric.build();
  }

  List<GroupTenant> tenants() {
    return tenants;
  }

  List<Apply> commits() {
    return commits;
  }

  void writeFirstPolicies(LineWriter out) throws IOException {
    for (GroupTenant tenant : tenants) {
      out.writeValue(line(tenant, 0, "source"));
    }
  }

  void write(Apply commit, LineWriter out) throws IOException {
    ObjectNode line = line(commit.tenant(), commit.shape(), "network");
    if (sendsEdits) {
      line.remove("network");
      line.set(
          "edit",
          LineWriter.MAPPER.valueToTree(Map.of("endpoints", commit.tenant().edit(commit.shape()))));
    }
    out.writeValue(
        line.put("atMs", commit.atMs())
            .put("class", sendsEdits ? "edit" : "file")
            .put("expect", "commit"));
  }

  private ObjectNode line(GroupTenant tenant, int shape, String fileField) throws IOException {
    String file = tenant.file(shape);
    var change =
        CommitRequest.newBuilder()
            .setTenant(tenant.name())
            .setReplace(true)
            .setPut(PolicyWriter.difference(compile(file)).getPut());
    return ((ObjectNode) LineWriter.MAPPER.readTree(JsonFormat.printer().print(change)))
        .put(fileField, file);
  }

  private Change compile(String file) {
    return Compiler.compile(NetworkReader.read("generated", file), fabric, Policy.NONE);
  }
}
