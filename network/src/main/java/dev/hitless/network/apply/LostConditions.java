package dev.hitless.network.apply;

import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.PathLimits;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Condition;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Rule;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An earlier release's command saves a plan without the match fields that it doesn't know, and such
 * rules match more than the file allows. This finds them.
 */
public final class LostConditions {
  private LostConditions() {}

  /** A field that the file's rules have, and that those which the plan brings have lost. */
  public static Optional<MatchField> inPlanOf(
      String file, Policy before, Policy result, Fabric fabric) {
    Map<SwitchId, Set<List<Condition>>> brought = new HashMap<>();
    for (SwitchId on : before.switchesThatDifferFrom(result)) {
      brought.put(on, conditionsIn(result.sliceOn(on).minus(before.sliceOn(on))));
    }
    int known =
        brought.values().stream()
            .flatMap(Set::stream)
            .flatMap(List::stream)
            .mapToInt(each -> each.field().level())
            .max()
            .orElse(Integer.MAX_VALUE);
    if (MatchField.ALL.stream().noneMatch(field -> field.level() > known)) {
      return Optional.empty();
    }
    for (var edit : compiled(file, before, fabric).edits().entrySet()) {
      Set<List<Condition>> planned = brought.getOrDefault(edit.getKey(), Set.of());
      Set<List<Condition>> present = conditionsIn(result.sliceOn(edit.getKey()));
      for (Rule rule : edit.getValue().put().rules()) {
        List<Condition> wanted = rule.match().conditions();
        Map<Boolean, List<Condition>> isKnown =
            wanted.stream()
                .collect(Collectors.partitioningBy(each -> each.field().level() <= known));
        if (!present.contains(wanted) && planned.contains(isKnown.get(true))) {
          return isKnown.getOrDefault(false, List.of()).stream().map(Condition::field).findFirst();
        }
      }
    }
    return Optional.empty();
  }

  private static Change compiled(String file, Policy before, Fabric fabric) {
    try {
      return Compiler.compile(
          NetworkReader.readStored("the source", file),
          fabric,
          before,
          PathLimits.lenient(Set.of(), before));
    } catch (NetworkException _) {
      return Change.NOTHING;
    }
  }

  private static Set<List<Condition>> conditionsIn(Slice slice) {
    return slice.rules().stream()
        .map(rule -> rule.match().conditions())
        .collect(Collectors.toSet());
  }
}
