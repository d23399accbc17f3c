package dev.hitless.openflow.connection;

import static dev.hitless.openflow.wire.Messages.FACTORY;

import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.flow.OpenFlowException;
import dev.hitless.openflow.wire.FlowModCodec;
import dev.hitless.openflow.wire.Messages;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.projectfloodlight.openflow.protocol.OFBundleCtrlMsg;
import org.projectfloodlight.openflow.protocol.OFBundleCtrlType;
import org.projectfloodlight.openflow.protocol.OFBundleFlags;
import org.projectfloodlight.openflow.types.BundleId;

/**
 * One atomic bundle. A switch leaves out a message that it rejects while the bundle is being
 * filled, and would commit the rest. So the commit is sent only after a barrier has shown that
 * there was no error. The xid doubles as the bundle's id.
 */
final class BundleExchange extends Exchanges.Exchange<Void> {
  private static final Set<OFBundleFlags> FLAGS =
      Set.of(OFBundleFlags.ATOMIC, OFBundleFlags.ORDERED);

  private List<FlowMod> mods;
  private int xid;
  private boolean committing;
  private @Nullable OpenFlowException firstRefusal;

  BundleExchange(List<FlowMod> mods) {
    this.mods = List.copyOf(mods);
  }

  @Override
  void start(ByteBuf out, int xid) {
    this.xid = xid;
    control(out, OFBundleCtrlType.OPEN_REQUEST);
    for (FlowMod mod : mods) {
      FlowModCodec.writeBundled(out, xid, xid, mod);
    }
    mods = List.of();
    FACTORY.buildBarrierRequest().setXid(xid).build().writeTo(out);
  }

  @Override
  void onReply(ByteBuf reply, ByteBuf out) {
    if (Messages.type(reply) != Messages.BARRIER_REPLY) {
      var answer = Messages.parse(reply, OFBundleCtrlMsg.class).getBundleCtrlType();
      if (answer == OFBundleCtrlType.COMMIT_REPLY) {
        result.complete(null);
      }
    } else if (firstRefusal == null) {
      committing = true;
      control(out, OFBundleCtrlType.COMMIT_REQUEST);
    } else {
      control(out, OFBundleCtrlType.DISCARD_REQUEST);
      result.completeExceptionally(firstRefusal);
    }
  }

  /** A failed commit gets two errors. The first gives the reason, and the second is ignored. */
  @Override
  void onError(OpenFlowException refusal) {
    if (committing) {
      result.completeExceptionally(refusal);
    } else if (firstRefusal == null) {
      firstRefusal = refusal;
    }
  }

  private void control(ByteBuf out, OFBundleCtrlType type) {
    FACTORY
        .buildBundleCtrlMsg()
        .setXid(xid)
        .setBundleId(BundleId.of(xid))
        .setBundleCtrlType(type)
        .setFlags(FLAGS)
        .build()
        .writeTo(out);
  }
}
