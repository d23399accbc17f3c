package dev.hitless.openflow.connection;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a stream socket listens, written as Open vSwitch writes it. */
public sealed interface Endpoint {
  int CONNECT_TIMEOUT_MS = 2_000;

  record Unix(Path path) implements Endpoint {
    @Override
    public String toString() {
      return "unix:" + path;
    }
  }

  record Tcp(String host, int port) implements Endpoint {
    private static final Pattern FORM = Pattern.compile("tcp:(.+):(\\d{1,5})");

    @Override
    public String toString() {
      return "tcp:" + host + ":" + port;
    }
  }

  static Endpoint parse(String text) {
    if (text.startsWith("unix:") && !text.equals("unix:")) {
      return new Unix(Path.of(text.substring("unix:".length())));
    }
    Matcher tcp = Tcp.FORM.matcher(text);
    if (tcp.matches() && Integer.parseInt(tcp.group(2)) <= 0xffff) {
      return new Tcp(tcp.group(1), Integer.parseInt(tcp.group(2)));
    }
    throw new IllegalArgumentException("'" + text + "' is neither unix:PATH nor tcp:HOST:PORT");
  }

  /** Daemon threads that can serve both kinds of endpoint. */
  static EventLoopGroup newLoops(int threads, String name) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  default SocketAddress address() {
    return switch (this) {
      case Unix(Path path) -> UnixDomainSocketAddress.of(path);
      case Tcp(String host, int port) -> new InetSocketAddress(host, port);
    };
  }

  /** Connects, after {@code setUp} has filled the new channel's pipeline. */
  default CompletableFuture<Channel> connect(EventLoopGroup loops, Consumer<Channel> setUp) {
    return outcome(
        "connect to",
        new Bootstrap()
            .group(loops)
            .channelFactory(
                () -> this instanceof Unix ? new NioDomainSocketChannel() : new NioSocketChannel())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(initializer(setUp))
            .connect(address()));
  }

  /** Listens, in place of any socket file that a dead process has left. */
  default CompletableFuture<Channel> listen(EventLoopGroup loops, Consumer<Channel> setUp) {
    if (this instanceof Unix(Path path) && Files.exists(path)) {
      try {
        removeIfAbandoned(path);
      } catch (IOException e) {
        return CompletableFuture.failedFuture(failure("listen on", e));
      }
    }
    return outcome(
        "listen on",
        new ServerBootstrap()
            .group(loops)
            .channelFactory(
                () ->
                    this instanceof Unix
                        ? new NioServerDomainSocketChannel()
                        : new NioServerSocketChannel())
            .childHandler(initializer(setUp))
            .bind(address()));
  }

  private void removeIfAbandoned(Path path) throws IOException {
    try {
      SocketChannel.open(address()).close();
    } catch (ConnectException nobodyListens) {
      if (Files.readAttributes(path, BasicFileAttributes.class).isOther()) {
        Files.delete(path);
      }
    }
  }

  private CompletableFuture<Channel> outcome(String verb, ChannelFuture attempt) {
    var result = new CompletableFuture<Channel>();
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            result.complete(attempt.channel());
          } else {
            result.completeExceptionally(failure(verb, attempt.cause()));
          }
        });
    return result;
  }

  private IOException failure(String verb, Throwable cause) {
    return new IOException("can't %s %s: %s".formatted(verb, this, cause.getMessage()), cause);
  }

  private static ChannelHandler initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }
}
