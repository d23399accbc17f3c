package dev.hitless.controller.core.rollout;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.hitless.ledger.state.Blocker;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.ledger.state.Tenant;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.policy.TenantId;
import dev.hitless.wire.api.TokenInfo;
import dev.hitless.wire.ledger.Refusal;
import dev.hitless.wire.peer.Call;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Where an operator's token may add attachments. It gets what its {@link TokenPorts} name. Beyond
 * what an administrator has stated, it gets nothing that may be another tenant's machine. An
 * attachment that the tenant has already may be changed, whoever added it.
 */
final class TokenReach {
  private final Call call;
  private final Tenant tenant;
  private final ResolvedChange.Edits edits;
  private final Ledger ledger;
  private final TokenInfo token;
  private final List<TokenPorts> entries;

  private TokenReach(
      Call call, Tenant tenant, ResolvedChange.Edits edits, Ledger ledger, TokenInfo token) {
    this.call = call;
    this.tenant = tenant;
    this.edits = edits;
    this.ledger = ledger;
    this.token = token;
    entries = token.getPortsList().stream().map(TokenPorts::parse).toList();
  }

  /** Empty unless an operator's call puts an attachment. */
  static Optional<TokenReach> of(
      Call call, Tenant tenant, ResolvedChange.Edits edits, Ledger ledger) {
    return !call.getBounded()
            || edits.difference().edits().values().stream()
                .allMatch(edit -> edit.put().attachmentCount() == 0)
        ? Optional.empty()
        : ledger
            .setting(call.getTokenKey())
            .map(stored -> new TokenReach(call, tenant, edits, ledger, parse(stored)));
  }

  private static TokenInfo parse(ByteString token) {
    try {
      return TokenInfo.parseFrom(token);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the ledger holds a damaged token", e);
    }
  }

  /** Present if the token names ports, and an attachment is at none of them. */
  Optional<Blocker> obstacleOfItsPorts() {
    if (entries.isEmpty()) {
      return Optional.empty();
    }
    for (SwitchId on : edits.difference().edits().keySet()) {
      for (Attachment added : addedOn(on)) {
        if (entries.stream().noneMatch(entry -> entry.covers(on, added))) {
          return refusal(
              added,
              on,
              "is not at one of the ports of the token %s. An admin can add it, or make a token that may");
        }
      }
    }
    return Optional.empty();
  }

  /** Present if an attachment that nobody has given the token may be another tenant's machine. */
  Optional<Blocker> obstacleOfNeighbours() {
    Predicate<TenantId> isForeign =
        id ->
            !id.equals(tenant.id())
                && token.getTenantsList().stream()
                    .noneMatch(pattern -> NamePatterns.covers(pattern, id.value()));
    for (SwitchId on : edits.difference().edits().keySet()) {
      List<Attachment> unstated =
          addedOn(on).stream()
              .filter(added -> !isStated(on, added))
              .filter(added -> tenant.possibleSlicesOn(on).noneMatch(own -> isIn(own, added)))
              .toList();
      if (unstated.isEmpty() || token.getTenantsList().contains("*")) {
        continue;
      }
      boolean namesInterface = unstated.stream().anyMatch(each -> !each.interfaceId().isEmpty());
      Set<Integer> ports = unstated.stream().map(Attachment::port).collect(toSet());
      Map<Integer, TenantId> foreign =
          ledger.portUsers().byPlace(on, port -> namesInterface || ports.contains(port));
      foreign.values().removeIf(isForeign.negate());
      Map<Integer, List<Integer>> placesByPort =
          foreign.keySet().stream().collect(groupingBy(Attachment::portOf));
      for (Attachment added : unstated) {
        List<Integer> beside = placesByPort.getOrDefault(added.port(), List.of());
        if (added.interfaceId().isEmpty()
            && !beside.isEmpty()
            && !isOnTrunk(added, beside, foreign)) {
          return refusal(
              added,
              on,
              "is at a port that another tenant uses, and the token %s names no ports. An admin can add it, or make a token with --port");
        } else if (!added.interfaceId().isEmpty() && !foreign.isEmpty()) {
          return refusal(
              added,
              on,
              "may be another tenant's machine, since the token %s names no interfaces on that shared switch. An admin can add it, or make a token with --port 'SWITCH:interface=PREFIX*'");
        }
      }
    }
    return Optional.empty();
  }

  /** A port that has only VLANs, and of several other tenants, is no one tenant's machine. */
  private static boolean isOnTrunk(
      Attachment added, List<Integer> beside, Map<Integer, TenantId> users) {
    return added.vlan() != Attachment.UNTAGGED
        && beside.stream().noneMatch(place -> Attachment.vlanOf(place) == Attachment.UNTAGGED)
        && beside.stream().map(users::get).distinct().limit(2).count() == 2;
  }

  /**
   * A peering takes both tenants' word. Beside numbered ports, the range of the interfaces is for
   * peerings: whoever has listed a token's machines doesn't mean all others too.
   */
  private boolean isStated(SwitchId on, Attachment added) {
    List<TokenPorts> here = entries.stream().filter(entry -> entry.isOn(on)).toList();
    boolean onlyRanges = here.stream().allMatch(TokenPorts::isRangeOfInterfaces);
    return added.isPeering()
        || here.stream()
            .filter(
                entry ->
                    added.interfaceId().isEmpty() || onlyRanges || !entry.isRangeOfInterfaces())
            .anyMatch(entry -> entry.covers(on, added));
  }

  private List<Attachment> addedOn(SwitchId on) {
    return requireNonNull(edits.difference().edits().get(on)).put().attachments().stream()
        .filter(each -> !isIn(edits.basis().policy().sliceOn(on), each))
        .toList();
  }

  /** Another interface at the same port is another machine. */
  private static boolean isIn(Slice slice, Attachment attachment) {
    return slice
        .attachmentAt(attachment.port(), attachment.vlan())
        .filter(held -> held.interfaceId().equals(attachment.interfaceId()))
        .isPresent();
  }

  private Optional<Blocker> refusal(Attachment added, SwitchId on, String why) {
    String author = call.getProvenance().getAuthor();
    return Optional.of(
        Blocker.lasting(
            Refusal.Reason.INVALID, added + " on " + on + " " + why.replace("%s", author)));
  }
}
