package dev.hitless.openflow.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class EndpointTest {
  private static final EventLoopGroup LOOPS = Endpoint.newLoops(1, "listener");

  @Test
  void listeningTakesNeitherALiveSocketNorAnOrdinaryFile(@TempDir Path folder) throws IOException {
    var live = new Endpoint.Unix(folder.resolve("live"));
    var file = new Endpoint.Unix(Files.writeString(folder.resolve("file"), "precious"));
    var first = live.listen(LOOPS, _ -> {}).join();

    assertThatThrownBy(live.listen(LOOPS, _ -> {})::join).hasMessageContaining("can't listen");
    assertThatThrownBy(file.listen(LOOPS, _ -> {})::join).hasMessageContaining("can't listen");
    assertThat(file.path()).hasContent("precious");
    live.connect(LOOPS, _ -> {}).join().close();
    first.close().syncUninterruptibly();
  }
}
