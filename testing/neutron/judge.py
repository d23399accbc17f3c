"""What Neutron's rules allow, packet by packet. It reads only Neutron's API, and shares no code with the driver."""

from ipaddress import ip_address, ip_network
from typing import Any

from .hosts import Host, Probe
from .server import Server

NAMES = {"1": "icmp", "6": "tcp", "17": "udp", "58": "icmp", "ipv6-icmp": "icmp", "icmpv6": "icmp"}


def allowed(neutron: Server, hosts: list[Host], probes: list[Probe]) -> set[Probe]:
    by_id = {port["id"]: port for port in neutron.ask("GET", "ports")}
    ports = {address: by_id.get(host.id) for host in hosts for address in host.addresses}
    rules = neutron.ask("GET", "security-group-rules")
    address_groups = {group["id"]: group["addresses"] for group in neutron.ask("GET", "address-groups")}

    def is_remote(rule: Any, address: str, port: Any) -> bool:
        if rule["remote_group_id"]:
            return rule["remote_group_id"] in port["security_groups"]
        prefixes = address_groups.get(rule["remote_address_group_id"], [rule["remote_ip_prefix"] or address])
        return any(ip_address(address) in ip_network(each, strict=False) for each in prefixes)

    def lets(port: Any, direction: str, probe: Probe, far_address: str) -> bool:
        return port["admin_state_up"] and any(
            rule["security_group_id"] in port["security_groups"]
            and rule["direction"] == direction
            and _covers(rule, probe)
            and is_remote(rule, far_address, ports[far_address])
            for rule in rules
        )

    def passes(probe: Probe) -> bool:
        sender, receiver = ports[probe.source], ports[probe.target]
        return (
            sender is not None
            and receiver is not None
            and sender["network_id"] == receiver["network_id"]
            and lets(sender, "egress", probe, probe.target)
            and lets(receiver, "ingress", probe, probe.source)
        )

    return set(filter(passes, probes))


def _covers(rule: Any, probe: Probe) -> bool:
    is_ipv6 = ":" in probe.source
    first, last = rule["port_range_min"], rule["port_range_max"]
    if (rule["ethertype"] == "IPv6") != is_ipv6 or NAMES.get(rule["protocol"], rule["protocol"]) not in (None, probe.protocol):
        return False
    if probe.protocol == "icmp":
        return first in (None, 128 if is_ipv6 else 8) and last in (None, 0)
    return first is None or first <= probe.port <= last
