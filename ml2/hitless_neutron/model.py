"""What the driver needs to know of one of Neutron's networks."""

from dataclasses import dataclass
from ipaddress import IPv4Network, IPv6Network
from typing import Any

Prefix = IPv4Network | IPv6Network

# A network file's items, by section and name. Every scalar is a string, as it is when the file is read back.
Key = tuple[str, str]
Items = dict[Key, Any]

ICMP, TCP, UDP, ICMPV6, SCTP = 1, 6, 17, 58, 132
ICMP_CODES = 256


@dataclass(frozen=True)
class Service:
    # None stands for any.
    protocol: int | None = None
    # The first and last port. For ICMP, each is a type times ICMP_CODES, plus a code.
    ports: tuple[int, int] | None = None


@dataclass(frozen=True)
class Permission:
    """A rule of a security group. With neither a group nor prefixes, the far side may be anyone."""

    is_egress: bool
    ip_version: int
    service: Service
    remote_group: str | None = None
    remote_prefixes: tuple[Prefix, ...] | None = None
    # The address group that those prefixes are of, if any.
    address_group: str | None = None


@dataclass(frozen=True)
class Subnet:
    id: str
    prefix: Prefix
    gateway: str | None
    has_dhcp: bool
    dns: list[str]


@dataclass(frozen=True)
class Port:
    id: str
    mac: str
    addresses: list[str]
    groups: frozenset[str]
    # None if it is unbound or disabled, and two while its machine moves. Its active binding comes first.
    switches: list[str]
    status: str


@dataclass(frozen=True)
class Network:
    mtu: int
    subnets: list[Subnet]
    ports: list[Port]
    # By security group.
    permissions: dict[str, list[Permission]]
    status: str = "ACTIVE"


def switch_of(host: str) -> str:
    """A switch's id has no dots or capitals."""
    return host.partition(".")[0].lower()
