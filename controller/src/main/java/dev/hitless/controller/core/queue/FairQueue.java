package dev.hitless.controller.core.queue;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.policy.TenantId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * Decides which of an owner's tenants begins a wave next. Only a window of {@link CommitCost} is
 * under way at a time, so what is let out is done promptly, and the rest waits here, where its
 * order can be chosen. While a tenant waits its later commits join it, so the longer the queue, the
 * less each commit costs.
 *
 * <p>One wide wave would fill the window by itself, so wide waves have a window of their own.
 */
public final class FairQueue {
  /** A wave is wide if one of its commits takes more than this part of the window. */
  private static final int WIDE_FRACTION = 8;

  /**
   * A wide wave makes events wait by itself, so that doesn't stop their window widening this far.
   */
  private static final int WIDE_WINDOWS = 3;

  /** So that the many small commits of one tenant, which share a wave, can't fill the window. */
  private static final int MIN_NARROW_WAVES = 4;

  /** A tenant with more commits waiting is not served ahead of the round. */
  private static final int MAX_QUIET_COMMITS = 2;

  private enum State {
    IDLE,
    WAITING,
    HAS_TURN,
    BEGUN
  }

  /** One tenant's standing in the queue. */
  public final class Place {
    final TenantId tenant;
    long cost;
    private final SequencedSet<String> tokens = new LinkedHashSet<>();
    private State state = State.IDLE;
    private TenantQueue tenantQueue = narrow;
    private String payer = "";
    private long held;
    private long expectedTurnMs;

    private Place(TenantId tenant) {
      this.tenant = tenant;
    }

    /**
     * Whether a wave may be planned now. If not, the tenant waits under each of those tokens until
     * {@link #nextTurn} names it. It keeps the turn until it begins a wave or leaves.
     *
     * @param expectedCost of its costliest commit
     */
    public boolean ask(SequencedSet<String> asking, int commits, long expectedCost) {
      TenantQueue right = expectedCost > window / WIDE_FRACTION ? wide : narrow;
      if (state == State.BEGUN || (state == State.WAITING && right != tenantQueue)) {
        leave();
      }
      if (state == State.IDLE) {
        tenantQueue = right;
        cost = expectedCost;
        expectedTurnMs = Long.MAX_VALUE;
        if (tenantQueue.isEmpty() && tenantQueue.inFlightLimit.hasRoom(out.nowMs()) && !(tenantQueue == wide && yields())) {
          tenantQueue.forgetDebts();
          takeTurn(asking.getFirst());
        } else {
          state = State.WAITING;
          out.count(CoreCounters.Name.WAVES_QUEUED);
        }
      }
      if (state == State.WAITING) {
        asking.forEach(this::waitUnder);
        if (commits > MAX_QUIET_COMMITS) {
          tokens.forEach(token -> tenantQueue.holdBack(token, tenant));
        }
      }
      return state == State.HAS_TURN;
    }

    private void waitUnder(String token) {
      if (tokens.add(token)) {
        expectedTurnMs = Math.min(expectedTurnMs, out.nowMs() + tenantQueue.add(token, this));
      }
    }

    public boolean isWaiting() {
      return state == State.WAITING;
    }

    /** While it waits: when its turn should come, by the queue that it found. */
    public long expectedTurnMs() {
      return expectedTurnMs;
    }

    /** Whether anybody waits for the window that this tenant last used. */
    public boolean isCrowded() {
      return !tenantQueue.isEmpty();
    }

    /** Whether it has a wave under way while waves take seconds. */
    public boolean isSlow() {
      return state == State.BEGUN && tenantQueue.inFlightLimit.isSlow(out.nowMs());
    }

    /** How long the last wave in that window took, from its turn until it was decided. */
    public long lastWaveMs() {
      return tenantQueue.inFlightLimit.lastWaveMs(out.nowMs());
    }

    private void takeTurn(String token) {
      payer = token;
      tenantQueue.charge(payer, tenant, cost);
      stopWaiting();
      state = State.HAS_TURN;
      hold(cost);
    }

    /** The turn was used for a wave of that cost. */
    public void begin(long waveCost) {
      tenantQueue.charge(payer, tenant, Math.max(0, waveCost - cost));
      state = State.BEGUN;
      tenantQueue.inFlightLimit.onWaveBegun(this, out.nowMs());
      cost = tenantQueue == wide ? waveCost : Math.min(waveCost, window / MIN_NARROW_WAVES);
      hold(cost);
    }

    /** Its wave counts for no more than this, until it is told otherwise. */
    public void limitTo(long remainingCost) {
      if (state == State.BEGUN) {
        hold(Math.min(cost, remainingCost));
      }
    }

    /** Its wave waits for a switch that is slower than the rest. */
    public void onStuck() {
      tenantQueue.inFlightLimit.onWaveStuck(this);
    }

    /** Its wave has been committed or aborted, or it has nothing to begin. */
    public void leave() {
      boolean mayWiden =
          !isBehind.getAsBoolean()
              || (tenantQueue == wide
                  && tenantQueue.inFlightLimit.size() < (long) WIDE_WINDOWS * window);
      tenantQueue.inFlightLimit.onWaveEnded(this, out.nowMs(), isCrowded() && mayWiden);
      stopWaiting();
      state = State.IDLE;
      hold(0);
    }

    private void stopWaiting() {
      while (!tokens.isEmpty()) {
        tenantQueue.remove(tokens.removeFirst(), this);
      }
    }

    private void hold(long amount) {
      tenantQueue.inFlightLimit.add(amount - held);
      held = amount;
    }
  }

  private final Outbox out;
  private final BooleanSupplier isBehind;
  private final int window;
  private final TenantQueue narrow;
  private final TenantQueue wide;

  /** {@code isBehind} says whether events are waiting for the deciding thread. */
  public FairQueue(int window, Outbox out, BooleanSupplier isBehind) {
    this.isBehind = isBehind;
    this.out = out;
    this.window = window;
    narrow = new TenantQueue(window);
    wide = new TenantQueue(window);
    narrow.inFlightLimit.isNarrow = true;
  }

  private long calmMs;
  private long busyMs = Long.MIN_VALUE / 2;

  public boolean yields() {
    if (narrow.inFlightLimit.used >= window) {
      busyMs = out.nowMs();
    } else if (out.nowMs() - busyMs > 200) {
      calmMs = out.nowMs();
      return false;
    }
    return out.nowMs() - calmMs < Knobs.now[5];
  }

  public Place newPlace(TenantId tenant) {
    return new Place(tenant);
  }

  public boolean isUnused() {
    return narrow.isEmpty()
        && wide.isEmpty()
        && narrow.inFlightLimit.isUnused()
        && wide.inFlightLimit.isUnused();
  }

  /** Gives one tenant its turn, if there is room for one that waits. */
  public Optional<TenantId> nextTurn() {
    for (TenantQueue tenantQueue : List.of(narrow, wide)) {
      if (!tenantQueue.isEmpty() && tenantQueue.inFlightLimit.hasRoom(out.nowMs()) && !(tenantQueue == wide && yields())) {
        TenantQueue.Turn turn = tenantQueue.next();
        turn.place().takeTurn(turn.token());
        return Optional.of(turn.place().tenant);
      }
    }
    return Optional.empty();
  }
}
