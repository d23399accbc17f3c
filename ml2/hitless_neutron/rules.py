"""Turns security groups into the rules of a network file.

Neutron passes a packet if an egress rule of its sender and an ingress rule of its receiver both allow it.
So each pair of those gives one rule here, for the packets that both cover.

Ports that have the same security groups share a *profile*, which is their only group in the file.
Any side of a rule is then a list of profiles, and a machine with a known profile boots without changing a rule.
"""

import hashlib
import json
from collections import defaultdict
from itertools import combinations, islice, product
from typing import Any

from .model import ICMP, ICMP_CODES, ICMPV6, SCTP, TCP, UDP, Items, Permission, Prefix, Service

Profile = frozenset[str]

_PROTOCOL_NAMES = {ICMP: "icmp", TCP: "tcp", UDP: "udp", ICMPV6: "icmpv6", SCTP: "sctp"}
_OTHER_VERSION = {4: "::/0", 6: "0.0.0.0/0"}
# Enough for any part of 14 security groups.
_MOST_GUESSES = 2**14


def name_of(profile: Profile) -> str:
    if len(profile) > 1:
        return f"sgs-{_digest(sorted(profile))}"
    return f"sg-{next(iter(profile), 'none')}"


def part_named(name: str, profile: Profile) -> Profile | None:
    """The profile of that name, if that one has all of its security groups and more. A digest can only be guessed at."""
    sizes = dict.fromkeys(size for size in (0, 1, *reversed(range(len(profile)))) if size < len(profile))
    parts = (frozenset(each) for size in sizes for each in combinations(profile, size))
    return next((part for part in islice(parts, _MOST_GUESSES) if name_of(part) == name), None)


def rules_of(profiles: set[Profile], permissions: dict[str, list[Permission]], subnets: list[Prefix]) -> Items:
    """A rule is named for its two permissions, and changes in place as profiles come and go. So its removal never takes what is still allowed."""
    holders: dict[Permission, set[Profile]] = defaultdict(set)
    for profile in profiles:
        for group in profile:
            for permission in permissions.get(group, []):
                holders[permission].add(profile)

    def side(own: Permission, far: Permission) -> Any:
        """The holders of one permission that the other takes as its far side, or None if there are none."""
        chosen = {each for each in holders[own] if far.remote_group is None or far.remote_group in each}
        return _side(chosen, profiles, far.remote_prefixes, own.ip_version, subnets)

    sending = [each for each in holders if each.is_egress]
    receiving = [each for each in holders if not each.is_egress]
    rules: Items = {}
    for egress, ingress in product(sending, receiving):
        service = _common(egress.service, ingress.service) if egress.ip_version == ingress.ip_version else None
        if service and (source := side(egress, ingress)) and (target := side(ingress, egress)):
            name = f"allow-{_digest([_identity(egress), _identity(ingress)])}"
            rules["rules", name] = {"allow": {"from": source, "to": target, **_written(service), "replies": "true"}}
    return rules


def _identity(permission: Permission) -> list[Any]:
    far = permission.remote_group or permission.address_group or [str(each) for each in permission.remote_prefixes or ()]
    return [permission.ip_version, permission.service.protocol, permission.service.ports, far]


def takes_away(old: Any, new: Any, profiles: set[str]) -> bool:
    """Whether that change of a rule leaves any of those profiles with less."""

    def selected(side: Any) -> set[tuple[str, str]]:
        included, excepted = (side["in"], side.get("except", [])) if isinstance(side, dict) else (side, [])
        prefixes = [each for each in included if "/" in each]
        return set(product(profiles - set(excepted), prefixes) if prefixes else product(profiles & set(included), [""]))

    return "allow" not in old or "allow" not in new or any(selected(old["allow"][end]) - selected(new["allow"][end]) for end in ("from", "to"))


def _side(
    chosen: set[Profile], profiles: set[Profile], prefixes: tuple[Prefix, ...] | None, version: int, subnets: list[Prefix]
) -> Any:
    own = [each for each in subnets if each.version == version]
    if not chosen or not own:
        return None
    if prefixes is not None and not any(each.prefixlen == 0 and each.version == version for each in prefixes):
        inside = sorted(str(each) for each in prefixes if each.version == version and any(map(each.overlaps, own)))
        return _selection(inside, sorted(map(name_of, profiles - chosen))) if inside else None
    return _selection(sorted(map(name_of, chosen)), [_OTHER_VERSION[version]] if len(own) < len(subnets) else [])


def _selection(included: list[str], excepted: list[str]) -> Any:
    return {"in": included, "except": excepted} if excepted else included


def _common(one: Service, other: Service) -> Service | None:
    if one.protocol is None or other.protocol is None:
        return other if one.protocol is None else one
    if one.protocol != other.protocol:
        return None
    if one.ports is None or other.ports is None:
        return other if one.ports is None else one
    first, last = max(one.ports[0], other.ports[0]), min(one.ports[1], other.ports[1])
    return Service(one.protocol, (first, last)) if first <= last else None


def _written(service: Service) -> dict[str, str]:
    if service.protocol is None:
        return {}
    keys = {"protocol": _PROTOCOL_NAMES.get(service.protocol, str(service.protocol))}
    if service.ports is not None:
        first, last = service.ports
        if service.protocol in (ICMP, ICMPV6):
            kind, code = divmod(first, ICMP_CODES)
            keys["icmpTypes"] = f"{kind}/{code}" if first == last else str(kind)
        else:
            keys["ports"] = str(first) if first == last else f"{first}-{last}"
    return keys


def _digest(value: Any) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:24]
