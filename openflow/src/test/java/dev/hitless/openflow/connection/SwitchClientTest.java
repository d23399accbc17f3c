package dev.hitless.openflow.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.openflow.flow.FlowFilter;
import dev.hitless.openflow.flow.OpenFlowError;
import dev.hitless.openflow.flow.OpenFlowException;
import dev.hitless.openflow.flow.PortState;
import dev.hitless.openflow.wire.Messages;
import dev.hitless.openflow.wire.PortCodec;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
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

  @Test
  void aMonitorIsRefusedAlsoByAnErrorWithoutItsXid() throws IOException {
    say(HELLO);
    var monitor = connecting.join().monitor(1, _ -> {});
    hear();

    say("0501000c0000000000100005");

    assertThatThrownBy(monitor::join).hasCauseInstanceOf(OpenFlowException.class);
  }

  @Test
  void anyOtherErrorWithoutAnXidLeavesNoRequestWaiting() throws IOException {
    say(HELLO);
    var barrier = connecting.join().barrier();
    hear();

    say("0501000c0000000000010001");

    assertThatThrownBy(barrier::join)
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("unsupported message");
  }

  @Test
  void aPortHasACarrierUnlessItIsDownSwitchedOffOrDeleted() throws Exception {
    say(HELLO);
    var told = new LinkedBlockingQueue<PortState>();
    connecting.join().onPortStatus(told::add);

    say(portStatus(0, 0, 4) + portStatus(2, 0, 1) + portStatus(2, 1, 0) + portStatus(1, 0, 4));

    assertThat(told.take()).isEqualTo(new PortState(7, "eth1", 0x525400000001L, 0, true, false));
    assertThat(List.of(told.take(), told.take(), told.take())).noneMatch(PortState::hasCarrier);
  }

  @Test
  void aPortWithACarrierThatIsNotLiveIsFailing() throws Exception {
    say(HELLO);
    var told = new LinkedBlockingQueue<PortState>();
    connecting.join().onPortStatus(told::add);

    say(portStatus(2, 0, 0) + portStatus(2, 0, 1));

    assertThat(List.of(told.take(), told.take()))
        .map(PortState::isFailing)
        .containsExactly(true, false);
  }

  @Test
  void aDamagedPortStatusIsReadOrRefused() {
    var random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = HexFormat.of().parseHex(portStatus(0, 0, 4));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      var message =
          Unpooled.wrappedBuffer(bytes, 0, bytes.length - random.nextInt(2) * (round % 48));
      try {
        assertThat(Messages.read(message, PortCodec::readStatus).name()).hasSizeLessThan(16);
      } catch (OpenFlowException refusal) {
        assertThat(refusal.error()).isEqualTo(OpenFlowError.BAD_LENGTH);
      }
    }
  }

  private static String portStatus(int reason, int config, int state) {
    return "050c003800000000%02x00000000000000".formatted(reason)
        + "00000007002800005254000000010000"
        + "65746831000000000000000000000000"
        + "%08x%08x".formatted(config, state);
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
