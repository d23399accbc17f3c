package dev.hitless.lab.generate;

import dev.hitless.checker.model.Attachment;
import dev.hitless.lab.generate.Clos.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws the tenants: their sizes, their sites and their lanes. No two share an attachment. */
final class Population {
  private static final long FIRST_MAC = 0x0600_0000_0000L;
  private static final int TENANTS = 180_000;
  private static final int RULES = 40_000_000;
  private static final int WIDE_TENANTS = 40;
  private static final int WIDE_RULES_PER_SWITCH = 40;
  private static final int MAX_RULES = 50_000;
  private static final int MAX_LANES = 7;
  private static final double PARETO_SHAPE = 1.3;

  private final Clos clos;
  private final RandomGenerator random;
  private final Map<Node, Integer> attachmentsUsed = new HashMap<>();
  private final List<OrdinaryTenant> ordinary = new ArrayList<>();
  private final List<WideTenant> wide = new ArrayList<>();

  Population(Recipe recipe, Clos clos, RandomGenerator random) {
    this.clos = clos;
    this.random = random;
    int width = Math.min(WideTenant.SWITCHES, clos.switches().size());
    int rulesLeft = recipe.ofTenants(RULES, 0);
    for (int number = 1; number <= recipe.ofTenants(WIDE_TENANTS, 4); number++) {
      wide.add(drawWide("wide-" + number, width));
      rulesLeft -= wide.getLast().size();
    }
    for (int size : drawSizes(recipe.ofTenants(TENANTS, 12) - wide.size(), rulesLeft)) {
      ordinary.add(draw("tenant-" + (ordinary.size() + 1), size, Draw.one(clos.leaves(), random)));
    }
  }

  List<OrdinaryTenant> ordinary() {
    return ordinary;
  }

  List<WideTenant> wide() {
    return wide;
  }

  /** Draws a tenant with its first site on the given leaf, without adding it to the lists. */
  OrdinaryTenant draw(String name, int size, Node firstLeaf) {
    int siteCount = Math.min(2 + (int) (Math.sqrt(size) / 5), clos.leaves().size() - 1);
    Set<Node> leaves = new LinkedHashSet<>(List.of(firstLeaf));
    // Tenants gather in pods, which gives three-hop routes beside the five-hop ones.
    int nearby = random.nextInt(3) == 0 ? 2 : 1;
    for (int tries = 0; leaves.size() <= siteCount; tries++) {
      Node leaf = Draw.one(clos.leavesInHallOf(firstLeaf), random);
      if (leaves.size() >= nearby || leaf.group() == firstLeaf.group() || tries > 200) {
        leaves.add(leaf);
      }
    }
    List<TenantSite> sites = sitesOn(List.copyOf(leaves));
    List<Clos.Lane> lanes =
        IntStream.range(0, Math.min(MAX_LANES, 1 + size / 400))
            .mapToObj(_ -> clos.anyLane(firstLeaf, random))
            .toList();
    Clos.Lane detour = clos.laneIn(firstLeaf, lanes.getFirst().plane() + 1, random);
    return new OrdinaryTenant(
        name,
        random.nextLong(),
        size,
        clos,
        sites.subList(0, siteCount),
        sites.getLast(),
        lanes,
        detour);
  }

  /** One that no tenant has had. */
  Attachment newAttachment(Node leaf) {
    int used = attachmentsUsed.merge(leaf, 1, Integer::sum) - 1;
    long mac = used % 2 == 0 ? Attachment.BROADCAST : FIRST_MAC + used;
    return new Attachment(leaf.id(), 1 + used % Clos.EDGE_PORTS, 100 + used / Clos.EDGE_PORTS, mac);
  }

  private WideTenant drawWide(String name, int width) {
    var tree = new Tree(clos, width, random);
    List<Node> leaves =
        tree.nodes().stream().filter(node -> node.tier() == Clos.Tier.LEAF).toList();
    return new WideTenant(
        name, random.nextLong(), width * WIDE_RULES_PER_SWITCH, clos, tree, sitesOn(leaves));
  }

  private List<TenantSite> sitesOn(List<Node> leaves) {
    var sites = new ArrayList<TenantSite>();
    for (Node leaf : leaves) {
      sites.add(new TenantSite(leaf, newAttachment(leaf), TenantSite.subnetOf(sites.size())));
    }
    return sites;
  }

  /** Pareto sizes, stretched by bisection until they add up to the total despite their bounds. */
  private int[] drawSizes(int count, int total) {
    double[] weights =
        random.doubles(count).map(uniform -> Math.pow(1 - uniform, -1 / PARETO_SHAPE)).toArray();
    int largest = Math.clamp(total / 20, OrdinaryTenant.FEWEST_RULES, MAX_RULES);
    double low = 0;
    double high = MAX_RULES;
    for (int round = 0; round < 40; round++) {
      double middle = (low + high) / 2;
      if (Arrays.stream(sizes(weights, middle, largest)).asLongStream().sum() < total) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return sizes(weights, high, largest);
  }

  private static int[] sizes(double[] weights, double stretch, int largest) {
    return Arrays.stream(weights)
        .mapToInt(
            weight -> Math.clamp((long) (weight * stretch), OrdinaryTenant.FEWEST_RULES, largest))
        .toArray();
  }
}
