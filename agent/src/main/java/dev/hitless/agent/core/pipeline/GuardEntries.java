package dev.hitless.agent.core.pipeline;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.openflow.flow.Field;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowAction;
import dev.hitless.openflow.flow.FlowMatch;
import dev.hitless.policy.Action;
import dev.hitless.policy.Match;
import dev.hitless.policy.Rule;
import dev.hitless.policy.TenantNumber;
import dev.hitless.protocol.GuardSpecs;
import dev.hitless.wire.agent.Guard;
import dev.hitless.wire.agent.GuardSet;
import dev.hitless.wire.api.MatchSpec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The provider's guards as fixtures above the stamps. A packet passes that table once, where it
 * enters, so it meets one version of them.
 */
public record GuardEntries(long revision, List<Flow> flows) {
  /** Each guard has a priority of its own, so that two with one match have an entry each. */
  private static final int FIRST_PRIORITY = 100;

  private static final TenantNumber ANY_TENANT = new TenantNumber(0);

  /** For as long as the guards are not known. They lie below the places of those. */
  public static final GuardEntries DENYING_ALL =
      new GuardEntries(
          0,
          matchesOf(Guard.newBuilder().addDeny(MatchSpec.getDefaultInstance()).build()).stream()
              .map(
                  match -> new Flow(PipelineLayout.STAMPS, FIRST_PRIORITY - 1, 0, match, List.of()))
              .toList());

  /** The set must be {@link GuardSpecs#isValid valid}. */
  public static GuardEntries of(GuardSet set) {
    var flows = new ArrayList<Flow>();
    for (int index = 0; index < set.getGuardsCount(); index++) {
      List<FlowAction> note = List.of(noteOf(set.getGuards(index)));
      for (FlowMatch match : matchesOf(set.getGuards(index))) {
        flows.add(new Flow(PipelineLayout.STAMPS, FIRST_PRIORITY + index, 0, match, note));
        note = List.of();
      }
    }
    return new GuardEntries(set.getRevision(), flows);
  }

  /** A switch that knows no IPv6 lets none in. */
  public List<Flow> addTo(List<Flow> fixtures, Ipv6Fixtures ipv6) {
    Stream<Flow> known =
        flows.stream().filter(flow -> ipv6 != Ipv6Fixtures.NONE || !Ipv6Matches.isIpv6(flow));
    return flows.isEmpty() ? fixtures : Stream.concat(fixtures.stream(), known).toList();
  }

  public static boolean deniesAll(List<Flow> fixtures) {
    return DENYING_ALL.flows.stream().anyMatch(fixtures::contains);
  }

  /** No entry of a tenant's has such a place. */
  public static boolean mayBeAt(int table, FlowMatch match) {
    return table == PipelineLayout.STAMPS && match.has(Field.ETH_TYPE);
  }

  public static boolean isAt(Flow flow) {
    return mayBeAt(flow.table(), flow.match())
        && flow.priority() >= FIRST_PRIORITY
        && flow.priority() < FIRST_PRIORITY + GuardSpecs.MAX_GUARDS
        && flow.actions().stream().allMatch(FlowAction.Note.class::isInstance);
  }

  /** Only their seals show whether a controller made them. */
  public static List<Guard> read(List<Flow> fixtures) {
    return fixtures.stream()
        .filter(GuardEntries::isAt)
        .flatMap(flow -> guardIn(ActionValues.note(flow)).stream())
        .limit(GuardSpecs.MAX_GUARDS)
        .toList();
  }

  private static Set<FlowMatch> matchesOf(Guard guard) {
    var matches = new LinkedHashSet<FlowMatch>();
    for (Match packets : GuardSpecs.flowsOf(guard)) {
      FlowMatch match = RuleFlows.write(ANY_TENANT, new Rule(1, packets, Action.DROP), 0).match();
      if (guard.getTenantsCount() == 0) {
        matches.add(match.with(Field.ETH_DST, 0, 0));
      }
      guard
          .getTenantsList()
          .forEach(tenant -> matches.add(match.with(Field.ETH_DST, PipelineLayout.tag(tenant))));
    }
    return matches;
  }

  /** Its length, and then its bytes. */
  private static FlowAction noteOf(Guard guard) {
    byte[] bytes = guard.toByteArray();
    int words = 1 + Math.ceilDiv(bytes.length, Long.BYTES);
    ByteBuffer padded = ByteBuffer.allocate(words * Long.BYTES).putLong(bytes.length).put(bytes);
    return new FlowAction.Note(
        IntStream.range(0, words).mapToObj(word -> padded.getLong(word * Long.BYTES)).toList());
  }

  private static Optional<Guard> guardIn(long[] note) {
    if (note.length == 0 || note[0] < 0 || note[0] > (note.length - 1L) * Long.BYTES) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.allocate(note.length * Long.BYTES);
    bytes.asLongBuffer().put(note);
    try {
      return Optional.of(Guard.parseFrom(bytes.slice(Long.BYTES, (int) note[0])));
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }
}
