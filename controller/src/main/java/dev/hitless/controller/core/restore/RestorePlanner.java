package dev.hitless.controller.core.restore;

import dev.hitless.controller.core.guard.LostGuards;
import dev.hitless.ledger.state.IsolatedSwitches;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.Feature;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Highest;
import dev.hitless.wire.ledger.AcceptLedger;
import dev.hitless.wire.ledger.ClosedPort;
import dev.hitless.wire.ledger.Isolation;
import dev.hitless.wire.ledger.Quarantine;
import dev.hitless.wire.ledger.ReleaseSwitches;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Decides whether a held ledger can be accepted as it is, and how far it must then skip so that no
 * epoch, version, tenant number or revision of a lost history is used again.
 */
public final class RestorePlanner {
  /** Above the two million by which the release of a quarantined switch can skip the epoch. */
  private static final long EPOCH_MARGIN = 5_000_000;

  /** An agent that is more margins ahead than this is not believed, or it could use up a range. */
  private static final long MAX_MARGINS_AHEAD = 50;

  /**
   * A restore may add this many margins to the version, by chance. Two restores of one backup then
   * go on from far apart, even if no switch is heard that could tell the second of the first.
   */
  private static final int MAX_MARGINS_DRAWN = 8;

  /** The API shows all four in 31 bits, and they must have some way to go afterwards. */
  private static final long MAX_SKIPPED_TO = Integer.MAX_VALUE - 100_000_000L;

  private static final int MAX_NAMED = 20;

  /** Why a ledger with a {@link #lostLevel} is not accepted. */
  public static String whyLevelIsLost(int level) {
    return "This ledger is from before the format level was raised, and the switches are not. Raise it again first: hitless cluster raise-level --to "
        + Math.max(level, FormatLevel.LOWEST);
  }

  /** What to do with an operator's confirmation. */
  public sealed interface Decision {}

  /** Record this. */
  public record Skip(AcceptLedger record) implements Decision {}

  /** It repeats a confirmation that has been recorded. */
  public record UnderWay() implements Decision {}

  /** Nothing is recorded. */
  public record Refuse(String why) implements Decision {}

  /** The highest numbers that the ledger, or some switches, have seen. */
  private record Seen(long epoch, long version, long tenant, long revision) {
    Seen max(Seen other) {
      return new Seen(
          Math.max(epoch, other.epoch),
          Math.max(version, other.version),
          Math.max(tenant, other.tenant),
          Math.max(revision, other.revision));
    }

    Seen plus(long margins, int margin) {
      long more = margins * margin;
      return new Seen(
          epoch + margins * EPOCH_MARGIN, version + more, tenant + more, revision + more);
    }

    /** The most that so many restores can have reached. */
    Seen afterRestores(long restores, int margin) {
      return plus(restores, margin).plusVersions(restores * MAX_MARGINS_DRAWN * margin);
    }

    Seen plusVersions(long more) {
      return new Seen(epoch, version + more, tenant, revision);
    }
  }

  private final Ledger ledger;
  private final Map<SwitchId, Hello> hellos;
  private final Predicate<SwitchId> isUnsurveyed;
  private final int margin;
  private final Seen recorded;
  private final Seen limit;
  private final SortedMap<SwitchId, Seen> heard = new TreeMap<>();

  public RestorePlanner(
      Ledger ledger, Map<SwitchId, Hello> hellos, Predicate<SwitchId> isUnsurveyed, int margin) {
    this.ledger = ledger;
    this.hellos = hellos;
    this.isUnsurveyed = isUnsurveyed;
    this.margin = margin;
    recorded = seenBy(ledger);
    limit = recorded.afterRestores(MAX_MARGINS_AHEAD, margin);
    hellos.forEach((id, hello) -> heard.put(id, seenBy(hello)));
    heard.values().removeIf(seen -> !isBelieved(seen));
  }

  private boolean isBelieved(Seen seen) {
    return limit.max(seen).equals(limit);
  }

  private static Seen seenBy(Ledger ledger) {
    int version = ledger.skippedToVersion().max(ledger.highestVersion()).value();
    int number = Math.max(ledger.skippedToNumber().value(), ledger.highestCountedNumber().value());
    return new Seen(ledger.ownership().epoch().value(), version, number, ledger.surveyRevision());
  }

  private static Seen seenBy(Hello hello) {
    long epoch = Math.max(unsigned(hello.getEpoch()), unsigned(hello.getMark().getEpoch()));
    Highest highest = hello.getHighest();
    return new Seen(
        epoch,
        unsigned(highest.getVersion()),
        unsigned(counted(highest.getTenant())),
        unsigned(highest.getRevision()));
  }

  /** There is no skipping past a number that was drawn, and no need to. */
  private static int counted(int tenantNumber) {
    return tenantNumber >= TenantNumber.FIRST_DRAWN ? 0 : tenantNumber;
  }

  private static long unsigned(long value) {
    return value < 0 ? Long.MAX_VALUE : value;
  }

  /** The switches of the fabric whose agents are not connected, or are not believed. */
  public List<SwitchId> unheard() {
    return ledger.fabric().switches().stream()
        .map(Fabric.Switch::id)
        .filter(id -> !heard.containsKey(id))
        .toList();
  }

  /**
   * The level that the switches have and this ledger lacks. Below it, an agent of an earlier
   * release would be let onto tables that it takes for damaged.
   */
  public OptionalInt lostLevel() {
    return Stream.concat(
            hellos.values().stream().map(Hello::getMark),
            ledger.quarantines().current().values().stream().map(Quarantine::getMark))
        .flatMapToInt(mark -> ledger.lostLevelOf(mark).stream())
        .max();
  }

  /** What a confirmation would cost, besides the lost commits. */
  public List<String> warnings() {
    var warnings = new ArrayList<>(new LostGuards(hellos.values(), ledger).warnings());
    List<SwitchId> shutOut =
        shutOut(stillLinked(List.of())).stream()
            .filter(id -> !ledger.isolatedSwitches().contains(id))
            .toList();
    if (!shutOut.isEmpty()) {
      warnings.add(
          "The lost history has closed links to %s. They hold old rules. All links of each %s stay closed until the restore has ended, and the tenants that go back to it lose packets until then."
              .formatted(named(shutOut), restoresSpines() ? "edge among them" : "of them"));
    }
    List<String> returned = returned(List.of());
    List<SwitchId> isolated =
        ledger.isolatedSwitches().all().stream()
            .filter(id -> heard.containsKey(id) && !returned.contains(id.value()))
            .toList();
    if (!isolated.isEmpty()) {
      warnings.add(
          "This ledger has isolated %s. Their links stay closed at least until the restore has ended. Afterwards see: hitless switch list --isolated"
              .formatted(named(isolated)));
    }
    return warnings;
  }

  /**
   * Takes the names of the switches that the operator agrees to go on without, and a random number.
   */
  public Decision decide(List<String> names, long random) {
    if (!ledger.quarantines().isHeld()) {
      return new Refuse("the cluster is not held, so there is no restore to confirm");
    } else if (lostLevel().isPresent()) {
      return new Refuse(whyLevelIsLost(lostLevel().getAsInt()));
    } else if (ledger.isTooOldToCommit()) {
      return new Refuse(FormatLevel.TOO_OLD_TO_COMMIT);
    }
    Set<SwitchId> without = names.stream().map(SwitchId::new).collect(Collectors.toSet());
    boolean restoring = ledger.quarantines().isRestoring();
    List<SwitchId> missing =
        unheard().stream()
            .filter(id -> !without.contains(id) && !(restoring && ledger.distrusts(id)))
            .toList();
    if (!missing.isEmpty()) {
      return new Refuse(
          "the restore has not heard from %s. Bring their agents back (hitless switch list), or go on with their links closed: hitless restore --confirm --without-unreachable"
              .formatted(named(missing)));
    }
    boolean repeated =
        restoring
            && Stream.concat(without.stream(), ledger.quarantines().current().keySet().stream())
                .allMatch(ledger::distrusts);
    return repeated ? new UnderWay() : skip(names, random);
  }

  /**
   * A silent switch may stamp the numbers of the lost commits too, which are being given out again.
   * Only the closed links of the switches that hold the rest of those commits stop its packets.
   */
  public Optional<String> objectionTo(ReleaseSwitches release) {
    List<SwitchId> ofLostCommits =
        ledger.quarantines().current().values().stream()
            .filter(each -> each.getReason() == Quarantine.Reason.UNKNOWN_MARK)
            .map(Quarantine::getSwitch)
            .filter(release.getSwitchesList()::contains)
            .map(SwitchId::new)
            .toList();
    List<SwitchId> unread = ofLostCommits.stream().filter(id -> !hellos.containsKey(id)).toList();
    List<SwitchId> missing = unheard().stream().filter(id -> !ledger.distrusts(id)).toList();
    if (ofLostCommits.isEmpty()) {
      return Optional.empty();
    } else if (lostLevel().isPresent()) {
      return Optional.of(whyLevelIsLost(lostLevel().getAsInt()));
    } else if (!missing.isEmpty()) {
      return Optional.of(
          "nothing is heard from %s. Their packets may be of the lost commits too, and would reach other tenants. Bring their agents back, or close their links: hitless cluster hold, then hitless restore --confirm --without-unreachable"
              .formatted(named(missing)));
    } else if (!unread.isEmpty()) {
      return Optional.of(
          "nothing is heard from %s. They may hold guards that the ledger has lost, which that would lift. Bring their agents back first"
              .formatted(named(unread)));
    }
    return new LostGuards(hellos.values(), ledger)
        .found().stream()
            .findFirst()
            .map(
                guard ->
                    "that would lift the guard %s, which the ledger has lost. A restore keeps it: hitless cluster hold, then hitless restore --confirm"
                        .formatted(guard.getName()));
  }

  private static String named(List<SwitchId> switches) {
    return "%d of the switches: %s"
        .formatted(switches.size(), switches.subList(0, Math.min(switches.size(), MAX_NAMED)));
  }

  /**
   * Whether a neighbour has closed a link that this switch has open. A lost restore had then left
   * it out, or a lost eviction cut it off, and its open rows would serve packets that they must
   * not. One that holds no tenant's entries has no such rows.
   */
  private boolean isShutOut(
      Fabric.Switch candidate, boolean afterLostRestore, boolean stillLinked) {
    Hello own = hellos.get(candidate.id());
    return own != null
        && (!own.hasHighest() || own.getHighest().getTenant() != 0)
        && own.getLinkPortsList().stream()
            .flatMap(port -> Stream.ofNullable(candidate.links().get(port)))
            .map(Fabric.LinkEnd::peer)
            .filter(peer -> !(stillLinked && isOfThisHistory(peer)))
            .anyMatch(peer -> isClosed(peer) && (afterLostRestore || isAsItSaid(peer.switchId())));
  }

  /** If so, it was not the lost history that closed a link there. */
  private boolean isOfThisHistory(Port port) {
    Hello hello = hellos.get(port.switchId());
    return hello != null && ledger.marks().includes(hello.getMark());
  }

  /**
   * Whether its quarantine distrusts it, and the hold came before every neighbour had heard of
   * that. Trusting it lets no packet get where it can't get now, as long as the closed links stay
   * so.
   */
  private boolean isStillLinked(Quarantine quarantine, List<String> without) {
    var id = new SwitchId(quarantine.getSwitch());
    List<Port> farEnds = farEnds(id, without);
    return quarantine.getReason() == Quarantine.Reason.UNKNOWN_MARK
        && ledger.distrusts(id)
        && !ledger.isolatedSwitches().contains(id)
        && isAsItSaid(id)
        && (farEnds.isEmpty() || !farEnds.stream().allMatch(this::mayBeClosed));
  }

  /**
   * Whether the ledger keeps it out, or is about to, and a trusted neighbour has opened a link to
   * it since. Trusting it then lets no packet get anywhere new either.
   */
  private boolean hasReturned(SwitchId id, List<String> without) {
    boolean isLeaving = ledger.isolations().stageOf(id) == Isolation.Stage.LEAVING;
    return ledger.has(Feature.RESTORED_RETURNS)
        && (isLeaving || ledger.distrusts(id))
        && heard.containsKey(id)
        && isAsItSaid(id)
        && !without.contains(id.value())
        && !(ledger.quarantines().current().get(id) instanceof Quarantine quarantine
            && quarantine.getReason() != Quarantine.Reason.UNKNOWN_MARK)
        && farEnds(id, without).stream()
            .anyMatch(end -> isOpenAtATrustedSwitch(end) && (isLeaving || wasOpenedAgain(end, id)));
  }

  private boolean isOpenAtATrustedSwitch(Port port) {
    return hellos.get(port.switchId()) instanceof Hello hello
        && hello.getLinkPortsList().contains(port.number())
        && isAsItSaid(port.switchId())
        && !ledger.distrusts(port.switchId());
  }

  /** And not just left open by a neighbour that has yet to hear of the isolation. */
  private boolean wasOpenedAgain(Port farEnd, SwitchId id) {
    IsolatedSwitches isolated = ledger.isolatedSwitches();
    return !isOfThisHistory(farEnd)
        || (isolated.contains(id) && !isolated.closing().contains(farEnd.switchId()));
  }

  private List<Port> farEnds(SwitchId id, List<String> without) {
    return ledger.fabric().require(id).links().values().stream()
        .map(Fabric.LinkEnd::peer)
        .filter(peer -> !without.contains(peer.switchId().value()))
        .toList();
  }

  private boolean mayBeClosed(Port port) {
    return !isAsItSaid(port.switchId()) || isClosed(port);
  }

  /** Whether its links are still as its hello says. A restore under way surveys by itself. */
  private boolean isAsItSaid(SwitchId id) {
    return !ledger.quarantines().isRestoring() && isUnsurveyed.test(id);
  }

  /** Blank tables have no mark, and have closed nothing. */
  private boolean isClosed(Port port) {
    Hello hello = hellos.get(port.switchId());
    return hello != null
        && hello.getMark().getPosition() != 0
        && !hello.getLinkPortsList().contains(port.number());
  }

  /**
   * A margin covers what only silent switches and clients saw of one lost history. There are more
   * if this backup has been restored before, which the switches' epoch shows.
   */
  private Decision skip(List<String> without, long random) {
    Seen target =
        highest()
            .max(recorded.afterRestores(lostRestores(), margin))
            .plus(1, margin)
            .plusVersions(
                Math.floorMod(
                    random * 0x9e3779b97f4a7c15L >>> 1, (long) MAX_MARGINS_DRAWN * margin));
    if (LongStream.of(target.epoch(), target.version(), target.tenant(), target.revision())
        .anyMatch(each -> each > MAX_SKIPPED_TO)) {
      return new Refuse(
          "this cluster has too few epochs, versions or tenant numbers left to skip. Found a new one, and commit the policies to it");
    }
    List<String> stillLinked = stillLinked(without);
    List<ClosedPort> keptClosed =
        stillLinked.stream()
            .flatMap(each -> farEnds(new SwitchId(each), List.of()).stream())
            .filter(this::mayBeClosed)
            .map(
                port ->
                    ClosedPort.newBuilder()
                        .setSwitch(port.switchId().value())
                        .setPort(port.number())
                        .build())
            .toList();
    var guards = new LostGuards(hellos.values(), ledger);
    List<String> shutOut = shutOut(stillLinked).stream().map(SwitchId::value).toList();
    return new Skip(
        AcceptLedger.newBuilder()
            .addAllWithout(without)
            .addAllWithout(shutOut)
            .addAllShutOut(
                shutOut.stream().filter(id -> restoresSpines() && !without.contains(id)).toList())
            .addAllTrustedAgain(stillLinked)
            .addAllReturned(returned(without))
            .addAllKeptClosed(keptClosed)
            .addAllFoundGuards(guards.found())
            .addAllLiftedGuards(guards.lifted())
            .setEpoch(target.epoch())
            .setVersion((int) target.version())
            .setTenantNumber((int) target.tenant())
            .setRevision(target.revision())
            .build());
  }

  private Seen highest() {
    // A quarantine remembers the epoch of a switch that has since fallen silent or lost its disk.
    Stream<Seen> remembered =
        ledger.quarantines().current().values().stream()
            .filter(each -> each.getReason() != Quarantine.Reason.OTHER_CLUSTER)
            .map(each -> new Seen(unsigned(each.getEpoch()), 0, 0, 0))
            .filter(this::isBelieved);
    return Stream.concat(heard.values().stream(), remembered).reduce(recorded, Seen::max);
  }

  /** What an earlier restore has left out stays out. */
  private boolean restoresSpines() {
    return lostRestores() == 0;
  }

  private long lostRestores() {
    return (highest().epoch() - recorded.epoch() + EPOCH_MARGIN / 2) / EPOCH_MARGIN;
  }

  private List<String> stillLinked(List<String> without) {
    Stream<String> quarantined =
        ledger.quarantines().current().values().stream()
            .filter(each -> isStillLinked(each, without))
            .map(Quarantine::getSwitch);
    return Stream.concat(quarantined, returned(without).stream()).distinct().toList();
  }

  private List<String> returned(List<String> without) {
    return ledger.fabric().switches().stream()
        .filter(each -> hasReturned(each.id(), without))
        .filter(each -> !isShutOut(each, lostRestores() > 0, true))
        .map(each -> each.id().value())
        .toList();
  }

  private List<SwitchId> shutOut(List<String> stillLinked) {
    boolean afterLostRestore = lostRestores() > 0;
    return ledger.fabric().switches().stream()
        .filter(each -> isShutOut(each, afterLostRestore, stillLinked.contains(each.id().value())))
        .map(Fabric.Switch::id)
        .toList();
  }
}
