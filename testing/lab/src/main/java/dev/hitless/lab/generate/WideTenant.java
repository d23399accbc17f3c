package dev.hitless.lab.generate;

import static java.util.stream.Collectors.toSet;

import dev.hitless.checker.model.Action;
import dev.hitless.checker.model.Entry;
import dev.hitless.checker.model.Match;
import dev.hitless.checker.model.Packet;
import dev.hitless.checker.model.Prefix;
import dev.hitless.checker.model.Rule;
import dev.hitless.lab.generate.Clos.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A tenant on 500 switches, or on all of a smaller fabric. Ten services at its first site are
 * reached along a tree, which takes ten rules on every one of those switches.
 */
record WideTenant(String name, long seed, int size, Clos clos, Tree tree, List<TenantSite> sites)
    implements Tenant {
  static final int SWITCHES = 500;
  static final int SERVICES_FEATURE = 0;

  /** The features after the first, each of which changes one rule. */
  static final int PINPOINTS = 8;

  private static final int SERVICES = 10;
  private static final int FIRST_SERVICE_PORT = 9000;
  private static final int SERVICE_PRIORITY = 2000;
  private static final Prefix SERVERS = Prefix.parse("192.168.0.0/24");
  private static final int PROBED_SITES = 32;
  private static final int TRIES_FOR_A_PEER = 20;

  /** Between two sites if the tenant's switches join them, and otherwise to or from the root. */
  @Override
  public Route route(int number) {
    RandomGenerator random = randomFor(number);
    TenantSite from = sites.get(random.nextInt(1, sites.size()));
    List<Node> toRoot = tree.pathToRoot(from.leaf());
    for (int tries = 0; tries < TRIES_FOR_A_PEER && toRoot.size() == 5; tries++) {
      TenantSite to = Draw.one(sites, random);
      List<Node> path = clos.path(from.leaf(), to.leaf(), new Clos.Lane(toRoot.get(2)));
      if (!to.equals(from) && tree.nodes().containsAll(path)) {
        return Route.draw(number, from, to, path, random);
      }
    }
    return Route.draw(number, sites.getFirst(), from, toRoot.reversed(), random);
  }

  @Override
  public List<Feature> features() {
    var features = new ArrayList<>(List.of(new Feature(this::serviceRules, serviceProbes())));
    for (int number = 0; number < PINPOINTS; number++) {
      features.add(Feature.restamp(route(number)));
    }
    return features;
  }

  @Override
  public Set<String> switches() {
    return tree.nodes().stream().map(Node::id).collect(toSet());
  }

  /**
   * Ten more rules on every switch, above those of the services. At each step every one of them
   * sets another DSCP, so no switch gets the same ten twice.
   */
  Feature everChangingServices() {
    return new Feature(step -> step == 0 ? List.of() : remarkingRules(step), serviceProbes());
  }

  private List<Entry> remarkingRules(int step) {
    var rules = new ArrayList<Entry>();
    for (Node node : tree.nodes()) {
      Action action =
          node.equals(tree.root())
              ? Action.deliver(sites.getFirst().attachment())
              : Action.forward(Clos.port(node, tree.nextHop(node)));
      for (int service = 0; service < SERVICES; service++) {
        Match match = Match.to(SERVERS).forService(Route.TCP, FIRST_SERVICE_PORT + service);
        // Cycles of different lengths, which come round together only after millions of steps.
        int dscp = 1 + step % (63 - service);
        rules.add(new Rule(node.id(), SERVICE_PRIORITY + 1, match, action.settingDscp(dscp)));
      }
    }
    return rules;
  }

  /** Leaves set a mark that every later hop requires, and each step changes it. */
  private List<Entry> serviceRules(int step) {
    int mark = 50 + step % 2;
    var rules = new ArrayList<Entry>();
    for (Node node : tree.nodes()) {
      boolean isRoot = node.equals(tree.root());
      boolean marks = !isRoot && node.tier() == Clos.Tier.LEAF;
      Action action =
          isRoot
              ? Action.deliver(sites.getFirst().attachment()).settingDscp(Route.stamp(step))
              : Action.forward(Clos.port(node, tree.nextHop(node)))
                  .settingDscp(marks ? mark : Action.NONE);
      for (int service = 0; service < SERVICES; service++) {
        Match match = Match.to(SERVERS).forService(Route.TCP, FIRST_SERVICE_PORT + service);
        rules.add(
            new Rule(node.id(), SERVICE_PRIORITY, marks ? match : match.marked(mark), action));
      }
    }
    return rules;
  }

  private List<Route.Probe> serviceProbes() {
    var probes = new ArrayList<Route.Probe>();
    for (int index = 1; index < Math.min(sites.size(), PROBED_SITES); index++) {
      TenantSite site = sites.get(index);
      int port = FIRST_SERVICE_PORT + index % SERVICES;
      var packet = new Packet(site.subnet() + 1, SERVERS.address() + 1, Route.TCP, 40_000, port);
      probes.add(new Route.Probe(site.attachment(), packet));
    }
    return probes;
  }
}
