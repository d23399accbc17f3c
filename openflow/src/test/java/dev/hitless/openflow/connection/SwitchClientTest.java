package dev.hitless.openflow.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.OpenFlowException;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client against a switch that the test plays byte by byte. */
@Timeout(120)
final class SwitchClientTest {
  private static final EventLoopGroup LOOPS = Endpoint.newLoops(1, "client");
  private static final String HELLO = "0500000800000000";

  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final CompletableFuture<SwitchClient> connecting =
      SwitchClient.connect(
          LOOPS,
          new Endpoint.Tcp(listener.getInetAddress().getHostAddress(), listener.getLocalPort()));
  private final Socket peer = listener.accept();

  SwitchClientTest() throws IOException {
    hear();
  }

  @AfterEach
  void hangUp() throws IOException {
    peer.close();
    listener.close();
  }

  @Test
  void aSwitchWithoutOurVersionIsNamedAsSuch() throws IOException {
    say("0400000800000000");

    assertThatThrownBy(connecting::join).hasMessageContaining("OpenFlow 1.4 is not on offer");
  }

  @Test
  void echoesAreAnswered() throws IOException {
    say(HELLO + "0502000a00000007cafe");

    assertThat(hear()).isEqualTo("0503000a00000007cafe");
  }

  @Test
  void aNiciraErrorFailsOnlyItsOwnRequest() throws IOException {
    say(HELLO);
    var refused = connecting.join().barrier();
    var granted = connecting.join().barrier();

    say("05010010" + hear().substring(8, 16) + "ffff000100002320");
    say("05150008" + hear().substring(8, 16));

    assertThatThrownBy(refused::join).hasCauseInstanceOf(OpenFlowException.class);
    granted.join();
  }

  @Test
  void aGarbledReplyLeavesTheOutcomeUnknown() throws IOException {
    say(HELLO);
    var dump = connecting.join().dump(FlowFilter.ALL, (_, _) -> {});

    say("05130018" + hear().substring(8, 16) + "0001000000000000" + "0000000000000000");

    assertThatThrownBy(dump::join).hasCauseInstanceOf(IOException.class);
    connecting.join().closed().join();
    assertThatThrownBy(connecting.join().barrier()::join).hasCauseInstanceOf(IOException.class);
  }

  private void say(String hex) throws IOException {
    peer.getOutputStream().write(HexFormat.of().parseHex(hex));
  }

  private String hear() throws IOException {
    byte[] header = peer.getInputStream().readNBytes(8);
    byte[] body = peer.getInputStream().readNBytes(ByteBuffer.wrap(header).getChar(2) - 8);
    return HexFormat.of().formatHex(header) + HexFormat.of().formatHex(body);
  }
}
