package dev.hitless.agent.core;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.openflow.flow.Flow;
import dev.hitless.openflow.flow.FlowMod;
import dev.hitless.openflow.wire.FlowDump;
import dev.hitless.policy.Slice;
import dev.hitless.protocol.FormatLevel;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A raise goes on without evicted switches, so tables of any level can come back. The dumps are
 * what release 0.6.0 wrote at each level, and can't be made again by this one.
 */
class EarlierTablesTest {
  private static final int PLAIN = 8;
  private static final int OF_EVERY_KIND = 7;
  private static final Slice EDGE = Slice.of(Examples.attachment(1, 20));

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8})
  void theirSlicesAreReadWholeAndTheirFixturesAreBroughtUpToDate(int level) throws IOException {
    Rig fresh = Rig.needingGuards();
    Rig.Running writer = surveyed(fresh);
    writeAsInTheDump(writer, level);
    Rig old = holding(level);
    List<Flow> plain = withCookie(old, PLAIN);

    Rig.Running agent = surveyed(old);

    assertThat(agent.digests()).isEqualTo(writer.digests());
    assertThat(withCookie(old, PLAIN)).isNotEmpty().containsExactlyInAnyOrderElementsOf(plain);
    assertThat(withCookie(old, 0)).containsExactlyInAnyOrderElementsOf(withCookie(fresh, 0));
  }

  @Test
  void aSurveyBelowTheLowestLevelIsDeclinedAndChangesNothing() throws IOException {
    Rig old = holding(FormatLevel.FIFTH_RELEASE);
    Set<Flow> before = old.flows();
    Order.Builder survey = Examples.survey(1, Rig.CAPACITY);
    survey.getSurveyBuilder().setLevel(FormatLevel.LOWEST - 1).addLinkPorts(50);

    Report answer = starting(old).ask(survey);

    assertThat(answer.getDeclined().getDetail()).contains("needs format level 12");
    assertThat(old.flows()).isEqualTo(before);
  }

  private static void writeAsInTheDump(Rig.Running agent, int level) throws IOException {
    Slice first = EDGE.with(Slice.of(Examples.forward(1), Examples.deliver(2, 1, 20)));
    Slice second = first.with(Slice.of(Examples.forward(3)));
    agent.ask(Examples.write(1, PLAIN, Examples.live(2, first, second, EDGE)));
    if (level >= FormatLevel.THIRD_RELEASE) {
      agent.ask(
          Examples.write(
              1,
              OF_EVERY_KIND,
              Examples.live(
                  2,
                  FrozenFlowsTest.withRulesUpTo(11),
                  FrozenFlowsTest.withRulesUpTo(14),
                  FrozenFlowsTest.withRulesUpTo(4))));
    }
  }

  private static Rig holding(int level) throws IOException {
    String name = "/earlier-tables/level-" + level + ".flows";
    var dump = new FlowDump();
    try (InputStream bytes = requireNonNull(EarlierTablesTest.class.getResourceAsStream(name))) {
      dump.add(Unpooled.wrappedBuffer(bytes.readAllBytes()));
    }
    var adding = new ArrayList<FlowMod>();
    dump.decode(_ -> true, (flow, _) -> adding.add(FlowMod.add(flow)));
    Rig rig = Rig.needingGuards();
    rig.storedCluster = Rig.CLUSTER;
    rig.tables.apply(adding);
    return rig;
  }

  private static Rig.Running starting(Rig rig) {
    Rig.Running agent = rig.starting();
    agent.tell(new Event.CarriesIpv6(Ipv6Fixtures.ADVERTISING));
    return agent;
  }

  private static Rig.Running surveyed(Rig rig) {
    Rig.Running agent = starting(rig);
    agent.ask(Examples.survey(1, Rig.CAPACITY));
    return agent;
  }

  private static List<Flow> withCookie(Rig rig, long cookie) {
    return rig.flows().stream().filter(flow -> flow.cookie() == cookie).toList();
  }
}
