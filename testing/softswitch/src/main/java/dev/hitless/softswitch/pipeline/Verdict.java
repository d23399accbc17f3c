package dev.hitless.softswitch.pipeline;

import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.frame.FrameFate;
import dev.hitless.openflow.frame.PortFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a switch did with a frame.
 *
 * @param hits the entries that it hit, in order
 * @param drop why there are no departures, or null if there are some
 * @param frame as it was when the pipeline ended
 * @param copiesForMaster with the ports that they seemed to have come by
 */
public record Verdict(
    List<Flow> hits,
    List<Departure> departures,
    @Nullable FrameFate drop,
    int lastTable,
    byte[] frame,
    List<PortFrame> copiesForMaster) {

  public record Departure(int port, byte[] frame) {}
}
