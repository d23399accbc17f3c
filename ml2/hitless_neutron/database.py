"""Reads Neutron's tables. Its own calls build each port's whole description, which is too slow for a large network."""

import datetime
import functools
import json
import threading
from collections import defaultdict
from ipaddress import ip_network
from typing import Any

from neutron.db import models_v2
from neutron.db.models import address_group, securitygroup
from neutron.plugins.ml2 import models as ml2
from neutron_lib import constants
from neutron_lib import context as contexts
from neutron_lib.api.definitions import portbindings
from neutron_lib.db import api as db
from neutron_lib.db import standard_attr
from oslo_utils import timeutils

from . import records, unsupported
from .model import ICMP, ICMP_CODES, ICMPV6, Network, Permission, Port, Service, Subnet, switch_of

_PORT, _BINDING = models_v2.Port, ml2.PortBinding
_MEMBER, _GROUP, _RULE = securitygroup.SecurityGroupPortBinding, securitygroup.SecurityGroup, securitygroup.SecurityGroupRule


class UnknownNetwork(Exception):
    """Neutron neither has it, nor a record of having deleted it."""


def _reading() -> Any:
    return db.CONTEXT_READER.using(contexts.get_admin_context())


def _grouped(pairs: Any) -> dict[str, list[Any]]:
    groups = defaultdict(list)
    for key, value in pairs:
        groups[key].append(value)
    return groups


def network_ids() -> list[str]:
    with _reading() as session:
        return [row.id for row in session.query(models_v2.Network.id)]


class WrittenBindings:
    """ML2 tells no driver of an inactive binding, and the API's event for it doesn't name the port. So this notes the writes."""

    def __init__(self) -> None:
        self._of_this_request = threading.local()
        for event in "after_insert", "after_update", "after_delete":
            db.sqla_listen(_BINDING, event, functools.partial(self._note, event == "after_insert"))

    def _note(self, is_new: bool, _mapper: Any, _connection: Any, binding: Any) -> None:
        self._of_this_request.last = binding.port_id, binding.host if is_new and binding.status == constants.INACTIVE else None

    def take_last(self) -> tuple[str | None, str | None]:
        """Its port, and also its host if it is a new inactive binding."""
        return vars(self._of_this_request).pop("last", (None, None))


def networks_of_port(port_id: str) -> list[str]:
    return _networks_of_ports(_PORT.id == port_id)


def networks_of_groups(group_ids: set[str]) -> set[str]:
    """Those whose tenants may have the rules of these security groups. A port that leaves between the two reads is in the second."""
    present = _networks_of_ports(_MEMBER.port_id == _PORT.id, _MEMBER.security_group_id.in_(group_ids))
    return {*present, *records.networks_just_left_by(group_ids)}


def members_of(group_ids: set[str], network_id: str) -> set[str]:
    with _reading() as session:
        members = session.query(_PORT.id).filter(_MEMBER.port_id == _PORT.id, _MEMBER.security_group_id.in_(group_ids))
        return {row.id for row in members.filter(_PORT.network_id == network_id)}


def groups_naming(address_group_id: str) -> set[str]:
    with _reading() as session:
        return {row.security_group_id for row in session.query(_RULE.security_group_id).filter_by(remote_address_group_id=address_group_id)}


def starting_ports(changed_within: datetime.timedelta) -> dict[str, list[str]]:
    """By network."""
    stamps = standard_attr.StandardAttribute
    conditions = (
        _PORT.status != constants.PORT_STATUS_ACTIVE,
        _PORT.admin_state_up,
        _BINDING.port_id == _PORT.id,
        _BINDING.vif_type == portbindings.VIF_TYPE_OVS,
        stamps.id == _PORT.standard_attr_id,
        stamps.updated_at >= timeutils.utcnow() - changed_within,
    )
    with _reading() as session:
        return _grouped(session.query(_PORT.network_id, _PORT.id).filter(*conditions))


def _networks_of_ports(*conditions: Any) -> list[str]:
    with _reading() as session:
        return [row.network_id for row in session.query(_PORT.network_id).filter(*conditions).distinct()]


def read(network_id: str, port_ids: set[str] | None = None) -> Network | None:
    """All in one transaction, with only those ports if any are given. None if it has been deleted."""
    with _reading() as session:
        table = models_v2.Network
        if network := session.query(table.mtu, table.admin_state_up, table.status).filter_by(id=network_id).first():
            ports = _ports(session, network_id, port_ids, network.admin_state_up)
            groups = {group for port in ports if port.switches for group in port.groups}
            return Network(network.mtu, _subnets(session, network_id), ports, _permissions(session, groups), network.status)
    if not records.deleted_among([network_id]):
        raise UnknownNetwork("Neutron has no such network, and no record of its deletion")
    return None


def _subnets(session: Any, network_id: str) -> list[Subnet]:
    subnet, server = models_v2.Subnet, models_v2.DNSNameServer
    own = subnet.network_id == network_id
    dns = _grouped(session.query(server.subnet_id, server.address).filter(server.subnet_id == subnet.id, own).order_by(server.order))
    return [
        Subnet(row.id, ip_network(row.cidr), row.gateway_ip, row.enable_dhcp, dns[row.id])
        for row in session.query(subnet.id, subnet.cidr, subnet.gateway_ip, subnet.enable_dhcp).filter(own)
    ]


def _ports(session: Any, network_id: str, port_ids: set[str] | None, is_enabled: bool) -> list[Port]:
    chosen = [_PORT.network_id == network_id, *([] if port_ids is None else [_PORT.id.in_(port_ids)])]

    def by_port(table: Any, *columns: Any) -> Any:
        return session.query(table.port_id, *columns).filter(table.port_id == _PORT.id, *chosen)

    addresses = _grouped(by_port(models_v2.IPAllocation, models_v2.IPAllocation.ip_address))
    groups = _grouped(by_port(_MEMBER, _MEMBER.security_group_id))
    rows = by_port(_BINDING, _BINDING.host, _BINDING.vif_type, _BINDING.status, _BINDING.profile)
    bindings = _grouped((row.port_id, row) for row in rows.filter(_BINDING.vnic_type == portbindings.VNIC_NORMAL))
    return [
        Port(
            row.id,
            unsupported.mac_of(row.mac_address),
            sorted(addresses[row.id]),
            frozenset(groups[row.id]),
            _switches(bindings[row.id]) if is_enabled and row.admin_state_up else [],
            row.status,
        )
        for row in session.query(_PORT.id, _PORT.mac_address, _PORT.admin_state_up, _PORT.status).filter(*chosen)
        if row.id in bindings
    ]


def _switches(bindings: list[Any]) -> list[str]:
    active = next((each for each in bindings if each.status == constants.ACTIVE), None)
    # Neutron unbinds a port for a moment whenever its binding changes, as it does twice in a migration.
    if not active or not active.host or active.vif_type not in (portbindings.VIF_TYPE_OVS, portbindings.VIF_TYPE_UNBOUND):
        return []
    hosts = [
        active.host,
        json.loads(active.profile or "{}").get("migrating_to"),
        *sorted(each.host for each in bindings if each.vif_type == portbindings.VIF_TYPE_OVS),
    ]
    return list(dict.fromkeys(switch_of(host) for host in hosts if host and isinstance(host, str)))[:2]


def _permissions(session: Any, groups: set[str]) -> dict[str, list[Permission]]:
    """What the driver would have refused may be older than it, and allows nothing."""
    rules = (
        session.query(*_RULE.__table__.columns)
        .filter(_RULE.security_group_id.in_(groups), _GROUP.id == _RULE.security_group_id, _GROUP.stateful)
        .all()
    )
    member = address_group.AddressAssociation
    named = {rule.remote_address_group_id for rule in rules} - {None}
    addresses = _grouped(session.query(member.address_group_id, member.address).filter(member.address_group_id.in_(named)))
    return _grouped(
        (rule.security_group_id, _permission(rule, addresses)) for rule in rules if not any(unsupported.in_rule(rule._asdict()))
    )


def _permission(rule: Any, address_groups: dict[str, list[str]]) -> Permission:
    version = 4 if rule.ethertype == constants.IPv4 else 6
    protocol = unsupported.protocol_number(rule.protocol)
    if protocol == ICMP and version == 6:
        protocol = ICMPV6
    first, last = rule.port_range_min, rule.port_range_max
    if first is not None and protocol in (ICMP, ICMPV6):
        codes = (0, ICMP_CODES - 1) if last is None else (last, last)
        first, last = (first * ICMP_CODES + code for code in codes)
    prefixes = [rule.remote_ip_prefix] if rule.remote_ip_prefix else None
    if rule.remote_address_group_id:
        prefixes = address_groups[rule.remote_address_group_id]
    return Permission(
        rule.direction == constants.EGRESS_DIRECTION,
        version,
        Service(protocol, None if first is None else (first, last)),
        rule.remote_group_id,
        None if prefixes is None else tuple(ip_network(each, strict=False) for each in prefixes),
        rule.remote_address_group_id,
    )
