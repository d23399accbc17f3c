package dev.hitless.cli.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.trace.DecidingLine;
import dev.hitless.network.trace.Packet;
import dev.hitless.policy.Change;
import dev.hitless.policy.Match;
import dev.hitless.policy.Policy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * For seeded random files, policies and packets, the checker's model, trace, the built-in switch
 * and Open vSwitch meet the same rules and deliver alike, and that is what the file means.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class AgreementTest {
  private static final int FIRST_SEED = Integer.getInteger("agreement.firstSeed", 1);
  private static final int PACKETS = 40;

  @TempDir private Path folder;
  @Parameter private boolean withIpv6;

  @Test
  void onNetworkFiles() throws IOException {
    compareFiles(withIpv6 ? 150 : 400, Optional.empty());
  }

  @Test
  void onRules() throws IOException {
    compareRules(withIpv6 ? 100 : 200, Optional.empty());
  }

  @Test
  void openVswitchAgreesToo() throws IOException {
    try (var ovs = new TracedOvs()) {
      ovs.start(folder);
      compareFiles(withIpv6 ? 12 : 25, Optional.of(ovs));
      compareRules(withIpv6 ? 6 : 12, Optional.of(ovs));
    }
  }

  private void compareRules(int seeds, Optional<TracedOvs> ovs) throws IOException {
    int delivered = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + seeds; seed++) {
      Draw draw = drawFor(seed);
      var judges = new Judges(RandomRules.of(draw), RandomRules.of(draw), ovs);
      for (Sending sending : draw.several(PACKETS, PACKETS, () -> RandomRules.sending(draw))) {
        try {
          delivered += judges.wayOf(sending).exit().isPresent() ? 1 : 0;
        } catch (AssertionError failure) {
          throw new AssertionError("seed " + seed + ": " + sending, failure);
        }
      }
    }
    assertBothOftenHappen(delivered, seeds);
  }

  private void compareFiles(int seeds, Optional<TracedOvs> ovs) throws IOException {
    int delivered = 0;
    Change previous = Change.NOTHING;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + seeds; seed++) {
      Draw draw = drawFor(seed);
      RandomFile file = RandomFile.of(draw);
      Network network = NetworkReader.read("seed-" + seed, file.yaml());
      Change compiled = Compiler.compile(network, Judges.FABRIC, Policy.NONE);
      var judges = new Judges(compiled, previous, ovs);
      previous = compiled;
      for (Sending sending : draw.several(PACKETS, PACKETS, () -> file.sending(draw))) {
        try {
          Optional<Judges.Exit> exit = judges.wayOf(sending).exit();
          assertAsMeant(file.meaningOf(sending), network, sending, exit);
          delivered += exit.isPresent() ? 1 : 0;
        } catch (AssertionError failure) {
          throw new AssertionError(
              "seed %d: %s%n%s".formatted(seed, sending, file.yaml()), failure);
        }
      }
    }
    assertBothOftenHappen(delivered, seeds);
  }

  /** Neighbouring seeds begin with nearly the same number. */
  private Draw drawFor(int seed) {
    return new Draw(new Random(new SplittableRandom(seed).nextLong()), withIpv6);
  }

  private static void assertBothOftenHappen(int delivered, int seeds) {
    assertThat(100 * delivered / (seeds * PACKETS)).as("percent delivered").isBetween(10, 90);
  }

  private static void assertAsMeant(
      RandomFile.Meaning meaning, Network network, Sending sending, Optional<Judges.Exit> exit) {
    Packet packet = RandomFile.inIcmpsTerms(sending.packet());
    Optional<Judges.Exit> meant =
        meaning.receiver().map(host -> new Judges.Exit(host.port(), host.vlan()));
    boolean hasPorts = Match.hasPorts(packet.ipProto());
    boolean asksForSmaller =
        packet.ipProto() == Match.ICMP && packet.srcPort() == 3 && packet.dstPort() == 4;
    if (meaning.line() > 0) {
      assertThat(DecidingLine.of(network, sending.entry(), sending.packet()).sentence())
          .startsWith("Line " + meaning.line() + " ")
          .contains(meant.isPresent() ? "allows" : "denies");
    }
    switch (packet.part()) {
      // It passes if its datagram does, and is of no use otherwise. No router sends so long an
      // error.
      case LATER_FRAGMENT ->
          meant.filter(_ -> !asksForSmaller).ifPresent(at -> assertThat(exit).contains(at));
      case SHORT_FIRST_FRAGMENT -> assertThat(exit.filter(_ -> hasPorts)).isEmpty();
      case FIRST_FRAGMENT, WHOLE -> {
        boolean lacksPorts =
            packet.part() == Packet.Part.FIRST_FRAGMENT
                && hasPorts
                && packet.srcPort() + packet.dstPort() == 0;
        // Rules for pairs leave that error out where nothing else can pass.
        if (!(asksForSmaller && exit.isEmpty() && network.needOfStages().isEmpty())) {
          assertThat(exit).isEqualTo(meant.filter(_ -> !lacksPorts));
        }
      }
    }
  }
}
