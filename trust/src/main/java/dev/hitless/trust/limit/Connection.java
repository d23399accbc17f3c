package dev.hitless.trust.limit;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An accepted connection's place in its port's {@link ConnectionBudgets}. It counts for its address
 * until the caller has proved who it is. Confined to the channel's thread, but for {@link #abort}.
 */
public class Connection extends ChannelInboundHandlerAdapter {
  private static final int IPV6_NETWORK_BYTES = 8;
  private static final AtomicLong WARNED_MINUTE = new AtomicLong(Long.MIN_VALUE);

  private final Channel channel;
  private final ConnectionBudgets budgets;
  private FairSharePool.Claim claim;
  private boolean identified;

  /** Must then be put first in the channel's pipeline. */
  protected Connection(Channel channel, ConnectionBudgets budgets) {
    this.channel = channel;
    this.budgets = budgets;
    String address =
        channel.remoteAddress() instanceof InetSocketAddress remote
            ? holderOf(remote.getAddress())
            : "";
    claim = budgets.anonymous().claim(address, this::abort);
  }

  /** One IPv6 host may use any address of its /64. */
  public static String holderOf(InetAddress address) {
    return address instanceof Inet6Address
        ? HexFormat.of().formatHex(address.getAddress(), 0, IPV6_NETWORK_BYTES)
        : address.getHostAddress();
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    channel.closeFuture().addListener(_ -> claim.release());
    if (budgets.files().tryAcquire()) {
      channel.closeFuture().addListener(_ -> budgets.files().release());
      weigh(1);
    } else {
      warnOfFiles();
      abort();
    }
  }

  private static void warnOfFiles() {
    long minute = TimeUnit.NANOSECONDS.toMinutes(System.nanoTime());
    if (WARNED_MINUTE.getAndSet(minute) != minute) {
      System.getLogger(Connection.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "connections are turned away, since this process may open too few files. Raise its limit, LimitNOFILE");
    }
  }

  /** The first caller stands. False if it has no room for another connection. */
  public final boolean identify(Object caller) {
    if (!identified && channel.isOpen()) {
      FairSharePool.Claim own = budgets.identified().claim(caller, this::abort);
      if (own.resize(1)) {
        claim.release();
        claim = own;
        identified = true;
      }
    }
    return identified;
  }

  /** Has it count as so many connections, or ends it. */
  protected final void weigh(long connections) {
    if (!claim.resize(connections)) {
      abort();
    }
  }

  /** A connection that is not identified always counts as idle, though as used just now. */
  protected final void setBusy(boolean busy) {
    claim.setBusy(busy && identified);
  }

  /** Closes the socket beneath TLS and HTTP/2, which would wait for the other end to read. */
  public final void abort() {
    Optional.ofNullable(channel.pipeline().firstContext()).ifPresent(ChannelHandlerContext::close);
  }
}
