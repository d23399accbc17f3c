package dev.hitless.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogQueueTest {
  private final CompletableFuture<Boolean> reads = new CompletableFuture<>();
  private final CompletableFuture<Long> dropped = new CompletableFuture<>();
  private final ByteArrayOutputStream reader =
      new ByteArrayOutputStream() {
        @Override
        public void write(byte[] line) {
          reads.join();
          write(line, 0, line.length);
        }
      };
  private final LogQueue queue = new LogQueue(reader, 8, dropped::complete);
  private final Thread writer = Thread.ofPlatform().daemon().start(queue::passOn);

  @AfterEach
  void stop() {
    reads.complete(true);
    writer.interrupt();
  }

  @Test
  void aStalledReaderCostsWholeLinesWhichAreCounted() throws Exception {
    for (String line : List.of("one\n", "two\n", "three\n", "four\n")) {
      queue.write(line.getBytes(UTF_8));
    }

    reads.complete(true);

    assertThat(dropped.get(30, SECONDS)).isEqualTo(2);
    assertThat(reader.toString(UTF_8)).isEqualTo("one\ntwo\n");
  }

  @Test
  void theLastLinesAreAwaitedButNotForEver() throws IOException {
    queue.write("last\n".getBytes(UTF_8));
    queue.drain(Duration.ofMillis(10));
    assertThat(reader.size()).isZero();

    reads.complete(true);
    queue.drain(Duration.ofSeconds(30));

    assertThat(reader.toString(UTF_8)).isEqualTo("last\n");
  }
}
