package dev.hitless.ledger.raft;

import dev.hitless.trust.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Times the log alone: three processes on loopback, with TLS and fsync. Run it with {@code
 * scripts/microbenchmark LogBenchmark PART...}, where a part is latency, throughput, failover,
 * pause or size.
 */
final class LogBenchmark {
  private static final int FIRST_PORT = Integer.getInteger("port", 7391);
  private static final int TRIALS = 10;

  private final Path root;
  private final Process[] members = new Process[3];

  private LogBenchmark(Path root) {
    this.root = root;
  }

  public static void main(String[] parts) throws Exception {
    var benchmark = new LogBenchmark(Files.createTempDirectory("log-benchmark"));
    try {
      benchmark.startWarm();
      for (String part : parts) {
        switch (part) {
          case "latency" -> benchmark.latency();
          case "throughput" -> benchmark.throughput();
          case "failover" -> benchmark.failover();
          case "pause" -> benchmark.longPause();
          case "size" -> benchmark.fullSize();
          default -> throw new IllegalArgumentException("no such part: " + part);
        }
      }
    } finally {
      for (int number = 0; number < 3; number++) {
        benchmark.kill(number);
      }
      Folders.delete(benchmark.root);
    }
  }

  private void startWarm() throws IOException {
    Authority authority = Authority.in(root.resolve("certificates"));
    for (int number = 0; number < 3; number++) {
      authority.issueController("c" + number, List.of());
      start(number);
    }
    askAll("pace 2000 16000");
  }

  private void latency() throws IOException {
    for (String pace : List.of("pace 20 200", "pace 500 2500")) {
      IO.println(pace + ", leader: " + ask(leader(), pace));
      IO.println(pace + ", follower: " + ask(follower(), pace));
    }
    IO.println("c" + leader() + " leads, and each has 300/s: " + askAll("pace 300 3000"));
  }

  private void throughput() throws IOException {
    IO.println("7,000/s at each member: " + askAll("pace 7000 35000"));
    IO.println("small, one follower: " + ask(follower(), "flood 320 2000 300000"));
    IO.println("bulk, one follower: " + ask(follower(), "flood 256000 16 1200"));
  }

  /** The slowest of the appends that a follower makes every 5 ms across each fault. */
  private void failover() throws Exception {
    for (String fault : List.of("handover", "STOP", "KILL")) {
      List<String> slowest = new ArrayList<>();
      for (int trial = 0; trial < TRIALS; trial++) {
        int leader = leader();
        int writer = follower();
        tell(writer, "pace 200 200");
        Thread.sleep(300);
        if (fault.equals("handover")) {
          ask(leader, fault);
        } else {
          signal(leader, fault);
        }
        slowest.add(hear(writer).replaceAll(".*max | ms", ""));
        if (fault.equals("KILL")) {
          kill(leader);
          start(leader);
        } else {
          signal(leader, "CONT");
        }
        askAll("pace 200 " + (fault.equals("handover") ? 400 : 100));
      }
      IO.println(fault + ", ms: " + slowest);
    }
  }

  private void longPause() throws Exception {
    int leader = leader();
    int writer = follower();
    signal(leader, "STOP");
    IO.println("while the leader is paused for 90 s: " + ask(writer, "pace 100 9000"));
    signal(leader, "CONT");
    IO.println("at the woken leader: " + ask(leader, "pace 100 100"));
  }

  private void fullSize() throws Exception {
    String term = ask(0, "term");
    int follower = follower();
    int leader = leader();
    tell(leader, "pace 100 1000");
    IO.println("loading 1 GB: " + ask(follower, "flood 256000 16 4000"));
    IO.println("small records meanwhile: " + hear(leader));
    for (String disk : List.of("kept", "empty")) {
      kill(follower);
      if (disk.equals("empty")) {
        Folders.delete(root.resolve("c" + follower));
      }
      int writer = (follower + 1) % 3;
      tell(writer, "pace 100 1000");
      long start = System.nanoTime();
      start(follower);
      String state = ask(follower, "state");
      IO.println(
          "disk %s: caught up in %.1f s, %s"
              .formatted(disk, (System.nanoTime() - start) / 1e9, state));
      IO.println("small records meanwhile: " + hear(writer));
    }
    IO.println("the term went from " + term + " to " + ask(0, "term"));
  }

  private int leader() throws IOException {
    return Integer.parseInt(ask(0, "leader").substring(1));
  }

  private int follower() throws IOException {
    return (leader() + 1) % 3;
  }

  private void start(int number) throws IOException {
    var command =
        List.of(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xmx2g",
            "-cp",
            System.getProperty("java.class.path"),
            BenchmarkMember.class.getName(),
            String.valueOf(number),
            root.toString(),
            String.valueOf(FIRST_PORT),
            System.getProperty("electionTimeoutMs", "250"));
    members[number] =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  private void kill(int number) throws InterruptedException {
    members[number].destroyForcibly().waitFor();
  }

  private void signal(int number, String signal) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + members[number].pid())
        .start()
        .waitFor();
  }

  private List<String> askAll(String line) throws IOException {
    for (int number = 0; number < 3; number++) {
      tell(number, line);
    }
    return List.of(hear(0), hear(1), hear(2));
  }

  private String ask(int number, String line) throws IOException {
    tell(number, line);
    return hear(number);
  }

  private void tell(int number, String line) throws IOException {
    members[number].outputWriter().append(line).append('\n').flush();
  }

  private String hear(int number) throws IOException {
    return members[number].inputReader().readLine();
  }
}
