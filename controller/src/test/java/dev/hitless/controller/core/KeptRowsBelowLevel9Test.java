package dev.hitless.controller.core;

import dev.hitless.knownbug.KnownBug;
import dev.hitless.protocol.FormatLevel;

class KeptRowsBelowLevel9Test extends KeptRowsTest {
  @Override
  int level() {
    return FormatLevel.FIFTH_RELEASE;
  }

  @Override
  void assertAllAreBack() {
    KnownBug.shows("3-T90", "tenants", super::assertAllAreBack);
  }
}
