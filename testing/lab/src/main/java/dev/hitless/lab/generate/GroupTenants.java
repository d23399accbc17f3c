package dev.hitless.lab.generate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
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
 * Tenants with security groups or with peers, and their commits. A commit sends the file, and its
 * line also has the rules that the controller must make of it, by which the checker judges.
 */
final class GroupTenants {
  private static final int AT_FULL_SIZE = 2_000;
  private static final int PEERED_AT_FULL_SIZE = 200;
  private static final int FEWEST_MACHINES = 10;
  private static final int MOST_MACHINES = 1_000;
  private static final int MOST_LEAVES = 16;

  /** A commit: the tenant's whole file, so that any order of them is valid. */
  record Apply(long atMs, FileTenant tenant, int shape) {}

  private final List<FileTenant> tenants = new ArrayList<>();
  private final List<Apply> commits = new ArrayList<>();
  private FileCompiler compiler = new FileCompiler(Fabric.EMPTY);

  /** A tenant's edits all concern one machine, so that in any order the last decides its file. */
  private boolean sendsEdits;

  void draw(Recipe recipe, Clos clos, long[] commitTimesMs, Room room, RandomGenerator random) {
    compiler = FileCompiler.of(clos);
    sendsEdits = recipe.scenario() == Scenario.BOOTS;
    if (recipe.scenario() == Scenario.PEERS) {
      drawPeers(recipe, clos, random);
    } else {
      drawGroups(recipe, clos, random);
    }
    Map<FileTenant, List<Integer>> shapes = new HashMap<>();
    tenants.forEach(tenant -> shapes.put(tenant, new ArrayList<>(List.of(0))));
    for (long atMs : commitTimesMs) {
      FileTenant tenant = Draw.one(tenants, random);
      List<Integer> had = Objects.requireNonNull(shapes.get(tenant));
      had.add(had.getLast() ^ (sendsEdits ? 1 : 1 << random.nextInt(FileTenant.CHANGES)));
      commits.add(new Apply(atMs, tenant, had.getLast()));
    }
    shapes.entrySet().parallelStream()
        .forEach(each -> makeRoom(each.getKey(), each.getValue(), room));
  }

  private void drawGroups(Recipe recipe, Clos clos, RandomGenerator random) {
    for (int number = 0; number < recipe.scaled(AT_FULL_SIZE, 3); number++) {
      int machines = (int) Math.min(MOST_MACHINES, FEWEST_MACHINES / (1 - random.nextDouble()));
      List<Clos.Node> leaves =
          Draw.some(clos.leaves(), Math.min(MOST_LEAVES, 2 + machines / 10), random);
      tenants.add(new GroupTenant(number, machines, leaves.stream().map(Clos.Node::id).toList()));
    }
  }

  /** The checker must know a peering's ports, so no two on a switch may prefer the same. */
  private void drawPeers(Recipe recipe, Clos clos, RandomGenerator random) {
    var taken = new HashSet<Map.Entry<String, Integer>>();
    for (int number = 0; number < recipe.scaled(PEERED_AT_FULL_SIZE, 8); number += 2) {
      List<String> leaves =
          Draw.some(clos.leaves(), 3, random).stream().map(Clos.Node::id).toList();
      var pair =
          List.of(
              new PeeredTenant(number, leaves.get(1), leaves.getFirst()),
              new PeeredTenant(number + 1, leaves.get(2), leaves.getFirst()));
      if (pair.stream()
          .allMatch(each -> taken.add(Map.entry(each.gateway(), each.portOfPeering())))) {
        tenants.addAll(pair);
      }
    }
  }

  /** For all its shapes at once. The same capacity bounds the attachments. */
  private void makeRoom(FileTenant tenant, List<Integer> shapes, Room room) {
    var entries = new HashMap<SwitchId, Set<Object>>();
    for (int shape : new TreeSet<>(shapes)) {
      compiler
          .compile(tenant.file(shape))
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

  List<FileTenant> tenants() {
    return tenants;
  }

  List<Apply> commits() {
    return commits;
  }

  void writeFirstPolicies(LineWriter out) throws IOException {
    for (FileTenant tenant : tenants) {
      out.writeValue(line(tenant, 0, "source"));
    }
  }

  void write(Apply commit, LineWriter out) throws IOException {
    ObjectNode line = line(commit.tenant(), commit.shape(), "network");
    if (sendsEdits && commit.tenant() instanceof GroupTenant tenant) {
      line.remove("network");
      line.set(
          "edit", LineWriter.MAPPER.valueToTree(Map.of("endpoints", tenant.edit(commit.shape()))));
    }
    out.writeValue(
        line.put("atMs", commit.atMs())
            .put("class", sendsEdits ? "edit" : "file")
            .put("expect", "commit"));
  }

  private ObjectNode line(FileTenant tenant, int shape, String fileField) {
    String file = tenant.file(shape);
    return FileCompiler.lineOf(tenant.name(), compiler.compile(file)).put(fileField, file);
  }
}
