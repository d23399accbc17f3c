package dev.hitless.agent.server.process;

import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.SwitchId;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.string.StringDecoder;
import io.netty.handler.codec.string.StringEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops, starts and lists single agents of a shared process. Takes one command a line, and ends
 * each answer with a line {@code ok} or {@code error ...}. Whoever may open the socket may use it.
 */
final class ControlSocket implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(ControlSocket.class);
  private static final int MAX_LINE_BYTES = 1 << 20;

  private final EventLoopGroup loop = Endpoint.newLoops(1, "control");
  private final AgentServer agentServer;

  ControlSocket(AgentServer agentServer) {
    this.agentServer = agentServer;
  }

  void listen(Path path) {
    new Endpoint.Unix(path)
        .listen(
            loop,
            channel ->
                channel
                    .pipeline()
                    .addLast(new LineBasedFrameDecoder(MAX_LINE_BYTES))
                    .addLast(new StringDecoder(), new StringEncoder(), new Commands()))
        .join();
  }

  private String answer(String line) {
    List<String> words = List.of(line.strip().split("\\s+"));
    Stream<SwitchId> ids = words.stream().skip(1).map(SwitchId::new);
    var answer = new StringBuilder();
    try {
      switch (words.getFirst()) {
        case "stop" -> ids.forEach(agentServer::stop);
        case "start" -> ids.forEach(agentServer::start);
        case "status" -> agentServer.switches().forEach(id -> answer.append(statusOf(id)));
        default -> throw new IllegalArgumentException("say status, stop ID... or start ID...");
      }
      return answer + "ok\n";
    } catch (IllegalArgumentException | InvalidPolicyException e) {
      return "error " + e.getMessage() + "\n";
    }
  }

  private String statusOf(SwitchId id) {
    return id + " " + agentServer.stateOf(id).name().toLowerCase(Locale.ROOT) + "\n";
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class Commands extends SimpleChannelInboundHandler<String> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, String line) {
      context.writeAndFlush(answer(line));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      log.debug("Closing a control connection", cause);
      context.close();
    }
  }
}
