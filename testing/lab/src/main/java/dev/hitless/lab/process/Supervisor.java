package dev.hitless.lab.process;

import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.LabException;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Starts and stops the named processes of one lab. Each is written down in {@code pids/} as it
 * starts, so that a later command can find it; its output goes to {@code logs/}.
 */
public final class Supervisor {
  /** What becomes of the processes when the command that started them ends. */
  public enum Lifetime {
    /** They stay until they are stopped. */
    DETACHED,
    /** The kernel kills them, even if the command itself was killed without warning. */
    BOUND
  }

  private static final String SUFFIX = ".json";
  private static final int LOG_TAIL_LINES = 15;

  // The kernel ties a bound child to the thread that forked it, so that thread must never end.
  private static final Executor FORKING_THREAD =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("fork").factory());

  private final Path dir;
  private final List<String> wrapper;
  private final Map<Pid, String> wanted = new ConcurrentHashMap<>();
  private final Map<String, String> crashes = new ConcurrentHashMap<>();
  private boolean stopped;

  public Supervisor(Path dir, Lifetime lifetime) {
    this.dir = dir;
    // In a session of its own, a child gets no Ctrl-C from the terminal: we stop it, in order.
    wrapper = new ArrayList<>(ifInstalled("setsid"));
    if (lifetime == Lifetime.BOUND) {
      wrapper.addAll(ifInstalled("setpriv", "--pdeathsig", "KILL"));
    }
  }

  /** Starts a process under a name that no live process has. */
  public synchronized Pid start(String name, List<String> command) {
    if (stopped) {
      throw new LabException("the lab is stopping");
    }
    if (find(name).filter(Pid::isAlive).isPresent()) {
      throw new LabException(name + " is already running in " + dir);
    }
    try {
      Process child =
          CompletableFuture.supplyAsync(() -> fork(name, command), FORKING_THREAD).join();
      Pid pid = Pid.of(child.pid());
      JsonFiles.write(pidFile(name), new Noted(pid.number(), pid.startTicks(), command));
      wanted.put(pid, name);
      child.onExit().thenRun(() -> noteExit(name, pid, child.exitValue()));
      return pid;
    } catch (CompletionException failed) {
      throw new LabException("can't start " + name, failed);
    }
  }

  /** Kills the process if it runs, and starts it as it was last started. */
  public Pid restart(String name) {
    kill(name);
    return start(name, commandOf(name));
  }

  /** How it was last started. */
  public List<String> commandOf(String name) {
    return JsonFiles.read(pidFile(name), Noted.class).command();
  }

  /** The process last started under this name, alive or not. */
  public Optional<Pid> find(String name) {
    Path file = pidFile(name);
    // Missing, or left empty by a power loss, which also ended the process.
    if (file.toFile().length() == 0) {
      return Optional.empty();
    }
    Noted noted = JsonFiles.read(file, Noted.class);
    return Optional.of(new Pid(noted.pid(), noted.startTicks()));
  }

  public Pid get(String name) {
    return find(name).orElseThrow(() -> new LabException(name + " was never started in " + dir));
  }

  /** The live processes, by name. */
  public Map<String, Pid> running() {
    Map<String, Pid> running = new TreeMap<>();
    String[] files = dir.resolve("pids").toFile().list((_, file) -> file.endsWith(SUFFIX));
    for (String file : files == null ? new String[0] : files) {
      String name = file.substring(0, file.length() - SUFFIX.length());
      find(name).filter(Pid::isAlive).ifPresent(pid -> running.put(name, pid));
    }
    return running;
  }

  /** Kills those that run, all at once, and returns when they are gone. */
  public void kill(String... names) {
    List<Pid> pids = Stream.of(names).flatMap(name -> find(name).stream()).toList();
    pids.forEach(wanted::remove);
    pids.forEach(Pid::kill);
    pids.forEach(Pid::awaitDeath);
  }

  /** Asks the process to stop, and doesn't wait. */
  public Pid terminate(String name) {
    Pid pid = get(name);
    wanted.remove(pid);
    pid.terminate();
    return pid;
  }

  /** The processes that this supervisor started and hasn't stopped, with their names. */
  public Map<Pid, String> children() {
    return Map.copyOf(wanted);
  }

  /** A line for each process that this supervisor started and that then failed by itself. */
  public List<String> crashes() {
    return List.copyOf(crashes.values());
  }

  /** Kills every process and refuses to start more. Returns how many there were. */
  public synchronized int stopAll() {
    stopped = true;
    String[] names = running().keySet().toArray(String[]::new);
    kill(names);
    return names.length;
  }

  /** Fails, quoting the end of its log, if the process has failed by itself and is still down. */
  public void requireNotCrashed(String name) {
    String crash = crashes.get(name);
    if (crash != null && find(name).filter(Pid::isAlive).isEmpty()) {
      throw new LabException(crash + ", which ends:\n" + logTail(name));
    }
  }

  public Path log(String name) {
    return dir.resolve("logs").resolve(name + ".log");
  }

  private record Noted(long pid, long startTicks, List<String> command) {}

  private void noteExit(String name, Pid pid, int status) {
    if (wanted.remove(pid) != null && status != 0) {
      crashes.put(name, name + " exited by itself with status " + status + ": see " + log(name));
    }
  }

  private Process fork(String name, List<String> command) {
    try {
      Files.createDirectories(log(name).getParent());
      return new ProcessBuilder(Stream.concat(wrapper.stream(), command.stream()).toList())
          .directory(dir.toFile())
          .redirectInput(new File("/dev/null"))
          .redirectOutput(Redirect.appendTo(log(name).toFile()))
          .redirectErrorStream(true)
          .start();
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private String logTail(String name) {
    try {
      List<String> lines = Files.readAllLines(log(name));
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
    } catch (IOException e) {
      return "(unreadable: " + e + ")";
    }
  }

  private Path pidFile(String name) {
    return dir.resolve("pids").resolve(name + SUFFIX);
  }

  private static List<String> ifInstalled(String... command) {
    boolean installed =
        Stream.of(System.getenv().getOrDefault("PATH", "").split(":", -1))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, command[0])));
    return installed ? List.of(command) : List.of();
  }
}
