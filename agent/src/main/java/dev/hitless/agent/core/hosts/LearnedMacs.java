package dev.hitless.agent.core.hosts;

import dev.hitless.agent.core.pipeline.MacLearningFlows;
import dev.hitless.agent.core.pipeline.MacLearningFlows.Neighbour;
import dev.hitless.agent.core.pipeline.PipelineLayout;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.Arp;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.policy.Addressing;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Prefix;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The Ethernet addresses of the hosts behind attachments that name none. ARP gives that of one IP
 * address. All others are taken to lie behind a router, which is whoever last opened a connection
 * from one of them. They are kept in the switch's fixtures, so the next agent knows them too.
 */
public final class LearnedMacs {
  private static final int MAX_PER_ATTACHMENT = 1_024;

  /** Beyond this an attachment keeps only one, which still serves a lone host or a router. */
  private static final int MAX_PER_SWITCH = 16_384;

  /** Commits wait for each, so a host that keeps changing its address must not cause many. */
  private static final int MAX_WRITES_PER_CHECK = 2;

  private final InstalledTables tables;
  private final Map<Neighbour, Long> macs = new LinkedHashMap<>();
  private final Set<Neighbour> asked = new HashSet<>();
  private List<Flow> written = List.of();
  private boolean stale;
  private int writes;

  public LearnedMacs(InstalledTables tables) {
    this.tables = tables;
  }

  /**
   * Learns from a frame that an edge port took in or sent out. Returns a question for that port.
   */
  public Optional<byte[]> hear(PortFrame frame) {
    Bits headers = Headers.of(frame.bytes());
    int tag = (int) headers.get(Field.VLAN_VID) & ~Field.VLAN_PRESENT;
    var others = new Neighbour(frame.port(), tag == 0 ? Attachment.UNTAGGED : tag, Prefix.ANY);
    long mac = headers.get(Field.ETH_SRC);
    boolean isArp = headers.get(Field.ETH_TYPE) == Field.ETH_TYPE_ARP;
    boolean isDelivered = !isArp && mac == PipelineLayout.GATEWAY_ADDRESS;
    int address =
        (int) headers.get(isArp ? Field.ARP_SPA : isDelivered ? Field.IPV4_DST : Field.IPV4_SRC);
    Optional<Addressing> addressing =
        learningAt(others)
            .filter(known -> known.admits(new Prefix(address, Integer.SIZE)))
            .findFirst();
    boolean isTcp = headers.get(Field.IP_PROTO) == Field.IP_PROTO_TCP;
    if (address == 0
        || !isAHosts(mac)
        || !(isArp || headers.get(Field.TCP_OPENING) == 1 || (isDelivered && isTcp))
        || addressing.isEmpty()) {
      return Optional.empty();
    }
    var host = new Neighbour(others.port(), others.vlan(), new Prefix(address, Integer.SIZE));
    if (isArp) {
      // A router that was replaced keeps its IP address.
      if (!macs.containsKey(others) || macs.get(others).equals(macs.get(host))) {
        learn(others, mac);
      }
      learn(host, mac);
      return Optional.empty();
    }
    if (!isDelivered && !macs.containsKey(host)) {
      learn(others, mac);
    }
    boolean mayAnswer =
        !macs.containsKey(others)
            || addressing.get().local(IpVersion.V4).stream().anyMatch(host.address()::overlaps);
    // From 0.0.0.0, for which a host needs no route, and remembers nothing.
    return mayAnswer && asked.add(host)
        ? Optional.of(Arp.request(tag, PipelineLayout.GATEWAY_ADDRESS, 0, address))
        : Optional.empty();
  }

  private Stream<Addressing> learningAt(Neighbour at) {
    return tables
        .liveAt(new Attachment(at.port(), at.vlan(), Attachment.NO_MAC))
        .map(Attachment::addressing)
        .filter(Addressing::learnsMac);
  }

  private static Neighbour othersBeside(Neighbour one) {
    return new Neighbour(one.port(), one.vlan(), Prefix.ANY);
  }

  private static boolean isAHosts(long mac) {
    return mac != 0 && (mac >>> 40 & 1) == 0;
  }

  private void learn(Neighbour neighbour, long mac) {
    Long before = macs.put(neighbour, mac);
    stale |= before == null || before != mac;
    if (before == null) {
      List<Neighbour> here =
          macs.keySet().stream()
              .filter(
                  each ->
                      othersBeside(each).equals(othersBeside(neighbour))
                          && each.address().isSingle())
              .toList();
      if (here.size() > (macs.size() > MAX_PER_SWITCH ? 0 : MAX_PER_ATTACHMENT)) {
        macs.remove(here.getFirst());
      }
    }
  }

  /** Every second or so. */
  public void onCheck() {
    asked.clear();
    writes = 0;
    var ended = new HashMap<Neighbour, Boolean>();
    stale |=
        macs.keySet()
            .removeIf(
                each ->
                    ended.computeIfAbsent(
                        othersBeside(each), at -> learningAt(at).findAny().isEmpty()));
  }

  /** Whether the fixtures must now be written again. */
  public boolean takeStale() {
    if (!stale || writes >= MAX_WRITES_PER_CHECK) {
      return false;
    }
    writes++;
    takeAsWritten();
    return true;
  }

  /** These are the fixtures that an agent has found, or remembers. */
  public void recall(List<Flow> fixtures) {
    fixtures.stream()
        .filter(MacLearningFlows::isFixture)
        .flatMap(flow -> MacLearningFlows.read(flow).stream())
        .filter(each -> isAHosts(each.getValue()))
        .forEach(each -> macs.putIfAbsent(each.getKey(), each.getValue()));
    takeAsWritten();
  }

  private void takeAsWritten() {
    stale = false;
    written =
        macs.entrySet().stream()
            .map(each -> MacLearningFlows.fixture(each.getKey(), each.getValue()))
            .toList();
  }

  /** Those fixtures, with these in place of any others. */
  public List<Flow> addTo(List<Flow> fixtures) {
    return Stream.concat(
            fixtures.stream().filter(flow -> !MacLearningFlows.isFixture(flow)), written.stream())
        .toList();
  }
}
