package dev.hitless.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * One switch's part of the underlay. A frame begins in the first layer, and goes on to the next
 * wherever none of its ports works. A key is a layer above the bits of a label.
 *
 * @param label the switch's own
 * @param runs in order. Each has ports, and is as long as it can be
 */
public record RouteTable(int label, List<Run> runs) {
  public static final int LAYERS = 3;
  public static final int KEYS_PER_LAYER = 1 << SwitchLabels.BITS;

  /** Open vSwitch's cost of a choice grows with its ports. */
  public static final int MAX_PORTS = 64;

  public static final RouteTable NONE = new RouteTable(SwitchLabels.UNLABELLED, List.of());

  private static final DigestKey DIGEST_KEY = new DigestKey(0x726f757465L, 0x7461626c65L);

  /** The frames of these keys leave by any of those ports. Both ends are included. */
  public record Run(int first, int last, List<Integer> ports) {
    public Run {
      InvalidPolicyException.requireRange("a route's first key", first, 0, last);
      InvalidPolicyException.requireRange(
          "a route's last key", last, 0, LAYERS * KEYS_PER_LAYER - 1);
    }

    public int size() {
      return last - first + 1;
    }
  }

  /** Joins the runs that go on from each other, and leaves out those without ports. */
  public static RouteTable of(int label, Collection<Run> inOrder) {
    var runs = new ArrayList<Run>();
    for (Run run : inOrder) {
      if (!runs.isEmpty()
          && runs.getLast().last() + 1 == run.first()
          && runs.getLast().ports().equals(run.ports())) {
        runs.add(new Run(runs.removeLast().first(), run.last(), run.ports()));
      } else if (!run.ports().isEmpty()) {
        runs.add(run);
      }
    }
    return new RouteTable(label, List.copyOf(runs));
  }

  /** With those in the place of what it has for their keys. Of two for one key, the later wins. */
  public RouteTable with(int ownLabel, List<Run> replacements) {
    var byFirst = new TreeMap<Integer, Run>();
    runs.forEach(run -> byFirst.put(run.first(), run));
    for (Run run : replacements) {
      splitAt(run.first(), byFirst);
      splitAt(run.last() + 1, byFirst);
      byFirst.subMap(run.first(), run.last() + 1).clear();
      byFirst.put(run.first(), run);
    }
    return of(ownLabel, byFirst.values());
  }

  private static void splitAt(int key, NavigableMap<Integer, Run> byFirst) {
    Map.Entry<Integer, Run> before = byFirst.lowerEntry(key);
    if (before != null && before.getValue().last() >= key) {
      Run run = before.getValue();
      byFirst.put(run.first(), new Run(run.first(), key - 1, run.ports()));
      byFirst.put(key, new Run(key, run.last(), run.ports()));
    }
  }

  public List<Integer> portsOf(int key) {
    int found =
        Collections.binarySearch(
            runs, new Run(key, key, List.of()), Comparator.comparingInt(Run::first));
    int index = found >= 0 ? found : -found - 2;
    return index >= 0 && runs.get(index).last() >= key ? runs.get(index).ports() : List.of();
  }

  public boolean isNone() {
    return label == SwitchLabels.UNLABELLED;
  }

  /** 0 for {@link #NONE}. No tenant has a say in routes, so the key need be no secret. */
  public long digest() {
    LongStream.Builder words = LongStream.builder().add(label);
    for (Run run : runs) {
      words.add(Long.MIN_VALUE | (long) run.first() << 32 | run.last());
      run.ports().forEach(words::add);
    }
    return isNone() ? 0 : DIGEST_KEY.hash(words.build().toArray());
  }
}
