package dev.hitless.lab.generate;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Fabric;
import dev.hitless.lab.LabException;
import dev.hitless.lab.Parallel;
import dev.hitless.lab.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a workload's folder. Scenarios of one seed and scale have the same tenants. */
public final class Generator {
  private static final int TENANTS_PER_FILE = 500;
  private static final int MAX_TENANT_FILES = 64;

  /** The size of what was written. */
  public record Summary(
      int switches, int tenants, long rules, long capacity, int commits, int probes, int faults) {
    @Override
    public String toString() {
      return ("%,d switches, %,d tenants, %,d rules in tables %.1f%% full, "
              + "%,d commits, %,d probes, %,d faults")
          .formatted(switches, tenants, rules, 100.0 * rules / capacity, commits, probes, faults);
    }
  }

  @FunctionalInterface
  private interface Content {
    void writeTo(LineWriter out) throws IOException;
  }

  private final Path folder;
  private final Room room = new Room();
  private final RandomGenerator random;
  private final Clos clos;
  private final Population population;
  private final List<Tenant> tenants = new ArrayList<>();

  private Generator(Recipe recipe, Path folder) {
    this.folder = folder;
    random = new SplittableRandom(recipe.seed());
    clos = new Clos(recipe.scaled(Clos.FULL_SIZE, Clos.FEWEST_SWITCHES));
    population = new Population(recipe, clos, random);
    tenants.addAll(population.wide());
    tenants.addAll(population.ordinary());
  }

  /** Replaces the workload in the folder, if there is one. */
  public static Summary write(Recipe recipe, Path folder) {
    clear(folder);
    return new Generator(recipe, folder).write(recipe);
  }

  private Summary write(Recipe recipe) {
    writeTenants();
    var script = new Script(recipe, clos, population, room, random);
    if (!script.extraTenants().isEmpty()) {
      write("tenants/extra.jsonl.gz", out -> writeAll(script.extraTenants(), out));
    }
    GroupTenants grouped = script.grouped();
    if (!grouped.tenants().isEmpty()) {
      write("tenants/grouped.jsonl.gz", grouped::writeFirstPolicies);
    }
    MachineEdits edits = script.machineEdits();
    if (edits.tenantCount() > 0) {
      write("tenants/machines.jsonl.gz", edits::writeFirstPolicies);
    }
    write("commits.jsonl.gz", out -> writeCommits(script.commits(), grouped, out));
    if (!script.requests().isEmpty()) {
      write("requests.jsonl.gz", out -> writeRequests(script.requests(), out));
    }
    int probes = writeProbes(script.watchedProbes(), grouped);
    List<Map<String, Object>> faults = script.faults();
    write(
        "faults.jsonl",
        out -> {
          for (Map<String, Object> fault : faults) {
            out.writeValue(fault);
          }
        });
    write("fabric.json", out -> out.writeValue(fabric()));
    return new Summary(
        clos.switches().size(),
        tenants.size()
            + script.extraTenants().size()
            + grouped.tenants().size()
            + edits.tenantCount(),
        room.totalLoad(),
        clos.switches().stream().mapToLong(node -> room.capacity(node.id())).sum(),
        script.commits().size() + grouped.commits().size(),
        probes,
        faults.size());
  }

  private void writeTenants() {
    int files = Math.min(MAX_TENANT_FILES, Math.ceilDiv(tenants.size(), TENANTS_PER_FILE));
    try (var progress = new Progress("Writing tenants", tenants.size())) {
      Parallel.forEach(
          IntStream.range(0, files).boxed().toList(),
          Parallel.CORES,
          file ->
              write(
                  "tenants/%02d.jsonl.gz".formatted(file),
                  out -> {
                    for (int index = file; index < tenants.size(); index += files) {
                      Change policy = tenants.get(index).firstPolicy();
                      room.addLoad(policy.put());
                      out.write(policy);
                      progress.advance(1);
                    }
                  }));
    }
  }

  private static void writeAll(List<Change> policies, LineWriter out) throws IOException {
    for (Change policy : policies) {
      out.write(policy);
    }
  }

  private static void writeRequests(List<Request> requests, LineWriter out) throws IOException {
    for (Request request : requests) {
      out.write(request);
    }
  }

  private static void writeCommits(List<Commit> commits, GroupTenants grouped, LineWriter out)
      throws IOException {
    var files = new ArrayDeque<>(grouped.commits());
    try (var progress = new Progress("Writing commits", commits.size())) {
      for (Commit commit : commits) {
        while (!files.isEmpty() && files.getFirst().atMs() <= commit.atMs()) {
          grouped.write(files.removeFirst(), out);
        }
        out.write(commit);
        progress.advance(1);
      }
    }
    for (GroupTenants.Apply file : files) {
      grouped.write(file, out);
    }
  }

  /** Tenants that no commit changes get a probe that arrives and one that is denied. */
  private int writeProbes(Map<String, List<Route.Probe>> watched, GroupTenants grouped) {
    var probes = new LinkedHashMap<>(watched);
    grouped.tenants().forEach(tenant -> probes.put(tenant.name(), tenant.probes()));
    for (Tenant tenant : tenants) {
      probes.computeIfAbsent(
          tenant.name(), _ -> List.of(tenant.route(0).probe(), tenant.route(1).deniedProbe()));
    }
    write(
        "probes.jsonl.gz",
        out -> {
          for (var ofTenant : Draw.some(probes.entrySet(), probes.size(), random)) {
            for (Route.Probe probe : ofTenant.getValue()) {
              out.write(ofTenant.getKey(), probe);
            }
          }
        });
    return probes.values().stream().mapToInt(List::size).sum();
  }

  private ObjectNode fabric() {
    ObjectNode fabric = JsonNodeFactory.instance.objectNode();
    ArrayNode switches = fabric.putArray("switches");
    for (Clos.Node node : clos.switches()) {
      switches.addObject().put("id", node.id()).put("capacity", room.capacity(node.id()));
    }
    ArrayNode links = fabric.putArray("links");
    for (Fabric.Link link : clos.links()) {
      ObjectNode ends = links.addObject();
      ends.putObject("a").put("switch", link.a().switchId()).put("port", link.a().number());
      ends.putObject("b").put("switch", link.b().switchId()).put("port", link.b().number());
    }
    return fabric;
  }

  private void write(String name, Content content) {
    try (var out = new LineWriter(folder.resolve(name))) {
      content.writeTo(out);
    } catch (IOException e) {
      throw new LabException("can't write " + folder.resolve(name), e);
    }
  }

  /** Lines left from an earlier workload would be read as part of this one. */
  private static void clear(Path folder) {
    try (Stream<Path> old = Files.list(Files.createDirectories(folder.resolve("tenants")))) {
      for (Path file : old.toList()) {
        if (file.toString().matches(".*\\.jsonl(\\.gz)?")) {
          Files.delete(file);
        }
      }
      for (String name :
          List.of(
              "commits.jsonl",
              "probes.jsonl",
              "faults.jsonl.gz",
              "requests.jsonl",
              "requests.jsonl.gz")) {
        Files.deleteIfExists(folder.resolve(name));
      }
    } catch (IOException e) {
      throw new LabException("can't write a workload into " + folder, e);
    }
  }
}
