package dev.hitless.network.source;

import dev.hitless.policy.InvalidPolicyException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.resolver.Resolver;

/**
 * A piece of a YAML document that knows its name and line. Scalars stay text until they are asked
 * for as something, so YAML's guesses (a MAC address as a number, "no" as false) never apply.
 */
record YamlValue(String name, SourceLocation line, Node node, Effort effort) {
  private static final int MAX_ALIASES = 10_000;
  private static final int STEPS_PER_VALUE = 30;
  static final int STEPS_PER_CHARACTER = 50;
  private static final int STEPS_PER_CONVERSION = 100;

  /** Text that is copied from a web page has it. No value may. */
  private static final char NO_BREAK_SPACE = 0xa0;

  /**
   * Tabs may stand wherever spaces do, except as indentation. The parser allows them in few places.
   */
  private static final Pattern INDENTATION_OR_TAB =
      Pattern.compile("(?m)^([ \\t]++)(?=[^#\\s])|\\t");

  /** The parser copies these into every document and every tag, without any bound. */
  private static final Pattern TAG_DIRECTIVE = Pattern.compile("(?m)^\\x{feff}*+%TAG.*");

  private static final int MAX_TAG_CHARACTERS = 200;
  private static final Resolver RESOLVER = new Resolver();
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,9}");

  static YamlValue parse(String file, String text) {
    return parse(file, text, new Effort(new SourceLocation(file, 1)));
  }

  static YamlValue parse(String file, String text, Effort effort) {
    effort.spend((long) STEPS_PER_CHARACTER * text.length());

    var options = new LoaderOptions();
    options.setMaxAliasesForCollections(MAX_ALIASES);
    options.setCodePointLimit(Effort.MOST_CHARACTERS);
    String spaced = text.replace(NO_BREAK_SPACE, ' ');
    if (spaced.contains("\t")) {
      spaced =
          INDENTATION_OR_TAB
              .matcher(spaced)
              .replaceAll(found -> found.group(1) == null ? " " : "$1");
    }
    if (spaced.contains("%TAG")
        && TAG_DIRECTIVE.matcher(spaced).results().mapToInt(found -> found.group().length()).sum()
            > MAX_TAG_CHARACTERS) {
      throw new SourceLocation(file, 1)
          .error("the %%TAG directives are too long. A network needs none");
    }
    var documents = new ArrayList<YamlValue>();
    try {
      var composer =
          new Composer(new ParserImpl(new StreamReader(spaced), options), RESOLVER, options);
      while (composer.checkNode()) {
        Node root = composer.getNode();
        if (!root.getTag().equals(Tag.NULL)) {
          var line = new SourceLocation(file, root.getStartMark().getLine() + 1);
          documents.add(new YamlValue("the network", line, root, effort));
        }
      }
    } catch (MarkedYAMLException e) {
      throw new SourceLocation(file, e.getProblemMark().getLine() + 1)
          .error(
              "not valid YAML: %s. Check the indentation, quotes and brackets%s",
              e.getProblem(),
              e.getProblem().endsWith("found ':'") ? ". An address such as ::/0 needs quotes" : "");
    } catch (RuntimeException e) {
      // For some malformed escapes, the parser lets the JDK's exceptions out.
      throw new SourceLocation(file, 1).error("not valid YAML: %s", e.getMessage());
    }
    if (documents.isEmpty()) {
      throw new SourceLocation(file, 1).error("the file is empty. Start it with \"tenant: NAME\"");
    } else if (documents.size() > 1) {
      throw documents.get(1).line.error("a second document begins. Give each tenant its own file");
    }
    return documents.getFirst();
  }

  boolean isNothing() {
    return node.getTag().equals(Tag.NULL);
  }

  boolean isMapping() {
    return node instanceof MappingNode;
  }

  boolean isList() {
    return node instanceof SequenceNode;
  }

  String text() {
    if (node instanceof ScalarNode scalar && !scalar.getValue().isEmpty()) {
      effort.spend(scalar.getValue().length());
      return scalar.getValue();
    }
    throw line.error("%s needs a single value", name);
  }

  /** Converts the text, and puts this line on the conversion's complaint. */
  <T> T as(Function<String, T> conversion) {
    effort.spend(STEPS_PER_CONVERSION);
    try {
      return conversion.apply(text());
    } catch (InvalidPolicyException e) {
      throw line.error("%s", e.getMessage());
    }
  }

  int number(int least, int most) {
    int number = NUMBER.matcher(text()).matches() ? Integer.parseInt(text()) : -1;
    if (number < least || number > most) {
      throw line.error("%s is %s, and must be a number from %d to %d", name, text(), least, most);
    }
    return number;
  }

  /** For one of a few words, in any case. */
  String keyword() {
    return text().toLowerCase(Locale.ROOT);
  }

  boolean isTrue() {
    return switch (keyword()) {
      case "true" -> true;
      case "false" -> false;
      default -> throw line.error("%s must be true or false", name);
    };
  }

  static boolean isMerge(Node key) {
    return key instanceof ScalarNode scalar && scalar.getValue().equals("<<");
  }

  /** An empty list could as well mean "all" as "none", and a wrong guess would open the network. */
  List<YamlValue> atLeastOneItem() {
    List<YamlValue> items = items();
    if (items.isEmpty()) {
      throw line.error("%s is empty. Give it a value, or remove the rule", name);
    }
    return items;
  }

  /** A list's items. A lone value counts as a list of one, and no value as an empty list. */
  List<YamlValue> items() {
    if (node instanceof SequenceNode list) {
      return list.getValue().stream().map(item -> child(name, item, item)).toList();
    }
    return isNothing() ? List.of() : List.of(this);
  }

  /**
   * A mapping's values by key, in the order written, and then those that it merges with {@code <<}.
   */
  Map<String, YamlValue> entries() {
    Map<String, YamlValue> plain = ownEntries();
    return plain.containsKey("<<") ? mergedEntries() : plain;
  }

  private Map<String, YamlValue> mergedEntries() {

    var entries = new LinkedHashMap<String, YamlValue>();
    Set<Node> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var mappings = new ArrayDeque<>(List.of(this));
    while (!mappings.isEmpty()) {
      YamlValue next = mappings.pop();
      if (seen.add(next.node)) {
        Map<String, YamlValue> own = next.ownEntries();
        Optional.ofNullable(own.remove("<<"))
            .ifPresent(merged -> merged.items().reversed().forEach(mappings::push));
        own.forEach(entries::putIfAbsent);
      }
    }
    return entries;
  }

  private Map<String, YamlValue> ownEntries() {
    if (!(node instanceof MappingNode mapping)) {
      throw line.error("%s needs keys with values, as in \"key: value\"", name);
    }
    var entries = new LinkedHashMap<String, YamlValue>();
    for (NodeTuple entry : mapping.getValue()) {
      String key = child("a key", entry.getKeyNode(), entry.getKeyNode()).text();
      YamlValue value = child(key, entry.getKeyNode(), entry.getValueNode());
      YamlValue earlier = entries.put(key, value);
      if (earlier != null) {
        throw value.line.error(
            "%s is already on line %d. Rename or remove one", key, earlier.line.number());
      }
    }
    return entries;
  }

  /** Checks that this is a mapping with no other keys than these. */
  YamlValue withKeys(String... keys) {
    List<String> known = List.of(keys);
    for (YamlValue value : entries().values()) {
      if (!known.contains(value.name)) {
        throw value.line.error(
            "%s can't have \"%s\". %s",
            name,
            value.name,
            Spelling.didYouMean(value.name, known).orElse("Use " + String.join(", ", known)));
      }
    }
    return this;
  }

  Optional<YamlValue> find(String key) {
    return Optional.ofNullable(entries().get(key));
  }

  YamlValue require(String key, String example) {
    return find(key)
        .orElseThrow(
            () -> line.error("%s has no %s. Add one, as in \"%2$s: %s\"", name, key, example));
  }

  private YamlValue child(String childName, Node writtenAt, Node child) {
    effort.spend(STEPS_PER_VALUE);
    return new YamlValue(
        childName,
        new SourceLocation(line.file(), writtenAt.getStartMark().getLine() + 1),
        child,
        effort);
  }
}
