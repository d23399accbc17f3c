package dev.hitless.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.layout.LabFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fabric of examples/ as a running lab, and the operator's commands against it. */
final class ExampleLab implements AutoCloseable {
  static final Path EXAMPLES = Path.of(System.getProperty("hitless.root"), "examples");

  private final Path scratch;
  private final TestLab lab;

  ExampleLab(Path scratch) {
    this(scratch, "");
  }

  ExampleLab(Path scratch, String options) {
    this.scratch = scratch;
    this.lab = new TestLab(scratch, "lab");
    lab.lab("up --dir DIR --workload " + EXAMPLES + options).succeeded();
  }

  /** Takes words separated by spaces, then any that hold spaces themselves. */
  Finished run(String words, String... more) {
    var arguments = new ArrayList<>(List.of(words.split(" ")));
    arguments.addAll(List.of(more));
    arguments.add("--lab=" + scratch.resolve(lab.dir()));
    return Finished.inProcess(arguments.toArray(String[]::new));
  }

  JsonNode json(String words) {
    String text = run(words + " -o json").succeeded();
    try {
      return JsonFiles.MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new AssertionError("not JSON: " + text, e);
    }
  }

  static String example(String name) throws IOException {
    return Files.readString(EXAMPLES.resolve(name));
  }

  Path write(String name, String text) throws IOException {
    return Files.writeString(scratch.resolve(name), text);
  }

  LabFile file() {
    return lab.file();
  }

  void kill(String controller) {
    for (LabFile.Controller each : file().controllers()) {
      if (each.name().equals(controller)) {
        signal("KILL", each.pid());
      }
    }
  }

  void restart(String controller) {
    lab.lab("restart --dir DIR " + controller).succeeded();
  }

  void fault(String json) {
    lab.lab("fault --dir DIR " + json).succeeded();
  }

  HeldFault hold(String fields) throws IOException {
    return new HeldFault(lab, fields);
  }

  void signalAgent(String signal, String switchId) {
    for (LabFile.Switch each : file().switches()) {
      if (each.id().equals(switchId)) {
        signal(signal, each.agentPid());
      }
    }
  }

  private void signal(String signal, @Nullable Long pid) {
    Finished.run(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid), scratch)
        .succeeded();
  }

  @Override
  public void close() {
    lab.close();
  }
}
