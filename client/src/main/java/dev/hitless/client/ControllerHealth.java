package dev.hitless.client;

/**
 * What pings and answers say about one controller. It counts the dispatcher's ticks rather than
 * time, so a pause of the client itself puts no controller under suspicion.
 */
final class ControllerHealth {
  /** Worst first. */
  enum State {
    /** Dead, paused or out of reach. */
    SILENT,
    /** It answers, but is starting, stopping or cut off from the ledger. */
    UNREADY,
    READY
  }

  private static final int SILENT_AFTER_TICKS = 5;
  private static final int DOWN_AFTER_TICKS = 15;
  private static final int STALLED_AFTER_TICKS = 20;
  private static final int JUST_ANSWERED_TICKS = 3;
  private static final int OUTRUN_FACTOR = 3;
  private static final int STEADY_AFTER_TICKS = 500;
  private static final int LOST_AFTER_TICKS = 100;
  private static final int BUSY_PING_TICKS = 2;
  private static final int IDLE_PING_TICKS = 50;
  private static final int REDIAL_TICKS = 10;

  /** A ping waits behind the calls that went before it. Even a busy controller reads so many. */
  private static final int CALLS_READ_PER_TICK = 10;

  /** What a pong is allowed beyond the usual, for those calls or after slow pongs. */
  private static final int MAX_ALLOWANCE_TICKS = 30;

  private static final double ALLOWANCE_LOST_PER_TICK = 0.1;

  private State state = State.SILENT;
  private String complaint = "no answer yet";
  private boolean awaitingPong;
  private boolean unreachable;
  private long ticksSincePing = IDLE_PING_TICKS;
  private long ticksNotReady;
  private long ticksSinceDown = STEADY_AFTER_TICKS;
  private long ticksSinceOutcome = STALLED_AFTER_TICKS;
  private long ticksOwingAnOutcome;
  private long lastOutcomeTicks;

  /** Of its recent outcomes. It falls by one with each tick. */
  private long slowestOutcomeTicks;

  // A distant controller is given its round trip on top.
  private long quickestPongTicks = LOST_AFTER_TICKS;

  private int unreadCalls;
  private double slowPongTicks;

  /** For the ping that is on its way. */
  private long allowanceTicks;

  /** Says whether to send a ping now. */
  boolean tick(boolean busy, boolean owesAnswers) {
    unreadCalls = Math.max(0, unreadCalls - CALLS_READ_PER_TICK);
    slowPongTicks = Math.max(0, slowPongTicks - ALLOWANCE_LOST_PER_TICK);
    ticksSinceOutcome++;
    slowestOutcomeTicks = Math.max(0, slowestOutcomeTicks - 1);
    ticksOwingAnOutcome = owesAnswers ? ticksOwingAnOutcome + 1 : 0;
    ticksSincePing++;
    ticksNotReady = state == State.READY ? 0 : ticksNotReady + 1;
    ticksSinceDown = isDown() ? 0 : ticksSinceDown + 1;
    if (awaitingPong) {
      if (ticksSincePing >= SILENT_AFTER_TICKS + 2 * quickestPongTicks + allowanceTicks
          && state != State.SILENT) {
        state = State.SILENT;
        complaint = "it has stopped answering";
      }
      return false;
    }
    int interval = !busy ? IDLE_PING_TICKS : unreachable ? REDIAL_TICKS : BUSY_PING_TICKS;
    if (ticksSincePing >= interval) {
      ticksSincePing = 0;
      awaitingPong = true;
      allowanceTicks = Math.max(unreadCalls / CALLS_READ_PER_TICK, (long) slowPongTicks);
    }
    return awaitingPong;
  }

  void onCallSent() {
    unreadCalls = Math.min(unreadCalls + 1, MAX_ALLOWANCE_TICKS * CALLS_READ_PER_TICK);
  }

  void onPong(boolean ready) {
    awaitingPong = false;
    unreachable = false;
    quickestPongTicks = Math.min(quickestPongTicks, ticksSincePing);
    slowPongTicks =
        Math.min(Math.max(slowPongTicks, ticksSincePing - quickestPongTicks), MAX_ALLOWANCE_TICKS);
    state = ready ? State.READY : State.UNREADY;
    complaint = "it is starting, stopping or cut off from the other controllers";
  }

  void onPingFailed(String why) {
    awaitingPong = false;
    unreachable = true;
    state = State.SILENT;
    complaint = why;
  }

  void onOutcome(long tookMs) {
    lastOutcomeTicks = tookMs / Dispatcher.TICK_MS;
    slowestOutcomeTicks = Math.max(slowestOutcomeTicks, lastOutcomeTicks);
    ticksSinceOutcome = 0;
    ticksOwingAnOutcome = 0;
  }

  /** Where all are merely slow, no call is finished in a fraction of the time that one stalls. */
  boolean isOutrunBy(ControllerHealth other) {
    return isStalled()
        && other.ticksSinceOutcome <= JUST_ANSWERED_TICKS
        && other.lastOutcomeTicks * OUTRUN_FACTOR <= ticksOwingAnOutcome;
  }

  /** Whether it goes on finishing calls that have waited about as long. A hedge would join them. */
  boolean isOnlyBusy(long waitedMs) {
    return !isStalled() && waitedMs / Dispatcher.TICK_MS <= OUTRUN_FACTOR * slowestOutcomeTicks;
  }

  /** It has calls and finishes none, whatever its pings say: it may be cut off, or stuck. */
  boolean isStalled() {
    return ticksOwingAnOutcome >= STALLED_AFTER_TICKS;
  }

  /** Not ready for longer than a busy machine delays a ping. */
  boolean isDown() {
    return ticksNotReady >= DOWN_AFTER_TICKS;
  }

  /** In an overloaded cluster every controller is down now and then, and none is a refuge. */
  boolean isSteady() {
    return ticksSinceDown >= STEADY_AFTER_TICKS;
  }

  State state() {
    return state;
  }

  /** In trouble for so long that whatever it was sent is better sent again, at any cost. */
  boolean isLost() {
    return ticksNotReady >= LOST_AFTER_TICKS;
  }

  @Override
  public String toString() {
    return state == State.READY ? "ready" : complaint;
  }
}
