package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hitless.lab.process.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseIT {
  private static final Pattern LINK = Pattern.compile("]\\(([^):#]+)[)#]");

  @TempDir private Path scratch;

  @Test
  void archiveRunsThroughALinkAndItsSampleSettingsAreGood() throws IOException {
    var script =
        new ProcessBuilder(
            "sh",
            "-ec",
            """
            umask 077
            mkdir opt
            tar -xzf "$(HITLESS_LIB=$ROOT/cli/target/lib "$ROOT/scripts/package" .)" \
              -C opt --strip-components 1
            ln -s opt/bin/hitless hitless
            ./hitless certs --dir pki --controller c1
            sed "s|/etc/hitless/||; s|/var/lib/||" opt/etc/controller.conf >controller.conf
            ./hitless controller --config controller.conf --check
            ls opt/systemd
            (cd opt/proto; grep -rho 'hitless/v1/[a-z]*[.]proto' . | xargs ls >/dev/null)
            test -z "$(for each in hitless-*.tar.gz; do tar -tvzf "$each"; done | grep -v '^.......r')"
            ./hitless --help >/dev/null
            ./hitless switch --help >/dev/null
            echo '{"controllers": [{"url": "https://127.0.0.1:1"}], "ca": "pki/ca.pem", "token": "a b"}' >lab.json
            ./hitless status --lab . 2>&1 || echo "exit $?"
            ./hitless simulate --seeds 1 2>&1 || echo "exit $?"
            tar -xzf hitless-*-testing.tar.gz -C opt --strip-components 1
            ./hitless switch run --help >/dev/null
            ./hitless simulate --seeds 1
            """);
    script.environment().put("ROOT", System.getProperty("hitless.root"));
    script.environment().put("JAVA_HOME", System.getProperty("java.home"));
    assertThat(Finished.run(script.directory(scratch.toFile()), scratch).succeeded())
        .contains("controller.conf are good", "hitless-controller.service")
        .containsSubsequence(
            "that is not a token",
            "-testing.tar.gz over this installation\nexit 2",
            "passed every check");
    try (Stream<Path> files = Files.walk(scratch.resolve("opt"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".md")))
          .isNotEmpty()
          .allSatisfy(page -> assertLinksLeadSomewhere(page));
    }
  }

  @Test
  void aStartUpCacheIsMadeUnaskedAndOneThatDoesNotFitIsLeftAside() throws IOException {
    var script =
        new ProcessBuilder(
            "sh",
            "-ec",
            """
            mkdir lib
            cp -r "$ROOT"/cli/target/lib/*.* "$ROOT/cli/target/lib/native" lib
            export HITLESS_LIB=lib
            hitless=$ROOT/packaging/bin/hitless
            start() {
              HITLESS_JAVA_OPTS="-Xlog:class+load:file=loaded::filecount=0 $2" "$hitless" agent --help >said 2>&1
              test -e expected || cp said expected
              cmp said expected
              grep -q 'AgentCommand source: shared' loaded && echo "$1: cached" || echo "$1: not cached"
            }
            start missing
            until ls lib/cache/agent-*.log >/dev/null 2>&1; do sleep 0.2; done
            "$hitless" cache agent
            start made
            start 'other flags' -XX:-UseCompactObjectHeaders
            cache=$(ls lib/cache/*.jsa)
            cp "$cache" good
            chmod u+w "$cache"
            dd if=/dev/urandom of="$cache" bs=1M seek=20 count=8 conv=notrunc 2>/dev/null
            start damaged
            head -c 30000000 good >"$cache"
            start cut
            cat good >"$cache"
            start mended
            touch -d yesterday lib/hitless-agent-*.jar
            start stale
            """);
    script.environment().put("ROOT", System.getProperty("hitless.root"));
    script.environment().put("JAVA_HOME", System.getProperty("java.home"));

    assertThat(Finished.run(script.directory(scratch.toFile()), scratch, 15).succeeded().lines())
        .containsExactly(
            "missing: not cached",
            "made: cached",
            "other flags: not cached",
            "damaged: not cached",
            "cut: not cached",
            "mended: cached",
            "stale: not cached");
  }

  /** One controller by itself, on a host that writes other digits than ours. */
  @Test
  void aControllerUnpacksNoCodeAndStaysLeaderThroughAPause() throws IOException {
    var script =
        new ProcessBuilder(
            "sh",
            "-ec",
            """
            hitless=$ROOT/packaging/bin/hitless
            export HITLESS_LIB=$ROOT/cli/target/lib HITLESS_CONTROLLERS=$API
            export HITLESS_CA=pki/ca.pem HITLESS_TOKEN_FILE=pki/admin.token
            "$hitless" certs --dir pki --controller c1 --host 127.0.0.1
            HITLESS_JAVA_OPTS="-Xmx1g -XX:SoftMaxHeapSize=1g" "$hitless" controller --name c1 --data-dir data \
              --certificates pki --warm-up-ms 0 --member "c1=$LEDGER,$PEER,$AGENT" --api-listen "$API" \
              --ledger-listen "$LEDGER" --peer-listen "$PEER" --agent-listen "$AGENT" >log 2>&1 &
            pid=$!
            trap 'cat log >&2; kill -KILL $pid' EXIT
            until grep -q 'waiting for .hitless cluster init' log; do kill -0 $pid; sleep 0.2; done
            "$hitless" cluster init
            until grep -q 'owns 60' log; do kill -0 $pid; sleep 0.2; done
            JAVA_TOOL_OPTIONS=-Duser.language=fa "$hitless" cluster status
            grep -Eo '/[^ ]*(rocksdb|netty)[^ ]*[.]so' /proc/$pid/maps | sort -u >native
            "$hitless" cluster status -o json | grep '"term"' >terms
            kill -STOP $pid; sleep 3; kill -CONT $pid; sleep 3
            "$hitless" cluster status -o json | grep '"term"' >>terms
            """);
    script.environment().put("ROOT", System.getProperty("hitless.root"));
    script.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Iterator<Integer> ports = Ports.claim(scratch, 4).iterator();
    for (String name : List.of("API", "LEDGER", "PEER", "AGENT")) {
      script.environment().put(name, "127.0.0.1:" + ports.next());
    }

    assertThat(Finished.run(script.directory(scratch.toFile()), scratch).succeeded())
        .contains("Epoch 1");
    assertThat(Files.readAllLines(scratch.resolve("native")))
        .anyMatch(library -> library.contains("rocksdb"))
        .anyMatch(library -> library.contains("tcnative"))
        .allMatch(library -> library.contains("/lib/native/"));
    List<String> terms = Files.readAllLines(scratch.resolve("terms"));
    assertThat(terms).hasSize(2).containsOnly(terms.getFirst());
  }

  private static void assertLinksLeadSomewhere(Path page) throws IOException {
    assertThat(LINK.matcher(Files.readString(page)).results())
        .allSatisfy(link -> assertThat(page.resolveSibling(link.group(1))).exists());
  }
}
