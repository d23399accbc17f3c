package dev.hitless.controller.core.work;

import static java.util.Objects.requireNonNull;

import dev.hitless.controller.core.event.CoreCounters;
import dev.hitless.controller.core.event.Effect;
import dev.hitless.controller.core.event.Outbox;
import dev.hitless.policy.TenantId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which jobs run on the worker threads. Tokens take turns, and so do the tenants of a
 * token. A job that has begun is not interrupted, so no token gets all the threads, and no tenant
 * all of its token's. Each job belongs to a call, so they are bounded as the calls are. The
 * controller's own duties have threads beside the callers', so that no caller can hold them up.
 * Several tokens can still fill the callers' threads for long, so a spare one makes brief attempts.
 */
public final class JobScheduler {
  public static final int THREADS = 4;
  private static final int MAX_THREADS_PER_TOKEN = THREADS / 2;
  private static final String DUTY = "(";
  private static final long SWEEP_EVERY_MS = 100;

  /**
   * A function of immutable values, and what to do with its result on the deciding thread.
   *
   * @param isWanted once it is false the job is not begun, and its result is not given
   * @param briefly the same work, but it soon gives up
   */
  public record Job<T>(
      String token,
      TenantId tenant,
      BooleanSupplier isWanted,
      Runnable onBegun,
      Supplier<T> work,
      Optional<Supplier<Optional<T>>> briefly,
      Consumer<T> then) {
    public Job(
        String token,
        TenantId tenant,
        BooleanSupplier isWanted,
        Supplier<T> work,
        Consumer<T> then) {
      this(token, tenant, isWanted, () -> {}, work, Optional.empty(), then);
    }

    private Job<T> onceAttempted() {
      return new Job<>(token, tenant, isWanted, onBegun, work, Optional.empty(), then);
    }

    @SuppressWarnings("unchecked") // It is what this job's work returned.
    private void finish(Object result) {
      then.accept((T) result);
    }
  }

  private final Outbox out;
  // At both levels, whoever has waited longest for a turn comes first.
  private final SequencedMap<String, SequencedMap<TenantId, Deque<Job<?>>>> waiting =
      new LinkedHashMap<>();
  private final Map<Long, Job<?>> running = new HashMap<>();
  private long lastId;

  /** What the spare thread attempts, by its id. The job keeps its place among those that wait. */
  private final Map<Long, Job<?>> attempted = new HashMap<>();

  private long nextSweepMs;

  public JobScheduler(Outbox out) {
    this.out = out;
  }

  /** What a duty of the controller gives in place of a token. No token has such a name. */
  public static String duty(String name) {
    return DUTY + name + ")";
  }

  public void submit(Job<?> job) {
    waiting
        .computeIfAbsent(job.token(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(job.tenant(), _ -> new ArrayDeque<>())
        .add(job);
  }

  /** The work may fail if it is no longer wanted, since the store that it read may be closed. */
  public void onComputed(long id, Object result) {
    if (attempted.remove(id) instanceof Job<?> job) {
      onAttempted(job, result);
    } else {
      finish(running.remove(id), result);
    }
  }

  /** If it failed, or the job's turn has come meanwhile, the work itself gives the result. */
  @SuppressWarnings("ReferenceEquality")
  private void onAttempted(Job<?> job, Object result) {
    if (waiting.containsKey(job.token())
        && firstJobsOf(job.token()).getFirst() == job
        && result instanceof Optional<?> found
        && found.isPresent()) {
      take(job);
      job.onBegun().run();
      finish(job, found.get());
    }
  }

  private void finish(@Nullable Job<?> job, Object result) {
    if (job == null || !job.isWanted().getAsBoolean()) {
      out.count(CoreCounters.Name.JOBS_DROPPED);
    } else if (result instanceof RuntimeException failure) {
      throw new IllegalStateException("a job for " + job.tenant() + " failed", failure);
    } else {
      job.finish(result);
    }
  }

  public void flush() {
    if (out.nowMs() >= nextSweepMs) {
      nextSweepMs = out.nowMs() + SWEEP_EVERY_MS;
      waiting.values().removeIf(this::dropUnwanted);
    }
    while (!waiting.isEmpty()) {
      Job<?> job = next().orElse(null);
      if (job == null) {
        attemptBriefly();
        return;
      }
      take(job);
      if (job.isWanted().getAsBoolean()) {
        running.put(++lastId, job);
        job.onBegun().run();
        out.count(CoreCounters.Name.JOBS_RUN);
        out.emit(new Effect.Compute(lastId, job.work()));
      } else {
        out.count(CoreCounters.Name.JOBS_DROPPED);
      }
    }
  }

  /** Only the next job of a token that has no thread, so that no token can keep the spare one. */
  private void attemptBriefly() {
    if (!attempted.isEmpty()) {
      return;
    }
    for (String token : waiting.keySet()) {
      Deque<Job<?>> jobs = firstJobsOf(token);
      Job<?> job = jobs.getFirst();
      if (job.briefly().isPresent()
          && running.values().stream().noneMatch(each -> each.token().equals(token))) {
        jobs.addFirst(jobs.removeFirst().onceAttempted());
        attempted.put(++lastId, jobs.getFirst());
        out.emit(new Effect.Compute(lastId, job.briefly().get()));
        return;
      }
    }
  }

  /** Those of the tenant whose turn is next. */
  private Deque<Job<?>> firstJobsOf(String token) {
    return requireNonNull(waiting.get(token)).firstEntry().getValue();
  }

  /** A job holds its call's change, which no budget counts once the call is over. */
  private boolean dropUnwanted(Map<TenantId, Deque<Job<?>>> tenants) {
    for (Deque<Job<?>> jobs : tenants.values()) {
      int before = jobs.size();
      jobs.removeIf(job -> !job.isWanted().getAsBoolean());
      out.count(CoreCounters.Name.JOBS_DROPPED, before - jobs.size());
    }
    tenants.values().removeIf(Deque::isEmpty);
    return tenants.isEmpty();
  }

  private Optional<Job<?>> next() {
    long free =
        THREADS - running.values().stream().filter(job -> !job.token().startsWith(DUTY)).count();
    for (var token : waiting.entrySet()) {
      var busy =
          running.values().stream()
              .filter(job -> job.token().equals(token.getKey()))
              .map(Job::tenant)
              .toList();
      // The last thread is for a token that has none.
      if (busy.size() < MAX_THREADS_PER_TOKEN
          && (busy.size() < free || token.getKey().startsWith(DUTY))) {
        for (var tenant : token.getValue().entrySet()) {
          if (!busy.contains(tenant.getKey())) {
            return Optional.of(tenant.getValue().getFirst());
          }
        }
      }
    }
    return Optional.empty();
  }

  private void take(Job<?> job) {
    var tenants = requireNonNull(waiting.remove(job.token()));
    Deque<Job<?>> jobs = requireNonNull(tenants.remove(job.tenant()));
    jobs.removeFirst();
    if (!jobs.isEmpty()) {
      tenants.putLast(job.tenant(), jobs);
    }
    if (!tenants.isEmpty()) {
      waiting.putLast(job.token(), tenants);
    }
  }
}
