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
    int related) {
  public static final Details NONE =
      new Details(ANY, ANY, false, ANY, ANY, Stage.UNNAMED, ANY, ANY);

  boolean namesIcmp() {
    return icmpType != ANY || icmpCode != ANY;
  }

  boolean namesTransportHeader() {
    return hasRange() || opensConnection || namesIcmp();
  }

  boolean namesConnection() {
    return reply != ANY || related != ANY;
  }

  boolean hasRange() {
    return lastSrcPort != ANY || lastDstPort != ANY;
  }

  Details endingAt(int srcPort, int dstPort) {
    return new Details(
        srcPort, dstPort, opensConnection, icmpType, icmpCode, stage, reply, related);
  }
}
