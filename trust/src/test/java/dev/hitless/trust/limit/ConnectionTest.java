package dev.hitless.trust.limit;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private final ConnectionBudgets budgets =
      new ConnectionBudgets(
          new FairSharePool(100, 100), new FairSharePool(100, 4), new Semaphore(2));

  @Test
  void callersWhoHaveShownWhoTheyAreStillTakeNoMoreFilesThanAreSpare() {
    EmbeddedChannel first = connect("a");
    EmbeddedChannel second = connect("b");
    assertThat(connect("c").isOpen()).isFalse();
    assertThat(connect("c").isOpen()).isFalse();

    first.close();

    assertThat(connect("c").isOpen()).isTrue();
    assertThat(second.isOpen()).isTrue();
  }

  private EmbeddedChannel connect(String caller) {
    var channel = new EmbeddedChannel();
    var connection = new Connection(channel, budgets);
    channel.pipeline().addFirst(connection);
    connection.identify(caller);
    return channel;
  }
}
