package dev.hitless.network.source;

import dev.hitless.policy.Attachment;
import dev.hitless.policy.Match;
import dev.hitless.policy.Prefix;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One tenant's network.
 *
 * @param clauses in order: the first that covers a packet decides, and the rest is denied
 * @param throughOneOf all traffic crosses one of these; empty if it needn't
 * @param warnings what is allowed, but likely not what was meant
 * @param needOfStages where a rule first has a group, a prefix, a range, an ICMP type or a port of
 *     SCTP, or where addresses nest on one port
 * @param isLevel6 whether it may compile to what needs that format level
 */
public record Network(
    TenantId tenant,
    List<Endpoint> endpoints,
    List<Clause> clauses,
    List<NamedSwitch> throughOneOf,
    List<NamedSwitch> avoid,
    List<String> warnings,
    SourceLocation start,
    Optional<SourceLocation> needOfStages,
    boolean isLevel6) {

  /** Rules can then name no ICMP type, and all of ICMP would be too much to let in instead. */
  public Network belowLevel6() {
    if (needOfStages.isPresent()) {
      throw needOfStages
          .get()
          .error(
              "groups, prefixes, port ranges, ICMP types, SCTP's ports and endpoints that share a port and addresses need format level 6. Raise the level first");
    }
    List<Clause> kept =
        clauses.stream()
            .filter(each -> !each.service().equals(Service.FRAGMENTATION_NEEDED))
            .toList();
    var more = new ArrayList<>(warnings);
    if (kept.size() < clauses.size()) {
      more.add(
          "below format level 6, replies don't include ICMP's \"fragmentation needed\". Apply this file again once the level is raised");
    }
    return new Network(
        tenant, endpoints, kept, throughOneOf, avoid, more, start, needOfStages, false);
  }

  /** Addresses behind an attachment. Where endpoints' addresses nest, the longest prefix wins. */
  public record Endpoint(
      String name, SwitchId switchId, Attachment attachment, Prefix address, SourceLocation line) {}

  /**
   * Allows or denies one service in one direction.
   *
   * @param reply whether it is the other direction of what the file wrote
   */
  public record Clause(
      boolean allow,
      Selection from,
      Selection to,
      Service service,
      boolean reply,
      SourceLocation line) {
    public boolean allowsReplies() {
      return allow && reply;
    }

    /** No reply gets through to such a port, wherever in the file this is. */
    public boolean deniesPort() {
      return !allow && Match.hasPorts(service.protocol()) && service.dstPort() != Match.ANY;
    }
  }

  /** A switch as the file names it, which the fabric may not have. */
  public record NamedSwitch(SwitchId id, SourceLocation line) {}
}
