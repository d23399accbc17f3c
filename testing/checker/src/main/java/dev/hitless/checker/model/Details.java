package dev.hitless.checker.model;

import static dev.hitless.checker.model.Match.ANY;

/**
 * What few matches ask for, kept apart so that the others stay small. An absent number is {@link
 * Match#ANY}.
 *
 * @param lastSrcPort the end of a range that begins at the match's port
 */
public record Details(
    int lastSrcPort,
    int lastDstPort,
    boolean opensConnection,
    int icmpType,
    int icmpCode,
    Stage stage,
    int reply,
    int related,
    Quoted quoted) {
  public static final Details NONE =
      new Details(ANY, ANY, false, ANY, ANY, Stage.UNNAMED, ANY, ANY, Quoted.ANY_CONNECTION);

  /**
   * The connection that an ICMP error is about. One port is a range that ends where it begins.
   *
   * @param end {@link Prefix#ANY} for every address, of either version
   */
  public record Quoted(int protocol, int firstPort, int lastPort, Prefix end) {
    static final Quoted ANY_CONNECTION = new Quoted(ANY, ANY, ANY, Prefix.ANY);

    public Quoted {
      lastPort = Math.max(firstPort, lastPort);
      end = end.equals(Prefix.ANY_IPV6) ? Prefix.ANY : end;
    }

    boolean endMeets(Quoted other) {
      return end.length() == 0 || other.end.length() == 0 || end.overlaps(other.end);
    }
  }

  boolean namesIcmp() {
    return icmpType != ANY || icmpCode != ANY;
  }

  boolean namesTransportHeader() {
    return lastSrcPort != ANY || lastDstPort != ANY || opensConnection || namesIcmp();
  }

  boolean namesConnection() {
    return reply != ANY || related != ANY;
  }

  boolean hasRange() {
    return lastSrcPort != ANY || lastDstPort != ANY || quoted.firstPort != quoted.lastPort;
  }

  Details endingAt(int srcPort, int dstPort) {
    return new Details(
        srcPort, dstPort, opensConnection, icmpType, icmpCode, stage, reply, related, quoted);
  }

  Details quoting(int firstPort, int lastPort) {
    return new Details(
        lastSrcPort,
        lastDstPort,
        opensConnection,
        icmpType,
        icmpCode,
        stage,
        reply,
        related,
        new Quoted(quoted.protocol, firstPort, lastPort, quoted.end));
  }
}
