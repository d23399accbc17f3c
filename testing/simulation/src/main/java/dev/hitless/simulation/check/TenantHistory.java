package dev.hitless.simulation.check;

import com.google.protobuf.ByteString;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.simulation.check.WindowExcuses.Window;
import dev.hitless.simulation.engine.Check;
import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.reference.Intent;
import dev.hitless.simulation.reference.Item;
import dev.hitless.simulation.reference.MachineFile;
import dev.hitless.simulation.reference.Request;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * What one tenant's versions must be. The ledger says only which request took which version; the
 * policies are worked out here from what was submitted.
 */
public final class TenantHistory {
  /** As much of the history as a backup has. */
  record Saved(
      int versions,
      Map<String, Integer> committed,
      Set<String> refused,
      Map<String, ByteString> firstChanges,
      Set<ByteString> turnedAway,
      int unconfirmedSince,
      Window window,
      WindowExcuses.Saved excuses) {}

  private record Lost(Intent intent, Set<SwitchId> reached) {}

  private final TenantId id;
  private final Fabric cabling;
  private final List<Intent> versions = new ArrayList<>(List.of(Intent.EMPTY));
  private final List<Set<SwitchId>> reached = new ArrayList<>(List.of(Set.of()));

  /** By the versions that edits made. */
  private final NavigableMap<Integer, MachineFile> files =
      new TreeMap<>(Map.of(0, MachineFile.NONE));

  private final Map<ByteString, Request> submitted = new HashMap<>();
  private final Map<String, ByteString> firstChanges = new HashMap<>();
  private final Set<ByteString> turnedAway = new HashSet<>();
  private final Map<String, Integer> committed = new HashMap<>();
  private final Set<String> refused = new HashSet<>();
  private final Set<String> toCancel = new HashSet<>();
  private final BitSet waveEnds = new BitSet();
  private final BitSet skipped = new BitSet();
  private final NavigableMap<Integer, Lost> lost = new TreeMap<>();
  private int skippedTo;
  private boolean restoring;
  private int unconfirmedSince = -1;

  /** The latest version's, which is open only while that is unconfirmed. */
  private Window window = new Window(0, 0, 0);

  private final WindowExcuses excuses = new WindowExcuses();

  private int saidInForce;
  private int saidCollected;

  TenantHistory(TenantId id, Fabric cabling) {
    this.id = id;
    this.cabling = cabling;
  }

  public TenantId id() {
    return id;
  }

  /** By version; the first is the empty policy before any commit. */
  public List<Intent> versions() {
    return Collections.unmodifiableList(versions);
  }

  public int latest() {
    return versions.size() - 1;
  }

  public Intent at(int version) {
    return versions.get(version);
  }

  public MachineFile file() {
    return files.lastEntry().getValue();
  }

  /** What a packet with that stamp must meet, even if the ledger has lost the version. */
  Intent carriedBy(int version) {
    Lost known = lost.get(version);
    return known == null ? at(version) : known.intent();
  }

  boolean isLost(int version) {
    return lost.containsKey(version);
  }

  /** Of this history or a lost one. */
  int highestEver() {
    return lost.isEmpty() ? latest() : Math.max(latest(), lost.lastKey());
  }

  int highestBeforeRestore() {
    return skippedTo == 0 ? highestEver() : skippedTo - 1;
  }

  Saved save() {
    return new Saved(
        versions.size(),
        Map.copyOf(committed),
        Set.copyOf(refused),
        Map.copyOf(firstChanges),
        Set.copyOf(turnedAway),
        unconfirmedSince,
        window,
        excuses.save());
  }

  void goBackTo(Saved saved) {
    for (int version = latest(); version >= saved.versions(); version--) {
      var gone = new Lost(versions.removeLast(), reached.removeLast());
      if (!skipped.get(version)) {
        lost.put(version, gone);
      }
      waveEnds.clear(version);
      skipped.clear(version);
    }
    files.tailMap(saved.versions()).clear();
    committed.keySet().retainAll(saved.committed().keySet());
    refused.retainAll(saved.refused());
    firstChanges.keySet().retainAll(saved.firstChanges().keySet());
    turnedAway.retainAll(saved.turnedAway());
    unconfirmedSince = saved.unconfirmedSince();
    window = saved.window();
    excuses.goBackTo(saved.excuses());
    skippedTo = 0;
    saidInForce = 0;
    saidCollected = 0;
    restoring = true;
  }

  /** No later version is lower. */
  void skipTo(int version) {
    skippedTo = version;
  }

  /** Until then, answers told what the backup knew to be in force, and bound nobody. */
  void noteRestored() {
    restoring = false;
  }

  /** A restore has made the latest policy a new version. */
  void renew() {
    add(at(latest()));
    endWave();
  }

  /** The latest version that any answer has said to be in force. */
  int saidInForce() {
    return saidInForce;
  }

  void sayInForce(int version) {
    saidInForce = restoring ? 0 : Math.max(saidInForce, version);
  }

  int saidCollected() {
    return saidCollected;
  }

  void sayCollected(int version) {
    saidCollected = restoring ? 0 : Math.max(saidCollected, version);
  }

  /** The versions so far are all that their record committed. */
  void endWave() {
    waveEnds.set(latest());
  }

  Intent afterWaveOf(int version) {
    return at(waveEnds.nextSetBit(version));
  }

  /** Whether a packet of that version can come to that switch. */
  public boolean reaches(int version, SwitchId on) {
    Lost known = lost.get(version);
    return (known == null ? reached.get(version) : known.reached()).contains(on);
  }

  public void submit(Request request) {
    submitted.put(request.call().getFingerprint(), request);
    excuses.submitted(request.call());
  }

  public void askToCancel(String requestId) {
    toCancel.add(requestId);
  }

  boolean wasAskedToCancel(String requestId) {
    return toCancel.contains(requestId);
  }

  /** The ledger has given the request id to that change. It never gives it to another. */
  void bind(String requestId, ByteString fingerprint) {
    Check.ONE_CHANGE_PER_REQUEST_ID.require(
        firstChanges.computeIfAbsent(requestId, _ -> fingerprint).equals(fingerprint)
            && !turnedAway.contains(fingerprint),
        () -> requestId + " went to a change that it did not belong to");
  }

  boolean isFirstChange(Call call) {
    ByteString first = firstChanges.get(call.getRequestId());
    // An id that is cancelled before any change has come under it belongs to them all.
    return call.getFingerprint().equals(first)
        || (ByteString.EMPTY.equals(first) && wasAskedToCancel(call.getRequestId()));
  }

  /** It was told that its request id is another change's. */
  void turnAway(Call call) {
    Check.ONE_CHANGE_PER_REQUEST_ID.require(
        !isFirstChange(call),
        () -> call.getRequestId() + " was called reused, and is the same change");
    turnedAway.add(call.getFingerprint());
  }

  int timeoutMsOf(String requestId) {
    Request request = submitted.get(firstChanges.get(requestId));
    return request == null ? 0 : request.call().getTimeoutMs();
  }

  String tokenKeyOf(String requestId) {
    Request request = submitted.get(firstChanges.get(requestId));
    return request == null ? "" : request.call().getTokenKey();
  }

  /** 0 unless the request has committed. */
  int versionOf(String requestId) {
    return committed.getOrDefault(requestId, 0);
  }

  boolean wasRefused(String requestId) {
    return refused.contains(requestId);
  }

  void refuse(String requestId, Refusal refusal) {
    Check.VERSIONS_IN_COMMIT_ORDER.require(
        versionOf(requestId) == 0,
        () -> "%s was refused, yet it is version %d".formatted(requestId, versionOf(requestId)));
    Request request = submitted.get(firstChanges.get(requestId));
    Check.RIGHT_VERDICT.require(
        request == null
            || request.edit().isEmpty()
            || isForLateness(refusal)
            || refusal.getReason() == Refusal.Reason.CANCELLED,
        () -> "%s is valid after any other edit, yet: %s".formatted(requestId, refusal));
    refused.add(requestId);
    // A rollback that is refused is given up, and the unconfirmed version then counts as kept.
    if (requestId.startsWith("unconfirmed-" + latest() + "-") && !isForLateness(refusal)) {
      unconfirmedSince = -1;
    }
  }

  /**
   * @param onlyStated whether the format level lets only a commit confirm that says so
   */
  void recordRefusal(String requestId, Refusal refusal, boolean onlyStated, long nowMicros) {
    if (unconfirmedSince >= 0) {
      excuses.refused(requestId, refusal, window, onlyStated, nowMicros);
    }
    excuses.decided(requestId, nowMicros);
    refuse(requestId, refusal);
  }

  boolean wasBehindAWindow(String requestId) {
    return excuses.covers(requestId);
  }

  static boolean isForLateness(Refusal refusal) {
    return refusal.getReason() == Refusal.Reason.TIMED_OUT
        || refusal.getReason() == Refusal.Reason.SWITCH_UNREACHABLE;
  }

  /** Returns whether this was the controller's own rollback of an unconfirmed commit. */
  boolean commit(String requestId, long nowMicros) {
    Check.VERSIONS_IN_COMMIT_ORDER.require(
        !wasRefused(requestId), () -> requestId + " committed after it had been refused");
    Check.ACKNOWLEDGED_COMMIT_SURVIVES.require(
        committed.putIfAbsent(requestId, Math.max(latest() + 1, skippedTo)) == null,
        () -> requestId + " committed twice");
    excuses.decided(requestId, nowMicros);
    Request request = submitted.get(firstChanges.get(requestId));
    if (request == null) {
      Check.RIGHT_VERDICT.require(
          unconfirmedSince >= 0, () -> requestId + " committed, and nobody asked for it");
      add(at(unconfirmedSince));
      unconfirmedSince = -1;
      return true;
    }
    Call call = request.call();
    Check.RIGHT_VERDICT.require(
        call.getMalformed().isEmpty()
            && (!call.hasBaseVersion() || call.getBaseVersion() == latest())
            && call.getRollbackTo() <= latest()
            && !skipped.get(call.getRollbackTo()),
        () -> "%s may not follow version %d of %s".formatted(requestId, latest(), id));
    unconfirmedSince = call.getConfirmWithinMs() == 0 ? -1 : latest();
    if (request.edit().isPresent()) {
      MachineFile edited = request.edit().get().apply(file());
      add(edited.compiledFor(cabling));
      files.put(latest(), edited);
      return false;
    }
    add(call.hasRollbackTo() ? at(call.getRollbackTo()) : at(latest()).after(request.amendment()));
    window =
        new Window(latest(), nowMicros, nowMicros + call.getConfirmWithinMs() * Engine.MILLISECOND);
    return false;
  }

  private void add(Intent intent) {
    while (versions.size() < skippedTo) {
      skipped.set(versions.size());
      versions.add(versions.getLast());
      reached.add(reached.getLast());
    }
    Check.NUMBERS_ARE_USED_ONCE.require(
        versions.size() > highestEver(),
        () -> "%s has a version %d again".formatted(id, versions.size()));
    var switches = new HashSet<SwitchId>();
    for (Item item : intent.items()) {
      switches.add(item.on());
      Intent.nextHop(item, cabling).ifPresent(switches::add);
    }
    versions.add(intent);
    reached.add(switches);
  }

  @Override
  public String toString() {
    return id.toString();
  }
}
