package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hitless.network.source.NetworkException;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Valid YAML, as editors and templates write it, means what the plain file does. */
class AsSavedTest {
  private static final String PLAIN =
      """
      tenant: acme
      endpoints:
        web: {switch: leaf-0, port: 1, vlan: 7, address: 10.0.1.1}
        db: {switch: leaf-9, port: 1, vlan: 7, address: 10.0.2.1}
      rules:
      - allow: {from: web, to: db, protocol: tcp, ports: 5432, replies: true}
      """;

  private static final String MERGED =
      PLAIN
          .replace("web: {", "web: &web {")
          .replace("leaf-9, port: 1, vlan: 7", "leaf-9, <<: [*web, {port: 2}]");

  static Stream<String> forms() {
    String again = "- allow: {from: *webs, to: db, protocol: tcp, ports: 5432, replies: true}\n";
    return Stream.of(
        "\uFEFF" + PLAIN.replace("\n", "\r\n"),
        "---\n" + PLAIN + "---\n# nothing more\n",
        PLAIN + "...\n",
        PLAIN.replace(' ', (char) 0xa0),
        PLAIN + "paths:\n#  avoid: [core-0]\n",
        PLAIN.replace(": ", ":\t").replace(", ", ",\t").replace("- ", "-\t"),
        PLAIN.replace("rules:", "\t\n\t# next\nrules:\t# in order"),
        PLAIN.replace("tcp", "TCP").replace("true", "True"),
        PLAIN.replace("true", "yes"),
        PLAIN.replace("from: web", "from: &webs [web]") + again.repeat(100),
        MERGED,
        PLAIN.replace("db: {", "db: &db {<<: *db, "));
  }

  @ParameterizedTest
  @MethodSource("forms")
  void compilesAsThePlainFileDoes(String text) {
    assertThat(Clos.compile(PLAIN, Clos.WHOLE).differenceTo(Clos.compile(text, Clos.WHOLE)).edits())
        .isEmpty();
  }

  @Test
  void whatCouldMeanTwoThingsIsRefusedWithItsLine() {
    for (List<String> each :
        List.of(
            List.of(PLAIN + "---\n" + PLAIN, "net.yaml:8: a second document"),
            List.of(PLAIN.replace("  db", "\tdb"), "net.yaml:4: not valid YAML"),
            List.of(PLAIN.replace("db: {", "db: {<<: 3, "), "net.yaml:4: << needs keys"))) {
      assertThatThrownBy(() -> Clos.compile(each.getFirst(), Clos.WHOLE))
          .hasMessageStartingWith(each.getLast());
    }
  }

  @Property(tries = 3000, seed = "4")
  void anyPunctuationGivesAValidPolicyOrAClearError(
      @ForAll @IntRange(max = 9999) int position,
      @ForAll
          @Chars({'<', '&', '*', '-', '\t', '\n', ' ', ':', '[', '{', '#', '!', '$', '\\'})
          @StringLength(max = 5)
          String extra) {
    try {
      Clos.compile(
          new StringBuilder(MERGED).insert(position % MERGED.length(), extra).toString(),
          Clos.WHOLE);
    } catch (NetworkException e) {
      assertThat(e).hasMessageMatching("(?s)net.yaml:\\d+: .+");
    }
  }
}
