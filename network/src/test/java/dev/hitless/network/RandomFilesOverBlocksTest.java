package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.trace.Packet;
import dev.hitless.network.trace.PacketPath;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Prefix;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Applies random files over random blocks. A packet that a block has dropped once is never
 * delivered again, whatever the files do, and a packet that matches no block is never dropped by
 * one. The judge only traces packets, and knows nothing of notes and copies.
 */
class RandomFilesOverBlocksTest {
  private static final int SEEDS = Integer.getInteger("blocks.seeds", 400);
  private static final int FILES = 8;
  private static final List<String> LEAVES = List.of("leaf-0", "leaf-1", "leaf-5", "leaf-9");
  private static final List<String> ENDPOINTS =
      List.of(
          "0.0.0.0/0",
          "10.0.0.0/16",
          "10.0.1.0/24",
          "10.0.1.1 2001:db8::1",
          "10.0.1.2",
          "10.0.2.1 2001:db8::2",
          "203.0.113.0/24",
          "203.0.113.200",
          "::/0");
  private static final List<String> HOSTS =
      List.of(
          "10.0.1.1",
          "10.0.1.2",
          "10.0.1.9",
          "10.0.2.1",
          "10.0.9.9",
          "203.0.113.9",
          "203.0.113.200",
          "198.51.100.1",
          "2001:db8::1",
          "2001:db8::2",
          "2001:db8:9::9");
  private static final List<String> FAR = List.of("198.51.100.1", "2001:db8:9::9");
  private static final List<String> NAMED =
      List.of("10.0.0.0/8", "10.0.1.0/24", "10.0.1.1", "10.0.2.1", "203.0.113.0/24");
  private static final List<String> PATHS =
      List.of(
          "",
          "",
          "explicit: true",
          "avoid: [agg-0]",
          "through: core-0",
          "through: core-1, explicit: true",
          "through: leaf-0",
          "throughOneOf: [core-0, core-2]");

  @Test
  void noSequenceOfFilesLetsABlockedPacketThrough() {
    int watched = IntStream.range(0, SEEDS).parallel().map(seed -> new Episode(seed).run()).sum();

    assertThat(watched).as("packets that were blocked").isGreaterThan(10 * SEEDS);
  }

  private static final class Episode {
    private final Random random;
    private final BlockedTenant tenant = new BlockedTenant();
    private final List<Match> blocks = new ArrayList<>();
    private final Set<Packet> blocked = new LinkedHashSet<>();
    private final StringBuilder story;

    Episode(int seed) {
      random = new Random(seed * 0x9e3779b97f4a7c15L);
      story = new StringBuilder("seed " + seed + "\n");
    }

    int run() {
      for (int round = 0; round < FILES; round++) {
        applyAFile();
        judge();
        if (round == 0 || random.nextInt(5) == 0) {
          putABlock();
          judge();
        }
      }
      return blocked.size();
    }

    private <T> T oneOf(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    private void applyAFile() {
      tenant.fabric =
          random.nextInt(4) == 0
              ? Clos.draining(Set.of(oneOf(List.of("leaf-0", "leaf-5", "core-0", "agg-0"))))
              : Clos.WHOLE;
      var endpoints = new ArrayList<String>();
      for (int index = 0; index < ENDPOINTS.size(); index++) {
        if (random.nextInt(3) > 0) {
          String name = oneOf(List.of("m", "m", "n")) + index;
          int port = 1 + random.nextInt(3);
          endpoints.add("%s %s %d %s".formatted(name, oneOf(LEAVES), port, ENDPOINTS.get(index)));
          if (ENDPOINTS.get(index).equals("10.0.1.2") && random.nextInt(4) == 0) {
            endpoints.add("%s-next %s 4 10.0.1.2".formatted(name, oneOf(LEAVES)));
          }
        }
      }
      String rules = random.nextInt(6) == 0 ? "" : "{allow: {from: any, to: any}}";
      String file = BlockedTenant.file(oneOf(PATHS), rules, endpoints);
      try {
        tenant.apply(file);
        tenant.fabric.switches().stream()
            .filter(Fabric.Switch::draining)
            .forEach(each -> story.append("while ").append(each.id()).append(" drains\n"));
        story.append(file);
      } catch (NetworkException mistake) {
        // It doesn't fit the fabric, as when it puts a machine on a leaf that drains.
        assertThat(mistake).hasMessageNotContaining("block");
        applyAFile();
        return;
      }
      assertThat(CompiledPolicies.areOutdated(tenant.state, tenant.fabric))
          .as("outdated after %s", story)
          .isFalse();
      Policy once = tenant.state.policy();
      tenant.apply(file);
      assertThat(once.differenceTo(tenant.state.policy()).edits()).as("%s", story).isEmpty();
    }

    private void putABlock() {
      Policy policy = tenant.state.policy();
      if (policy.switches().isEmpty()) {
        return;
      }
      String on = oneOf(policy.switches()).value();
      Match match =
          BlockedTenant.match(
              oneOf(List.of(Match.ANY, Match.ANY, Match.ANY, 1, 2, 49)),
              random.nextBoolean() ? "0.0.0.0/0" : oneOf(NAMED),
              random.nextInt(3) > 0 ? "0.0.0.0/0" : oneOf(NAMED));
      if (random.nextBoolean()) {
        match =
            match.and(
                List.of(
                    Condition.of(MatchField.IP_PROTO, Match.UDP),
                    Condition.of(MatchField.DST_PORT, 53)));
      }
      tenant.block(on, match);
      blocks.add(match);
      story.append("block ").append(match).append(" on ").append(on).append('\n');
    }

    private void judge() {
      for (String source : HOSTS) {
        for (String target : HOSTS) {
          if (source.contains(":") == target.contains(":") && !source.equals(target)) {
            List.of(53, 54).forEach(port -> judge(BlockedTenant.datagram(source, target, port)));
          }
        }
      }
    }

    private void judge(Packet packet) {
      if (blocked.contains(packet)) {
        assertThat(tenant.delivers(packet)).as("%s passes after %s", packet, story).isFalse();
      }
      if (tenant.waysOf(packet).stream().anyMatch(Episode::endsAtABlock)) {
        List<Match> matching = blocks.stream().filter(block -> describes(block, packet)).toList();
        assertThat(matching).as("%s is dropped after %s", packet, story).isNotEmpty();
        if (tenant.wouldDeliverWithoutBlocks(packet)
            && !tenant.delivers(packet)
            && matching.stream().allMatch(block -> isLasting(block, packet))) {
          blocked.add(packet);
        }
      }
    }

    private static boolean endsAtABlock(PacketPath way) {
      return way.stops().getLast().rule().filter(Compiler::isBlock).isPresent();
    }

    private static boolean describes(Match block, Packet packet) {
      return (block.dstPort() == Match.ANY || block.dstPort() == packet.dstPort())
          && (block.ipSrc().length() == 0 || block.ipSrc().contains(packet.ipSrc()))
          && (block.ipDst().length() == 0 || block.ipDst().contains(packet.ipDst()));
    }

    /**
     * The manual's one exception: an address that the default route has, and the block doesn't
     * name, is free once a file gives it to a machine. No file here does that to the far ones.
     */
    private boolean isLasting(Match block, Packet packet) {
      return isLasting(block.ipSrc(), packet.ipSrc()) && isLasting(block.ipDst(), packet.ipDst());
    }

    private boolean isLasting(Prefix named, Prefix address) {
      return named.length() > 0
          || FAR.contains(address.toShortString())
          || tenant.endpoints().stream()
              .anyMatch(each -> each.address().length() > 0 && each.address().contains(address));
    }
  }
}
