"""OVN's switches, and the network that carries the tunnels between them."""

import contextlib
import threading

from .daemons import Rpc

WAIT_BEFORE_CLEAR_MS, PATIENCE_S = 8000, 600


class Chassis:
    def __init__(self, folder, number, relays):
        self.folder, self.number = folder, number
        self.ip = f"192.168.{number >> 8}.{number & 255}"
        self.mac = f"02:00:00:02:{number >> 8:02x}:{number & 255:02x}"
        self._applied, self._progress = 0, threading.Condition()
        self._forwarder = _start_open_vswitch(folder)
        folder.run(
            f"ovs-vsctl add-br br-phys -- set bridge br-phys other_config:hwaddr={self.mac}"
            f" -- add-port br-phys wire -- set interface wire options:pstream=punix:wire"
            f" -- add-br br-int -- set bridge br-int fail_mode=secure"
            f" other_config:disable-in-band=true -- add-port br-int p1 -- set interface p1"
            f" options:pstream=punix:p1 external_ids:iface-id=trunk-{number}"
        )
        self._forwarder.ask("netdev-dummy/ip4addr", "br-phys", f"{self.ip}/16")
        self._forwarder.ask("ovs/route/add", f"{self.ip}/16", "br-phys")
        settings = {
            "system-id": f"chassis-{number}",
            "ovn-remote": f"unix:{relays[number % len(relays)]}",
            "ovn-encap-type": "geneve",
            "ovn-encap-ip": self.ip,
            "ovn-remote-probe-interval": 0,
            "ovn-openflow-probe-interval": 0,
            "ovn-ofctrl-wait-before-clear": WAIT_BEFORE_CLEAR_MS,
        }
        words = " ".join(f'external_ids:{key}="{value}"' for key, value in settings.items())
        folder.run(f"ovs-vsctl set Open_vSwitch . {words}")
        self.agent = folder.start("ovn-controller")
        threading.Thread(target=self._follow, daemon=True).start()

    def learn(self, others):
        """Else the first packet into each tunnel would be lost to ARP."""
        for other in others:
            self._forwarder.ask("tnl/neigh/set", "br-phys", other.ip, other.mac)

    def await_applied(self, number):
        with self._progress:
            if not self._progress.wait_for(lambda: self._applied >= number, PATIENCE_S):
                raise TimeoutError(f"chassis {self.number} never applied change {number}")

    def _follow(self):
        """ovn-controller notes each change in the bridge's row, with no trip to the southbound."""
        with contextlib.suppress(ConnectionError), Rpc(self.folder.socket("db.sock")) as database:
            database.call("monitor", "Open_vSwitch", 0, {"Bridge": {"columns": ["external_ids"]}})
            while True:
                for row in database.receive()["params"][1]["Bridge"].values():
                    noted = int(dict(row["new"]["external_ids"][1]).get("ovn-nb-cfg", 0))
                    with self._progress:
                        self._applied = max(self._applied, noted)
                        self._progress.notify_all()


def join(folder, all_chassis):
    _start_open_vswitch(folder)
    ports = " ".join(
        f"-- add-port underlay c{each.number} -- set interface c{each.number}"
        f" ofport_request={each.number + 1} options:stream=unix:{each.folder.path}/wire"
        for each in all_chassis
    )
    folder.run(f"ovs-vsctl add-br underlay -- set bridge underlay fail_mode=secure {ports}")
    flows = [f"dl_dst={each.mac},actions={each.number + 1}\n" for each in all_chassis]
    (folder.path / "flows").write_text("".join(flows))
    folder.run("ovs-ofctl add-flows underlay flows")


def _start_open_vswitch(folder):
    folder.run("ovsdb-tool create conf.db")
    folder.start("ovsdb-server conf.db --remote=punix:db.sock")
    folder.socket("db.sock")
    folder.run(
        "ovs-vsctl --retry --no-wait init -- set Open_vSwitch ."
        " other_config:n-handler-threads=1 other_config:n-revalidator-threads=1"
    )
    return folder.start("ovs-vswitchd --enable-dummy=system --disable-system-route")
