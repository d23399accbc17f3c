package dev.hitless.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.policy.DatapathId;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.wire.ledger.FabricPatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FabricPatchesTest {
  /** Drawn from so few parts that two share some, and swap others. */
  private static Fabric fabric(Random random) {
    var fabric = new Fabric.Builder();
    var ports = new ArrayList<Port>();
    int firstDatapath = random.nextInt(4);
    for (int each = 0; each < 4; each++) {
      if (random.nextInt(5) > 0) {
        var id = new SwitchId("s" + each);
        var datapath = new DatapathId((firstDatapath + each) % 4);
        fabric.add(id, 1 + random.nextInt(2), random.nextInt(4) == 0, datapath);
        fabric.setHall(id, List.of("", "east", "west").get(random.nextInt(3)));
        ports.add(new Port(id, 1));
        ports.add(new Port(id, 2));
      }
    }
    Collections.shuffle(ports, random);
    for (int links = random.nextInt(1 + ports.size() / 2); links > 0; links--) {
      fabric.link(ports.removeLast(), ports.removeLast(), random.nextBoolean());
    }
    return fabric.build();
  }

  @Test
  void aPatchMakesTheOneFabricOfTheOtherAndLeavesTheOneAsItWas() {
    var random = new Random(1);
    for (int trial = 0; trial < 2_000; trial++) {
      Fabric before = fabric(random);
      Fabric after = fabric(random);
      var asItWas = FabricSpecs.write(before);
      Fabric patched = FabricPatches.apply(before, FabricPatches.between(before, after));

      assertThat(patched.switches()).containsExactlyElementsOf(after.switches());
      assertThat(FabricSpecs.write(before)).isEqualTo(asItWas);
      assertThat(FabricPatches.between(patched, after)).isEqualTo(FabricPatch.getDefaultInstance());
    }
  }
}
