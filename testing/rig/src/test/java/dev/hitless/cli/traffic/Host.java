package dev.hitless.cli.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.Waiting;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A Linux host: {@code host.py} in a network namespace without a name, which goes when the program
 * does. That is at the end of its input, so also when the test is killed. Thread-safe.
 */
final class Host implements AutoCloseable {
  /**
   * What a host has done and seen. Packets are counted at its interface, all but ARP and DHCP.
   *
   * @param strangers frames that came from anybody but its own tenant
   * @param spine the one that the latest packet crossed
   * @param tcpDigest of all the bytes, once the connection has closed in good order
   * @param lease what its DHCP client was last told
   * @param failure such as a connection reset
   */
  record Counts(
      long sent,
      long received,
      long strangers,
      int spine,
      long pings,
      long tcpBytes,
      long forgedOnOwnVlan,
      boolean sending,
      @Nullable String tcpDigest,
      int leases,
      @Nullable String lease,
      @Nullable String failure) {}

  private static final String PLUG_IN =
      """
      PATH=$PATH:/usr/sbin:/sbin
      ip link add name eth0 address $MAC type veth peer name $CABLE netns $RACK
      # Without IPv6 addresses, an interface sends nothing of its own accord.
      ip link set eth0 addrgenmode none
      ip link set eth0 up
      nsenter --net --target $RACK ip link set $CABLE addrgenmode none
      nsenter --net --target $RACK ip link set $CABLE up
      # Open vSwitch in user space doesn't finish the checksums that Linux leaves to a card.
      ethtool --offload eth0 tx off
      ip route add $PEER dev eth0 hoplimit $TTL
      """;

  private static final String SET_UP_BY_HAND =
      """
      PATH=$PATH:/usr/sbin:/sbin
      ip address add $ADDRESS/32 dev eth0
      ip neighbour add $PEER lladdr 02:00:00:00:00:01 dev eth0
      """;

  private final Process program;
  private final String variables;

  Host(Tenant tenant, String address, String peer, String mac, Path scratch) throws IOException {
    variables = "ADDRESS=%s PEER=%s MAC=%s TTL=%d".formatted(address, peer, mac, tenant.timeToLive);
    try (InputStream source = requireNonNull(Host.class.getResourceAsStream("host.py"))) {
      String text = new String(source.readAllBytes(), UTF_8);
      program =
          new ProcessBuilder(
                  "unshare",
                  "--net",
                  "python3",
                  "-c",
                  text,
                  "" + tenant.timeToLive,
                  peer,
                  scratch.toString())
              .redirectError(Redirect.INHERIT)
              .start();
    }
    // Only once it speaks is it sure to have left our namespace.
    answer();
  }

  static boolean canBeMade() throws IOException {
    String trial = "PATH=$PATH:/usr/sbin:/sbin; ip link add name one type veth peer name other";
    return new ProcessBuilder("unshare", "--net", "sh", "-c", trial)
            .start()
            .onExit()
            .join()
            .exitValue()
        == 0;
  }

  /** Gives it an interface, whose other end gets this name in that process's namespace. */
  void plugInto(ProcessHandle rack, String cable) throws IOException {
    run("RACK=%d CABLE=%s\n%s".formatted(rack.pid(), cable, PLUG_IN));
  }

  /** For a network that answers neither DHCP nor ARP. */
  void setUpByHand() throws IOException {
    run(SET_UP_BY_HAND);
  }

  /** Has BusyBox's DHCP client get a lease, or renew the one that it has, and returns its terms. */
  @Nullable String lease() {
    int before = counts().leases();
    tell("lease");
    Waiting.require(
        Traffic.PATIENCE, () -> counts().leases() > before, () -> "no lease: " + counts());
    return counts().lease();
  }

  private void run(String commands) throws IOException {
    String script = variables + "\n" + commands;
    Process shell =
        new ProcessBuilder("nsenter", "--net", "--target=" + program.pid(), "sh", "-ec", script)
            .redirectErrorStream(true)
            .start();
    String output = new String(shell.getInputStream().readAllBytes(), UTF_8);
    assertThat(shell.onExit().join().exitValue()).as(output).isZero();
  }

  synchronized Counts tell(String order) {
    try {
      program.outputWriter().append(order).append('\n').flush();
      return answer();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Counts counts() {
    return tell("count");
  }

  @Override
  public void close() {
    program.destroyForcibly().onExit().join();
  }

  private Counts answer() throws IOException {
    String line = requireNonNull(program.inputReader().readLine(), "the host has stopped");
    return JsonFiles.MAPPER.readValue(line, Counts.class);
  }
}
