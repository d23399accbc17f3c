"""The network that both sides of the guest's wall agree on: two leaves, a spine, two tenants."""

from typing import Any, NamedTuple

Json = dict[str, Any]

LEAVES = ("leaf-1", "leaf-2")
SPINE = "spine"
SWITCHES = (*LEAVES, SPINE)
# A leaf's ports to the spine, and straight to the other leaf.
UPLINK, CROSSLINK = 49, 50

GUEST_NAME = "hitless-guest"
# Where QEMU shows the guest this machine's loopback.
HOST_ADDRESS = "10.0.2.2"

# Each commit marks packets with the next of so many DSCP values.
MARKS = 62
# The last switch writes this if a packet's mark is not that of the version which it applies.
MIXED = 63


class End(NamedTuple):
    switch: str
    port: int


LINKS = [
    (End(LEAVES[0], UPLINK), End(SPINE, 1)),
    (End(LEAVES[1], UPLINK), End(SPINE, 2)),
    (End(LEAVES[0], CROSSLINK), End(LEAVES[1], CROSSLINK)),
]


class Tenant(NamedTuple):
    """It has a host on each leaf, and both tenants use the same addresses."""

    name: str
    port: int
    vlan: int


COMMITTER = Tenant("committer", 1, 10)
NEIGHBOUR = Tenant("neighbour", 2, 20)
TENANTS = (COMMITTER, NEIGHBOUR)


def address(leaf: int) -> str:
    return f"10.1.0.{1 + leaf}"


def mac(leaf: int) -> str:
    return f"52:54:00:00:00:0{1 + leaf}"


def fabric() -> Json:
    return {
        "switches": [{"id": name, "capacity": 20_000} for name in SWITCHES],
        "links": [{"a": a._asdict(), "b": b._asdict()} for a, b in LINKS],
    }


def policy(tenant: Tenant, number: int, serves_hosts: bool = False) -> Json:
    """Each policy has another mark than the one before, and takes the other path.

    One that serves hosts answers their DHCP and ARP, and lets the second send only tracked replies.
    """
    mark, way_out = number % MARKS, (UPLINK, CROSSLINK)[number % 2]
    deliver = {"output": tenant.port, "vlan": tenant.vlan}
    rules = []
    for leaf, name in enumerate(LEAVES):
        towards = {"ipDst": address(leaf)}
        only_replies = {"reply": True} if serves_hosts and leaf == 0 else {}
        rules += [
            _rule(LEAVES[1 - leaf], 2, towards | only_replies, {"output": way_out, "setDscp": mark}),
            _rule(name, 2, {**towards, "dscp": mark}, deliver),
            _rule(name, 1, towards, {**deliver, "setDscp": MIXED}),
        ]
        if way_out == UPLINK:
            rules.append(_rule(SPINE, 2, towards, {"output": 1 + leaf}))
    attachments = [
        {"switch": name, "port": tenant.port, "vlan": tenant.vlan, "mac": mac(leaf)}
        for leaf, name in enumerate(LEAVES)
    ]
    for leaf, attachment in enumerate(attachments if serves_hosts else []):
        attachment.update(addresses=[address(leaf)], subnet={"prefix": "10.1.0.0/24", "dhcp": {}})
    return {"attachments": attachments, "rules": rules}


def _rule(switch: str, priority: int, match: Json, action: Json) -> Json:
    return {"switch": switch, "priority": priority, "match": match, "action": action}
