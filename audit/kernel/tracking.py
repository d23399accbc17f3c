"""Tries tracked connections, named interfaces and a peering on the kernel datapath, which the other tests have only in user space."""

import time
from contextlib import ExitStack
from pathlib import Path

from . import plan
from .cluster import Cluster
from .guest import Guest
from .plan import Json

TENANT, LEAF = "tracked", plan.LEAVES[0]
CLIENT, SERVER, SPARE = plan.TRACKED_PORTS
INWARDS, OUTWARDS = "{from: client, to: server}", "{from: server, to: client}"
TO_NAMED_PORTS = "{from: client, to: server, protocol: tcp, ports: 22-24}"
FLOWS, FLIPS = 300, 20


class Tracking:
    def __init__(self, folder: Path, build: Path, cleanup: ExitStack) -> None:
        self._guest = Guest(folder, cleanup)
        self._cluster = Cluster(folder, build, cleanup)
        self._cluster.await_all()
        self._cluster.apply_fabric()
        self._guest.await_boot()
        controllers = self._cluster.agent_addresses(plan.HOST_ADDRESS)
        self._guest.call("start_agents", str(build), str(self._cluster.certificates), controllers)
        self._guest.call("tracked.plug")
        self._guest.call("named.plug_by_id")
        self._cluster.await_switches()

    def faults(self) -> list[str]:
        cases = {
            "a packet is admitted and judged by one version": self._flips_mix_nothing,
            "a machine with two places can be reached from its own switch": self._moving_machine_is_reached,
            "a connection is cut with its rule": lambda: self._is_cut(22, is_guessed=False),
            "so is one that was picked up from its server": lambda: self._is_cut(23, is_guessed=True),
            "machines that are named and grouped as by the Neutron driver get what their rules allow": self._named_machines_are_served,
            "a peering passes what both tenants allow, until one ends it": self._peering_holds,
        }
        found = []
        for claim, holds in cases.items():
            if holds():
                print("True:", claim, flush=True)
            else:
                found.append(f"it is not true that {claim}")
        self._try_known_bug()
        return found + [f"ovs-vswitchd aborted: {line}" for line in self._guest.call("aborts")]

    def _flips_mix_nothing(self) -> bool:
        """One version admits the client and drops all, and the other forwards all and doesn't admit it."""
        ports = range(2, 2 + 2 * FLOWS, 2)
        drop = {"drop": True}
        rules = [plan.rule(LEAF, 2, {"ipProto": 17, "dstPort": port + 1}, drop) for port in ports]
        rules.append(plan.rule(LEAF, 3, {"reply": True}, drop))
        self._cluster.change(TENANT, {"put": {"attachments": [_attachment(SERVER, SERVER)], "rules": rules}})
        self._guest.call("tracked.start_datagrams", list(ports))
        versions: list[tuple[int, Json]] = [(CLIENT, drop), (SPARE, {"output": SERVER, "untagged": True})]
        for admitted, action in versions * FLIPS:
            version = {"attachments": [_attachment(CLIENT, admitted)], "rules": [plan.rule(LEAF, 1, {}, action)]}
            self._cluster.change(TENANT, {"put": version})
            time.sleep(0.5)
        sent, delivered = self._guest.call("tracked.stop_datagrams")
        print(f"{delivered} of {sent} datagrams that no version allows were delivered.")
        return bool(sent > FLOWS and delivered == 0)

    def _moving_machine_is_reached(self) -> bool:
        self._apply([INWARDS], second_place=True)
        return bool(self._guest.call("tracked.connects", 80))

    def _is_cut(self, port: int, is_guessed: bool) -> bool:
        self._apply([INWARDS, OUTWARDS])
        if not self._guest.call("tracked.connects", port):
            return False
        if is_guessed:
            self._guest.call("tracked.lose_connections")
        worked = all(self._guest.call("tracked.carries", end, True) for end in (1, 0))
        self._apply([OUTWARDS])
        self._guest.call("tracked.carries", 1, False)
        return worked and not self._guest.call("tracked.carries", 0, False)

    def _named_machines_are_served(self) -> bool:
        self._cluster.change("shop", {"network": "tenant: shop\nendpoints: {}\n"})
        rule = {"allow": {"from": ["sg-0"], "to": ["sg-1"], "protocol": "tcp", "ports": "80-81", "replies": "true"}}
        machines = {f"port-{leaf}": _named(leaf) for leaf in (0, 1)}
        self._edit("shop", groups={"sg-0": [], "sg-1": []}, endpoints=machines, rules={"web": rule})
        is_exact = self._passes_only_inwards(80, forbidden=82)
        self._edit("shop", rules={"web": None})
        return is_exact and self._is_silent()

    def _peering_holds(self) -> bool:
        """The peering is on the server's switch, so that switch tracks each connection for both tenants."""
        self._edit("shop", endpoints={"port-1": None})
        self._cluster.change("bank", {"network": "tenant: bank\nendpoints: {}\n"})

        def agree(tenant: str, leaf: int, peer: str, ports: str) -> None:
            address = plan.tracked_address(plan.NAMED_HOSTS[1 - leaf])
            half = {"switch": plan.LEAVES[1], "peer": peer, "addresses": [address], "groups": [f"sg-{1 - leaf}"]}
            rule = {"allow": {"from": "sg-0", "to": "sg-1", "protocol": "tcp", "ports": ports, "replies": "true"}}
            self._edit(tenant, endpoints={f"port-{leaf}": _named(leaf), peer: half}, rules={"web": rule})

        agree("bank", 1, "shop", "90-92")
        is_early = self._guest.call("named.connects", 90, False)
        agree("shop", 0, "bank", "90-91")
        is_exact = self._passes_only_inwards(91, forbidden=92)
        self._edit("bank", endpoints={"shop": None})
        return not is_early and is_exact and self._is_silent()

    def _passes_only_inwards(self, port: int, forbidden: int) -> bool:
        return bool(
            not self._guest.call("named.connects", forbidden, False)
            and not self._guest.call("named.connects", port, False, 1)
            and self._guest.call("named.connects", port)
            and all(self._guest.call("named.carries", end, True) for end in (0, 1))
        )

    def _is_silent(self) -> bool:
        return not any(self._guest.call("named.carries", end, False) for end in (0, 1))

    def _edit(self, tenant: str, **sections: Json) -> None:
        self._cluster.change(tenant, {"edit": sections})

    def _try_known_bug(self) -> None:
        self._apply([TO_NAMED_PORTS])
        self._guest.call("tracked.connects", 24)
        self._guest.call("tracked.demand_openings")
        self._guest.call("tracked.lose_connections")
        self._guest.call("tracked.carries", 0, True)
        outcome = "did not show" if self._guest.call("tracked.carries", 1, False) else "showed, as expected"
        print(f"Known bug 3-T80 {outcome}.")

    def _apply(self, rules: list[str], second_place: bool = False) -> None:
        places = [("client", CLIENT, CLIENT), ("server", SERVER, SERVER), ("server-next", SPARE, SERVER)]
        endpoints = [
            f"  {name}: {{switch: {LEAF}, port: {port}, mac: '{plan.mac(0)}', addresses: [{plan.tracked_address(host)}]}}"
            for name, port, host in places[: 2 + second_place]
        ]
        lines = [f"tenant: {TENANT}", "endpoints:", *endpoints, "rules:", *(f"  - allow: {rule}" for rule in rules)]
        self._cluster.change(TENANT, {"network": "\n".join(lines), "overwrite": True})


def _named(leaf: int) -> Json:
    host = plan.NAMED_HOSTS[leaf]
    place = {"switch": plan.LEAVES[leaf], "interface": plan.interface_id(host)}
    return place | {"mac": plan.mac(leaf), "addresses": [plan.tracked_address(host)], "groups": [f"sg-{leaf}"]}


def _attachment(port: int, host: int) -> Json:
    return {"switch": LEAF, "port": port, "untagged": True, "mac": plan.mac(0), "addresses": [plan.tracked_address(host)]}
