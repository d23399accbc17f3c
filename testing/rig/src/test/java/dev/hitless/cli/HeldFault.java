package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;

/**
 * A fault that lasts until the test ends it, however slow the machine is. It begins a little later
 * than the call, so wait for its effect.
 */
final class HeldFault {
  private final Process command;

  /**
   * @param fields those of a line of faults.jsonl but for {@code forMs}, in single quotes
   */
  HeldFault(TestLab lab, String fields) throws IOException {
    String json = ("{" + fields + ",'forMs':3600000}").replace('\'', '"');
    command =
        lab.command("fault --dir DIR " + json)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
  }

  /** Returns when the fault has been undone. */
  void end() {
    assertThat(command.isAlive()).as("the fault has lasted until now").isTrue();
    command.destroy();
    command.onExit().join();
  }

  /** Kills the command, which leaves it to the lab to undo the fault. */
  void abandon() {
    command.destroyForcibly();
  }
}
