package dev.hitless.cli.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.Exit;
import dev.hitless.wire.api.Cancellation;
import dev.hitless.wire.api.Cancellation.Result;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CancelCommandTest {
  @Test
  void nothingHasChangedOnlyIfNoneWasCancelled() {
    assertThat(exitAfter(Result.ALREADY_COMMITTED)).isEqualTo(Exit.REFUSED);
    assertThat(exitAfter(Result.ALREADY_COMMITTED, Result.CANCELLED)).isEqualTo(Exit.PARTLY_DONE);
  }

  private static Exit exitAfter(Result... results) {
    List<Cancellation> all =
        Stream.of(results).map(each -> Cancellation.newBuilder().setResult(each).build()).toList();
    return catchThrowableOfType(CommandFailure.class, () -> CancelCommand.requireNoneCommitted(all))
        .exit();
  }
}
