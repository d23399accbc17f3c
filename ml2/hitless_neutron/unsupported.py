"""What Neutron's API can ask for, and hitless can't do. Each function yields the reasons to refuse one resource."""

from collections.abc import Iterator, Mapping
from ipaddress import ip_address, ip_network
from typing import Any

import netaddr
from neutron_lib import constants

from .model import ICMP, ICMPV6, SCTP, TCP, UDP

Resource = Mapping[str, Any]

_LOWEST_MTU = 576
_MOST_DNS_SERVERS = 8


def protocol_number(protocol: str | None) -> int | None:
    return None if protocol is None else int(constants.IP_PROTOCOL_MAP.get(protocol, protocol))


def mac_of(text: str) -> str:
    """Neutron stores it as it was typed."""
    return str(netaddr.EUI(text, dialect=netaddr.mac_unix_expanded))


def in_network(network: Resource, segments: list[Resource]) -> Iterator[str]:
    if any(segment["physical_network"] for segment in segments):
        yield "a network can't be joined to a physical one. Use the type geneve, vxlan, gre or local"
    if network.get("router:external"):
        yield "a network can't be external"
    if network.get("port_security_enabled") is False:
        yield "port security can't be turned off. Use a security group that allows everything"
    if 0 < (network.get("mtu") or 0) < _LOWEST_MTU:
        yield f"the MTU must be at least {_LOWEST_MTU}"


def in_subnet(subnet: Resource) -> Iterator[str]:
    prefix = ip_network(subnet["cidr"])
    if not 0 < prefix.prefixlen <= prefix.max_prefixlen - 2:
        yield f"a subnet's prefix length must be from 1 to {prefix.max_prefixlen - 2}"
    elif prefix.version == 4 and subnet["gateway_ip"]:
        gateway = ip_address(subnet["gateway_ip"])
        if gateway not in prefix or gateway in (prefix[0], prefix[-1]):
            yield "the gateway must be a host's address in its subnet"
    if subnet.get("subnetpool_id") == constants.IPV6_PD_POOL_ID:
        yield "there is no prefix delegation"
    if subnet.get("host_routes"):
        yield "DHCP gives out no host routes"
    if len(subnet.get("dns_nameservers") or []) > _MOST_DNS_SERVERS:
        yield f"a subnet may have {_MOST_DNS_SERVERS} DNS servers at most"


def in_port(port: Resource) -> Iterator[str]:
    if port["device_owner"].startswith(constants.DEVICE_OWNER_NETWORK_PREFIX):
        yield "there are no routers, floating addresses or DHCP agents, so no port can belong to one"
    if port.get("port_security_enabled") is False:
        yield "port security can't be turned off. Use a security group that allows everything"
    if port.get("allowed_address_pairs"):
        yield "a port can't have allowed address pairs. Give it more fixed addresses instead"
    if port.get("extra_dhcp_opts"):
        yield "DHCP gives out no extra options"
    if int(mac_of(port["mac_address"])[:2], 16) & 1:
        yield "a port's MAC address can't be a multicast one"


def in_group(group: Resource) -> Iterator[str]:
    if group.get("stateful") is False:
        yield "a security group can't be stateless"


def in_rule(rule: Resource) -> Iterator[str]:
    protocol = protocol_number(rule["protocol"])
    if protocol == 0:
        yield "a rule can't name protocol 0. To allow any protocol, name none"
    elif rule["port_range_min"] is not None and protocol not in (TCP, UDP, SCTP, ICMP, ICMPV6):
        yield "a rule can name ports only for TCP, UDP and SCTP"
