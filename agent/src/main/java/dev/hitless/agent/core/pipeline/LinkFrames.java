package dev.hitless.agent.core.pipeline;

import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.frame.Headers;
import dev.hitless.policy.Port;
import java.util.Optional;

/**
 * The question that an agent sends over a link, and the answer that the far switch's tables make of
 * it. Only IPv4 enters at an edge, so no host's frame ever has this type on a link.
 *
 * <pre>
 *            destination         source                   type    payload
 * question   03:00:00:00:00:00   02:00:00:00:00:00        88b5    a nonce, and an errand
 * answer     xx:xx:00:00:00:00   the far port's address   88b5    the same
 * </pre>
 *
 * <p>The answer has 16 bits of the far instance, and zeros where a tenant's number would be. Its
 * source lacks the bit of a local address while the far end is closed.
 */
public final class LinkFrames {
  public static final int ETH_TYPE = Field.ETH_TYPE_LOCAL;

  /** No port has this address, since none has the number 0. */
  static final long ASKER = 0x0200_0000_0000L;

  private static final long ANYBODY = 0x0300_0000_0000L;
  private static final long OPEN = 0x0200_0000_0000L;
  private static final int ADDRESS_BYTES = 6;
  private static final int FRAME_BYTES = 60;

  private static final int NUMBER_AT = Headers.ETHERNET_BYTES + Long.BYTES;
  private static final int STREAM_AT = NUMBER_AT + Long.BYTES;
  private static final int ASKED_AT = STREAM_AT + Long.BYTES;

  /**
   * Which controller wants to know that the link has drained. The frame carries this, so the agent
   * keeps nothing for it, however long it takes.
   *
   * @param number rises with each question
   */
  public record Errand(long number, long stream, long askedMs) {
    public static final Errand NONE = new Errand(0, 0, 0);
  }

  public record Answer(long source, long destination, long nonce, Errand errand) {
    public long farEnd() {
      return source | OPEN;
    }

    public boolean isFromAnOpenEnd() {
      return (source & OPEN) != 0;
    }

    public boolean isOf(long instance) {
      return destination == addressOf(instance);
    }
  }

  /** What two agents say to each other of routes. No port has such a source, so it is no answer. */
  public enum OfRoutes {
    QUESTION(ASKER | 1L << Short.SIZE),
    HAS_THEM(ASKER | 2L << Short.SIZE),
    /** The sender has the {@link BfdEntries}, and asks whether the far end has. */
    TURNS_BFD(ASKER | 3L << Short.SIZE),
    TURNS_BFD_TOO(ASKER | 4L << Short.SIZE);

    private final long source;

    OfRoutes(long source) {
      this.source = source;
    }

    public byte[] frame() {
      return withSource(source, question(0, Errand.NONE));
    }

    public boolean isIn(byte[] frame) {
      return hasSource(source, frame);
    }
  }

  /** What an agent's fabric says of the port from which it sends this, and as of which record. */
  public record FabricWord(long from, long linkedTo, long epoch, long position) {
    private static final long ASKING = ASKER | 5L << Short.SIZE;
    private static final long TELLING = ASKER | 6L << Short.SIZE;

    public static byte[] request() {
      return withSource(ASKING, question(0, Errand.NONE));
    }

    public static boolean isAskedFor(byte[] frame) {
      return hasSource(ASKING, frame);
    }

    /** The four numbers take the places of a question's. */
    public byte[] frame() {
      return withSource(TELLING, question(from, new Errand(linkedTo, epoch, position)));
    }

    public static Optional<FabricWord> in(byte[] frame) {
      return hasSource(TELLING, frame)
          ? Optional.of(
              new FabricWord(
                  Headers.read(frame, Headers.ETHERNET_BYTES, Long.BYTES),
                  Headers.read(frame, NUMBER_AT, Long.BYTES),
                  Headers.read(frame, STREAM_AT, Long.BYTES),
                  Headers.read(frame, ASKED_AT, Long.BYTES)))
          : Optional.empty();
    }
  }

  /** The revision of the newest guard that the sending agent knows of; 0 if none. */
  public record NewestGuard(long revision) {
    private static final long ASKING = ASKER | 7L << Short.SIZE;
    private static final long TELLING = ASKER | 8L << Short.SIZE;

    public static byte[] request() {
      return withSource(ASKING, question(0, Errand.NONE));
    }

    public static boolean isAskedFor(byte[] frame) {
      return hasSource(ASKING, frame);
    }

    public byte[] frame() {
      return withSource(TELLING, question(revision, Errand.NONE));
    }

    public static Optional<NewestGuard> in(byte[] frame) {
      return hasSource(TELLING, frame)
          ? Optional.of(new NewestGuard(Headers.read(frame, Headers.ETHERNET_BYTES, Long.BYTES)))
          : Optional.empty();
    }
  }

  private LinkFrames() {}

  private static byte[] withSource(long source, byte[] frame) {
    Headers.write(frame, ADDRESS_BYTES, ADDRESS_BYTES, source);
    return frame;
  }

  private static boolean hasSource(long source, byte[] frame) {
    return frame.length >= FRAME_BYTES
        && Headers.read(frame, ADDRESS_BYTES, ADDRESS_BYTES) == source
        && Headers.read(frame, Headers.TYPE_AT, Short.BYTES) == ETH_TYPE;
  }

  static long sourceOfClosed(Port end) {
    return end.address() & ~OPEN;
  }

  static long addressOf(long instance) {
    return (instance & 0xffff) << Integer.SIZE;
  }

  public static byte[] question(long nonce, Errand errand) {
    byte[] frame = new byte[FRAME_BYTES];
    Headers.write(frame, 0, ADDRESS_BYTES, ANYBODY);
    Headers.write(frame, ADDRESS_BYTES, ADDRESS_BYTES, ASKER);
    Headers.write(frame, Headers.TYPE_AT, Short.BYTES, ETH_TYPE);
    Headers.write(frame, Headers.ETHERNET_BYTES, Long.BYTES, nonce);
    Headers.write(frame, NUMBER_AT, Long.BYTES, errand.number());
    Headers.write(frame, STREAM_AT, Long.BYTES, errand.stream());
    Headers.write(frame, ASKED_AT, Long.BYTES, errand.askedMs());
    return frame;
  }

  /**
   * An answer to no question. It proves nothing, but tells the far agent that it is worth asking.
   */
  public static byte[] prompt(Port own) {
    return withSource(own.address(), question(0, Errand.NONE));
  }

  public static Optional<Answer> answerIn(byte[] frame) {
    if (frame.length < FRAME_BYTES
        || Headers.read(frame, Headers.TYPE_AT, Short.BYTES) != ETH_TYPE) {
      return Optional.empty();
    }
    var answer =
        new Answer(
            Headers.read(frame, ADDRESS_BYTES, ADDRESS_BYTES),
            Headers.read(frame, 0, ADDRESS_BYTES),
            Headers.read(frame, Headers.ETHERNET_BYTES, Long.BYTES),
            new Errand(
                Headers.read(frame, NUMBER_AT, Long.BYTES),
                Headers.read(frame, STREAM_AT, Long.BYTES),
                Headers.read(frame, ASKED_AT, Long.BYTES)));
    return Optional.of(answer).filter(_ -> (short) answer.farEnd() != 0);
  }
}
