package dev.hitless.checker.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the rules of a policy's latest version that make one ambiguous. Comparing every pair would
 * take minutes for a change of 200,000 rules. Two matches overlap only if they are equal in the
 * fields and bits that both have, so where there are many peers they are filed by just those.
 */
final class Rivals {
  private static final int FEW_PEERS = 64;

  private final Policy policy;

  /** By the asking rule's level and shape, then the peer's shape, then what the two share. */
  private final Map<Rule, Map<Match, Map<Rule, List<Rule>>>> files = new HashMap<>();

  Rivals(Policy policy) {
    this.policy = policy;
  }

  Optional<Rule> of(Rule rule) {
    for (Rule other : candidates(rule)) {
      if (rule.match().overlaps(other.match()) && !rule.action().equals(other.action())) {
        return Optional.of(other);
      }
    }
    return Optional.empty();
  }

  private List<Rule> candidates(Rule rule) {
    if (policy.peersOf(rule).size() <= FEW_PEERS) {
      return peers(rule);
    }
    var candidates = new ArrayList<Rule>();
    files
        .computeIfAbsent(matching(rule, rule.match().shape()), this::file)
        .forEach(
            (shape, peers) ->
                candidates.addAll(peers.getOrDefault(widened(rule, shape), List.of())));
    return candidates;
  }

  /** Of rules that are filed together, two with different actions stand for all. */
  private Map<Match, Map<Rule, List<Rule>>> file(Rule asking) {
    var byShape = new LinkedHashMap<Match, Map<Rule, List<Rule>>>();
    for (Rule peer : peers(asking)) {
      List<Rule> together =
          byShape
              .computeIfAbsent(peer.match().shape(), _ -> new HashMap<>())
              .computeIfAbsent(widened(peer, asking.match()), _ -> new ArrayList<>(1));
      if (together.isEmpty()
          || (together.size() == 1 && !together.getFirst().action().equals(peer.action()))) {
        together.add(peer);
      }
    }
    return byShape;
  }

  private List<Rule> peers(Rule rule) {
    var peers = new ArrayList<Rule>();
    for (Timeline timeline : policy.peersOf(rule)) {
      if (timeline.latest() instanceof Rule peer) {
        peers.add(peer);
      }
    }
    return peers;
  }

  private static Rule widened(Rule rule, Match shape) {
    return matching(rule, rule.match().widenedTo(shape));
  }

  private static Rule matching(Rule rule, Match match) {
    return new Rule(rule.switchId(), rule.priority(), match, Action.DROP);
  }
}
