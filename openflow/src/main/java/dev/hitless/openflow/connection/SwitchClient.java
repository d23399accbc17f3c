package dev.hitless.openflow.connection;

import static dev.hitless.openflow.wire.Messages.FACTORY;

import dev.hitless.openflow.flow.ConnectionStandIn;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.FlowSink;
import dev.hitless.openflow.flow.FlowTotals;
import dev.hitless.openflow.flow.FlowUpdate;
import dev.hitless.openflow.flow.ForeignFlow;
import dev.hitless.openflow.flow.FragmentMode;
import dev.hitless.openflow.flow.PortState;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.frame.ConnectionKey;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.wire.ConnectionFlushCodec;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.openflow.wire.FlowModCodec;
import dev.hitless.openflow.wire.FlowMonitorCodec;
import dev.hitless.openflow.wire.FlowStatsCodec;
import dev.hitless.openflow.wire.Messages;
import dev.hitless.openflow.wire.MeterCodec;
import dev.hitless.openflow.wire.Multipart;
import dev.hitless.openflow.wire.PacketCodec;
import dev.hitless.openflow.wire.PortCodec;
import dev.hitless.openflow.wire.SwitchConfigCodec;
import dev.hitless.openflow.wire.TableFeaturesCodec;
import dev.hitless.openflow.wire.ZoneFlushCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFAggregateStatsReply;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFDescStatsReply;
import org.projectfloodlight.openflow.protocol.OFFeaturesReply;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFRoleReply;
import org.projectfloodlight.openflow.protocol.OFTableStatsEntry;
import org.projectfloodlight.openflow.protocol.OFTableStatsReply;
import org.projectfloodlight.openflow.types.U64;

/**
 * Drives one switch. Any thread may call it, and futures complete on the connection's own thread.
 *
 * <p>A future fails with {@link dev.hitless.openflow.flow.OpenFlowException} if the switch refused
 * and changed nothing, or with {@link java.io.IOException} if the connection was lost and the
 * outcome is unknown. Requests have no deadline, because a paused switch may still carry them out.
 */
public final class SwitchClient implements AutoCloseable {
  private static final int HELLO_TIMEOUT_SECONDS = 30;

  private final Channel channel;
  private volatile boolean offersIpv6;
  private volatile boolean offersMarks;
  private volatile boolean offersConnections;
  private volatile boolean offersEnds;
  private volatile @Nullable UnaryOperator<FlowMod> standIn;
  private final Exchanges exchanges;

  private SwitchClient(Channel channel, Exchanges exchanges) {
    this.channel = channel;
    this.exchanges = exchanges;
  }

  public static CompletableFuture<SwitchClient> connect(EventLoopGroup loops, Endpoint endpoint) {
    var exchanges = new Exchanges(endpoint);
    return endpoint
        .connect(
            loops,
            channel -> {
              KeepAlive.set(channel);
              channel.pipeline().addLast(exchanges);
            })
        .thenCompose(
            channel -> {
              var giveUp =
                  channel
                      .eventLoop()
                      .schedule(() -> channel.close(), HELLO_TIMEOUT_SECONDS, TimeUnit.SECONDS);
              return exchanges
                  .greeted
                  .whenComplete((_, _) -> giveUp.cancel(false))
                  .thenApply(_ -> new SwitchClient(channel, exchanges));
            });
  }

  public CompletableFuture<RoleState> requestRole(Role role, long generation) {
    return ask(
        control(
            FACTORY
                .buildRoleRequest()
                .setRole(OFControllerRole.values()[role.ordinal()])
                .setGenerationId(U64.of(generation))),
        message -> {
          OFRoleReply reply = Messages.parse(message, OFRoleReply.class);
          return new RoleState(
              Role.values()[reply.getRole().ordinal()], reply.getGenerationId().getValue());
        });
  }

  /** Completes when another connection takes the master's role from this one. */
  public CompletableFuture<RoleState> demoted() {
    return exchanges.demoted.copy();
  }

  /** Whether the switch has sent anything since the last call. */
  public boolean takeHeard() {
    return exchanges.heard.getAndSet(false);
  }

  public CompletableFuture<Void> closed() {
    return exchanges.closed.copy();
  }

  /**
   * Applies all of the changes or none. Bundles commit in the order of the calls, each whether or
   * not the one before it failed. Any other request may overtake a bundle that has not completed.
   */
  public CompletableFuture<Void> commit(List<FlowMod> mods) {
    return start(new BundleExchange(inItsTerms(mods)));
  }

  /** Applies one change outside any bundle. */
  public CompletableFuture<Void> send(FlowMod mod) {
    return sendEach(List.of(mod));
  }

  /** Applies them in turn, outside any bundle. A refusal of one says nothing of the others. */
  public CompletableFuture<Void> sendEach(List<FlowMod> mods) {
    return confirm(
        (out, xid) -> inItsTerms(mods).forEach(mod -> FlowModCodec.write(out, xid, mod)));
  }

  /** Like its other fields, these are known once its tables' limits have been asked for. */
  private List<FlowMod> inItsTerms(List<FlowMod> mods) {
    UnaryOperator<FlowMod> change = standIn;
    return change == null ? mods : mods.stream().map(change).toList();
  }

  public CompletableFuture<Void> deleteForeign(ForeignFlow flow) {
    return confirm((out, xid) -> FlowModCodec.writeDelete(out, xid, flow));
  }

  /** Sends each frame out of its port, past the tables. Nothing says whether that has worked. */
  public void sendFrames(List<PortFrame> frames) {
    start(
        new Exchanges.Exchange<Void>() {
          @Override
          void start(ByteBuf out, int xid) {
            for (PortFrame frame : frames) {
              PacketCodec.writeOut(out, xid, List.of(frame.port()), frame.bytes());
            }
            result.complete(null);
          }

          @Override
          void onReply(ByteBuf reply, ByteBuf out) {}
        });
  }

  /** For each port, applies its action to an empty frame, as if that had come by the port. */
  public CompletableFuture<Void> actAsIfReceived(
      List<Integer> ports, IntFunction<FlowAction> actionAt) {
    byte[] frame = new byte[Headers.ETHERNET_BYTES];
    return confirm(
        (out, xid) ->
            ports.forEach(
                port ->
                    PacketCodec.writeOut(out, xid, port, List.of(actionAt.apply(port)), frame)));
  }

  /** Fails if the switch knows no packet-out. It sends nothing anywhere. */
  public CompletableFuture<Void> tryPacketOut() {
    return confirm(
        (out, xid) -> PacketCodec.writeOut(out, xid, List.of(), new byte[Headers.ETHERNET_BYTES]));
  }

  /** A master that has set the fragment mode gets the packet-ins, on the connection's thread. */
  public void onFrame(Consumer<PortFrame> listener) {
    exchanges.frames = listener;
  }

  /** As {@link #onFrame}, for each port that is added, changed or deleted. */
  public void onPortStatus(Consumer<PortState> listener) {
    exchanges.ports = listener;
  }

  /** Fails with {@link dev.hitless.openflow.flow.OpenFlowError#METER_EXISTS} if it does. */
  public CompletableFuture<Void> addMeter(int id, int packetsPerSecond, int burst) {
    return confirm((out, xid) -> MeterCodec.writeAdd(out, xid, id, packetsPerSecond, burst));
  }

  /** Makes the connection tracker forget that zone. Open vSwitch lets even a slave do so. */
  public CompletableFuture<Void> flushZone(int zone) {
    return flush(new ZoneFlushCodec.Flush(zone, List.of()));
  }

  /** Only for Open vSwitch. See {@link ConnectionFlushCodec}. */
  public CompletableFuture<Void> flushMatching(int zone, ConnectionKey pattern) {
    return confirm((out, xid) -> ConnectionFlushCodec.write(out, xid, zone, pattern));
  }

  /** Only the built-in switch takes one that has ranges. */
  public CompletableFuture<Void> flush(ZoneFlushCodec.Flush flush) {
    return confirm((out, xid) -> ZoneFlushCodec.write(out, xid, flush));
  }

  /** Also deletes the entries that use it. */
  public CompletableFuture<Void> deleteMeter(int id) {
    return confirm((out, xid) -> MeterCodec.writeDelete(out, xid, id));
  }

  /** The meters that no entry uses. The built-in switch doesn't offer this. */
  public CompletableFuture<List<Integer>> unusedMeters() {
    var ids = new ArrayList<Integer>();
    return stream(MeterCodec::writeRequest, part -> ids.addAll(MeterCodec.readUnused(part)))
        .thenApply(_ -> ids);
  }

  public CompletableFuture<Void> barrier() {
    return confirm((_, _) -> {});
  }

  /**
   * From its completion on, tells the listener what other connections change in the first so many
   * tables. It is told on the connection's thread, before any later request of this one completes.
   */
  public CompletableFuture<Void> monitor(int tableCount, Consumer<List<FlowUpdate>> listener) {
    exchanges.monitor = listener;
    return stream(
        (out, xid) -> {
          exchanges.monitorXid = xid;
          FlowMonitorCodec.writeRequest(out, xid, tableCount);
        },
        _ -> {});
  }

  /** Hands the entries to the sink as they arrive, on the connection's thread. */
  public CompletableFuture<Void> dump(FlowFilter filter, FlowSink sink) {
    return entries(filter, part -> FlowStatsCodec.readEntries(part, sink));
  }

  /** Adds the entries to the dump as they arrive, on the connection's thread. */
  public CompletableFuture<Void> dump(FlowFilter filter, FlowDump into) {
    return entries(filter, into::add);
  }

  private CompletableFuture<Void> entries(FlowFilter filter, Consumer<ByteBuf> parts) {
    return stream(
        (out, xid) -> FlowStatsCodec.writeRequest(out, xid, Multipart.FLOWS, filter),
        part -> parts.accept(Multipart.body(part)));
  }

  public CompletableFuture<FlowTotals> aggregate(FlowFilter filter) {
    return ask(
        (out, xid) -> FlowStatsCodec.writeRequest(out, xid, Multipart.AGGREGATE, filter),
        message -> {
          var reply = Messages.parse(message, OFAggregateStatsReply.class);
          return new FlowTotals(reply.getFlowCount(), reply.getPacketCount().getValue());
        });
  }

  /** The number of entries in each table. */
  public CompletableFuture<Map<Integer, Integer>> tableSizes() {
    return tableStats(table -> (int) table.getActiveCount());
  }

  /** How many packets have matched no entry, in each table. */
  public CompletableFuture<Map<Integer, Long>> tableMisses() {
    return tableStats(
        table -> table.getLookupCount().getValue() - table.getMatchedCount().getValue());
  }

  private <T> CompletableFuture<Map<Integer, T>> tableStats(Function<OFTableStatsEntry, T> read) {
    Map<Integer, T> byTable = new TreeMap<>();
    return stream(
            control(FACTORY.buildTableStatsRequest()),
            part -> {
              for (var table : Messages.parse(part, OFTableStatsReply.class).getEntries()) {
                byTable.put((int) table.getTableId().getValue(), read.apply(table));
              }
            })
        .thenApply(_ -> byTable);
  }

  /** The most entries that each table can hold. */
  public CompletableFuture<Map<Integer, Integer>> tableLimits() {
    return tableFeatures(Map.of());
  }

  /** It is known once {@link #tableLimits} has completed. */
  public boolean offersIpv6() {
    return offersIpv6;
  }

  /** Whether it can mark tracked connections. It is known likewise. */
  public boolean offersMarks() {
    return offersMarks;
  }

  /** Open vSwitch refuses this: its limits are set in its database. */
  public CompletableFuture<Void> setTableLimit(int table, int limit) {
    return tableFeatures(Map.of(table, limit)).thenAccept(_ -> {});
  }

  public CompletableFuture<FragmentMode> fragmentMode() {
    return ask(control(FACTORY.buildGetConfigRequest()), SwitchConfigCodec::read);
  }

  /** Yields the mode that then holds, because a switch ignores one that it doesn't have. */
  public CompletableFuture<FragmentMode> setFragmentMode(FragmentMode mode) {
    return confirm((out, xid) -> SwitchConfigCodec.write(out, Messages.SET_CONFIG, xid, mode))
        .thenCompose(_ -> fragmentMode());
  }

  /** The built-in switch doesn't offer this. */
  public CompletableFuture<List<PortState>> ports() {
    var ports = new ArrayList<PortState>();
    return stream(PortCodec::writeRequest, part -> ports.addAll(PortCodec.readPorts(part)))
        .thenApply(_ -> ports);
  }

  /** Sets the bits of the mask in the port's configuration. */
  public CompletableFuture<Void> configure(PortState port, int config, int mask) {
    return confirm((out, xid) -> PortCodec.writeChange(out, xid, port, config, mask));
  }

  public CompletableFuture<Long> datapathId() {
    return ask(
        control(FACTORY.buildFeaturesRequest()),
        message -> Messages.parse(message, OFFeaturesReply.class).getDatapathId().getLong());
  }

  /** The switch's manufacturer. */
  public CompletableFuture<String> describe() {
    return ask(
        control(FACTORY.buildDescStatsRequest()),
        message -> Messages.parse(message, OFDescStatsReply.class).getMfrDesc());
  }

  @Override
  public void close() {
    channel.close();
  }

  private CompletableFuture<Map<Integer, Integer>> tableFeatures(Map<Integer, Integer> toSet) {
    Map<Integer, Integer> limits = new TreeMap<>();
    return stream(
            (out, xid) -> TableFeaturesCodec.writeRequest(out, xid, toSet),
            part -> {
              offersIpv6 =
                  offersIpv6 || TableFeaturesCodec.offers(part.duplicate(), Field.IPV6_SRC);
              offersMarks =
                  offersMarks || TableFeaturesCodec.offers(part.duplicate(), Field.CT_MARK);
              offersConnections =
                  offersConnections || TableFeaturesCodec.offers(part.duplicate(), Field.CT_PROTO);
              offersEnds = offersEnds || TableFeaturesCodec.offers(part.duplicate(), Field.CT_END);
              limits.putAll(TableFeaturesCodec.readLimits(part));
            })
        .thenRun(
            () -> {
              if (!offersEnds) {
                standIn =
                    offersConnections
                        ? ConnectionStandIn::writtenWithoutEnd
                        : ConnectionStandIn::written;
              }
            })
        .thenApply(_ -> limits);
  }

  private static ObjIntConsumer<ByteBuf> control(OFMessage.Builder message) {
    return (out, xid) -> message.setXid(xid).build().writeTo(out);
  }

  /** Sends what has no reply of its own, and a barrier to learn that it has been carried out. */
  private CompletableFuture<Void> confirm(ObjIntConsumer<ByteBuf> request) {
    return stream(
        (out, xid) -> {
          request.accept(out, xid);
          control(FACTORY.buildBarrierRequest()).accept(out, xid);
        },
        _ -> {});
  }

  private CompletableFuture<Void> stream(ObjIntConsumer<ByteBuf> request, Consumer<ByteBuf> parts) {
    return ask(
        request,
        part -> {
          parts.accept(part);
          return null;
        });
  }

  /** Reads each part of the reply, and yields what the last one gave. */
  private <T> CompletableFuture<T> ask(ObjIntConsumer<ByteBuf> request, Function<ByteBuf, T> read) {
    return start(
        new Exchanges.Exchange<T>() {
          @Override
          void start(ByteBuf out, int xid) {
            request.accept(out, xid);
          }

          @Override
          void onReply(ByteBuf reply, ByteBuf out) {
            T value = read.apply(reply);
            if (Messages.type(reply) != Messages.MULTIPART_REPLY || !Multipart.hasMore(reply)) {
              result.complete(value);
            }
          }
        });
  }

  private <T> CompletableFuture<T> start(Exchanges.Exchange<T> exchange) {
    try {
      channel.eventLoop().execute(() -> exchanges.start(channel, exchange));
    } catch (RejectedExecutionException loopHasStopped) {
      exchange.result.completeExceptionally(exchanges.lost());
    }
    return exchange.result;
  }
}
