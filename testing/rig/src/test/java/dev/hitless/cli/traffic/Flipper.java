package dev.hitless.cli.traffic;

import dev.hitless.lab.Parallel;
import dev.hitless.lab.Waiting;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Moves the honest tenants from spine to spine. A flip counts once the hosts have seen it. */
final class Flipper {
  private final Traffic traffic;
  private final Consumer<String> commit;
  private final AtomicInteger flips = new AtomicInteger();
  private volatile boolean enough;

  /**
   * @param commit takes a change as JSON, and returns once it is in force
   */
  Flipper(Traffic traffic, Consumer<String> commit) {
    this.traffic = traffic;
    this.commit = commit;
  }

  /** Flips without a break for as long as the story runs. */
  void during(Runnable story) {
    Parallel.run(
        this::flip,
        () -> {
          story.run();
          enough = true;
        });
  }

  /** How often each of the tenants has moved. */
  int flips() {
    return flips.get();
  }

  /** Fails only if the flips come to a halt, however slow they are. */
  void awaitMore(int count) {
    for (int goal = flips() + count; flips() < goal; ) {
      int before = flips();
      Waiting.require(Traffic.PATIENCE, () -> flips() > before, () -> "paths no longer flip");
    }
  }

  private void flip() {
    Traffic.HONEST.forEach(tenant -> traffic.awaitPath(tenant, 1));
    while (!enough) {
      int spine = 2 - flips() % 2;
      Parallel.forEach(
          Traffic.HONEST,
          Traffic.HONEST.size(),
          tenant -> {
            commit.accept(tenant.flipTo(spine));
            traffic.awaitPath(tenant, spine);
          });
      flips.incrementAndGet();
    }
  }
}
