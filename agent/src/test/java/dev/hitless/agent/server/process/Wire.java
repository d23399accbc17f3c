package dev.hitless.agent.server.process;

import static org.awaitility.Awaitility.await;

import dev.hitless.openflow.ovs.PrivateOvs;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** A host's end of a port of a private Open vSwitch. */
final class Wire implements AutoCloseable {
  private final SocketChannel socket;

  private Wire(SocketChannel socket) {
    this.socket = socket;
  }

  /** Adds an interface with that number, and that name and id. Returns once the switch hears it. */
  static Wire plug(PrivateOvs ovs, Path folder, String name, int number) throws IOException {
    Path path = PrivateOvs.port(folder, number).path();
    ovs.vsctl(
        "add-port br0 %1$s -- set interface %1$s type=dummy ofport_request=%2$d external_ids:iface-id=%1$s options:pstream=punix:%3$s"
            .formatted(name, number, path)
            .split(" "));
    ovs.appctl("netdev-dummy/set-admin-state", name, "up");
    var wire = new Wire(SocketChannel.open(UnixDomainSocketAddress.of(path)));

    wire.send(new byte[60]);
    Pattern heard = Pattern.compile(": " + name + " .*\\s+RX packets:1 ");
    await().atMost(Site.PATIENCE).until(() -> heard.matcher(ovs.appctl("dpctl/show", "-s")).find());
    return wire;
  }

  void send(byte[] frame) throws IOException {
    socket.write(
        ByteBuffer.allocate(2 + frame.length).putShort((short) frame.length).put(frame).flip());
  }

  byte[] receive() throws IOException {
    var in = new DataInputStream(Channels.newInputStream(socket));
    return in.readNBytes(in.readUnsignedShort());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
