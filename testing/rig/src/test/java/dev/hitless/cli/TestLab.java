package dev.hitless.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.workload.JsonLines;
import dev.hitless.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code hitless lab} in a scratch folder, as an outside tool would, with relative paths. */
record TestLab(Path scratch, String dir) implements AutoCloseable {
  private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");
  static final Path JARS = Path.of(System.getProperty("hitless.root"), "cli/target/lib");

  /** Three times the slowest that an overloaded machine gave, and half the length of the run. */
  private static final int GENEROUS_TIMEOUT_MS = 60_000;

  /** In the words, DIR stands for the lab's folder. */
  ProcessBuilder command(String words) {
    List<String> command = new ArrayList<>();
    command.addAll(List.of(JAVA.toString(), "-cp", JARS + "/*", Hitless.class.getName(), "lab"));
    command.addAll(List.of(words.replace("DIR", dir).split(" ")));
    return new ProcessBuilder(command).directory(scratch.toFile());
  }

  Finished lab(String words) {
    return Finished.run(command(words), scratch);
  }

  Path labFile() {
    return scratch.resolve(dir).resolve("lab.json");
  }

  LabFile file() {
    return LabFile.read(labFile());
  }

  JsonNode report() {
    return JsonFiles.read(scratch.resolve("report.json"), JsonNode.class);
  }

  /**
   * A test asserts nothing about speed, so the commits that must succeed get time to. Those that a
   * fault may block keep their deadlines, and so still cause aborts.
   */
  void allowForASlowMachine(String workload) throws IOException {
    JsonLines commits = Workload.in(scratch.resolve(workload)).commitFile();
    List<String> lines =
        commits.parseAll(
            text -> {
              var line = (ObjectNode) JsonFiles.MAPPER.readTree(text);
              if (line.path("expect").asText("commit").equals("commit")) {
                line.put("timeoutMs", GENEROUS_TIMEOUT_MS);
              }
              return line.toString();
            });
    Files.delete(commits.file());
    Files.write(commits.file().resolveSibling("commits.jsonl"), lines);
  }

  /** Found without the lab's own records: each of its processes works in its folder. */
  List<Pid> processes() {
    return ProcessHandle.allProcesses()
        .filter(process -> worksInLab(process.pid()))
        .map(process -> Pid.of(process.pid()))
        .filter(Pid::isAlive)
        .toList();
  }

  @Override
  public void close() {
    lab("down --dir DIR").succeeded();
  }

  private boolean worksInLab(long pid) {
    try {
      return Files.isSameFile(Path.of("/proc/" + pid + "/cwd"), scratch.resolve(dir));
    } catch (IOException goneOrAnothers) {
      return false;
    }
  }
}
