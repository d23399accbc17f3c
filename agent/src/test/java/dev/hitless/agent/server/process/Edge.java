package dev.hitless.agent.server.process;

import static dev.hitless.agent.Examples.LINK;
import static dev.hitless.agent.Examples.address;
import static dev.hitless.agent.Examples.live;
import static dev.hitless.agent.Examples.settled;
import static dev.hitless.agent.Examples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.hitless.agent.Examples;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.network.apply.FileCommit;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.openflow.flow.Bits;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.Ipv6Address;
import dev.hitless.openflow.frame.Probe;
import dev.hitless.openflow.ovs.PrivateOvs;
import dev.hitless.policy.Action;
import dev.hitless.policy.AddressHolders;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Validation;
import dev.hitless.policy.Version;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.TakenAddresses;
import dev.hitless.wire.api.PortStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A real Open vSwitch with its agent, a link, and tenant 7 on one VLAN of ports 1 to 3. */
final class Edge implements AutoCloseable {
  static final int VLAN = 20;
  static final int SYN = Field.TCP_SYN;
  static final int ACK = Field.TCP_ACK;

  private static final int CAPACITY = 1_000;
  private static final int TENANT = 7;
  private static final int GRE = 47;
  private static final int IP_AT = Headers.ETHERNET_BYTES + Headers.TAG_BYTES;
  private static final int FRAGMENT_BYTES = 552;

  final Site site;
  final PrivateOvs ovs;
  private final Path folder;
  private final Map<Integer, Wire> wires = new HashMap<>();
  private final Map<Integer, Integer> taken = new HashMap<>();
  private final Map<Integer, Integer> unsealed = new HashMap<>();
  final List<TakenAddresses> takings = new ArrayList<>();
  private AgentServer agent;
  private Peer peer;
  private int version;
  private int level;
  private TenantState tenant = TenantState.NEW;

  Edge(Path folder) throws Exception {
    this(folder, FormatLevel.SUPPORTED);
  }

  Edge(Path folder, int level) throws Exception {
    this.folder = folder;
    site = new Site(folder);
    ovs = site.own(PrivateOvs.start(folder));
    for (int port : List.of(1, 2, 3, LINK)) {
      plug(port);
    }
    agent = site.startAgent(ovs.openflow());
    peer = site.nextHello();
    surveyAt(level);
  }

  void raise() {
    surveyAt(FormatLevel.SUPPORTED);
  }

  private void surveyAt(int next) {
    level = next;
    carryOutSurvey();
  }

  private void carryOutSurvey() {
    Order.Builder survey = Examples.survey(1, CAPACITY);
    survey.getSurveyBuilder().setLevel(level);
    assertThat(peer.ask(survey).join().hasSurveyed()).isTrue();
  }

  void plug(int port) throws IOException {
    plugAs(port, port);
  }

  /** That port's interface gets another OpenFlow number. */
  void renumber(int port, int number) throws IOException {
    unplug(port);
    plugAs(port, number);
    awaitState(port, PortStatus.State.MOVED);
  }

  private void plugAs(int port, int number) throws IOException {
    wires.put(port, site.own(Wire.plug(ovs, folder, "p" + port, number)));
    taken.put(port, 0);
    unsealed.put(port, number);
  }

  void unplug(int port) throws IOException {
    awaitState(port, PortStatus.State.UP);
    ovs.vsctl("del-port", "p" + port);
    unsealed.remove(port);
    awaitState(port, PortStatus.State.MISSING);
  }

  void awaitState(int port, PortStatus.State state) {
    await()
        .atMost(Site.PATIENCE)
        .until(
            () ->
                peer.edgePorts.stream()
                    .anyMatch(each -> each.getPort() == port && each.getState() == state));
  }

  void stopAgent() {
    agent.stop(Site.ID);
  }

  void replaceFlows(Path dump) throws IOException {
    ovs.ofctl("replace-flows", dump.toAbsolutePath().toString());
  }

  void replaceAgent() throws InterruptedException {
    stopAgent();
    startAgent();
  }

  void startAgent() throws InterruptedException {
    agent = site.startAgent(ovs.openflow());
    peer = site.surveyed(1, CAPACITY);
  }

  void commit(Slice slice) {
    hold(settled(++version, slice));
  }

  void hold(LiveSlice live) {
    Order.Builder write = write(1, TENANT, live);
    write.getWriteBuilder().addAllTaken(takings);
    carryOut(write);
    live.rows().forEach(row -> row.slice().attachments().forEach(at -> awaitSeal(at.port())));
  }

  /** It comes a moment after the port's first attachment, and would disturb a test's packets. */
  private void awaitSeal(int port) {
    if (Feature.SEALED_NUMBERS.isOnAt(level) && unsealed.remove(port) instanceof Integer number) {
      await()
          .atMost(Site.PATIENCE)
          .pollInterval(Duration.ofMillis(10))
          .until(() -> ovs.ofctl("dump-flows", "table=0").contains("members:" + number + ")"));
      carryOutSurvey();
    }
  }

  Report carryOut(Order.Builder write) {
    Report answer = peer.ask(write).join();
    assertThat(answer.hasWritten()).as("%s", answer).isTrue();
    return answer;
  }

  /** Returns once the switch has dealt with them, which it does before it answers again. */
  void send(int port, byte[]... frames) throws IOException {
    int before = count(port, "RX");
    for (byte[] frame : frames) {
      wire(port).send(frame);
    }
    await()
        .atMost(Site.PATIENCE)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> count(port, "RX") == before + frames.length);
  }

  /** What has left by that port since the last call. */
  List<Bits> takeFrom(int port) throws IOException {
    var frames = new ArrayList<Bits>();
    int count = count(port, "TX");
    for (int left = count - taken.put(port, count); left > 0; left--) {
      frames.add(Headers.of(wire(port).receive()));
    }
    return frames;
  }

  /** The IP packets that leave by the second port for that frame at the first. */
  List<Bits> carried(int from, int to, byte[] frame) throws IOException {
    takeFrom(to);
    send(from, frame);
    return takeFrom(to).stream()
        .filter(each -> each.get(Field.ETH_TYPE) != Field.ETH_TYPE_ARP)
        .toList();
  }

  private Wire wire(int port) {
    return Objects.requireNonNull(wires.get(port));
  }

  private int count(int port, String direction) throws IOException {
    Matcher found =
        Pattern.compile("(?s): p%d .*?%s packets:(\\d+)".formatted(port, direction))
            .matcher(ovs.appctl("dpctl/show", "-s"));
    assertThat(found.find()).isTrue();
    return Integer.parseInt(found.group(1));
  }

  static Match when(MatchField field, long value, Condition... more) {
    return Match.of(List.of(Condition.of(field, value))).and(List.of(more));
  }

  static Action.Output delivery(int port) {
    return new Action.Output(port, VLAN, Action.Output.KEEP_DSCP);
  }

  /** Each host uses its own number for a port. */
  static byte[] datagram(int from, int to) {
    return new Probe(1, 0, VLAN, address(from), address(to), Match.UDP, from, to).toFrame();
  }

  static byte[] segmentOf(int from, int srcPort, int to, int dstPort, int flags) {
    return segment(from, to, srcPort << 16 | dstPort, flags, (flags & SYN) == 0 ? 2 : 1, 0);
  }

  static byte[] segment(int from, int to, int flags) {
    return segmentOf(from, from, to, to, flags);
  }

  static byte[] segment(int from, int to, int flags, int sequence, int dataBytes) {
    return segment(from, to, from << 16 | to, flags, sequence, dataBytes);
  }

  private static byte[] segment(
      int from, int to, int ports, int flags, int sequence, int dataBytes) {
    var tcp = ByteBuffer.allocate(20 + dataBytes);
    tcp.putInt(ports).putInt(sequence).putInt(flags == SYN ? 0 : 2);
    tcp.putChar((char) (0x5000 | flags)).putChar((char) 1_000);
    long pseudoHeader = (long) address(from) + address(to) + Match.TCP + tcp.capacity();
    return packet(from, to, Match.TCP, 0, tcp.putChar(16, checksum(tcp.clear(), pseudoHeader)));
  }

  /** From that host, to the sender of the frame. */
  static byte[] errorAbout(byte[] frame, int from, int to) {
    var icmp = ByteBuffer.allocate(36).putLong(0x0304L << 48).put(frame, IP_AT, 28);
    return packet(from, to, Match.ICMP, 0, icmp.putChar(2, checksum(icmp.clear(), 0)));
  }

  /** The same error, padded, in two fragments. */
  static byte[][] fragmentsOfErrorAbout(byte[] frame, int from, int to) {
    var icmp = ByteBuffer.allocate(2 * FRAGMENT_BYTES).putLong(0x0304L << 48).put(frame, IP_AT, 28);
    icmp.putChar(2, checksum(icmp.clear(), 0));
    return split(from, to, Match.ICMP, 0, icmp.clear(), FRAGMENT_BYTES, FRAGMENT_BYTES);
  }

  static byte[] ipv6Datagram(int from, int to) {
    var udp = ByteBuffer.allocate(8).putChar((char) from).putChar((char) to).putChar((char) 8);
    return ipv6Packet(from, to, Match.UDP, udp, 6);
  }

  static byte[] ipv6Echo(int from, int to, boolean isReply) {
    long echo = (isReply ? 0x81L : 0x80L) << 56 | 0x0007_0001;
    return ipv6Packet(from, to, Match.ICMPV6, ByteBuffer.allocate(8).putLong(echo), 2);
  }

  static byte[] ipv6ErrorAbout(byte[] frame, int from, int to) {
    var icmp = ByteBuffer.allocate(8 + frame.length - IP_AT).putLong(0x0104L << 48);
    return ipv6Packet(from, to, Match.ICMPV6, icmp.put(frame, IP_AT, frame.length - IP_AT), 2);
  }

  /** The first fragment of a datagram like {@link #ipv6Datagram}. */
  static byte[] ipv6FirstFragment(int from, int to) {
    byte[] whole = ipv6Datagram(from, to);
    return ByteBuffer.allocate(whole.length + 8)
        .put(whole, 0, IP_AT + 40)
        .putLong((long) Match.UDP << 56 | 1L << 32 | 7)
        .put(whole, IP_AT + 40, 8)
        .putChar(IP_AT + 4, (char) 16)
        .put(IP_AT + 6, (byte) Match.IPV6_FRAGMENT)
        .array();
  }

  private static byte[] ipv6Packet(int from, int to, int ipProto, ByteBuffer data, int checksumAt) {
    var probe = new Probe(1, 0, VLAN, 0, 0, ipProto, 0, 0);
    var frame = ByteBuffer.allocate(IP_AT + 40 + data.capacity());
    frame.put(probe.inIpv6(ipv6Address(from), ipv6Address(to)).toFrame(), 0, IP_AT + 40);
    frame.putChar(IP_AT + 4, (char) data.capacity());
    long addresses = frame.slice(IP_AT + 8, 32).asCharBuffer().chars().sum();
    data.putChar(checksumAt, checksum(data.clear(), addresses + ipProto + data.capacity()));
    return frame.put(data.array()).array();
  }

  private static Ipv6Address ipv6Address(int host) {
    return new Ipv6Address(0x2001_0db8L << 32, host);
  }

  static byte[] echo(int from, int to) {
    var icmp = ByteBuffer.allocate(8).putLong(0x0800_0000_0007_0001L);
    return packet(from, to, Match.ICMP, 0, icmp.putChar(2, checksum(icmp.clear(), 0)));
  }

  static byte[] tunnelled(int from, int to) {
    return packet(from, to, GRE, 0, ByteBuffer.allocate(8));
  }

  /** The rules that a network file has for this switch. */
  void apply(String file) {
    var builder = new Fabric.Builder();
    builder.add(Site.ID, CAPACITY, false);
    Fabric fabric = builder.build();
    Network network = NetworkReader.read("net.yaml", file);
    Change change =
        FileCommit.of(file, network, fabric, PathLimits.strict(Set.of()), tenant).policy();
    Policy policy =
        Policy.NONE.after(Validation.check(fabric, Policy.NONE, change), new Version(1));
    var holders = new AddressHolders(tenant.policy());
    holders.follow(tenant.policy().differenceTo(policy).edits());
    tenant = new TenantState(policy, file, policy, false);
    takings.add(
        TakenAddresses.newBuilder()
            .setVersion(++version)
            .addAllPrefixes(holders.taken().stream().map(Prefix::toString).toList())
            .setHandedOver(holders.anyWasGivenUp())
            .build());
    hold(settled(version, policy.sliceOn(Site.ID).asFlows()));
  }

  /** One of a datagram's two. */
  static byte[] fragment(int from, int to, boolean isFirst) {
    return fragments(from, to, 0, FRAGMENT_BYTES, FRAGMENT_BYTES)[isFirst ? 0 : 1];
  }

  /** A datagram in fragments of those sizes. */
  static byte[][] fragments(int from, int to, int id, int... sizes) {
    var udp = ByteBuffer.allocate(IntStream.of(sizes).sum());
    udp.putChar(0, (char) from).putChar(2, (char) to).putChar(4, (char) udp.capacity());
    return split(from, to, Match.UDP, id, udp, sizes);
  }

  private static byte[][] split(
      int from, int to, int ipProto, int id, ByteBuffer whole, int... sizes) {
    var frames = new byte[sizes.length][];
    for (int each = 0; each < sizes.length; each++) {
      int offset = whole.position() / 8;
      var data = new byte[sizes[each]];
      int more = whole.get(data).hasRemaining() ? 0x2000 : 0;
      frames[each] = packet(from, to, ipProto, id << 16 | more | offset, ByteBuffer.wrap(data));
    }
    return frames;
  }

  private static byte[] packet(int from, int to, int ipProto, int flagsAndOffset, ByteBuffer data) {
    int length = 20 + data.capacity();
    var frame = ByteBuffer.allocate(IP_AT + length).put(datagram(from, to), 0, IP_AT + 20);
    ByteBuffer ip = frame.slice(IP_AT, 20).putChar(2, (char) length).putInt(4, flagsAndOffset);
    ip.put(9, (byte) ipProto).putChar(10, (char) 0).putChar(10, checksum(ip, 0));
    return frame.put(data.array()).array();
  }

  private static char checksum(ByteBuffer bytes, long more) {
    return (char) Math.floorMod(-more - bytes.asCharBuffer().chars().sum(), 0xffff);
  }

  /** The frame as another edge sends it under version 1. */
  static byte[] overTheLink(byte[] frame, boolean isOpeners) {
    return ByteBuffer.allocate(frame.length - Headers.TAG_BYTES)
        .putChar((char) 0x0200)
        .putInt(TENANT)
        .putChar((char) 0x0201)
        .putInt(isOpeners ? 0x8000_0001 : 1)
        .put(frame, IP_AT - 2, frame.length - IP_AT + 2)
        .array();
  }

  @Override
  public void close() throws Exception {
    site.close();
  }
}
