package dev.hitless.controller.core;

import dev.hitless.protocol.FormatLevel;

/** The disks are of a level that records an unproven start. */
class LostRaiseFromLevel10Test extends ReleasedLevelTest {
  @Override
  int level() {
    return FormatLevel.SEVENTH_RELEASE;
  }
}
