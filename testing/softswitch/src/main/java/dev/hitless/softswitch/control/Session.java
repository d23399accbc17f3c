package dev.hitless.softswitch.control;

import static dev.hitless.openflow.wire.Messages.FACTORY;

import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.OpenFlowException;
import dev.hitless.openflow.flow.Role;
import dev.hitless.openflow.flow.RoleState;
import dev.hitless.openflow.frame.PortFrame;
import dev.hitless.openflow.wire.FlowModCodec;
import dev.hitless.openflow.wire.FlowMonitorCodec;
import dev.hitless.openflow.wire.Messages;
import dev.hitless.openflow.wire.PacketCodec;
import dev.hitless.openflow.wire.PortCodec;
import dev.hitless.openflow.wire.SwitchConfigCodec;
import dev.hitless.openflow.wire.ZoneFlushCodec;
import dev.hitless.softswitch.table.TableChange;
import dev.hitless.softswitch.table.TableFullException;
import dev.hitless.softswitch.table.Validation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.projectfloodlight.openflow.protocol.OFBundleCtrlMsg;
import org.projectfloodlight.openflow.protocol.OFBundleCtrlType;
import org.projectfloodlight.openflow.protocol.OFControllerRole;
import org.projectfloodlight.openflow.protocol.OFControllerRoleReason;
import org.projectfloodlight.openflow.protocol.OFMessage;
import org.projectfloodlight.openflow.protocol.OFRoleRequest;
import org.projectfloodlight.openflow.types.U64;

/**
 * The switch's side of one OpenFlow connection, after the hello. Each message is carried out before
 * the next is looked at, so a barrier has nothing to wait for.
 */
public final class Session implements AutoCloseable {
  private final Datapath datapath;
  private final Outbox outbox;
  private final Bundles bundles = new Bundles();
  private final Monitor monitor;

  public Session(Datapath datapath, Outbox outbox) {
    this.datapath = datapath;
    this.outbox = outbox;
    monitor = new Monitor(outbox);
    datapath.roles().connect(this);
  }

  /** Handles a whole message. Whatever is wrong with it is answered with an error. */
  public void on(ByteBuf message) {
    try {
      OpenFlowError.BAD_VERSION.unless(Messages.version(message) == Messages.VERSION);
      dispatch(message);
    } catch (OpenFlowException refusal) {
      outbox.send(out -> Messages.writeError(out, refusal.error(), message));
    }
  }

  /** The peer has read what was waiting for it. */
  public void caughtUp() {
    monitor.resume();
  }

  @Override
  public void close() {
    datapath.roles().disconnect(this);
  }

  private void dispatch(ByteBuf message) {
    switch (Messages.type(message)) {
      case Messages.FLOW_MOD -> {
        datapath.roles().checkMayWrite(this);
        apply(List.of(Messages.read(message, FlowModCodec::read)), Messages.xid(message));
      }
      case Messages.BUNDLE_ADD -> {
        datapath.roles().checkMayWrite(this);
        FlowMod mod = Messages.read(message, FlowModCodec::readBundled);
        Validation.check(mod);
        bundles.add(FlowModCodec.bundleOf(message), Messages.xid(message), mod);
      }
      case Messages.PACKET_OUT -> {
        datapath.roles().checkMayWrite(this);
        Messages.read(message, PacketCodec::readOut).forEach(datapath.sender());
      }
      // Its meters limit nothing, since forwarding has no clock.
      case Messages.METER_MOD -> datapath.roles().checkMayWrite(this);
      case Messages.BUNDLE_CONTROL -> controlBundle(message);
      case Messages.ROLE_REQUEST -> requestRole(message);
      case Messages.BARRIER_REQUEST -> reply(message, FACTORY.buildBarrierReply());
      case Messages.MULTIPART_REQUEST ->
          outbox.send(out -> new Statistics(datapath, this, message, out).write());
      case Messages.FEATURES_REQUEST -> reply(message, Statistics.features(datapath.datapathId()));
      case Messages.GET_CONFIG_REQUEST ->
          outbox.send(out -> writeConfig(out, Messages.xid(message)));
      case Messages.SET_CONFIG ->
          datapath.tables().setFragmentMode(Messages.read(message, SwitchConfigCodec::read));
      case Messages.HELLO, Messages.ERROR, Messages.ECHO_REPLY -> {}
      case Messages.EXPERIMENTER -> flush(Messages.read(message, ZoneFlushCodec::read));
      default -> throw OpenFlowError.BAD_TYPE.exception();
    }
  }

  private void flush(ZoneFlushCodec.Flush flush) {
    if (flush.ranges().isEmpty()) {
      datapath.tables().connections().flush(flush.zone());
    } else {
      datapath.tables().connections().forget(flush.zone(), flush.ranges());
    }
  }

  void hand(int table, PortFrame frame) {
    if (frame.bytes().length <= PacketCodec.MAX_FRAME_BYTES) {
      outbox.offer(out -> PacketCodec.writeIn(out, table, frame));
    }
  }

  void tellOfPort(int port, boolean hasCarrier, boolean isLive) {
    outbox.send(out -> PortCodec.writeStatus(out, port, hasCarrier, isLive));
  }

  private void writeConfig(ByteBuf out, int xid) {
    SwitchConfigCodec.write(out, Messages.GET_CONFIG_REPLY, xid, datapath.tables().fragmentMode());
  }

  private void apply(List<FlowMod> mods, int xid) {
    TableChange change = datapath.tables().apply(mods);
    datapath.witness().accept(change);
    for (Session session : List.copyOf(datapath.roles().connections())) {
      if (session == this) {
        monitor.tellOwn(change, xid);
      } else {
        session.monitor.tell(change);
      }
    }
  }

  void watch(ByteBuf request) {
    monitor.watch(Messages.read(request, FlowMonitorCodec::readRequest));
  }

  private void controlBundle(ByteBuf message) {
    OFBundleCtrlMsg request = Messages.parse(message, OFBundleCtrlMsg.class);
    int id = request.getBundleId().getInt();
    if (request.getBundleCtrlType() != OFBundleCtrlType.DISCARD_REQUEST) {
      datapath.roles().checkMayWrite(this);
    }
    switch (request.getBundleCtrlType()) {
      case OPEN_REQUEST -> bundles.open(id);
      case CLOSE_REQUEST -> bundles.close(id);
      case DISCARD_REQUEST -> bundles.take(id);
      case COMMIT_REQUEST -> commit(bundles.take(id), Messages.xid(message));
      default -> throw OpenFlowError.BAD_BUNDLE_TYPE.exception();
    }
    // Each request's reply has the next number.
    var answer = OFBundleCtrlType.values()[request.getBundleCtrlType().ordinal() + 1];
    reply(message, request.createBuilder().setBundleCtrlType(answer).setProperties(List.of()));
  }

  /** A failure is answered twice: for the message that failed, then for the commit. */
  private void commit(Bundles.Bundle bundle, int xid) {
    try {
      apply(bundle.mods, xid);
    } catch (TableFullException full) {
      ByteBuf culprit = Unpooled.buffer();
      int position = full.position();
      FlowModCodec.write(culprit, bundle.xids.getInt(position), bundle.mods.get(position));
      outbox.send(out -> Messages.writeError(out, full.error(), culprit));
      throw OpenFlowError.BUNDLE_FAILED.exception();
    }
  }

  private void requestRole(ByteBuf message) {
    OFRoleRequest request = Messages.parse(message, OFRoleRequest.class);
    Role wanted = Role.values()[request.getRole().ordinal()];
    datapath
        .roles()
        .request(this, wanted, request.getGenerationId().getValue())
        .ifPresent(demoted -> demoted.tellDemoted(request.getGenerationId()));
    RoleState state = datapath.roles().state(this);
    reply(
        message,
        FACTORY
            .buildRoleReply()
            .setRole(OFControllerRole.values()[state.role().ordinal()])
            .setGenerationId(U64.of(state.generation())));
  }

  private void tellDemoted(U64 generation) {
    outbox.send(
        FACTORY
                .buildRoleStatus()
                .setXid(0)
                .setRole(OFControllerRole.ROLE_SLAVE)
                .setReason(OFControllerRoleReason.MASTER_REQUEST)
                .setGenerationId(generation)
                .build()
            ::writeTo);
  }

  private void reply(ByteBuf request, OFMessage.Builder reply) {
    outbox.send(reply.setXid(Integer.toUnsignedLong(Messages.xid(request))).build()::writeTo);
  }
}
