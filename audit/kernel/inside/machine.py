"""The guest as a machine of the fabric: Open vSwitch on the kernel datapath, agents and hosts."""

import os
import re
import signal
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .. import plan
from ..plan import Json
from ..processes import PATIENCE_S, run, wait_until
from .associations import data_is_acknowledged
from .fragments import large_reply_survives_a_flood
from .hosts import Host
from .neighbour import Neighbour
from .tracked import TrackedHosts
from .traffic import Traffic
from .wiring import agents, wire

OVS_CTL = "/usr/share/openvswitch/scripts/ovs-ctl"
DAEMONS = ("ovsdb-server", "ovs-vswitchd")


def _has_bridges() -> bool:
    return all(Path(f"/run/openvswitch/{name}.mgmt").exists() for name in plan.SWITCHES)


class Machine:
    def __init__(self) -> None:
        run(OVS_CTL, "start", "--system-id=random")
        # A pass over the cache that takes half of this makes the next delete flows, and so reorder (3-T83).
        # Whenever QEMU is kept waiting, one would take the default's 250 ms.
        run("ovs-vsctl", "set", "Open_vSwitch", ".", "other_config:max-revalidator=8000")
        self._hosts = wire("system", (*plan.TENANTS, plan.GROUPED))
        # At the agents' own pace, the underlay's BFD would take all of an emulated guest's time.
        for end in (end for ends in plan.LINKS for end in ends):
            run("ovs-vsctl", "set", "interface", f"{end.switch}p{end.port}", "bfd:enable=true", "bfd:mult=10")
        self._neighbour = Neighbour()
        self._traffic: dict[str, Traffic] = {}
        self._agents: list[subprocess.Popen[bytes]] = []
        self._using_arp: list[Host] = []
        self.tracked = TrackedHosts()
        self.named = TrackedHosts()

    def describe(self) -> str:
        version = run("ovs-appctl", "version").splitlines()[0]
        return f"Linux {os.uname().release}, {version}, {run('ovs-dpctl', 'dump-dps').strip()}"

    def start_agents(self, build: str, certificates: str, controllers: str) -> None:
        self._agents.append(subprocess.Popen(agents(Path(build), Path(certificates), controllers)))

    def exit_code_of_first_agents(self) -> int | None:
        return self._agents[0].poll()

    def begin_restart(self, build: str) -> None:
        self._restart = ThreadPoolExecutor(1).submit(self._restart_open_vswitch, build)

    def has_restarted(self) -> bool:
        """It raises what the restart has raised."""
        return self._restart.done() and self._restart.result() is None

    def _restart_open_vswitch(self, build: str) -> None:
        pid_files = [Path(f"/run/openvswitch/{name}.pid") for name in DAEMONS]
        before = {file.read_text() for file in pid_files}
        ofctl = ["ovs-ofctl", "-O", "OpenFlow14"]
        run(*ofctl, "add-flow", plan.LEAVES[0], "table=20,cookie=0x20,actions=drop")
        command = [f"{build}/packaging/bin/hitless-restart-ovs", "--timeout", str(PATIENCE_S // 2)]
        self._neighbour.await_usual_session()
        restart = subprocess.Popen(command)
        self._expire_neighbours(restart, "ovs-vswitchd has ended", lambda: not _has_bridges())
        self._expire_neighbours(restart, "the next one has its bridges", _has_bridges)
        if restart.wait(PATIENCE_S) != 0:
            raise RuntimeError(f"the restart exited with {restart.returncode}")
        if before & {file.read_text() for file in pid_files}:
            raise RuntimeError("a daemon of Open vSwitch has not been restarted")
        if "hitless-restart" in run("ovs-vsctl", "get", "Bridge", plan.LEAVES[0], "external_ids"):
            raise RuntimeError("commits would go on waiting after the restart")
        if "cookie=0x20" not in run(*ofctl, "dump-flows", plan.LEAVES[0], "table=20"):
            raise RuntimeError("the restart has lost another program's flow")
        self._neighbour.await_usual_session()

    def _expire_neighbours(self, restart: subprocess.Popen[bytes], moment: str, has_come: Callable[[], bool]) -> None:
        """The restart stands still until each host has its answer, which so can't be the next daemon's."""
        wait_until(moment, lambda: has_come() or restart.poll() is not None)
        restart.send_signal(signal.SIGSTOP)
        if _has_bridges() and "flow-restore-wait" not in run("ovs-vsctl", "get", "Open_vSwitch", ".", "other_config"):
            raise RuntimeError(f"the restart was not stopped when {moment}")
        if "hitless-restart=rules" not in run("ovs-vsctl", "get", "Bridge", plan.LEAVES[0], "external_ids"):
            raise RuntimeError(f"the agent had not been told to have commits wait when {moment}")
        for host in self._using_arp:
            host.expire_neighbour()
            wait_until(f"{host.cable} has an answer from its neighbour, when {moment}", host.has_been_answered)
        if not self._neighbour.hears_the_leaf():
            raise RuntimeError(f"a neighbouring switch would send by a detour when {moment}")
        restart.send_signal(signal.SIGCONT)

    def start_traffic(self) -> None:
        for host in (host for own in self._hosts.values() for host in own):
            host.set_up_by_dhcp()
            self._using_arp.append(host)
        self._traffic = {tenant.name: Traffic(*own) for tenant, own in self._hosts.items()}
        for traffic in self._traffic.values():
            traffic.start()

    def begin_step(self, step: int) -> None:
        for traffic in self._traffic.values():
            traffic.datagrams.step = step

    def note_in_force(self, number: int) -> None:
        self._traffic[plan.COMMITTER.name].datagrams.mark_in_force = number % plan.MARKS

    def stop_traffic(self) -> Json:
        # Its count of lost packets is of those that the daemon was too slow to be asked about.
        print(run("ovs-dpctl", "show", "--statistics"), flush=True)
        return {name: traffic.stop() for name, traffic in self._traffic.items()}

    def learns_an_association(self) -> bool:
        return data_is_acknowledged(self._hosts[plan.NEIGHBOUR])

    def fragments_are_isolated(self) -> bool:
        return large_reply_survives_a_flood(self._hosts[plan.NEIGHBOUR], self._hosts[plan.COMMITTER])

    def shrink_fragment_store(self) -> None:
        """Linux's defaults stand in for a faster flood than the guest can send."""
        Path("/proc/sys/net/ipv4/ipfrag_high_thresh").write_text(str(4 << 20))
        Path("/proc/sys/net/ipv4/ipfrag_time").write_text("30")

    def aborts(self) -> list[str]:
        log = Path("/var/log/openvswitch/ovs-vswitchd.log").read_text()
        return re.findall(r"^.*(?:\|EMER\||crashes: pid).*$", log, re.MULTILINE)
