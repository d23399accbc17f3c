package dev.hitless.agent.core;

import dev.hitless.agent.core.pipeline.GuardEntries;
import dev.hitless.agent.core.tables.InstalledTables;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Port;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.agent.Survey;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** A switch's part of the fabric. */
record SwitchSettings(
    long revision,
    SortedSet<Integer> linkPorts,
    SortedMap<Integer, Long> farEnds,
    int capacity,
    DigestKey key,
    int level,
    GuardEntries guards,
    boolean turnsBfd) {
  private static final int MAX_SHARDS = 1 << 16;

  SwitchSettings unrevised() {
    return new SwitchSettings(-1, linkPorts, farEnds, capacity, key, level, guards, turnsBfd);
  }

  /** Takes the capacity that the switch has had so far, or 0 if that is not known. */
  static SwitchSettings of(Survey survey, int capacity) {
    var farEnds = new TreeMap<Integer, Long>();
    survey.getCablesList().forEach(cable -> farEnds.put(cable.getPort(), cable.getFarEnd()));
    return new SwitchSettings(
        survey.getRevision(),
        new TreeSet<>(survey.getLinkPortsList()),
        farEnds,
        Math.max(survey.getCapacity(), survey.getKeepsCapacity() ? capacity : 0),
        DigestKeys.read(survey.getDigestKey()),
        survey.getLevel(),
        GuardEntries.of(survey.getGuards()),
        survey.getTurnsBfd());
  }

  static boolean isSensible(Survey survey) {
    return survey.getLevel() >= FormatLevel.LOWEST
        && isShardCount(survey.getShardCount())
        && survey.getCapacity() >= 0
        && GuardSpecs.isValid(survey.getGuards())
        && DigestKeys.isKey(survey.getDigestKey())
        && survey.getLinkPortsList().stream().allMatch(SwitchSettings::isPort)
        && survey.getCablesList().stream().allMatch(cable -> isPort(cable.getPort()));
  }

  static boolean isPort(int number) {
    return number >= 1 && number <= Port.HIGHEST;
  }

  static boolean isShardCount(int count) {
    return count >= 1 && count <= MAX_SHARDS;
  }

  /** The ports that a packet can both enter and leave by. */
  SortedSet<Integer> portsInUse(InstalledTables tables) {
    var ports = new TreeSet<>(linkPorts);
    ports.addAll(tables.edgePorts());
    return ports;
  }
}
