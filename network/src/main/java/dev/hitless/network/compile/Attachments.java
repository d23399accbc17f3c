package dev.hitless.network.compile;

import dev.hitless.network.source.Network;

/** What a network's endpoints become. */
final class Attachments {
  private Attachments() {}

  static void addTo(Entries policy, Network network) {
    network.endpoints().forEach(each -> policy.put(each.switchId(), each.attachment()));
  }
}
