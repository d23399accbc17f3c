package dev.hitless.lab.workload;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.hitless.checker.model.Attachment;
import dev.hitless.checker.model.Fabric;
import dev.hitless.checker.model.Json;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A folder that describes one run. Its files are read when asked for, and checked as they are. */
public record Workload(Path dir, String fabricText, Fabric fabric) {
  private static final int LAST_PORT = 65_000;

  /**
   * A fault, and when it begins.
   *
   * @param afterEarlier it also waits until all faults with an earlier time are over
   * @param holdsCommitsFromMs the commits from this time on wait until it begins
   */
  public record Scheduled(long atMs, Fault fault, boolean afterEarlier, long holdsCommitsFromMs) {}

  public static Workload in(Path dir) {
    Path file = dir.resolve("fabric.json");
    try {
      String text = Files.readString(file);
      Fabric fabric = Json.fabric(text);
      if (fabric.capacities().isEmpty()) {
        throw new LabException(file + " has no switches");
      }
      return new Workload(dir, text, fabric);
    } catch (IOException | IllegalArgumentException e) {
      throw new LabException("can't read " + file, e);
    }
  }

  public List<JsonLines> tenantFiles() {
    Path folder = dir.resolve("tenants");
    try (Stream<Path> files = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
      return files
          .filter(file -> file.toString().matches(".*\\.jsonl(\\.gz)?"))
          .sorted()
          .map(JsonLines::new)
          .toList();
    } catch (IOException e) {
      throw new LabException("can't list " + folder, e);
    }
  }

  public JsonLines commitFile() {
    return JsonLines.in(dir, "commits");
  }

  public List<CommitLine> commits() {
    return commitFile().parseAll(CommitLine::parse);
  }

  public List<RequestLine> requests() {
    try (Stream<JsonLines.Line> lines = JsonLines.in(dir, "requests").lines()) {
      // One at a time, since a large one takes hundreds of megabytes while it is parsed.
      return lines.map(line -> line.parse(RequestLine::parse)).toList();
    }
  }

  public List<ProbeLine> probes() {
    return JsonLines.in(dir, "probes")
        .parseAll(
            text -> {
              ProbeLine probe = ProbeLine.parse(JsonFiles.MAPPER.readTree(text));
              requireSwitch(probe.entry().switchId());
              return probe;
            });
  }

  public List<Scheduled> faults() {
    return JsonLines.in(dir, "faults")
        .parseAll(
            text -> {
              var line = JsonFiles.MAPPER.readTree(text);
              return new Scheduled(
                  line.required("atMs").asLong(),
                  possible(Fault.parse(line)),
                  line.path("afterEarlier").asBoolean(),
                  line.path("holdsCommitsFromMs").asLong(Long.MAX_VALUE));
            });
  }

  /** By switch, the edge ports at which a tenant is ever attached or a probe enters. */
  public Map<String, List<Integer>> edgePorts() {
    List<Attachment> attachments = new ArrayList<>();
    probes().forEach(probe -> attachments.add(probe.entry()));
    for (JsonLines file : Stream.concat(tenantFiles().stream(), Stream.of(commitFile())).toList()) {
      file.parseAll(Workload::attachmentsPut).forEach(attachments::addAll);
    }
    Stream<Fabric.Port> used =
        attachments.stream().map(at -> new Fabric.Port(at.switchId(), at.port()));
    return (attachments.isEmpty() ? firstPorts() : used)
        .distinct()
        .filter(port -> port.number() >= 1 && port.number() <= LAST_PORT)
        .filter(port -> fabric.peer(port.switchId(), port.number()) == null)
        .collect(groupingBy(Fabric.Port::switchId, mapping(Fabric.Port::number, toList())));
  }

  /** A lab without tenants is for playing with, and needs somewhere to attach them. */
  private Stream<Fabric.Port> firstPorts() {
    return fabric.capacities().keySet().stream()
        .flatMap(id -> Stream.of(1, 2, 3, 4).map(port -> new Fabric.Port(id, port)));
  }

  /** Returns the fault, unless it names what the fabric lacks or would lose every disk. */
  public Fault possible(Fault fault) {
    switch (fault) {
      case Fault.OnSwitches on -> on.switches().forEach(this::requireSwitch);
      case Fault.CutLink(String id, int port, _) when fabric.peer(id, port) == null ->
          throw new IllegalArgumentException("no link ends at port " + port + " of " + id);
      case Fault.KillController kill
          when kill.target() == Fault.Target.ALL && kill.disk() != Fault.Disk.KEPT ->
          throw new IllegalArgumentException("a majority of the disks may not be lost at once");
      default -> {}
    }
    return fault;
  }

  private static List<Attachment> attachmentsPut(String change) {
    return Json.change(change).put().stream()
        .filter(Attachment.class::isInstance)
        .map(Attachment.class::cast)
        .toList();
  }

  private void requireSwitch(String id) {
    if (!fabric.capacities().containsKey(id)) {
      throw new IllegalArgumentException("the fabric has no switch " + id);
    }
  }
}
