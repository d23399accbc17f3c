package dev.hitless.agent.core;

import dev.hitless.agent.tables.Tables;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Port;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.wire.agent.Survey;
import java.util.SortedSet;
import java.util.TreeSet;

/** A switch's part of the fabric. */
record Settings(
    long revision, SortedSet<Integer> linkPorts, int capacity, DigestKey key, int level) {
  private static final int MOST_SHARDS = 1 << 16;

  Settings unrevised() {
    return new Settings(-1, linkPorts, capacity, key, level);
  }

  static Settings of(Survey survey) {
    return new Settings(
        survey.getRevision(),
        new TreeSet<>(survey.getLinkPortsList()),
        survey.getCapacity(),
        DigestKeys.read(survey.getDigestKey()),
        survey.getLevel());
  }

  static boolean isSensible(Survey survey) {
    return isShardCount(survey.getShardCount())
        && survey.getCapacity() >= 0
        && DigestKeys.isKey(survey.getDigestKey())
        && survey.getLinkPortsList().stream().allMatch(port -> port >= 1 && port <= Port.HIGHEST);
  }

  static boolean isShardCount(int count) {
    return count >= 1 && count <= MOST_SHARDS;
  }

  /** The ports that a packet can both enter and leave by. */
  SortedSet<Integer> portsInUse(Tables tables) {
    var ports = new TreeSet<>(linkPorts);
    ports.addAll(tables.edgePorts());
    return ports;
  }
}
