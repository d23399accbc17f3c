package dev.hitless.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.process.Pid;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code hitless lab} in a scratch folder, as an outside tool would, with relative paths. */
record TestLab(Path scratch, String dir) implements AutoCloseable {
  private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");
  private static final Path JARS = Path.of(System.getProperty("hitless.root"), "cli/target/lib");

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
