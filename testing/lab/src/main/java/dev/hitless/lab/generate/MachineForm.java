package dev.hitless.lab.generate;

import dev.hitless.checker.model.Attachment;
import java.util.List;
import java.util.random.RandomGenerator;

/** How the machines of {@code cloud} are sent. */
interface MachineForm {
  /** The two commits of a machine's life. */
  record Life(Commit.Content arrival, Commit.Content departure) {}

  /** One that no tenant has had. */
  Attachment newAttachment(Clos.Node leaf);

  /** Makes room for a machine, and has it probed. A tenant's machines are numbered from 1. */
  Life add(OrdinaryTenant tenant, int number, Clos.Node leaf, Attachment place);

  /** As an attachment, with a route to its tenant's first site and one back. */
  record AsRules(Population population, Operators operators, Room room, RandomGenerator random)
      implements MachineForm {
    /** Above the routes and the sites that any tenant starts with. */
    private static final int FIRST_ROUTE = 20_000;

    private static final int FIRST_SUBNET = 256;

    @Override
    public Attachment newAttachment(Clos.Node leaf) {
      return population.newAttachment(leaf);
    }

    @Override
    public Life add(OrdinaryTenant tenant, int number, Clos.Node leaf, Attachment place) {
      TenantSite home = tenant.sites().getFirst();
      var site = new TenantSite(leaf, place, TenantSite.subnetOf(FIRST_SUBNET + number));
      Feature feature =
          Feature.visit(
              List.of(site),
              tenant.between(site, home, FIRST_ROUTE + 2 * number, random),
              tenant.between(home, site, FIRST_ROUTE + 2 * number + 1, random));
      room.allowFor(feature);
      operators.watch(tenant, feature.probes());
      return new Life(
          new Commit.Rules(() -> feature.change(tenant.name(), 1)),
          new Commit.Rules(() -> feature.change(tenant.name(), 2)));
    }
  }
}
