package dev.hitless.softswitch.control;

import static dev.hitless.openflow.wire.Messages.FACTORY;

import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.wire.FlowStatsCodec;
import dev.hitless.openflow.wire.Messages;
import dev.hitless.openflow.wire.Multipart;
import dev.hitless.openflow.wire.PortCodec;
import dev.hitless.openflow.wire.TableFeaturesCodec;
import dev.hitless.softswitch.table.FlowTables;
import io.netty.buffer.ByteBuf;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.projectfloodlight.openflow.protocol.OFCapabilities;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.types.DatapathId;
import org.projectfloodlight.openflow.types.OFAuxId;
import org.projectfloodlight.openflow.types.TableId;
import org.projectfloodlight.openflow.types.U64;

/** Answers one multipart request. */
record Statistics(Datapath datapath, Session asker, ByteBuf request, ByteBuf out) {
  private static final String MANUFACTURER = "hitless";
  private static final U64 NOT_COUNTED = U64.NO_MASK;

  static OFMessage.Builder features(long datapathId) {
    return FACTORY
        .buildFeaturesReply()
        .setDatapathId(DatapathId.of(datapathId))
        .setNTables((short) FlowTables.COUNT)
        .setAuxiliaryId(OFAuxId.MAIN)
        .setCapabilities(Set.of(OFCapabilities.FLOW_STATS, OFCapabilities.TABLE_STATS));
  }

  void write() {
    switch (Messages.read(request, Multipart::kind)) {
      case Multipart.FLOWS -> writeFlows();
      case Multipart.AGGREGATE -> writeAggregate();
      case Multipart.TABLES -> writeTables();
      case Multipart.TABLE_FEATURES -> writeTableFeatures();
      case Multipart.DESCRIPTION ->
          writeWhole(
              FACTORY.buildDescStatsReply().setMfrDesc(MANUFACTURER).setDpDesc(datapath.id()));
      case Multipart.FLOW_MONITOR -> {
        asker.watch(request);
        new Multipart(out, request).finish();
      }
      case Multipart.PORT_DESCRIPTIONS -> writePorts();
      default -> throw OpenFlowError.BAD_MULTIPART.exception();
    }
  }

  /** Every port number exists, so it lists only those whose carrier has changed. */
  private void writePorts() {
    var reply = new Multipart(out, request);
    datapath
        .carriers()
        .forEach(
            (port, now) ->
                PortCodec.writePort(
                    reply.item(), port, now.changes(), now.isThere(), now.isThere()));
    reply.finish();
  }

  private void writeFlows() {
    var reply = new Multipart(out, request);
    datapath
        .tables()
        .forEach(
            filter(), (flow, packets) -> FlowStatsCodec.writeEntry(reply.item(), flow, packets));
    reply.finish();
  }

  private void writeAggregate() {
    var totals = new LongSummaryStatistics();
    datapath.tables().forEach(filter(), (_, packets) -> totals.accept(packets));
    writeWhole(
        FACTORY
            .buildAggregateStatsReply()
            .setFlowCount(totals.getCount())
            .setPacketCount(U64.of(totals.getSum()))
            .setByteCount(NOT_COUNTED));
  }

  private void writeTables() {
    var reply = new Multipart(out, request);
    for (int table = 0; table < FlowTables.COUNT; table++) {
      FACTORY
          .buildTableStatsEntry()
          .setTableId(TableId.of(table))
          .setActiveCount(datapath.tables().size(table))
          .setLookupCount(U64.of(datapath.tables().lookups(table)))
          .setMatchedCount(U64.of(datapath.tables().matches(table)))
          .build()
          .writeTo(reply.item());
    }
    reply.finish();
  }

  /** Unlike in OpenFlow, the tables that a request leaves out stay as they are. */
  private void writeTableFeatures() {
    FlowTables tables = datapath.tables();
    Map<Integer, Integer> limits = Messages.read(request, TableFeaturesCodec::readLimits);
    if (!limits.isEmpty()) {
      datapath.roles().checkMayWrite(asker);
      limits.forEach(tables::checkLimit);
      limits.forEach(tables::setLimit);
    }
    var reply = new Multipart(out, request);
    for (int table = 0; table < FlowTables.COUNT; table++) {
      TableFeaturesCodec.writeTable(reply.item(), table, FlowTables.COUNT, tables.limit(table));
    }
    reply.finish();
  }

  private FlowFilter filter() {
    return Messages.read(request, FlowStatsCodec::readRequest);
  }

  private void writeWhole(OFMessage.Builder reply) {
    reply.setXid(Integer.toUnsignedLong(Messages.xid(request))).build().writeTo(out);
  }
}
