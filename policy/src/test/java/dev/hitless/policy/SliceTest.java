package dev.hitless.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SliceTest {
  private static Object identity(Entry entry) {
    return switch (entry) {
      case Rule rule -> List.of(rule.priority(), rule.match());
      case Attachment attachment -> attachment.place();
    };
  }

  @Property
  void anEditDoesWhatAMapByIdentityDoes(@ForAll long seed) {
    var random = new Random(seed);
    List<Entry> before = Samples.entries(random, random.nextInt(60));
    var delete = new ArrayList<>(before.subList(0, before.size() / 3));
    delete.addAll(Samples.entries(random, 10));
    List<Entry> put = Samples.entries(random, random.nextInt(30));
    var model = new HashMap<Object, Entry>();
    before.forEach(entry -> model.put(identity(entry), entry));
    delete.forEach(entry -> model.remove(identity(entry)));
    put.forEach(entry -> model.put(identity(entry), entry));

    Slice after = new Edit(Slice.of(delete), Slice.of(put)).applyTo(Slice.of(before));

    assertThat(after).containsExactlyInAnyOrderElementsOf(model.values());
    assertThat(new Edit(Slice.of(delete), Slice.of(put)).exactFor(Slice.of(before)))
        .isEqualTo(Edit.between(Slice.of(before), after));
    assertThat(after.digest(new DigestKey(1, 2)))
        .isEqualTo(Slice.of(model.values()).digest(new DigestKey(1, 2)));
  }

  @Property
  void anExactEditCanBeUndone(@ForAll long seed) {
    var random = new Random(seed);
    Slice before = Slice.of(Samples.entries(random, 40));
    Slice after =
        before
            .with(Slice.of(Samples.entries(random, 20)))
            .withoutIdentities(Slice.of(Samples.entries(random, 20)));
    Edit edit = Edit.between(before, after);

    assertThat(edit.applyTo(before).equals(after)).isTrue();
    assertThat(edit.inverse().applyTo(after).equals(before)).isTrue();
  }

  @Property
  void survivesItsPackedForm(@ForAll long seed) {
    Slice slice = Slice.of(Samples.entries(new Random(seed), 30));

    assertThat(Slice.fromBytes(ByteBuffer.wrap(slice.toBytes())).requireWellFormed())
        .containsExactlyElementsOf(slice);
  }

  @Test
  void refusesPackedEntriesThatAreCutOrOutOfOrder() {
    assertThatThrownBy(() -> Slice.fromBytes(ByteBuffer.allocate(25)))
        .hasMessageContaining("middle of an entry");
    assertThatThrownBy(() -> Slice.fromBytes(ByteBuffer.allocate(48)))
        .hasMessageContaining("out of order");
  }
}
