package dev.hitless.checker.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RuleTest {
  private static final int FIELDS = 15;

  private static Rule differingIn(int field) {
    int[] f = IntStream.range(0, FIELDS).map(index -> index == field ? 2 : 1).toArray();
    var match =
        new Match(
            f[2], new Prefix(f[3], f[4]), new Prefix(f[5], f[6]), f[7], f[8], f[9], f[10], f[14]);
    return new Rule("leaf-" + f[0], f[1], match, new Action(f[11], f[12], f[13]));
  }

  @Test
  void rulesThatDifferInAnyFieldAreNotEqual() {
    Rule plain = differingIn(-1);
    assertThat(differingIn(-1)).isEqualTo(plain).hasSameHashCodeAs(plain);
    assertThat(IntStream.range(0, FIELDS).mapToObj(RuleTest::differingIn)).doesNotContain(plain);
  }

  /** Its equals is written by hand, so a component that is added later must be added there too. */
  @Test
  void everyComponentAtAnyDepthIsCompared() throws ReflectiveOperationException {
    Rule plain = differingIn(-1);
    assertThat(variantsOf(plain)).hasSizeGreaterThan(2 * FIELDS).doesNotContain(plain);
  }

  private static List<Object> variantsOf(Object value) throws ReflectiveOperationException {
    return switch (value) {
      case Integer number -> List.of(number + 7);
      case Boolean flag -> List.of(!flag);
      case String text -> List.of(text + "x");
      case Set<?> _ -> List.of(Set.of(1));
      default -> variantsOfRecord(value);
    };
  }

  private static List<Object> variantsOfRecord(Object value) throws ReflectiveOperationException {
    RecordComponent[] components = value.getClass().getRecordComponents();
    var types = new Class<?>[components.length];
    var parts = new Object[components.length];
    for (int i = 0; i < components.length; i++) {
      types[i] = components[i].getType();
      parts[i] = components[i].getAccessor().invoke(value);
    }
    var variants = new ArrayList<Object>();
    for (int i = 0; i < components.length; i++) {
      for (Object other :
          types[i] == BigInteger.class ? List.of(BigInteger.ONE) : variantsOf(parts[i])) {
        Object[] changed = parts.clone();
        changed[i] = other;
        variants.add(value.getClass().getConstructor(types).newInstance(changed));
      }
    }
    return variants;
  }
}
