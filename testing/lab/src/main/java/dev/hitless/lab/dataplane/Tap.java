package dev.hitless.lab.dataplane;

import dev.hitless.openflow.plane.PlaneListener;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * The lab's connection to the switches' edge ports. It sends probes, and tells a {@link
 * PlaneListener} of each one's trace and of each change to a table. It reconnects by itself to a
 * switch that comes back.
 */
public interface Tap extends AutoCloseable {

  /** What {@link #send} does. */
  interface Sender {
    boolean send(String switchId, int port, byte[] frame);
  }

  /** Returns false if the switch can't be reached, so that the frame is lost. Any thread. */
  boolean send(String switchId, int port, byte[] frame);

  /** Returns once nothing that these switches do can go unheard. */
  void awaitListening(Collection<String> switchIds);

  /** The same, but it need not wait for a switch that is off. */
  default void awaitListeningUnlessOff(Collection<String> switchIds) {
    awaitListening(switchIds);
  }

  /** So far. A tap on the ports themselves has no feed to lose, and one clock. */
  default Coverage coverage() {
    return new Coverage(List.of(), Map.of());
  }

  @Override
  void close();

  /** This tap, but with its frames given to the sender, which may pass them on to this one. */
  default Tap sendingBy(Sender sender) {
    return new Tap() {
      @Override
      public boolean send(String switchId, int port, byte[] frame) {
        return sender.send(switchId, port, frame);
      }

      @Override
      public void awaitListening(Collection<String> switchIds) {
        Tap.this.awaitListening(switchIds);
      }

      @Override
      public void close() {
        Tap.this.close();
      }
    };
  }
}
