package dev.hitless.controller.server.service;

import dev.hitless.controller.core.links.LinkSnapshot;
import dev.hitless.controller.server.api.LargeResponseLimit;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.controller.server.loop.CoreQueries;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.LinkFaults;
import dev.hitless.wire.api.LinkList;
import dev.hitless.wire.api.LinkSpec;
import dev.hitless.wire.api.LinkStatus;
import dev.hitless.wire.api.ListLinksRequest;
import java.util.List;

/** Lists the links with their states. It asks no switch. */
record LinkHandler(CoreQueries core) {
  LinkList list(ListLinksRequest request) {
    core.catchUp();
    LinkSnapshot now = core.peek(controller -> controller.links().snapshot());
    String at = request.getSwitch();
    if (!at.isEmpty() && now.fabric().find(new SwitchId(at)).isEmpty()) {
      throw ProblemException.notFound("there is no switch " + at);
    }
    LargeResponseLimit.awaitTurn();
    List<LinkSpec> all = FabricSpecs.write(now.fabric()).getLinksList();
    var list = LinkList.newBuilder().setLinkCount(all.size()).setDownCount(now.down().size());
    for (LinkSpec link : all) {
      LinkStatus.State state =
          now.stateOf(FabricSpecs.port(link.getA()), FabricSpecs.port(link.getB()));
      if ((at.isEmpty() || at.equals(link.getA().getSwitch()) || at.equals(link.getB().getSwitch()))
          && (!request.getDown() || LinkFaults.isDown(state))) {
        list.addLinksBuilder()
            .setA(link.getA())
            .setB(link.getB())
            .setDraining(link.getDraining())
            .setState(state);
      }
    }
    return list.build();
  }
}
