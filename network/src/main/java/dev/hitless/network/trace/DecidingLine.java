package dev.hitless.network.trace;

import dev.hitless.network.source.Network;
import dev.hitless.network.source.Network.Clause;
import dev.hitless.network.source.Network.Endpoint;
import dev.hitless.network.source.Service;
import dev.hitless.policy.Port;
import dev.hitless.policy.Prefix;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the rule of a network file that decides about a packet. */
public final class DecidingLine {
  private DecidingLine() {}

  /** What the file says of a packet, as a sentence that names the line. */
  public record Finding(boolean allows, String sentence) {}

  /** For a fragment it is about the whole datagram. */
  public static Finding of(Network whole, Port entry, Packet packet) {
    Network network = whole.in(packet.version());
    Optional<Endpoint> sender = holderOf(network, packet.ipSrc());
    Optional<Endpoint> receiver = holderOf(network, packet.ipDst());
    if (Stream.of(sender, receiver)
        .allMatch(end -> end.filter(each -> each.attachment().isPeering()).isPresent())) {
      return denied("Nothing passes from one peer to another.");
    } else if (sender.isEmpty() || receiver.isEmpty()) {
      return denied(
          "No endpoint of its network file has the address %s.",
          (sender.isEmpty() ? packet.ipSrc() : packet.ipDst()).toShortString());
    }
    Endpoint from = sender.get();
    Endpoint to = receiver.get();
    if (network.endpoints().stream()
        .noneMatch(
            each ->
                each.address().equals(from.address())
                    && entry.equals(new Port(each.switchId(), each.attachment().port())))) {
      return denied(
          "Its source belongs to %s, which line %d of its network file puts on another port.",
          from.name(), from.line().number());
    } else if (from.equals(to)) {
      return denied(
          "Both addresses belong to %s, on line %d of its network file.",
          from.name(), from.line().number());
    }
    var kind = new Service(packet.ipProto(), packet.srcPort(), packet.dstPort());
    List<Clause> covering =
        network.clauses().stream()
            .filter(
                each ->
                    each.service().covers(kind)
                        && each.from().has(from, packet.ipSrc())
                        && each.to().has(to, packet.ipDst()))
            .toList();
    Optional<Clause> ofConnection = allowingItsConnection(network, from, to, packet);
    if (ofConnection.isPresent()) {
      return new Finding(
          true,
          "Line %d of its network file allows its connection."
              .formatted(ofConnection.get().line().number()));
    }
    boolean isNoReply = packet.syn() || covering.stream().anyMatch(Clause::deniesPort);
    return covering.stream()
        .filter(each -> !(isNoReply && each.allowsReplies()))
        .findFirst()
        .map(
            clause ->
                new Finding(
                    clause.allow(),
                    "Line %d of its network file %s it%s."
                        .formatted(
                            clause.line().number(),
                            clause.allow() ? "allows" : "denies",
                            clause.reply() ? ", as a reply" : "")))
        .orElseGet(
            () ->
                denied(
                    "No rule of its network file allows this from %s to %s.",
                    from.name(), to.name()));
  }

  private static Optional<Clause> allowingItsConnection(
      Network network, Endpoint from, Endpoint to, Packet packet) {
    var kind = new Service(packet.ipProto(), packet.srcPort(), packet.dstPort());
    Predicate<Clause> goesBack =
        each -> each.to().has(from, packet.ipSrc()) && each.from().has(to, packet.ipDst());
    Stream<Clause> requests = network.clauses().stream().filter(each -> !each.allowsReplies());
    if (packet.state() == Packet.State.NONE) {
      return Optional.empty();
    }
    // An error's own type says nothing of the echo that it is about.
    boolean isAboutEcho = packet.state().isRelated() && packet.isIcmp();
    Predicate<Service> covers =
        service -> service.covers(kind) || (isAboutEcho && service.coversEchoes(kind.protocol()));
    Predicate<Clause> decides =
        packet.state().isReply()
            ? goesBack.and(
                each -> each.reversed(true).map(Clause::service).filter(covers).isPresent())
            : each ->
                each.from().has(from, packet.ipSrc())
                    && each.to().has(to, packet.ipDst())
                    && covers.test(each.service());
    return requests.filter(decides).findFirst().filter(Clause::tracked);
  }

  private static Finding denied(String format, Object... arguments) {
    return new Finding(false, format.formatted(arguments));
  }

  private static Optional<Endpoint> holderOf(Network network, Prefix address) {
    return network.endpoints().stream()
        .filter(each -> each.address().contains(address))
        .max(Comparator.comparingInt(each -> each.address().length()));
  }
}
