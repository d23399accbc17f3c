package dev.hitless.protocol;

import dev.hitless.policy.DigestKey;
import dev.hitless.policy.Edit;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.Slice;
import dev.hitless.policy.Stamp;
import dev.hitless.policy.TenantNumber;
import dev.hitless.policy.Version;
import dev.hitless.wire.agent.Derivation;
import dev.hitless.wire.agent.RowName;
import dev.hitless.wire.agent.StampName;
import dev.hitless.wire.agent.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * Both ends of a {@link Write}. A write says everything that the switch is to hold for the tenant,
 * but names the rows' slices by digest and carries only what the agent lacks. So its result never
 * depends on which earlier writes arrived: it is the intended one, or nothing happens.
 */
public final class SliceWrites {
  /** Of one slice, if all are of the smallest kind. */
  public static final int MAX_ENTRIES = 2_700_000;

  /** Of one slice. That fits a message of 64 MiB, which any agent and relay takes. */
  public static final int MAX_BYTES = MAX_ENTRIES * Slice.ENTRY_BYTES;

  private SliceWrites() {}

  /**
   * Describes the desired slice to an agent.
   *
   * @param held the slices that the agent is expected to have, newest last; empty to send it whole
   */
  public static Write.Builder describe(
      TenantNumber tenant, LiveSlice desired, List<Slice> held, DigestKey key) {
    var write = Write.newBuilder().setTenant(tenant.value()).setOpenEnded(desired.openEnded());
    if (!desired.stamp().isNone()) {
      write.setStamp(nameOf(desired.stamp()));
    }
    var known = new ArrayList<>(held);
    for (LiveSlice.Row row : desired.rows()) {
      write.addRows(
          RowName.newBuilder()
              .setVersion(row.version().value())
              .setSeries(row.series().value())
              .setDigest(row.slice().digest(key)));
      if (!row.slice().isEmpty() && !includes(known, row.slice())) {
        Slice base = known.isEmpty() ? Slice.EMPTY : known.getLast();
        Edit edit = row.slice().editFrom(base);
        write.addDerivations(
            Derivation.newBuilder()
                .setBaseDigest(base.digest(key))
                .setDelete(PackedChanges.pack(edit.delete()))
                .setPut(PackedChanges.pack(edit.put())));
        known.add(row.slice());
      }
    }
    return write;
  }

  /** Mostly it is one of those very objects, and no rules need be compared. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean includes(List<Slice> slices, Slice slice) {
    for (Slice each : slices) {
      if (each == slice) {
        return true;
      }
    }
    return slices.contains(slice);
  }

  public static StampName nameOf(Stamp stamp) {
    return StampName.newBuilder()
        .setVersion(stamp.version().value())
        .setSeries(stamp.series().value())
        .build();
  }

  public static Stamp stampOf(StampName name) {
    return new Stamp(new Version(name.getVersion()), new Version(name.getSeries()));
  }

  /**
   * Works out what a write asks for. Slices that the agent holds already are shared, not copied.
   *
   * @param held the tenant's intact slices on this switch
   * @return empty if the write names a digest that is neither held nor derived
   * @throws InvalidPolicyException if the write makes no sense
   */
  public static Optional<LiveSlice> resolve(Write write, List<Slice> held, DigestKey key) {
    requireSensible(write);
    var byDigest = new HashMap<Long, Slice>();
    held.forEach(slice -> byDigest.put(slice.digest(key), slice));
    for (Derivation derivation : write.getDerivationsList()) {
      Slice base =
          derivation.getBaseDigest() == 0 ? Slice.EMPTY : byDigest.get(derivation.getBaseDigest());
      if (base != null) {
        Slice put = PackedChanges.unpackPlain(derivation.getPut()).requireWellFormed();
        if (put.asFlows() != put) {
          throw new InvalidPolicyException("a write has a rule that is more than one flow entry");
        }
        Slice derived =
            new Edit(PackedChanges.unpackPlain(derivation.getDelete()), put).applyTo(base);
        byDigest.putIfAbsent(derived.digest(key), derived);
      }
    }
    var rows = new ArrayList<LiveSlice.Row>(write.getRowsCount());
    for (RowName row : write.getRowsList()) {
      boolean drops = row.getDigest() == 0 && row.getSeries() != 0;
      Slice slice = drops ? Slice.EMPTY : byDigest.get(row.getDigest());
      if (slice == null || (slice.isEmpty() && !drops)) {
        return Optional.empty();
      }
      rows.add(
          new LiveSlice.Row(new Version(row.getVersion()), slice, new Version(row.getSeries())));
    }
    var result =
        rows.isEmpty()
            ? LiveSlice.ABSENT
            : new LiveSlice(List.copyOf(rows), write.getOpenEnded(), stampOf(write.getStamp()));
    if (write.getStamp().getVersion() != 0
        && result.seenBy(result.stamp()).attachmentCount() == 0) {
      throw new InvalidPolicyException("a write stamps a version that has no attachment here");
    }
    return Optional.of(result);
  }

  /** Likewise, with the rows and the stamp that the write keeps of what the switch holds. */
  public static Optional<LiveSlice> resolveAgainst(Write write, LiveSlice held, DigestKey key) {
    Optional<LiveSlice> named = resolve(write, held.generations(), key);
    if (write.getKeptStampsCount() == 0 && !write.getKeepStamp()) {
      return named;
    }
    List<Stamp> kept = write.getKeptStampsList().stream().map(SliceWrites::stampOf).toList();
    return named.map(slice -> slice.keeping(held, kept, write.getKeepStamp()));
  }

  private static void requireSensible(Write write) {
    boolean sensible =
        write.getTenant() > 0
            && isSeriesOf(write.getStamp().getSeries(), write.getStamp().getVersion())
            && Math.max(
                    write.getKeptStampsCount() + write.getRowsCount(), write.getDerivationsCount())
                <= LiveSlice.MAX_ROWS;
    int previous = 0;
    for (StampName kept : write.getKeptStampsList()) {
      sensible &= kept.getVersion() > previous;
      previous = kept.getVersion();
    }
    int previousSeries = 0;
    for (RowName row : write.getRowsList()) {
      sensible &= row.getVersion() > previous;
      previous = row.getVersion();
      if (row.getSeries() != 0) {
        boolean open =
            write.getOpenEnded() && previous == write.getRowsList().getLast().getVersion();
        sensible &=
            !open && row.getSeries() > previousSeries && isSeriesOf(row.getSeries(), previous);
        previousSeries = row.getSeries();
      }
    }
    if (!sensible) {
      throw new InvalidPolicyException(
          "a write needs a tenant and at most %d rows, in order".formatted(LiveSlice.MAX_ROWS));
    }
  }

  private static boolean isSeriesOf(int series, int version) {
    return 0 <= series
        && series <= version
        && Stamp.canShareSeries(new Version(series), new Version(version));
  }
}
