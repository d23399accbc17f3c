package dev.hitless.controller.core;

import dev.hitless.policy.AddressHolders;
import dev.hitless.policy.DigestKey;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.SwitchIdentity;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.DigestKeys;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.protocol.RouteOrders;
import dev.hitless.protocol.SliceWrites;
import dev.hitless.wire.agent.Cable;
import dev.hitless.wire.agent.Claim;
import dev.hitless.wire.agent.Declined;
import dev.hitless.wire.agent.Echoed;
import dev.hitless.wire.agent.Fenced;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Highest;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.SliceList;
import dev.hitless.wire.agent.Surveyed;
import dev.hitless.wire.agent.Write;
import dev.hitless.wire.agent.Written;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** An agent that applies writes to a map, and that a test can cut off or hold up. */
final class FakeAgent {
  final Map<Integer, LiveSlice> slices = new HashMap<>();
  final List<Write> writes = new ArrayList<>();
  long epoch;
  long epochSeal;
  Mark mark = Mark.getDefaultInstance();
  UnaryOperator<Hello.Builder> disk = UnaryOperator.identity();
  boolean wasDated;
  boolean connected;
  boolean declinesSurveys;
  boolean declinesWrites;
  boolean saysItIsEmpty;
  int level = FormatLevel.SUPPORTED;
  int surveys;

  /** By port, how long a frame takes over that link and back. Other links answer none. */
  final Map<Integer, Long> linkDelaysMs = new HashMap<>();

  private DigestKey key = new DigestKey(0, 0);
  List<Integer> openLinks = List.of();
  List<Guard> guards = List.of();
  RouteTable routes = RouteTable.NONE;
  boolean awaitsMoreRoutes;

  /** Each takes the place of the next answer, after the order has been carried out. */
  final Deque<Report> forged = new ArrayDeque<>();

  /** Whether the tables have room for these slices together. */
  Predicate<Collection<LiveSlice>> fits = _ -> true;

  final List<Order> verdicts = new ArrayList<>();
  final List<Cable> neighbours = new ArrayList<>();
  final Claim.Builder claim;

  FakeAgent(SwitchId id) {
    long hash = SwitchIdentity.hashOf(id);
    claim = Claim.newBuilder().setSwitch(id.value()).setDatapathId(hash).setInstance(1);
    claim.setLevel(FormatLevel.SUPPORTED);
  }

  Report hello() {
    var hello = Hello.newBuilder().setSwitch(claim.getSwitch()).setClaim(claim);
    hello.addAllLinkPorts(openLinks).setLevel(level).setDrainsLinks(!linkDelaysMs.isEmpty());
    hello.addAllGuards(guards);
    if (saysItIsEmpty) {
      hello.setHighest(Highest.getDefaultInstance());
    }
    return Report.newBuilder()
        .setHello(disk.apply(hello).setEpoch(epoch).setEpochSeal(epochSeal).setMark(mark))
        .build();
  }

  Report answer(Order order) {
    Report honest = handle(order);
    return forged.isEmpty() ? honest : forged.remove().toBuilder().setId(order.getId()).build();
  }

  Report handle(Order order) {
    var report = Report.newBuilder().setId(order.getId());
    if (order.hasRelease()) {
      epoch = order.getEpoch();
      mark = order.getMark();
      return report.build();
    } else if (order.hasEcho()) {
      var echoed = Echoed.newBuilder().setEpoch(epoch).setEpochSeal(epochSeal).setMark(mark);
      if (order.getEcho().getWithLinks()) {
        echoed.getOpenLinksBuilder().addAllPorts(openLinks);
      }
      if (order.getEcho().getRoutesOverCount() > 0 && !routes.isNone()) {
        echoed.setRoutes(RouteOrders.over(order.getEcho().getRoutesOverList(), routes));
      }
      return report.setEchoed(echoed).build();
    } else if (Long.compareUnsigned(order.getEpoch(), epoch) < 0) {
      return report
          .setFenced(Fenced.newBuilder().setEpoch(epoch).setEpochSeal(epochSeal).setMark(mark))
          .build();
    }
    epoch = order.getEpoch();
    epochSeal = order.getEpochSeal();
    surveys += order.hasSurvey() ? 1 : 0;
    if ((order.hasSurvey() && declinesSurveys) || (order.hasWrite() && declinesWrites)) {
      return report.setDeclined(Declined.getDefaultInstance()).build();
    }
    switch (order.getKindCase()) {
      case SURVEY -> {
        wasDated |= !order.getSurvey().getAwaitsReceipts();
        key = DigestKeys.read(order.getSurvey().getDigestKey());
        openLinks = order.getSurvey().getLinkPortsList();
        guards = order.getSurvey().getGuards().getGuardsList();
        long[] digests = new long[order.getSurvey().getShardCount()];
        slices.forEach(
            (tenant, slice) ->
                digests[tenant % digests.length] += slice.digest(new TenantNumber(tenant), key));
        report.setSurveyed(
            Surveyed.newBuilder()
                .setRoutesDigest(routes.digest())
                .addAllDigests(Arrays.stream(digests).boxed().toList()));
      }
      case SET_ROUTES -> {
        routes = RouteOrders.apply(order.getSetRoutes(), routes);
        awaitsMoreRoutes &= order.getSetRoutes().getMoreFollow();
        report.getRoutedBuilder().setDigest(routes.digest()).setAwaitsMore(awaitsMoreRoutes);
      }
      case LIST_SLICES -> {
        report.setSliceList(SliceList.getDefaultInstance());
        slices.forEach(
            (tenant, slice) -> {
              if (order
                  .getListSlices()
                  .getShardsList()
                  .contains(tenant % order.getListSlices().getShardCount())) {
                report
                    .getSliceListBuilder()
                    .addTenants(tenant)
                    .addStamps(SliceWrites.nameOf(slice.stamp()))
                    .addDigests(slice.digest(new TenantNumber(tenant), key));
              }
            });
      }
      default -> {
        write(order.getWrite(), report);
        mark = order.getMark();
      }
    }
    return report.build();
  }

  private void write(Write write, Report.Builder report) {
    writes.add(write);
    SliceWrites.resolveAgainst(write, slices.getOrDefault(write.getTenant(), LiveSlice.ABSENT), key)
        .ifPresentOrElse(
            slice -> {
              LiveSlice before = slices.put(write.getTenant(), slice);
              if (!fits.test(slices.values())) {
                slices.compute(write.getTenant(), (_, _) -> before);
                report.setDeclined(Declined.newBuilder().setCause(Declined.Cause.FULL));
                return;
              }
              slices.compute(write.getTenant(), (_, _) -> slice.isAbsent() ? null : slice);
              Written.Builder written = report.getWrittenBuilder();
              if (write.getKeepStamp() && before != null) {
                AddressHolders.changedByRestore(before, slice)
                    .forEach(each -> written.addChangingHands(each.toShortString()));
              }
            },
            () -> report.setDeclined(Declined.newBuilder().setCause(Declined.Cause.MISMATCH)));
  }
}
