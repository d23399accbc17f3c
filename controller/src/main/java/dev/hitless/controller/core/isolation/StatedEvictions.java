package dev.hitless.controller.core.isolation;

import com.google.protobuf.ByteString;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Setting;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The ledger counts an isolated switch as evicted, though it is expected back. A setting notes that
 * an operator has given a switch up, since that must be known before the level is raised.
 */
public final class StatedEvictions {
  private static final String PREFIX = "evicted/";

  private StatedEvictions() {}

  /** To follow an operator's eviction. */
  public static AdminRecord.Builder noteOf(SwitchId id) {
    return AdminRecord.newBuilder()
        .setSetting(
            Setting.newBuilder().setKey(PREFIX + id).setValue(ByteString.copyFromUtf8("1")));
  }

  /** The evicted switches, less those that have only been isolated. */
  public static Set<SwitchId> in(Ledger ledger) {
    return ledger.evicted().stream()
        .filter(id -> !isOnlyIsolated(id, ledger))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static boolean isOnlyIsolated(SwitchId id, Ledger ledger) {
    return ledger.isolations().all().get(id) instanceof Isolation isolation
        && isolation.getCause() != Isolation.Cause.EVICTED
        && ledger.isolatedSwitches().contains(id)
        && ledger.setting(PREFIX + id).isEmpty();
  }

  /** The record that removes the note of a switch which has come back, or has left the fabric. */
  public static Optional<AdminRecord.Builder> outdatedNote(Ledger ledger) {
    return ledger.settingKeysUnder(PREFIX).stream()
        .filter(key -> !ledger.evicted().contains(new SwitchId(key.substring(PREFIX.length()))))
        .findFirst()
        .map(key -> AdminRecord.newBuilder().setSetting(Setting.newBuilder().setKey(key)));
  }
}
