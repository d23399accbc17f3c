package dev.hitless.agent.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.core.Effect;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CoreRunnerTest {
  private final Queue<Runnable> worker = new ArrayDeque<>();
  private final List<Effect> done = new ArrayList<>();
  private boolean isLarge;
  private final CoreRunner runner =
      new CoreRunner(Runnable::run, worker::add, () -> isLarge, done::addAll);

  @Test
  void aShortStepWakesNoOtherThread() {
    assertThat(step(false, 1)).isDone();
    assertThat(worker).isEmpty();
  }

  @Test
  void nothingOvertakesALongStepOrSeesTheCoreMeanwhile() {
    step(true, 1);
    CompletableFuture<Void> look = runner.betweenSteps();
    step(false, 2);
    assertThat(look).isNotDone();
    assertThat(done).isEmpty();

    worker.remove().run();

    assertThat(look).isDone();
    assertThat(done).containsExactly(new Effect.Listed(1), new Effect.Listed(2));
  }

  @Test
  void aLargeCoreTakesEveryStepOnAWorkerAndOneAtATime() {
    isLarge = true;
    step(false, 1);
    CompletableFuture<Void> second = step(false, 2);
    assertThat(worker).hasSize(1);

    worker.remove().run();
    assertThat(second).isNotDone();
    worker.remove().run();
    assertThat(second).isDone();
  }

  private CompletableFuture<Void> step(boolean isLong, int number) {
    return runner.run(isLong, () -> List.of(new Effect.Listed(number)));
  }
}
