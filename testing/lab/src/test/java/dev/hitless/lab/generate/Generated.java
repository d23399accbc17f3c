package dev.hitless.lab.generate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Change;
import dev.hitless.checker.model.Fabric;
import dev.hitless.checker.model.Json;
import dev.hitless.checker.model.Packet;
import dev.hitless.checker.model.Policy;
import dev.hitless.checker.model.Prefix;
import dev.hitless.checker.model.Validity;
import dev.hitless.checker.model.Walk;
import dev.hitless.checker.model.Walker;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** A workload's files, as an outside tool would read them. */
record Generated(
    Fabric fabric,
    List<JsonNode> tenants,
    List<JsonNode> commits,
    List<JsonNode> probes,
    List<JsonNode> faults) {
  static Generated read(Path folder) {
    try (Stream<Path> tenantFiles = Files.list(folder.resolve("tenants"))) {
      return new Generated(
          Json.fabric(Files.readString(folder.resolve("fabric.json"))),
          tenantFiles.sorted().flatMap(file -> lines(file).stream()).toList(),
          lines(folder.resolve("commits.jsonl.gz")),
          lines(folder.resolve("probes.jsonl.gz")),
          lines(folder.resolve("faults.jsonl")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Change change(JsonNode line) {
    return Json.change(line.toString());
  }

  static List<Walk> walks(Walker walker, List<JsonNode> probes, int version) {
    return probes.stream().map(probe -> walker.walk(entry(probe), packet(probe), version)).toList();
  }

  /** Each tenant's first policy, which must be valid. Adds their rules to {@code used}. */
  Map<String, Policy> load(Map<String, Integer> used) {
    var policies = new HashMap<String, Policy>();
    for (JsonNode line : tenants) {
      Change change = change(line);
      var policy = new Policy();
      policy.apply(change).forEach((id, rules) -> used.merge(id, rules, Integer::sum));
      assertThat(new Validity(fabric, policy).flawIn(change)).isEmpty();
      assertThat(policies.put(change.tenant(), policy)).isNull();
    }
    return policies;
  }

  int capacity(String switchId) {
    return fabric.capacities().getOrDefault(switchId, 0);
  }

  static Attachment entry(JsonNode probe) {
    return new Attachment(
        probe.path("switch").asText(), probe.path("port").asInt(), probe.path("vlan").asInt());
  }

  static Packet packet(JsonNode probe) {
    return new Packet(
        Prefix.parse(probe.path("ipSrc").asText()).address(),
        Prefix.parse(probe.path("ipDst").asText()).address(),
        probe.path("ipProto").asInt(),
        probe.path("srcPort").asInt(),
        probe.path("dstPort").asInt());
  }

  private static List<JsonNode> lines(Path file) {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw) {
      return new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(in).readAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
