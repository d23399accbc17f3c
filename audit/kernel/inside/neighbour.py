"""A switch with daemons of its own, which watches the first leaf by BFD as a spine would."""

import subprocess
from pathlib import Path

from .. import plan
from ..processes import run, wait_until

FOLDER = Path("/run/neighbour")
CABLE = "watched"
# Slow enough for an emulated guest.
SESSION = f"-- set interface {CABLE} bfd:enable=true bfd:mult=10"


class Neighbour:
    def __init__(self) -> None:
        FOLDER.mkdir()
        run("ip", "netns", "add", FOLDER.name)
        run(*f"ip link add {CABLE} up type veth peer name {CABLE} netns {FOLDER.name}".split())
        for command in (
            f"ip link set {CABLE} up",
            "ovsdb-tool create",
            "ovsdb-server --remote=punix:db.sock --pidfile --detach",
            "ovs-vsctl --no-wait init",
            "ovs-vswitchd --pidfile --detach",
            f"ovs-vsctl add-br br0 -- set-fail-mode br0 secure -- add-port br0 {CABLE} {SESSION}",
        ):
            subprocess.run(_there(command), check=True)
        run(*f"ovs-vsctl add-port {plan.LEAVES[0]} {CABLE} {SESSION} ofport_request=60".split())
        self._settings = _settings()

    def hears_the_leaf(self) -> bool:
        return "Forwarding: true" in run(*_there("ovs-appctl bfd/show"))

    def await_usual_session(self) -> None:
        if _settings() != self._settings:
            raise RuntimeError(f"the settings of BFD were {self._settings}, and are {_settings()}")
        wait_until("the leaf hears its neighbour", lambda: "Forwarding: true" in run("ovs-appctl", "bfd/show", CABLE))
        wait_until("the neighbour hears the leaf", self.hears_the_leaf)


def _settings() -> str:
    return run("ovs-vsctl", "get", "interface", CABLE, "bfd")


def _there(command: str) -> list[str]:
    return f"nsenter --net=/run/netns/{FOLDER.name} env OVS_RUNDIR={FOLDER} OVS_DBDIR={FOLDER} {command}".split()
