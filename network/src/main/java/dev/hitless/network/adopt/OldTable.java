package dev.hitless.network.adopt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** One table of a dump, indexed so that a tenant's packets don't meet all other tenants' flows. */
final class OldTable {
  private static final Comparator<OldFlow> PRECEDENCE =
      Comparator.comparingInt((OldFlow flow) -> -flow.priority()).thenComparingInt(OldFlow::line);

  /** The flows that ask for the same bits. */
  private static final class SameBits {
    final List<OldFlow> flows = new ArrayList<>();

    /** By the set of fields that a lookup knew: each flow's hash over its position, sorted. */
    final Map<Long, long[]> indexes = new ConcurrentHashMap<>();

    void addCandidates(Header header, List<OldFlow> found) {
      long known = 0;
      int hash = 0;
      for (FieldBits bits : flows.getFirst().match()) {
        if (header.knows(bits.field(), bits.mask())) {
          known |= 1L << bits.field().ordinal();
          hash = mix(hash, header.value(bits.field()) & bits.mask());
        }
      }
      long[] index = indexes.computeIfAbsent(known, this::indexBy);
      int at = Arrays.binarySearch(index, (long) hash << Integer.SIZE);
      for (at = at < 0 ? ~at : at; at < index.length && index[at] >> Integer.SIZE == hash; at++) {
        found.add(flows.get((int) index[at]));
      }
    }

    private long[] indexBy(long known) {
      long[] index = new long[flows.size()];
      for (int position = 0; position < index.length; position++) {
        int hash = 0;
        for (FieldBits bits : flows.get(position).match()) {
          hash = (known >>> bits.field().ordinal() & 1) == 0 ? hash : mix(hash, bits.value());
        }
        index[position] = (long) hash << Integer.SIZE | position;
      }
      Arrays.sort(index);
      return index;
    }

    private static int mix(int hash, long value) {
      return hash * 0x9e37_79b1 + Long.hashCode(value);
    }
  }

  private final Map<List<FieldBits>, SameBits> byBits = new LinkedHashMap<>();

  void add(OldFlow flow) {
    var masks = new ArrayList<FieldBits>();
    flow.match().forEach(bits -> masks.add(new FieldBits(bits.field(), 0, bits.mask())));
    byBits.computeIfAbsent(masks, _ -> new SameBits()).flows.add(flow);
  }

  Stream<OldFlow> flows() {
    return byBits.values().stream().flatMap(same -> same.flows.stream());
  }

  /** Any thread may ask, once all flows are added. */
  List<OldFlow> candidates(Header header) {
    var found = new ArrayList<OldFlow>();
    byBits.values().forEach(same -> same.addCandidates(header, found));
    found.sort(PRECEDENCE);
    return found;
  }
}
