"""Random network files with groups, and what docs/networks.md says that one means. It shares no code with the system.

A file is written as JSON, which is YAML too. Each endpoint has a VLAN of its own on one of two leaves, and an Ethernet
address that names the tenant and a request. So what arrives tells which version delivered it.
"""

import fnmatch
import functools
import ipaddress
import json
import random
from typing import Any, NamedTuple

from . import model

PORT = 4
ICMP, TCP, UDP, SCTP = 1, 6, 17, 132
PROTOCOLS = {"icmp": ICMP, "tcp": TCP, "udp": UDP, "sctp": SCTP}
ECHO_REPLY, ECHO, TIMESTAMP = 0, 8, 13
# The addresses nest. The floating one goes from endpoint to endpoint.
ADDRESSES = {"web-1": ["10.20.1.1"], "web-2": ["10.20.1.2"], "web-3": ["10.20.1.3", "10.20.2.3"], "db-1": ["10.20.1.9"],
             "db-2": ["10.20.1.12/30"], "office": ["10.20.0.0/16"], "gateway": ["0.0.0.0/0"]}
FLOATING = "10.20.3.1"
HOSTS = {"10.20.1.1": "web-1", "10.20.1.2": "web-2", "10.20.1.3": "web-3", "10.20.2.3": "web-3", "10.20.1.9": "db-1", "10.20.1.13": "db-2",
         "10.20.1.200": "office", "198.51.100.9": "gateway", "192.0.2.9": "gateway", FLOATING: "web-1"}
PREFIXES = ["10.20.1.0/29", "10.20.1.2/31", "10.20.1.9", "10.20.1.128/25", "10.0.0.0/8", "198.51.100.0/25"]
RULE_PORTS, PACKET_PORTS = [22, 53, 443, "20-53", "54-1000", "1000-65535"], [19, 20, 22, 53, 54, 443, 1000, 1001, 65535]


def in_ipv6(prefix: str) -> str:
    """The twin of an IPv4 address or prefix."""
    address, slash, length = prefix.partition("/")
    return "::/0" if length == "0" else f"{ipaddress.ip_address('2001:db8::' + address)}{slash}{length and 96 + int(length)}"


class Place(NamedTuple):
    switch: str
    vlan: int | None


class Packet(NamedTuple):
    """For ICMP, the source port is the type, and the destination port the identifier."""

    source: str
    target: str
    protocol: int
    source_port: int
    target_port: int

    def reply(self) -> "Packet | None":
        if self.protocol in (TCP, UDP):
            return Packet(self.target, self.source, self.protocol, self.target_port, self.source_port)
        return Packet(self.target, self.source, ICMP, ECHO_REPLY, self.target_port) if self[2:4] == (ICMP, ECHO) else None


def places(tenant: str, endpoint: str) -> list[Place]:
    """Where the endpoint usually is, and where it may move to. One endpoint of the first tenant is untagged.

    Addresses may not nest on one port, so the office and the gateway each have a leaf to themselves.
    """
    t, e = model.FILED.index(tenant), list(ADDRESSES).index(endpoint)
    leaves = {"office": (2, 2), "gateway": (3, 3)}.get(endpoint, (e % 2, 1 - e % 2))
    return [Place(f"leaf-{(t + leaf) % 4 + 1}", 2000 + 10 * t + e if t or e else None) for leaf in leaves]


class Files:
    """One tenant's files. Each differs a little from the one before, as an operator's would."""

    def __init__(self, tenant: str, rng: random.Random, has_ipv6: bool) -> None:
        self.tenant, self.rng, self.has_ipv6 = tenant, rng, has_ipv6
        self.file: dict[str, Any] = {"tenant": tenant, "endpoints": {name: {} for name in ADDRESSES}, "rules": [self._rule() for _ in range(6)]}
        self._regroup()
        self._float()
        for name in ADDRESSES:
            self._place(name, 0)

    def next(self, serial: int) -> str:
        rng = self.rng
        rng.choices([self._edit_rules, self._regroup, self._float, self._move, self._choose_paths], (8, 3, 1, 2, 1))[0]()
        if rng.random() < .5 or "mac" not in self.file["endpoints"]["web-1"]:
            for i, endpoint in enumerate(self.file["endpoints"].values()):
                endpoint["mac"] = bytes([6, model.FILED.index(self.tenant), i, *serial.to_bytes(3, "big")]).hex(":")
        return json.dumps(self.file, indent=1)

    def without_machines(self) -> str:
        self.rng.choice((self._edit_rules, self._regroup))()
        return json.dumps(self.file | {"endpoints": {}, "absent": list(ADDRESSES)}, indent=1)

    def edit(self, serial: int) -> dict[str, Any]:
        """A machine boots, moves, changes its groups or goes."""
        rng, name = self.rng, self.rng.choice(list(ADDRESSES))
        self._place(name, rng.random() < .25)
        mac = bytes([6, model.FILED.index(self.tenant), list(ADDRESSES).index(name), *serial.to_bytes(3, "big")]).hex(":")
        endpoint = self.file["endpoints"][name] | {"mac": mac, "addresses": self._twinned(ADDRESSES[name]), "groups": rng.sample(["g1", "g2"], rng.randint(0, 2))}
        return {"endpoints": {name: endpoint if rng.random() < .85 else None}}

    def _twinned(self, prefixes: list[str]) -> list[str]:
        return prefixes + [in_ipv6(prefix) for prefix in prefixes if self.has_ipv6]

    def _some(self) -> list[str]:
        return self.rng.sample([*ADDRESSES, *self._twinned(PREFIXES), "g1", "g2", "g3", "web-*", "db-*"], self.rng.randint(1, 3))

    def _selector(self) -> Any:
        wide = self.rng.choice((self._some(), self._some(), ["any"]))
        return {"in": wide, "except": self._some()} if self.rng.random() < .25 else wide

    def _rule(self) -> dict[str, Any]:
        rng, rule = self.rng, {"from": self._selector(), "to": self._selector()}
        if protocol := rng.choice([None, None, "tcp", "tcp", "udp", "udp", "sctp", "icmp"]):
            rule["protocol"] = protocol
        if protocol and rng.random() < .6:
            rule |= {"icmpTypes": [rng.choice((ECHO, TIMESTAMP))]} if protocol == "icmp" else {"ports": rng.sample(RULE_PORTS, 2)}
        return {"allow": rule | {"replies": protocol != "sctp" and rng.random() < .7}} if rng.random() < .7 else {"deny": rule}

    def _edit_rules(self) -> None:
        rules = self.file["rules"]
        if len(rules) > self.rng.randint(4, 10):
            del rules[self.rng.randrange(len(rules))]
        else:
            rules.insert(self.rng.randint(0, len(rules)), self._rule())

    def _regroup(self) -> None:
        members = [*ADDRESSES, *self._twinned(PREFIXES), "web-*"]
        self.file["groups"] = {"g1": [], "g2": self.rng.sample(members, 1), "g3": self.rng.sample(members, self.rng.randint(0, 3))}
        for endpoint in self.file["endpoints"].values():
            endpoint["groups"] = self.rng.sample(["g1", "g2"], self.rng.randint(0, 2))

    def _float(self) -> None:
        holder = self.rng.choice(("web-1", "web-1", "web-2", "db-1", None))
        for name, endpoint in self.file["endpoints"].items():
            endpoint["addresses"] = self._twinned(ADDRESSES[name] + [FLOATING] * (name == holder))

    def _move(self) -> None:
        self._place(self.rng.choice(list(ADDRESSES)), self.rng.random() < .25)

    def _place(self, name: str, which: int) -> None:
        switch, vlan = places(self.tenant, name)[which]
        self.file["endpoints"][name] |= {"switch": switch, "port": PORT} | ({"vlan": vlan} if vlan else {})

    def _choose_paths(self) -> None:
        self.file.pop("paths", None)
        if self.rng.random() < .3:
            self.file["paths"] = self.rng.choice(({"explicit": True}, {"through": self.rng.choice(model.SPINES)}))


Delivery = tuple[Place, str]


class Meaning:
    def __init__(self, text: str) -> None:
        self.file = json.loads(text)
        self.endpoints = self.file.get("endpoints", {})
        self.owners = {host: self._owner(host) for host in [*HOSTS, *map(in_ipv6, HOSTS)]}

    def takes_underlay(self) -> bool:
        return "paths" not in self.file

    def stays_at_its_endpoint(self, packet: Packet) -> bool:
        return self.owners[packet.source] == self.owners[packet.target]

    def forward(self, entry: Place, packet: Packet) -> Delivery | None:
        """How a packet that is part of no connection comes out."""
        return self._deliver(entry, packet) if self._allowed_by(packet) else None

    def tracks(self, request: Packet) -> bool:
        return bool(self._allowed_by(request).get("replies"))

    def answer(self, entry: Place, reply: Packet, request: Packet) -> Delivery | None:
        """How the reply to a request that has been tracked comes out."""
        return self._deliver(entry, reply) if self.tracks(request) else self.forward(entry, reply)

    def _deliver(self, entry: Place, packet: Packet) -> Delivery | None:
        source, target = (self.endpoints[self.owners[address]] for address in packet[:2])
        return (Place(target["switch"], target.get("vlan")), target["mac"]) if entry == (source["switch"], source.get("vlan")) else None

    def _owner(self, address: str) -> str:
        holders = [(ipaddress.ip_network(prefix).prefixlen, name) for name, end in self.endpoints.items() for prefix in end["addresses"] if _within(address, prefix)]
        return max(holders, default=(0, ""))[1]

    def _allowed_by(self, packet: Packet) -> dict[str, Any]:
        if not all(self.owners[address] for address in packet[:2]):
            return {}
        for rule in self.file.get("rules", []):
            if self._covers(rule.get("allow") or rule["deny"], packet):
                return rule.get("allow", {})
        return {}

    def _covers(self, rule: dict[str, Any], packet: Packet) -> bool:
        ranges = [str(ports).split("-") for ports in rule.get("ports", ["0-65535"])]
        return (PROTOCOLS.get(rule.get("protocol", ""), packet.protocol) == packet.protocol
                and packet.source_port in rule.get("icmpTypes", [packet.source_port])
                and any(int(ends[0]) <= packet.target_port <= int(ends[-1]) for ends in ranges)
                and self._selects(rule["from"], packet.source) and self._selects(rule["to"], packet.target))

    def _selects(self, selector: Any, address: str) -> bool:
        if isinstance(selector, dict):
            return self._selects(selector["in"], address) and not self._selects(selector["except"], address)
        if isinstance(selector, list):
            return any(self._selects(one, address) for one in selector)
        if selector in self.file["groups"]:
            return selector in self.endpoints[self.owners[address]]["groups"] or self._selects(self.file["groups"][selector], address)
        return selector == "any" or (_within(address, selector) if selector[0].isdigit() else fnmatch.fnmatch(self.owners[address], selector))


@functools.cache
def _within(address: str, prefix: str) -> bool:
    return ipaddress.ip_address(address) in ipaddress.ip_network(prefix)
