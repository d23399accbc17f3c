package dev.hitless.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Installs the packages into a root of the test's own, and runs a lab from there. */
class DebianPackagesIT {
  @TempDir private Path scratch;

  @Test
  void anUpgradeLeavesRunningNodesTheirFilesAndKeepsTheSettings() {
    assumeTrue(Files.exists(Path.of("/usr/bin/dpkg-deb")), "this is no Debian system");
    var script =
        new ProcessBuilder(
            "sh",
            "-ec",
            """
            export PATH=$PATH:/usr/sbin:/sbin
            HITLESS_LIB=$ROOT/cli/target/lib "$ROOT/scripts/package-debian" . >&2
            mkdir -p root/var/lib/dpkg
            packages() {
              dpkg "--root=$PWD/root" --log=dpkg.log --force-script-chrootless,not-root,depends "$@" >&2
            }
            upgrade() {
              packages --install ./*.deb
              tar -xzf hitless-*-testing.tar.gz -C root/opt/hitless/ --strip-components 1
              touch root/opt/hitless/lib/cache
              echo "builds: $(ls -d root/opt/hitless-* | wc -l)"
            }
            hitless=root/usr/bin/hitless
            upgrade
            cut -d: -f1 root/etc/passwd
            test -d root/etc/hitless/pki
            PYTHONPATH=root/usr/lib/python3/dist-packages python3 -c 'import hitless_neutron.rules, importlib.metadata as m
            print(*(each.value for each in m.distribution("hitless-neutron").entry_points))'
            sed -i 's/^name = c1/name = c2/' root/etc/hitless/controller.conf
            cp -r root/opt/hitless/examples .
            trap '$hitless lab down --dir lab >&2' EXIT
            $hitless lab up --dir lab --workload examples --switches-per-process 8 --no-aot >&2
            # A lab's nodes have links of their own to the jars. This one runs as a service would.
            $hitless watch --lab lab >&2 &
            running=$!
            until ls -l /proc/$running/fd | grep -q hitless-cli; do kill -0 $running; sleep 0.1; done
            upgrade
            kill $running
            $hitless apply --lab lab --timeout 2m -f examples/shop.yaml
            $hitless probe shop --lab lab --from office --to web-1 --port 80 >&2
            grep ^name root/etc/hitless/controller.conf
            trap - EXIT
            $hitless lab down --dir lab >&2
            upgrade
            packages --purge hitless hitless-agent hitless-hub hitless-controller hitless-neutron
            find root -name '*hitless*'
            """);
    script.environment().put("ROOT", System.getProperty("hitless.root"));
    script.environment().put("JAVA_HOME", System.getProperty("java.home"));

    assertThat(Finished.run(script.directory(scratch.toFile()), scratch, 15).succeeded().lines())
        .containsExactly(
            "builds: 1",
            "hitless",
            "hitless_neutron.driver:Driver",
            "builds: 2",
            "shop: version 1 is in force.",
            "name = c2",
            "builds: 1");
  }
}
