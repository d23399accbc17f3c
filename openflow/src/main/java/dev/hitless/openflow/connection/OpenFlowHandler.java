package dev.hitless.openflow.connection;

import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.wire.Messages;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Either end of an OpenFlow 1.4 connection: cuts the stream into messages, agrees on the version,
 * and answers echoes. Whatever can't be understood costs the peer its connection, and nothing more.
 */
public abstract class OpenFlowHandler extends ByteToMessageDecoder {
  private static final Logger log = LoggerFactory.getLogger(OpenFlowHandler.class);

  private boolean greeted;

  /** The peer has offered OpenFlow 1.4. */
  protected abstract void onGreeted(ChannelHandlerContext context);

  /** Handles one whole message, which is valid only during the call. */
  protected abstract void onMessage(ChannelHandlerContext context, ByteBuf message);

  /** While this is false, messages wait where they are. */
  protected boolean wantsMessages(ChannelHandlerContext context) {
    return true;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    ByteBuf hello = context.alloc().buffer();
    Messages.writeHello(hello);
    context.writeAndFlush(hello);
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    while (context.channel().isActive()
        && in.readableBytes() >= Messages.HEADER_BYTES
        && wantsMessages(context)) {
      int length = in.getUnsignedShort(in.readerIndex() + 2);
      if (length < Messages.HEADER_BYTES) {
        throw new CorruptedFrameException("a message claims to be " + length + " bytes long");
      }
      if (in.readableBytes() < length) {
        return;
      }
      handle(context, in.readSlice(length));
    }
  }

  private void handle(ChannelHandlerContext context, ByteBuf message) {
    if (!greeted) {
      if (!Messages.offersOurVersion(message)) {
        ByteBuf refusal = context.alloc().buffer();
        Messages.writeError(refusal, OpenFlowError.INCOMPATIBLE, message);
        context.writeAndFlush(refusal);
        throw OpenFlowError.INCOMPATIBLE.exception();
      }
      greeted = true;
      onGreeted(context);
    } else if (Messages.type(message) == Messages.ECHO_REQUEST) {
      context.writeAndFlush(message.copy().setByte(1, Messages.ECHO_REPLY));
    } else {
      onMessage(context, message);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException) && context.channel().isActive()) {
      log.warn("Closing the OpenFlow connection {}: {}", context.channel(), cause.toString());
    }
    context.close();
  }
}
