package dev.hitless.controller.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxTest {
  private final Inbox inbox = new Inbox();
  private final List<String> done = new ArrayList<>();

  @Test
  void tasksThatGoAheadPassTheOthersAndKeepTheirOwnOrder() {
    add("report 1", "record 1", "report 2", "record 2");

    workOff(Integer.MAX_VALUE, true);

    assertThat(done).containsExactly("record 1", "record 2", "report 1", "report 2");
  }

  @Test
  void theyRunOnceAndNoLaterThanTheirTurnWhileTheyMayNotPass() {
    add("report 1", "record 1", "record 2", "report 2", "record 3");

    workOff(1, true);
    workOff(4, false);
    workOff(Integer.MAX_VALUE, true);

    assertThat(done).containsExactly("record 1", "report 1", "record 2", "report 2", "record 3");
  }

  private void add(String... names) {
    for (String name : names) {
      if (name.startsWith("record")) {
        inbox.addAhead(() -> done.add(name));
      } else {
        inbox.add(() -> done.add(name));
      }
    }
  }

  private void workOff(int most, boolean mayPass) {
    for (int left = most; left > 0 && inbox.poll(mayPass) instanceof Inbox.Task task; left--) {
      task.run();
    }
  }
}
