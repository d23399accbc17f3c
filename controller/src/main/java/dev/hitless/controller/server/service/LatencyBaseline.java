package dev.hitless.controller.server.service;

import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.controller.server.stream.ConnectedAgents;
import dev.hitless.wire.api.FloorRequest;
import dev.hitless.wire.api.FloorTime;
import java.util.ArrayList;
import java.util.Collections;

/**
 * Times the least that a commit can cost: two appends and two rounds to the switches, all empty.
 */
record LatencyBaseline(CoreQueries coreQueries, ConnectedAgents agents) {
  private static final double NANOS_PER_MS = 1e6;

  /** A linearizable read is an empty entry in the log, so it costs what an empty append does. */
  FloorTime measure(FloorRequest request) {
    var links = new ArrayList<>(agents.all());
    Collections.shuffle(links);
    long count = Math.min(links.size(), Integer.toUnsignedLong(request.getSwitchCount()));
    long ledgerNanos = 0;
    int answered = 0;
    long began = System.nanoTime();
    for (int round = 0; round < 2; round++) {
      long appendBegan = System.nanoTime();
      coreQueries.catchUp();
      ledgerNanos += System.nanoTime() - appendBegan;
      answered = SwitchHandler.echo(links.subList(0, (int) count)).size();
    }
    long totalNanos = System.nanoTime() - began;
    return FloorTime.newBuilder()
        .setTotalMs(totalNanos / NANOS_PER_MS)
        .setLedgerMs(ledgerNanos / NANOS_PER_MS)
        .setSwitchesMs((totalNanos - ledgerNanos) / NANOS_PER_MS)
        .setSwitchCount(answered)
        .build();
  }
}
