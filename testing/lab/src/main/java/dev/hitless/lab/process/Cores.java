package dev.hitless.lab.process;

import static java.util.stream.Collectors.joining;

import dev.hitless.lab.LabException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Some of this machine's cores, by their numbers. */
public record Cores(List<Integer> numbers) {
  private static final String ALLOWED = "Cpus_allowed_list:";

  /**
   * Moves this process off so many of its cores, and so all that it starts from now on. Returns
   * those cores.
   */
  public static Cores vacate(int count) {
    try {
      List<Integer> all = of(Pid.current()).numbers();
      if (count < 1 || count >= all.size()) {
        throw new LabException(
            "of this lab's %d cores, the controllers can have from 1 to %d"
                .formatted(all.size(), all.size() - 1));
      }
      var rest = new Cores(all.subList(count, all.size()));
      String self = String.valueOf(ProcessHandle.current().pid());
      // It fails if a thread ends meanwhile, and may miss one that begins.
      for (int attempt = 0; attempt < 3; attempt++) {
        new ProcessBuilder("taskset", "--all-tasks", "--pid", "--cpu-list", rest.toString(), self)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .onExit()
            .join();
      }
      if (!of(Pid.current()).equals(rest)) {
        throw new LabException("taskset could not move the lab to the cores " + rest);
      }
      return new Cores(all.subList(0, count));
    } catch (IOException e) {
      throw new LabException("can't keep cores for the controllers, which takes taskset", e);
    }
  }

  /** Reads Linux's form, such as 0-3,8. */
  private static Cores parse(String list) {
    return new Cores(
        Stream.of(list.strip().split(",", -1))
            .map(range -> Stream.of(range.split("-", -1)).map(Integer::valueOf).toList())
            .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
            .toList());
  }

  /** What to put before a command, so that it runs on these cores. */
  public List<String> launcher() {
    return List.of("taskset", "--cpu-list", toString());
  }

  @Override
  public String toString() {
    return numbers.stream().map(String::valueOf).collect(joining(","));
  }

  /** Those on which the process may run. */
  public static Cores of(Pid pid) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + pid.number() + "/status")).stream()
        .filter(line -> line.startsWith(ALLOWED))
        .map(line -> parse(line.substring(ALLOWED.length())))
        .findAny()
        .orElseThrow();
  }
}
