package dev.hitless.agent.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import dev.hitless.agent.Examples;
import dev.hitless.agent.core.pipeline.Ipv6Fixtures;
import dev.hitless.policy.Action;
import dev.hitless.policy.Entry;
import dev.hitless.policy.LiveSlice;
import dev.hitless.policy.RouteTable;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.protocol.RouteOrders;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.api.Items;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The agents of two releases take each other's tables over, so at one level they must write the
 * same entries. Each checksum is from its level's own release, and never changes.
 */
class FrozenFlowsTest {
  private static final int TENANT = 7;

  private final Rig rig = Rig.needingGuards();
  private final Rig.Running agent = rig.starting();
  private final CRC32 checksum = new CRC32();

  @ParameterizedTest
  @CsvSource({
    "12, ADVERTISING, 2274435864",
    "12, SOLICITING, 2021729356",
    "13, ADVERTISING, 2094947399",
    "13, SOLICITING, 807779813",
    "14, ADVERTISING, 2094947399",
    "14, SOLICITING, 807779813"
  })
  void aReleasedLevelKeepsItsFlowEntries(int level, Ipv6Fixtures ipv6, long expected)
      throws IOException {
    agent.tell(new Event.CarriesIpv6(ipv6));
    Order.Builder survey = Examples.survey(1, Rig.CAPACITY);
    survey
        .getSurveyBuilder()
        .setLevel(level)
        .getGuardsBuilder()
        .addGuardsBuilder()
        .setName("guard")
        .addTenants(TENANT)
        .addDenyBuilder()
        .setIpProto(1);
    carryOut(survey);
    var routes = List.of(new RouteTable.Run(2, 9, List.of(Examples.LINK)));
    carryOut(Order.newBuilder().setEpoch(1).setSetRoutes(RouteOrders.write(1, routes, false)));

    Slice stateless = withRulesUpTo(11);
    Slice tracked = withRulesUpTo(14);
    for (LiveSlice live :
        List.of(
            Examples.settled(1, stateless),
            Examples.live(2, stateless, tracked, withRulesUpTo(4)),
            Examples.settled(4, tracked))) {
      carryOut(Examples.write(1, TENANT, live));
    }

    assertThat(checksum.getValue())
        .as("the entries' checksum. Put a change of them behind a Feature of a new level")
        .isEqualTo(expected);
  }

  private void carryOut(Order.Builder order) {
    Report answer = agent.ask(order);
    assertThat(answer.hasDeclined()).as("%s", answer).isFalse();
    agent.rereadAll();
    rig.flows().stream()
        .map(String::valueOf)
        .sorted()
        .forEach(flow -> checksum.update(flow.getBytes(UTF_8)));
  }

  static Slice withRulesUpTo(int count) throws IOException {
    try (InputStream text =
        requireNonNull(FrozenFlowsTest.class.getResourceAsStream("/every-kind-of-entry.txtpb"))) {
      Items all = TextFormat.parse(new String(text.readAllBytes(), UTF_8), Items.class);
      Items some =
          all.toBuilder().clearRules().addAllRules(all.getRulesList().subList(0, count)).build();
      var entries = new ArrayList<Entry>(List.of(Examples.rule(9, new Action.ToLabel(2, 4))));
      PolicyReader.whole(some).sliceOn(new SwitchId("s")).forEach(entries::add);
      return Slice.of(entries).asFlows();
    }
  }
}
