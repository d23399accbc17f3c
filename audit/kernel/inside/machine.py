"""The guest as a machine of the fabric: Open vSwitch on the kernel datapath, agents and hosts."""

import os
import re
import subprocess
from pathlib import Path

from .. import plan
from ..plan import Json
from ..processes import PATIENCE_S, run
from .hosts import Host
from .traffic import Traffic
from .wiring import agents, wire

OVS_CTL = "/usr/share/openvswitch/scripts/ovs-ctl"
DAEMONS = ("ovsdb-server", "ovs-vswitchd")


class Machine:
    def __init__(self) -> None:
        run(OVS_CTL, "start", "--system-id=random")
        self._hosts = wire("system")
        self._traffic = {tenant.name: Traffic(*own) for tenant, own in self._hosts.items()}
        self._agents: list[subprocess.Popen[bytes]] = []
        self._using_arp: list[Host] = []

    def describe(self) -> str:
        version = run("ovs-appctl", "version").splitlines()[0]
        return f"Linux {os.uname().release}, {version}, {run('ovs-dpctl', 'dump-dps').strip()}"

    def start_agents(self, build: str, certificates: str, controllers: str) -> None:
        self._agents.append(subprocess.Popen(agents(Path(build), Path(certificates), controllers)))

    def exit_code_of_first_agents(self) -> int | None:
        return self._agents[0].poll()

    def restart_open_vswitch(self, build: str, pins_neighbours: bool) -> None:
        pid_files = [Path(f"/run/openvswitch/{name}.pid") for name in DAEMONS]
        before = {file.read_text() for file in pid_files}
        ofctl = ["ovs-ofctl", "-O", "OpenFlow14"]
        run(*ofctl, "add-flow", plan.LEAVES[0], "table=20,cookie=0x20,actions=drop")
        # Nothing answers ARP meanwhile, for longer here than Linux bears. See docs/known-issues.md.
        pinned = self._using_arp if pins_neighbours else []
        for host in pinned:
            host.pin_neighbour(True)
        print(run(f"{build}/packaging/bin/hitless-restart-ovs", "--timeout", str(PATIENCE_S // 2)))
        for host in pinned:
            host.pin_neighbour(False)
        if before & {file.read_text() for file in pid_files}:
            raise RuntimeError("a daemon of Open vSwitch has not been restarted")
        if "cookie=0x20" not in run(*ofctl, "dump-flows", plan.LEAVES[0], "table=20"):
            raise RuntimeError("the restart has lost another program's flow")

    def start_traffic(self, by_dhcp: bool) -> None:
        for host in (host for own in self._hosts.values() for host in own):
            if by_dhcp:
                host.set_up_by_dhcp()
                self._using_arp.append(host)
            else:
                host.set_up_by_hand()
        for traffic in self._traffic.values():
            traffic.start()

    def begin_step(self, step: int) -> None:
        for traffic in self._traffic.values():
            traffic.datagrams.step = step

    def note_in_force(self, number: int) -> None:
        self._traffic[plan.COMMITTER.name].datagrams.mark_in_force = number % plan.MARKS

    def stop_traffic(self) -> Json:
        return {name: traffic.stop() for name, traffic in self._traffic.items()}

    def aborts(self) -> list[str]:
        log = Path("/var/log/openvswitch/ovs-vswitchd.log").read_text()
        return re.findall(r"^.*(?:\|EMER\||crashes: pid).*$", log, re.MULTILINE)
