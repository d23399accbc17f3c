package dev.hitless.ledger.state;

import com.google.protobuf.ByteString;
import dev.hitless.policy.Attachment;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Slice;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PackedChanges;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Tenure;
import dev.hitless.wire.ledger.Commit;
import dev.hitless.wire.ledger.MissedTenure;
import dev.hitless.wire.ledger.PackedEdit;
import dev.hitless.wire.ledger.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The places at numbered ports that a tenant has taken without their switch seeing it. A switch
 * binds a port when an attachment is added, but only the last version of a wave reaches it, and
 * none while it lags or is isolated. Its agent must not guess at what it has missed, so every write
 * that has such a place says when its tenure began.
 *
 * @param all the oldest first, and at most one for each place
 */
record MissedTenures(List<MissedTenure> all) {
  static final MissedTenures NONE = new MissedTenures(List.of());

  /** They are stored with every record of the tenant. Forgetting one can only close its port. */
  private static final int MAX = 1_024;

  private record Place(String on, int place) {
    static Place of(MissedTenure missed) {
      return new Place(missed.getSwitch(), missed.getTenure().getPlace());
    }

    boolean isIn(Policy policy) {
      return policy
          .sliceOn(new SwitchId(on))
          .hasAttachment(Attachment.portOf(place), Attachment.vlanOf(place));
    }
  }

  /** With what the switches miss of a wave that is being committed after that mark. */
  MissedTenures after(Wave wave, Commit record, Mark now) {
    Set<Place> missed = missedIn(wave, record);
    if (missed.isEmpty()) {
      return this;
    }
    var next = new ArrayList<>(all);
    next.removeIf(each -> missed.contains(Place.of(each)));
    var began = Tenure.newBuilder().setEpoch(now.getEpoch()).setPosition(now.getPosition());
    for (Place each : missed) {
      next.add(
          MissedTenure.newBuilder()
              .setSwitch(each.on)
              .setTenure(began.setPlace(each.place))
              .build());
    }
    return new MissedTenures(
        List.copyOf(next.subList(Math.max(0, next.size() - MAX), next.size())));
  }

  private static Set<Place> missedIn(Wave wave, Commit record) {
    var absent = new HashSet<>(record.getLaggingList());
    absent.addAll(record.getShutOutList());
    var left = new HashSet<Place>();
    if (wave.steps().size() > 1) {
      editsOf(wave.steps().stream()).forEach(edit -> left.addAll(removedBy(edit)));
    }
    var concerned = new HashSet<>(absent);
    left.forEach(each -> concerned.add(each.on));
    var missed = new LinkedHashSet<Place>();
    if (!concerned.isEmpty()) {
      editsOf(wave.steps().stream().filter(step -> !AttachedPorts.isRollback(step)))
          .filter(edit -> concerned.contains(edit.getSwitch()))
          .flatMap(edit -> addedBy(edit).stream())
          .filter(each -> absent.contains(each.on) || left.contains(each))
          .forEach(missed::add);
    }
    return missed;
  }

  private static Stream<PackedEdit> editsOf(Stream<Step> steps) {
    return steps.flatMap(step -> step.getDifference().getEditsList().stream());
  }

  private static List<Place> addedBy(PackedEdit edit) {
    return placesOnlyIn(edit.getPut(), edit.getDelete(), edit.getSwitch());
  }

  private static List<Place> removedBy(PackedEdit edit) {
    return placesOnlyIn(edit.getDelete(), edit.getPut(), edit.getSwitch());
  }

  private static List<Place> placesOnlyIn(ByteString packed, ByteString packedOther, String on) {
    Slice slice = PackedChanges.unpack(packed);
    if (slice.attachmentCount() == 0) {
      return List.of();
    }
    Slice other = PackedChanges.unpack(packedOther);
    return slice.attachments().stream()
        .filter(each -> each.interfaceId().isEmpty())
        .filter(each -> !other.hasAttachment(each.port(), each.vlan()))
        .map(each -> new Place(on, each.place()))
        .toList();
  }

  /**
   * Without those that their switches have been told of. The others stay for a rollback.
   *
   * @param holdsIt whether a switch has confirmed that policy
   */
  MissedTenures told(Policy committed, Predicate<SwitchId> holdsIt) {
    return all.isEmpty()
        ? this
        : new MissedTenures(
            all.stream()
                .filter(
                    each ->
                        !(Place.of(each).isIn(committed)
                            && holdsIt.test(new SwitchId(each.getSwitch()))))
                .toList());
  }

  /** Those whose places that policy has on that switch. */
  List<Tenure> in(Policy policy, SwitchId on) {
    return all.isEmpty()
        ? List.of()
        : all.stream()
            .filter(each -> each.getSwitch().equals(on.value()) && Place.of(each).isIn(policy))
            .map(MissedTenure::getTenure)
            .toList();
  }
}
