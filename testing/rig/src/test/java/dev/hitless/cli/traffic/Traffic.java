package dev.hitless.cli.traffic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.cli.traffic.Host.Counts;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.deploy.Lab;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Every tenant's hosts. Red and blue each run a flood ping and one TCP transfer; green forges. */
final class Traffic implements AutoCloseable {
  static final List<Tenant> HONEST = List.of(Tenant.RED, Tenant.BLUE);
  static final Duration PATIENCE = Duration.ofMinutes(2);

  /**
   * What the hosts saw.
   *
   * @param lost of the packets that honest hosts sent, those that their peers didn't get
   * @param forgedOnOwnVlan those forgeries that the forger's own tenant must get, as plain packets
   */
  record Tally(
      long packets,
      long lost,
      long pings,
      long tcpBytes,
      long intactTransfers,
      long strangers,
      long forged,
      long forgedOnOwnVlan,
      long keptInOwnTenant,
      List<String> failures) {}

  private final Rack rack;
  private final Map<Tenant, Host> near = new EnumMap<>(Tenant.class);
  private final Map<Tenant, Host> far = new EnumMap<>(Tenant.class);

  Traffic(Lab lab, String mac, Path scratch) throws IOException {
    rack = new Rack(lab);
    for (Tenant tenant : Tenant.values()) {
      near.put(tenant, new Host(tenant, Tenant.NEAR, Tenant.FAR, mac, scratch));
      far.put(tenant, new Host(tenant, Tenant.FAR, Tenant.NEAR, mac, scratch));
      rack.attach(far(tenant), "leaf-2", Tenant.FAR_PORT, tenant.vlan);
      if (HONEST.contains(tenant)) {
        rack.attach(near(tenant), "leaf-1", tenant.nearPort, tenant.vlan);
      } else {
        rack.attachBare(near(tenant), "leaf-1", tenant.nearPort);
      }
    }
  }

  void setUpByHand() throws IOException {
    for (Host host : hosts().toList()) {
      host.setUpByHand();
    }
  }

  /** The event is what the DHCP client calls it: "bound" at first, and then "renew". */
  void requireLeases(String event) {
    String terms = event + " %s/24 router 10.0.0.254 dns 10.0.0.53 10.0.0.54 mtu 1400";
    for (Tenant tenant : HONEST) {
      assertThat(near(tenant).lease()).isEqualTo(terms.formatted(Tenant.NEAR));
      assertThat(far(tenant).lease()).isEqualTo(terms.formatted(Tenant.FAR));
    }
  }

  /** The forger is told the numbers that stand for the tenants on the fabric's links. */
  void start(List<Integer> tenantNumbers) {
    hosts().forEach(host -> host.tell("watch"));
    for (Tenant tenant : HONEST) {
      far(tenant).tell("listen");
      near(tenant).tell("send");
    }
    String numbers = tenantNumbers.toString().replace(" ", "");
    near(Tenant.GREEN)
        .tell(
            "forge %s %d [%d,%d]"
                .formatted(numbers, Tenant.GREEN.vlan, Tenant.RED.vlan, Tenant.BLUE.vlan));
  }

  /** Returns once both of the tenant's hosts get their packets over this spine. */
  void awaitPath(Tenant tenant, int spine) {
    Waiting.require(
        PATIENCE,
        () -> far(tenant).counts().spine() == spine && near(tenant).counts().spine() == spine,
        () -> tenant + " gets nothing over spine-" + spine + ": " + tally());
  }

  /** Stops the senders, and gives the packets that are missing this long to turn up. */
  Tally finish(Duration forStragglers) {
    hosts().forEach(host -> host.tell("stop"));
    Waiting.require(
        PATIENCE,
        () -> hosts().noneMatch(host -> host.counts().sending()),
        () -> "hosts are still sending: " + tally());
    List<Tally> tallies = new ArrayList<>(List.of(tally()));
    Waiting.within(
        forStragglers,
        () -> {
          Tally before = tallies.getLast();
          tallies.add(tally());
          return before.equals(tallies.getLast())
              && before.lost() == 0
              && before.intactTransfers() == HONEST.size()
              && before.keptInOwnTenant() == before.forgedOnOwnVlan();
        });
    return tallies.getLast();
  }

  @Override
  public void close() {
    hosts().forEach(Host::close);
    rack.close();
  }

  private Tally tally() {
    List<Counts> senders = HONEST.stream().map(tenant -> near(tenant).counts()).toList();
    List<Counts> receivers = HONEST.stream().map(tenant -> far(tenant).counts()).toList();
    List<Counts> all = hosts().map(Host::counts).toList();
    long lost = 0;
    int intact = 0;
    for (int pair = 0; pair < HONEST.size(); pair++) {
      Counts one = senders.get(pair);
      Counts other = receivers.get(pair);
      lost += Math.abs(one.sent() - other.received()) + Math.abs(other.sent() - one.received());
      intact += one.tcpDigest() != null && one.tcpDigest().equals(other.tcpDigest()) ? 1 : 0;
    }
    Counts forger = near(Tenant.GREEN).counts();
    return new Tally(
        sum(senders, Counts::sent) + sum(receivers, Counts::sent),
        lost,
        sum(senders, Counts::pings),
        sum(receivers, Counts::tcpBytes),
        intact,
        sum(all, Counts::strangers),
        forger.sent(),
        forger.forgedOnOwnVlan(),
        far(Tenant.GREEN).counts().received(),
        all.stream().map(Counts::failure).filter(Objects::nonNull).toList());
  }

  private static long sum(List<Counts> hosts, ToLongFunction<Counts> count) {
    return hosts.stream().mapToLong(count).sum();
  }

  private Stream<Host> hosts() {
    return Stream.concat(near.values().stream(), far.values().stream());
  }

  private Host near(Tenant tenant) {
    return requireNonNull(near.get(tenant));
  }

  private Host far(Tenant tenant) {
    return requireNonNull(far.get(tenant));
  }
}
