"""The network that both sides of the guest's wall agree on: two leaves, two spines, three tenants."""

from typing import Any, NamedTuple

Json = dict[str, Any]

LEAVES = ("leaf-1", "leaf-2")
SPINES = ("spine-1", "spine-2")
SWITCHES = LEAVES + SPINES
FIRST_UPLINK = 49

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
    (End(leaf, FIRST_UPLINK + s), End(spine, 1 + n))
    for n, leaf in enumerate(LEAVES)
    for s, spine in enumerate(SPINES)
]


class Tenant(NamedTuple):
    """It has a host on each leaf, and those of IPv4 use the same addresses."""

    name: str
    port: int
    vlan: int


COMMITTER = Tenant("committer", 1, 10)
NEIGHBOUR = Tenant("neighbour", 2, 20)
TENANTS = (COMMITTER, NEIGHBOUR)
# It is written as a network file, has only IPv6, and needs format level 6.
GROUPED = Tenant("grouped", 3, 30)
# On the first leaf, only with --tracking.
TRACKED_PORTS = (4, 5, 6)
# Likewise, one on each leaf. Their interfaces have the ids that `interface_id` gives, and any number.
NAMED_HOSTS = (7, 8)


def interface_id(host: int) -> str:
    return f"5f1c8e2a-{host}"


def tracked_address(port: int) -> str:
    return f"10.2.0.{port}"


def address(leaf: int) -> str:
    return f"10.1.0.{1 + leaf}"


def ipv6_address(leaf: int) -> str:
    """The one that the host makes from its Ethernet address."""
    return f"2001:db8::5054:ff:fe00:{1 + leaf}"


def mac(leaf: int) -> str:
    return f"52:54:00:00:00:0{1 + leaf}"


def fabric() -> Json:
    return {
        "switches": [{"id": name, "capacity": 20_000} for name in SWITCHES],
        "links": [{"a": a._asdict(), "b": b._asdict()} for a, b in LINKS],
    }


def policy(tenant: Tenant, number: int, serves_hosts: bool = False) -> Json:
    """Each policy has another mark than the one before, and crosses the other spine.

    One that serves hosts answers their DHCP and ARP, and lets the second send only tracked replies.
    """
    mark, spine = number % MARKS, number % len(SPINES)
    deliver = {"output": tenant.port, "vlan": tenant.vlan}
    rules = []
    for leaf, name in enumerate(LEAVES):
        towards = {"ipDst": address(leaf)}
        only_replies = {"reply": True} if serves_hosts and leaf == 0 else {}
        rules += [
            rule(LEAVES[1 - leaf], 2, towards | only_replies, {"output": FIRST_UPLINK + spine, "setDscp": mark}),
            rule(SPINES[spine], 2, towards, {"output": 1 + leaf}),
            rule(name, 2, {**towards, "dscp": mark}, deliver),
            rule(name, 1, towards, {**deliver, "setDscp": MIXED}),
        ]
    attachments = [
        {"switch": name, "port": tenant.port, "vlan": tenant.vlan, "mac": mac(leaf)}
        for leaf, name in enumerate(LEAVES)
    ]
    for leaf, attachment in enumerate(attachments if serves_hosts else []):
        attachment.update(addresses=[address(leaf)], subnet={"prefix": "10.1.0.0/24", "dhcp": {}})
    return {"attachments": attachments, "rules": rules}


def network_file(number: int) -> str:
    """Only the first host may open connections. Each file denies another port, which nobody uses."""
    endpoints = [
        f"  host-{leaf}: {{switch: {name}, port: {GROUPED.port}, vlan: {GROUPED.vlan}, mac: '{mac(leaf)}',"
        f" address: {ipv6_address(leaf)}, groups: [{('clients', 'servers')[leaf]}]}}"
        for leaf, name in enumerate(LEAVES)
    ]
    lines = [
        f"tenant: {GROUPED.name}",
        "subnets: {six: {prefix: 2001:db8::/64, dhcp: true}}",
        "endpoints:",
        *endpoints,
        "rules:",
        f"  - deny: {{from: any, to: servers, protocol: udp, ports: 1-{1 + number % 1000}}}",
        "  - allow: {from: clients, to: servers}",
    ]
    return "\n".join(lines)


def rule(switch: str, priority: int, match: Json, action: Json) -> Json:
    return {"switch": switch, "priority": priority, "match": match, "action": action}
