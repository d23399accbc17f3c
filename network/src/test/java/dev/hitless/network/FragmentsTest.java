package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.RandomNetwork.Host;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.Packet.Part;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.network.trace.PacketPath.Ending;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.Rule;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class FragmentsTest {
  private record Datagram(RandomNetwork network, Policy policy, Host source, Packet whole) {
    PacketPath journey(Part part) {
      Port entry = Clos.port(source.leaf(), source.port());
      return PacketPath.of(Clos.WHOLE, policy, entry, 7, whole.as(part));
    }

    boolean arrives(Part part) {
      return journey(part).ending() == Ending.DELIVERED;
    }

    /** Each port that it comes in by, and what is done with it there. */
    List<String> path(Part part) {
      return journey(part).stops().stream()
          .map(stop -> stop.in() + " " + stop.rule().map(Rule::action))
          .toList();
    }

    String describe() {
      return "%s from %s in%n%s".formatted(whole, source, network.yaml());
    }
  }

  @Property(tries = 500, seed = "3", shrinking = ShrinkingMode.OFF)
  void aDatagramGetsTheSameVerdictAndPathInFragmentsAsWhole(@ForAll Random random) {
    forDatagrams(
        random,
        datagram -> {
          List<String> path = datagram.path(Part.WHOLE);
          assertThat(datagram.path(Part.FIRST_FRAGMENT)).as(datagram::describe).isEqualTo(path);
          if (datagram.arrives(Part.WHOLE)) {
            assertThat(datagram.path(Part.LATER_FRAGMENT)).as(datagram::describe).isEqualTo(path);
          }
          if (List.of(Match.TCP, Match.UDP).contains(datagram.whole().ipProto())) {
            assertThat(datagram.arrives(Part.SHORT_FIRST_FRAGMENT)).isFalse();
          }
        });
  }

  @Property(tries = 20, seed = "5", shrinking = ShrinkingMode.OFF)
  void noPartOfADatagramOfProtocolZeroGetsIn(@ForAll Random random) {
    forDatagrams(
        random,
        datagram -> {
          var sent =
              new Packet(
                  datagram.whole().ipSrc(), datagram.whole().ipDst(), 0, 0, 0, 0, Part.WHOLE);
          var changed =
              new Datagram(datagram.network(), datagram.policy(), datagram.source(), sent);
          assertThat(Part.values())
              .allMatch(part -> changed.journey(part).ending() == Ending.PROTOCOL_ZERO);
        });
  }

  @Property(tries = 500, seed = "4", shrinking = ShrinkingMode.OFF)
  void laterFragmentsTravelOnlyWhereSomePortOfTheirProtocolIsAllowed(@ForAll Random random) {
    forDatagrams(
        random,
        datagram ->
            assertThat(datagram.arrives(Part.LATER_FRAGMENT))
                .as(datagram::describe)
                .isEqualTo(datagram.network().allowsSomePort(datagram.source(), datagram.whole())));
  }

  private static void forDatagrams(Random random, Consumer<Datagram> check) {
    RandomNetwork network = RandomNetwork.draw(random);
    Policy policy = Clos.compile(network.yaml(), Clos.WHOLE);
    for (Host source : network.hosts()) {
      for (int i = 0; i < 30; i++) {
        check.accept(new Datagram(network, policy, source, network.packet(random, source)));
      }
    }
  }
}
