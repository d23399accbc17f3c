package dev.hitless.ledger.state;

import com.google.common.primitives.Longs;
import dev.hitless.ledger.store.Store;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.ledger.StoredAdmin;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * The revision of each switch's survey. One counter rises whenever what some survey says may have
 * changed, and a switch's revision is the last rise that concerned it. An agent that hears a higher
 * one also keeps the order's mark.
 */
public final class SurveyRevisions {
  /** Enough that some are reached, even while a rack or a hall is away. */
  private static final int WITNESSES = 16;

  private final Store store;
  private final IntSupplier level;
  private long newest;
  private long ofAll;

  /** Those that are above {@link #ofAll}, the lowest first. */
  private final LinkedHashMap<SwitchId, Long> ofSome = new LinkedHashMap<>();

  SurveyRevisions(Store store, StoredAdmin stored, IntSupplier level) {
    this.store = store;
    this.level = level;
    newest = stored.getSurveyRevision();
    ofAll = newest - stored.getPartialRises();
    var found = new ArrayList<Map.Entry<SwitchId, Long>>();
    store.scan(
        Keys.SURVEY_REVISIONS,
        Keys.end(Keys.SURVEY_REVISIONS),
        (key, value) ->
            found.add(Map.entry(new SwitchId(Keys.rest(key)), Longs.fromByteArray(value))));
    found.sort(Map.Entry.comparingByValue());
    found.forEach(each -> ofSome.put(each.getKey(), each.getValue()));
  }

  void addTo(StoredAdmin.Builder stored) {
    stored.setSurveyRevision(newest).setPartialRises(newest - ofAll);
  }

  long newest() {
    return newest;
  }

  public long of(SwitchId id) {
    return ofSome.getOrDefault(id, ofAll);
  }

  /** Whether a survey of that revision has told the switch all that one would tell it now. */
  public boolean isCurrent(SwitchId id, long revision) {
    return revision == of(id);
  }

  /** The switches that the rises after that revision concern, or nothing if they concern all. */
  public Optional<List<SwitchId>> concernedSince(long revision) {
    return revision < ofAll || revision > newest
        ? Optional.empty()
        : Optional.of(
            ofSome.reversed().entrySet().stream()
                .takeWhile(each -> each.getValue() > revision)
                .map(Map.Entry::getKey)
                .toList());
  }

  long raiseAtAll() {
    skipTo(newest + 1);
    return newest;
  }

  void raiseAt(Collection<SwitchId> concerned) {
    if (Feature.SURVEYS_BY_SWITCH.isOnAt(level.getAsInt())) {
      newest++;
      for (SwitchId id : concerned) {
        ofSome.putLast(id, newest);
        store.put(Keys.surveyRevision(id), Longs.toByteArray(newest));
      }
    } else {
      raiseAtAll();
    }
  }

  void skipTo(long revision) {
    newest = revision;
    ofAll = revision;
    ofSome.keySet().forEach(id -> store.delete(Keys.surveyRevision(id)));
    ofSome.clear();
  }

  /**
   * A few switches from all over the fabric, to be given the mark of the record that is applying.
   * Disks from before a switch was entered or came back would not wait to hear that one, but they
   * wait for these, and one unknown mark refutes them.
   */
  List<SwitchId> witnesses(Fabric fabric, Predicate<SwitchId> isAwaitedByOlderDisks) {
    var witnesses = new ArrayList<SwitchId>();
    int gap = Math.ceilDiv(fabric.switches().size(), WITNESSES);
    int passed = 0;
    for (Fabric.Switch each : fabric.switches()) {
      if (passed++ >= witnesses.size() * gap && isAwaitedByOlderDisks.test(each.id())) {
        witnesses.add(each.id());
      }
    }
    return witnesses;
  }
}
