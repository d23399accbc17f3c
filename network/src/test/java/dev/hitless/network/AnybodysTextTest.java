package dev.hitless.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.hitless.network.apply.StoredFile;
import dev.hitless.network.source.EditableFile;
import dev.hitless.network.source.Effort;
import dev.hitless.network.source.FileEdit;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.network.source.NetworkText;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers read whatever callers send as a network, or have stored as a source. */
class AnybodysTextTest {
  private static final String FILE =
      """
      tenant: acme
      subnets:
        main: {prefix: 10.0.0.0/16, gateway: 10.0.0.9, dhcp: {dns: [10.0.0.8], mtu: 1500}}
        six: {prefix: "2001:db8::/64", gateway: "2001:db8::9", dhcp: true}
      endpoints:
        a: &a {switch: leaf-0, port: 1, mac: "02:00:00:00:00:01", addresses: [10.0.0.1, 2001:db8::1]}
        b: {<<: *a, port: 2, vlan: 7, addresses: 10.0.1.0/24}
      """;

  private int sourcesRead;

  /** Version 1 has the file, and each later one that source. */
  private StoredFile lastFileBehind(int versions, String source) {
    return StoredFile.lastIn(
        "acme",
        IntStream.iterate(versions + 1, version -> version > 0, version -> version - 1)
            .mapToObj(
                version ->
                    new StoredFile.Past(
                        version,
                        OptionalInt.empty(),
                        () -> {
                          sourcesRead++;
                          return version == 1 ? FILE : source;
                        })));
  }

  private static String repeated(int count, IntFunction<String> piece) {
    return IntStream.range(0, count).mapToObj(piece).collect(Collectors.joining());
  }

  private static void assertRefused(String text, String why) {
    assertThatThrownBy(() -> Clos.compile(text, Clos.WHOLE))
        .isInstanceOf(NetworkException.class)
        .hasMessageContaining(why);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"\\x", "endpoints: !%4", "endpoints: \"\\UFFFFFFFF\""})
  void aMalformedEscapeIsAMistakeLikeAnyOther(String text) {
    assertRefused(text, "not valid YAML");
    assertThat(lastFileBehind(1, text).text()).isEqualTo(FILE);
  }

  @Test
  void patternsThatMatchNothingArePaidForAndFewAreWarnedOf() {
    String first = FILE + "rules:\n- deny: {from: &p [" + "x*,".repeat(4_000) + "], to: b}\n";

    assertThat(NetworkReader.read("net.yaml", first).warnings()).hasSize(10);
    assertRefused(
        first + repeated(6_000, "- deny: {from: {in: *p, except: y%d*}, to: b}\n"::formatted),
        "too large");
  }

  @Test
  void aLongNameIsPaidForWhereverAnAliasRepeatsIt() {
    assertRefused(
        FILE
            + "rules:\n- deny: {to: b, from: [&p "
            + "x".repeat(100_000)
            + "*"
            + ", *p".repeat(600)
            + "]}",
        "too large");
  }

  @Test
  void aKeyThatAliasesRepeatIsNotWrittenOutWithoutEnd() {
    String text =
        "x: &k %s\na: &a [%s]\nb: [%s]\n"
            .formatted("k".repeat(20_000), "{*k : 1}, ".repeat(50), "*a, ".repeat(50));

    assertThatThrownBy(() -> NetworkText.parse("net.yaml", FILE + text))
        .isInstanceOf(NetworkException.class)
        .hasMessageContaining("with its aliases written out");
  }

  @Test
  void aGroupThatIsListedAgainAndAgainIsWrittenOnce() {
    String text = FILE + "groups: [&g " + "g".repeat(900) + ", *g".repeat(5_000) + "]\n";

    NetworkText written = NetworkText.parse("net.yaml", text);

    assertThat(written.length()).isLessThan(2_000);
    assertThat(NetworkReader.read("net.yaml", written.text()).endpoints()).hasSize(3);
  }

  @Test
  void aLongNameIsPaidForWithEachOfItsAddresses() {
    String addresses = repeated(250, "10.0.2.%d, "::formatted);

    assertRefused(
        FILE + "  ? " + "x".repeat(300_000) + "\n  : {<<: *a, addresses: [" + addresses + "]}\n",
        "too large");
  }

  @Test
  void theOtherPlacesOfAnEndlessNameAreNotListed() {
    EditableFile file = EditableFile.read("net.yaml", FILE);
    var edit = FileEdit.parse("{endpoints: {? x" + "-next".repeat(2_000) + " : null}}");

    assertThat(file.after(edit, file.text().after(edit))).isEmpty();
  }

  @Test
  void manyRulesGoBeforeOthersInTheOrderOfTheirEdit() {
    String rule = "%s: {before: %s, deny: {from: a, to: b}}, ";
    String edit =
        rule.formatted("x", "end")
            + rule.formatted("y", "x")
            + repeated(30_000, n -> rule.formatted("r" + n, "end"));
    NetworkText text =
        NetworkText.parse("net.yaml", FILE + "rules: [{name: end, allow: {from: a, to: b}}]");

    String edited = text.after(FileEdit.parse("{rules: {" + edit + "}}")).text();

    assertThat(
            Stream.of("y", "x", "r0", "r29999", "end")
                .map(name -> edited.indexOf("name: " + name + ","))
                .toList())
        .isSorted()
        .doesNotContain(-1);
  }

  @Test
  void anEndpointThatAliasesRepeatIsRefusedAtTheFirstOfThem() {
    assertRefused(FILE + "  c: *a\n  d: unread\n", "c has the address of a");
  }

  @Test
  void aPrefixThatEveryTagWouldCopyIsRefused() {
    assertRefused("%TAG !t! " + "x".repeat(1_000) + "\n---\n" + FILE, "are too long");
    assertRefused(repeated(100, "%%TAG !t%d! x\n"::formatted) + "---\n" + FILE, "are too long");
    assertThat(lastFileBehind(1, "%TAG !t! tag:example.com,2000:\n---\n" + FILE).version())
        .isEqualTo(2);
  }

  @Test
  void sourcesThatAreSlowToReadShareOneBudget() {
    String slow =
        FILE
            + "  c: {<<: &many ["
            + "*a,".repeat(5_000)
            + "], addresses: 10.1.0.0}\n"
            + repeated(40, "  d%d: {<<: *many, addresses: 10.2.0.%<d}\n"::formatted)
            + "  e: wrong\n";

    assertThat(lastFileBehind(100, slow).version()).isZero();
    assertThat(sourcesRead).isLessThan(10);
  }

  @Test
  void aFileIsFoundBehindAFullHistoryOfOtherSources() {
    assertThat(lastFileBehind(64, "made by us\n".repeat(90_000)).text()).isEqualTo(FILE);
  }

  @FuzzTest
  void anySourceIsTheFileOrIsPassedOver(FuzzedDataProvider data) {
    var text = new StringBuilder(data.consumeBoolean() ? "# endpoints\n" : FILE);
    for (int edit = 0; edit < 4 && data.remainingBytes() > 0; edit++) {
      int at = data.consumeInt(0, text.length());
      text.replace(at, at + data.consumeInt(0, 20), data.consumeString(40));
    }

    assertThat(lastFileBehind(1, text.toString()).text()).isIn(FILE, text.toString());
  }

  @Test
  void workThatOutgrowsItsAllowanceGivesNothingEvenIfItGoesOn() {
    assertThat(Effort.within(1_000_000, () -> lastFileBehind(0, "").text())).contains(FILE);
    assertThat(Effort.within(1_000, () -> lastFileBehind(0, "").text())).isEmpty();
    assertThat(Effort.within(1_000, () -> Clos.compile(FILE, Clos.WHOLE))).isEmpty();
  }
}
