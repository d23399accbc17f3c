package dev.hitless.ledger.state;

import dev.hitless.policy.AddressHolders;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.agent.TakenAddresses;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The addresses of a tracked tenant that have got a new holder, in versions that some edge may not
 * have reached. Each edge forgets their connections as it flips past that version, whichever
 * versions it has skipped. See journal/decisions/connections-of-a-new-holder.md.
 *
 * @param all the oldest first
 */
record AddressTakings(List<TakenAddresses> all) {
  static final AddressTakings NONE = new AddressTakings(List.of());

  /** They are stored with every record of the tenant. */
  static final int MAX_KEPT_FOR_ABSENT_EDGES = 1_024;

  /** A gateway around scattered machines takes many prefixes for each of them. */
  private static final int MAX_OF_ONE_WAVE = 65_536;

  private static final List<Prefix> EVERYTHING =
      Stream.of(IpVersion.values()).map(IpVersion::any).toList();

  /**
   * With those of a wave that the tenant is about to commit.
   *
   * @param isLevel14 as {@link dev.hitless.protocol.Feature#FORMER_HOLDERS}
   */
  AddressTakings after(Wave wave, Tenant tenant, boolean isLevel14) {
    Policy before = tenant.committed();
    if (!mayChangeHolders(wave, before) || !mayHaveConnections(wave, tenant)) {
      return this;
    }
    var holders =
        isLevel14 ? AddressHolders.knowingTheUnaddressed(before) : new AddressHolders(before);
    wave.steps()
        .forEach(step -> holders.follow(PackedChanges.unpack(step.getDifference()).edits()));
    List<Prefix> taken = holders.taken();
    List<Prefix> givenUp = isLevel14 ? holders.givenUp() : List.of();
    if (taken.isEmpty() && givenUp.isEmpty()) {
      return this;
    }
    List<String> displaced = isLevel14 ? displacedBy(holders) : List.of();
    var next = new ArrayList<>(bounded(tenant.flipped()));
    next.add(
        taking(
                wave.result().version().value(),
                taken.size() > MAX_OF_ONE_WAVE ? EVERYTHING : taken,
                !taken.isEmpty() && (holders.anyWasGivenUp() || !displaced.isEmpty()))
            .toBuilder()
            .addAllGivenUp(written(givenUp).limit(MAX_KEPT_FOR_ABSENT_EDGES).toList())
            .addAllDisplaced(displaced)
            .build());
    return new AddressTakings(List.copyOf(next));
  }

  /** The prefixes that an attachment gets while some edge may let their former holder send. */
  private List<String> displacedBy(AddressHolders holders) {
    Set<String> stillSending =
        Stream.concat(
                written(holders.givenUp()),
                all.stream().flatMap(each -> each.getGivenUpList().stream()))
            .collect(Collectors.toSet());
    return written(holders.gained())
        .filter(stillSending::contains)
        .limit(MAX_KEPT_FOR_ABSENT_EDGES)
        .toList();
  }

  private static Stream<String> written(List<Prefix> prefixes) {
    return prefixes.stream().map(Prefix::toShortString);
  }

  /** The steps of a wave may remove an attachment, and add one that is just like it. */
  private static boolean mayChangeHolders(Wave wave, Policy before) {
    return wave.steps().size() == 1
        ? wave.touched().stream()
            .anyMatch(id -> !before.sliceOn(id).hasAttachmentsOf(wave.result().sliceOn(id)))
        : wave.steps().stream()
            .flatMap(step -> step.getDifference().getEditsList().stream())
            .anyMatch(
                edit ->
                    PackedChanges.unpack(edit.getPut()).attachmentCount() > 0
                        || PackedChanges.unpack(edit.getDelete()).attachmentCount() > 0);
  }

  /** A pinned edge may hold a version that is no longer live. */
  private static boolean mayHaveConnections(Wave wave, Tenant tenant) {
    return !tenant.version().equals(Version.NONE)
        && (!tenant.pins().isEmpty()
            || Stream.concat(Stream.of(wave.result()), tenant.live().stream())
                .anyMatch(Policy::tracksConnections));
  }

  /** An edge that has missed too many forgets all the tenant's connections instead. */
  private List<TakenAddresses> bounded(Version flipped) {
    List<TakenAddresses> missed =
        all.stream().takeWhile(each -> each.getVersion() <= flipped.value()).toList();
    if (missed.stream().mapToInt(TakenAddresses::getPrefixesCount).sum()
        <= MAX_KEPT_FOR_ABSENT_EDGES) {
      return withFewGivenUp();
    }
    return Stream.concat(
            Stream.of(taking(missed.getLast().getVersion(), EVERYTHING, true)),
            all.stream().skip(missed.size()))
        .toList();
  }

  /** The newest are kept. */
  private List<TakenAddresses> withFewGivenUp() {
    var kept = new ArrayList<TakenAddresses>();
    int count = 0;
    for (TakenAddresses each : all.reversed()) {
      count += each.getGivenUpCount();
      if (count <= MAX_KEPT_FOR_ABSENT_EDGES) {
        kept.add(each);
      } else if (each.getPrefixesCount() > 0) {
        kept.add(each.toBuilder().clearGivenUp().build());
      }
    }
    return kept.reversed();
  }

  private static TakenAddresses taking(int version, List<Prefix> prefixes, boolean handedOver) {
    return TakenAddresses.newBuilder()
        .setVersion(version)
        .addAllPrefixes(written(prefixes).toList())
        .setHandedOver(handedOver)
        .build();
  }

  boolean displacesAny() {
    return all.stream().anyMatch(each -> each.getDisplacedCount() > 0);
  }

  /** Those that an edge has yet to act on if it stamps that version. */
  AddressTakings since(Version stamped) {
    return all.isEmpty()
        ? this
        : new AddressTakings(
            all.stream().filter(each -> each.getVersion() > stamped.value()).toList());
  }
}
