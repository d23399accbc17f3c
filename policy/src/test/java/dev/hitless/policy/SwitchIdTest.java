package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SwitchIdTest {
  @Test
  void idsOfAnyLengthCompareAsTheirNamesDo() {
    var names = new ArrayList<String>();
    for (int length = 1; length <= 22; length++) {
      for (String end : List.of("", "-", "0", "z", "z-")) {
        names.add("a".repeat(length) + end);
      }
    }

    for (String one : names) {
      for (String other : names) {
        assertThat(Integer.signum(new SwitchId(one).compareTo(new SwitchId(other))))
            .isEqualTo(Integer.signum(one.compareTo(other)));
        assertThat(new SwitchId(one).equals(new SwitchId(other))).isEqualTo(one.equals(other));
      }
    }
  }
}
