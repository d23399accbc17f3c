package dev.hitless.controller.core.health;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Follows one controller's symptoms through time, so that nothing flaps. A symptom counts once it
 * has lasted, and leaves a doubt afterwards, which doubles with each relapse: a sick controller may
 * look well only because it has been given nothing to do.
 */
final class FlapDamper {
  /** A delay counts for this long after it was last seen. */
  private static final long LINGER_MS = 1_000;

  private static final long RELAPSE_WITHIN_MS = 60_000;
  private static final int MAX_DOUBLINGS = 4;

  /** After an outage the first to be fit would get every shard, if it didn't wait for the rest. */
  private static final long SETTLED_MS = 500;

  private static final long WARM_MS = 500;

  /** When all start together, each seems to warm up until it has heard the others. */
  private static final long SHORTEST_REHEARSAL_MS = 2_000;

  /** The latest spell of one symptom, and how often it has come back. */
  private static final class Spell {
    long sinceMs;
    long seenMs = Long.MIN_VALUE / 2;
    long doubtUntilMs = Long.MIN_VALUE / 2;
    int doublings;
  }

  private final Map<Symptom, Spell> spells = new EnumMap<>(Symptom.class);
  private final Set<Symptom> present = EnumSet.of(Symptom.ABSENT);
  private final ShareDamper shareDamper = new ShareDamper();
  private long downMs;
  private long symptomMs;

  void observe(Set<Symptom> seen, ShareDamper.Pace pace, long nowMs) {
    if (seen.contains(Symptom.ABSENT)) {
      // What it had before a restart says nothing of the new process.
      spells.clear();
      present.clear();
      shareDamper.forget(nowMs);
    }
    for (Symptom symptom : Symptom.values()) {
      if (seen.contains(symptom)) {
        see(symptom, spells.computeIfAbsent(symptom, _ -> new Spell()), nowMs);
      } else if (!symptom.isDelay() || nowMs - seenMs(symptom) > LINGER_MS) {
        present.remove(symptom);
      }
    }
    downMs = present.stream().anyMatch(each -> each.toOwn == Fitness.DOWN) ? nowMs : downMs;
    symptomMs = present.isEmpty() ? symptomMs : nowMs;
    boolean wasRelieved =
        spells.entrySet().stream()
            .anyMatch(each -> each.getKey().isSlowness() && nowMs < each.getValue().doubtUntilMs);
    if (spells.get(Symptom.WARMING_UP) instanceof Spell warmUp
        && present.contains(Symptom.WARMING_UP)
        && nowMs - warmUp.sinceMs >= SHORTEST_REHEARSAL_MS) {
      shareDamper.onRehearsing(nowMs);
    } else {
      shareDamper.observe(pace, wasRelieved, nowMs);
    }
  }

  private long seenMs(Symptom symptom) {
    return Optional.ofNullable(spells.get(symptom)).map(spell -> spell.seenMs).orElse(0L);
  }

  private void see(Symptom symptom, Spell spell, long nowMs) {
    if (!present.contains(symptom) && nowMs - spell.seenMs > symptom.minDurationMs / 2) {
      spell.sinceMs = nowMs;
    }
    spell.seenMs = nowMs;
    if (nowMs - spell.sinceMs < symptom.minDurationMs) {
      return;
    }
    if (present.add(symptom)) {
      boolean relapse = nowMs - spell.doubtUntilMs < RELAPSE_WITHIN_MS;
      spell.doublings = relapse ? Math.min(spell.doublings + 1, MAX_DOUBLINGS) : 0;
    }
    spell.doubtUntilMs = nowMs + (symptom.probationMs << spell.doublings);
  }

  boolean hasDelay() {
    return present.stream().anyMatch(Symptom::isDelay);
  }

  private boolean persists(Symptom symptom) {
    Spell spell = spells.get(symptom);
    return spell == null || spell.seenMs - spell.sinceMs >= symptom.probationMs;
  }

  MemberHealth assess(
      SymptomDetector.Evidence evidence, SymptomDetector symptomDetector, long nowMs) {
    Fitness toOwn = Fitness.FIT;
    Fitness toLead = Fitness.FIT;
    Optional<Symptom> past = Optional.empty();
    for (var each : spells.entrySet()) {
      Symptom symptom = each.getKey();
      if (symptom == Symptom.SLOW_ROUNDS && !symptomDetector.isSpared(evidence)) {
        continue;
      }
      if (present.contains(symptom)) {
        toOwn = toOwn.orWorse(symptom.toOwn);
        toLead = toLead.orWorse(symptom.toLead);
      } else if (nowMs < each.getValue().doubtUntilMs) {
        past = past.or(() -> Optional.of(symptom));
        toOwn = toOwn.orWorse(Fitness.DOUBTFUL);
        toLead = symptom.isDelay() ? toLead.orWorse(Fitness.DOUBTFUL) : toLead;
      }
    }
    Optional<Symptom> worst = present.stream().findFirst();
    return new MemberHealth(
        evidence.said(),
        evidence.silentMs(),
        worst,
        worst.filter(this::persists).isPresent(),
        past,
        toOwn,
        toLead,
        nowMs - downMs >= SETTLED_MS,
        toOwn == Fitness.FIT && nowMs - symptomMs >= WARM_MS && symptomDetector.keepsUp(evidence),
        shareDamper.share());
  }
}
