package dev.hitless.protocol;

import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.hitless.policy.Condition;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.IpVersion;
import dev.hitless.policy.Match;
import dev.hitless.policy.MatchField;
import dev.hitless.policy.Prefix;
import dev.hitless.wire.api.MatchSpec;
import dev.hitless.wire.api.PortRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;

/**
 * Reads and writes the API's form of a match. The fields that every rule has room for are spelled
 * out, since each of a load's 40 million rules passes here. All others are found by their names in
 * {@link MatchField}.
 */
final class MatchSpecs {
  /** A field of the API that makes a wide condition. */
  private record WideField(MatchField field, FieldDescriptor descriptor, boolean isRange) {
    static WideField named(MatchField field, boolean isRange) {
      String name = isRange ? field.rangeName() : field.jsonName();
      FieldDescriptor descriptor =
          MatchSpec.getDescriptor().getFields().stream()
              .filter(each -> each.getJsonName().equals(name))
              .findAny()
              .orElseThrow(() -> new IllegalStateException("MatchSpec lacks " + name));
      return new WideField(field, descriptor, isRange);
    }

    Condition read(MatchSpec spec) {
      return switch (spec.getField(descriptor)) {
        case PortRange range when !range.hasFirst() || !range.hasLast() ->
            throw new InvalidPolicyException(field.rangeName() + " needs both first and last");
        case PortRange range ->
            new Condition(
                field,
                Integer.toUnsignedLong(range.getFirst()),
                Integer.toUnsignedLong(range.getLast()));
        case String prefix -> Condition.of(field, Prefix.parse(prefix));
        case Boolean truth -> Condition.of(field, truth ? 1 : 0);
        case Object number -> Condition.of(field, Integer.toUnsignedLong((Integer) number));
      };
    }

    Object valueOf(Condition condition) {
      int first = (int) condition.first();
      if (field.form() == MatchField.Form.PREFIX) {
        return condition.prefix().toString();
      } else if (isRange) {
        return PortRange.newBuilder().setFirst(first).setLast((int) condition.last()).build();
      }
      return field.form() == MatchField.Form.TRUTH ? (Object) (first == 1) : (Object) first;
    }
  }

  private static final List<WideField> WIDE_FIELDS = wideFields();

  /** The lowest format level that has every field. */
  static final int LEVEL_OF_ALL =
      MatchField.ALL.stream().mapToInt(MatchField::level).max().orElseThrow();

  private MatchSpecs() {}

  private static List<WideField> wideFields() {
    var fields = new ArrayList<WideField>();
    for (MatchField field : MatchField.ALL) {
      if (!field.isPacked()) {
        fields.add(WideField.named(field, false));
      }
      if (field.form() == MatchField.Form.NUMBER_OR_RANGE) {
        fields.add(WideField.named(field, true));
      }
    }
    return List.copyOf(fields);
  }

  /** Names a field of the match that that format level lacks, and the level that has it. */
  static Optional<String> fieldAbove(int level, MatchSpec spec) {

    for (WideField each : WIDE_FIELDS) {
      if (level < each.field().level() && spec.hasField(each.descriptor())) {
        return Optional.of(
            each.descriptor().getJsonName() + " needs format level " + each.field().level());
      }
    }
    return Optional.empty();
  }

  /** To ask for each wide field would take reflection. */
  private static boolean isWide(MatchSpec spec) {
    MatchSpec.Builder rest =
        spec.toBuilder().clearInPort().clearIpSrc().clearIpDst().clearIpProto().clearSrcPort();
    rest.clearDstPort().clearDscp().clearLaterFragment().clearOpensConnection();
    return rest.build().getSerializedSize() > 0;
  }

  static Match read(MatchSpec spec) {
    if (spec.hasOpensConnection() && !spec.getOpensConnection()) {
      throw new InvalidPolicyException(
          "opensConnection can only be true. Leave it out to match every packet");
    }
    int laterFragment = spec.getLaterFragment() ? Match.LATER : Match.NOT_LATER;
    Prefix any = (spec.getIpVersion() == IpVersion.V6.number() ? IpVersion.V6 : IpVersion.V4).any();
    var packed =
        new Match(
            spec.hasInPort() ? PolicyReader.number("inPort", spec.getInPort()) : Match.ANY,
            spec.hasIpSrc() ? Prefix.parse(spec.getIpSrc()) : any,
            spec.hasIpDst() ? Prefix.parse(spec.getIpDst()) : any,
            spec.hasIpProto() ? PolicyReader.number("ipProto", spec.getIpProto()) : Match.ANY,
            spec.hasSrcPort() ? PolicyReader.number("srcPort", spec.getSrcPort()) : Match.ANY,
            spec.hasDstPort() ? PolicyReader.number("dstPort", spec.getDstPort()) : Match.ANY,
            spec.hasDscp() ? PolicyReader.number("dscp", spec.getDscp()) : Match.ANY,
            spec.hasLaterFragment() ? laterFragment : Match.ANY,
            spec.getOpensConnection());
    if (!isWide(spec)) {
      return packed;
    }
    return (spec.hasIpVersion() ? packed.in(any.version()) : packed)
        .and(
            WIDE_FIELDS.stream()
                .filter(each -> spec.hasField(each.descriptor()))
                .map(each -> each.read(spec))
                .toList());
  }

  static MatchSpec write(Match match) {
    var spec = MatchSpec.newBuilder();
    setUnlessAny(match.inPort(), spec::setInPort);
    if (match.namesVersion()) {
      spec.setIpVersion(IpVersion.V6.number());
    }
    if (match.ipSrc().length() > 0) {
      spec.setIpSrc(match.ipSrc().toString());
    }
    if (match.ipDst().length() > 0) {
      spec.setIpDst(match.ipDst().toString());
    }
    setUnlessAny(match.ipProto(), spec::setIpProto);
    setUnlessAny(match.srcPort(), spec::setSrcPort);
    setUnlessAny(match.dstPort(), spec::setDstPort);
    setUnlessAny(match.dscp(), spec::setDscp);
    if (match.namesLaterFragment()) {
      spec.setLaterFragment(match.laterFragment() == Match.LATER);
    }
    if (match.opensConnection()) {
      spec.setOpensConnection(true);
    }
    for (Condition condition : match.wide()) {
      for (WideField each : WIDE_FIELDS) {
        boolean isRange =
            !condition.isSingle() && condition.field().form() != MatchField.Form.PREFIX;
        if (each.field() == condition.field() && each.isRange() == isRange) {
          spec.setField(each.descriptor(), each.valueOf(condition));
        }
      }
    }
    return spec.build();
  }

  private static void setUnlessAny(int value, IntConsumer setter) {
    if (value != Match.ANY) {
      setter.accept(value);
    }
  }
}
