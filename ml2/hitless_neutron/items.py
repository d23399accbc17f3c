"""The items that a network's file should have, those that it has, and the edit between them."""

import functools
import random
import re
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import yaml

from . import rules
from .model import Items, Key, Network, Prefix, Subnet

SECOND_PLACE = "-next"

_SECTIONS = ("subnets", "groups", "endpoints", "rules")
_LOWEST_IPV6_MTU = 1280
# The last addresses of a subnet are meant for anycast (RFC 2526), so ports rarely have them.
_GATEWAY_CHOICES = 128
_LINE_OF_A_PORT = re.compile(r"^ +(port-[\w-]+): (\{.*\binterface: .*\})  # added by an edit$", re.MULTILINE)
_PROFILE = re.compile(r"groups: \[([\w-]+)\]")
# Only if Neutron has just taken all of them out of their profile must the whole network be read.
_PORTS_FOR_A_PROFILE = 3


def places_of(port_id: str) -> list[Key]:
    return [("endpoints", f"port-{port_id}{suffix}") for suffix in ("", SECOND_PLACE)]


def ports_in(keys: Iterable[Key]) -> set[str]:
    return {name.removeprefix("port-").removesuffix(SECOND_PLACE) for section, name in keys if section == "endpoints"}


def items_of(network: Network | None, stored: Items | None = None) -> Items:
    """A port's addresses keep the order that they have in `stored`, and new ones go last, since DHCP leases the first."""
    if network is None:
        return {}
    ports = [port for port in network.ports if port.switches and port.addresses]
    profiles = {port.groups for port in ports}
    items = rules.rules_of(profiles, network.permissions, [subnet.prefix for subnet in network.subnets])
    items |= {("groups", rules.name_of(profile)): [] for profile in profiles}
    stored, taken = stored or {}, {address for port in ports for address in port.addresses}
    for subnet in network.subnets:
        key = "subnets", f"subnet-{subnet.id}"
        items[key] = _subnet(subnet, network.mtu, stored.get(key, {}).get("gateway"), taken)
    for port in ports:
        earlier = stored.get(places_of(port.id)[0], {}).get("addresses", [])
        addresses = list(dict.fromkeys([*(each for each in earlier if each in port.addresses), *port.addresses]))
        machine = {"interface": port.id, "mac": port.mac, "addresses": addresses, "groups": [rules.name_of(port.groups)]}
        items |= {place: {"switch": switch, **machine} for place, switch in zip(places_of(port.id), port.switches)}
    return items


def _subnet(subnet: Subnet, mtu: int, stored_gateway: str | None, taken: set[str]) -> dict[str, Any]:
    keys: dict[str, Any] = {"prefix": str(subnet.prefix)}
    is_ipv6 = subnet.prefix.version == 6
    if subnet.gateway:
        keys["gateway"] = _ipv6_gateway(subnet.prefix, stored_gateway, taken) if is_ipv6 else subnet.gateway
    if subnet.has_dhcp:
        keys["dhcp"] = {"dns": subnet.dns} | ({} if is_ipv6 and mtu < _LOWEST_IPV6_MTU else {"mtu": str(mtu)})
    return keys


def _ipv6_gateway(prefix: Prefix, stored: str | None, taken: set[str]) -> str:
    """The router is advertised by a link-local address, so the gateway only stands for a default route. A port that had its address would get none."""
    choices = [str(prefix[1]), *(str(prefix[-back]) for back in range(2, min(prefix.num_addresses - 1, _GATEWAY_CHOICES)))]
    free = [each for each in choices if each not in taken] or choices
    return stored if stored in free else free[0]


def sample_of(text: str, port_ids: set[str]) -> tuple[str, set[str]]:
    """That file with only those ports and a few of each profile, which is all that its rules depend on.

    It also returns the profiles of the ports that are left out.
    """
    rest, lines, members = [], defaultdict(list), defaultdict(set)
    for line in text.splitlines():
        if (port := _LINE_OF_A_PORT.match(line)) and (profile := _PROFILE.search(line)):
            port_id = port[1].removeprefix("port-").removesuffix(SECOND_PLACE)
            lines[port_id].append(line)
            members[profile[1]].add(port_id)
        else:
            rest.append(line)
    chosen = port_ids | ports_in(items_in("\n".join(rest)))
    for others in [list(each - chosen) for each in members.values()]:
        chosen |= set(random.sample(others, min(len(others), _PORTS_FOR_A_PROFILE)))
    kept = [line for port_id in chosen for line in lines[port_id]]
    return "\n".join(rest + kept), {profile for profile, each in members.items() if each - chosen}


def items_in(text: str) -> Items:
    """Rules without a name can only be an operator's, and no edit can remove them."""
    file = _parse(_LINE_OF_A_PORT.sub("", text)) or {}
    file["rules"] = {rule.pop("name"): rule for rule in file.get("rules") or [] if "name" in rule}
    if isinstance(file.get("groups"), list):
        file["groups"] = {name: [] for name in file["groups"]}
    items = {(section, name): value for section in _SECTIONS for name, value in (file.get(section) or {}).items()}
    return items | {("endpoints", name): _parse_port(value) for name, value in _LINE_OF_A_PORT.findall(text)}


def _parse(text: str) -> Any:
    return yaml.load(text, getattr(yaml, "CBaseLoader", yaml.BaseLoader))


# Parsing 10,000 ports takes over a second, and few change from one call to the next.
_parse_port = functools.lru_cache(maxsize=20_000)(_parse)


def difference(stored: Items, wanted: Items) -> Items:
    """None removes an item. The order is one in which the items can also be sent a few at a time."""
    edit = {key: wanted.get(key) for key in stored.keys() | wanted.keys() if stored.get(key) != wanted.get(key)}

    # A pass may run out of time, so the same items must not always come last.
    salt = random.random()

    def turn(key: Key) -> tuple[int, int, str]:
        section, name = key
        if edit[key] is None:
            step = {"endpoints": 0, "rules": 1, "subnets": 2, "groups": 6}[section]
        else:
            step = {"subnets": 3, "groups": 4, "rules": 5, "endpoints": 7 if key in stored else 8}[section]
        return step, hash((salt, name.removesuffix(SECOND_PLACE))), name

    return {key: edit[key] for key in sorted(edit, key=turn)}
