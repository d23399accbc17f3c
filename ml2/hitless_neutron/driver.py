"""What Neutron calls. Before it stores a change, the driver may refuse it. Afterwards, the driver updates the tenant."""

import logging
from collections.abc import Iterable
from typing import Any

from neutron_lib import context as contexts
from neutron_lib import exceptions
from neutron_lib.api.definitions import portbindings, portbindings_extended
from neutron_lib.callbacks import events, registry, resources
from neutron_lib.plugins import directory
from neutron_lib.plugins.ml2 import api
from sqlalchemy import orm

from . import database, options, records, status, unsupported
from .cluster import Cluster, Refused, Unavailable
from .items import places_of
from .model import switch_of
from .tenants import Tenants
from .worker import Background

LOG = logging.getLogger(__name__)

_WATCH_INTERVAL_S = 1

# A change of these alone concerns no tenant.
_NOT_IN_THE_FILE = {"status", "name", "description", "tags"}
_STAMPS = {"revision_number", "updated_at"}


class Unsupported(exceptions.BadRequest):
    message = "With the hitless driver, %(reason)s."


class SecondPlaceRefused(exceptions.Conflict):
    message = "hitless can't serve port %(port_id)s on %(host)s too. Neutron's log has the reason."


def _refuse(reasons: Iterable[str], already: Iterable[str] = ()) -> None:
    """A resource that is older than the driver can still be changed in other ways."""
    known = set(already)
    for reason in reasons:
        if reason not in known:
            raise Unsupported(reason=reason)


def _groups_of(port: Any) -> set[str]:
    return set(port.get("security_groups") or ())


class Driver(api.MechanismDriver):
    connectivity = portbindings.CONNECTIVITY_L3

    def initialize(self) -> None:
        # Neutron relies on some driver's query for this. Without it, a worker fails if its first call reads a port.
        orm.configure_mappers()
        self._options = options.read()
        self._cluster = Cluster(self._options.controllers, self._options.ca_file, self._options.token_file, self._options.timeout)
        self._tenants = Tenants(self._cluster, self._options.tenant_prefix)
        self._bindings = database.WrittenBindings()
        self._background = Background((self._tenants.sweep, self._options.sweep_interval), (self._tenants.watch_starting_ports, _WATCH_INTERVAL_S))
        records.create_tables()
        for callback, resource, event in (
            (self._check_group, resources.SECURITY_GROUP, events.PRECOMMIT_CREATE),
            (self._check_group, resources.SECURITY_GROUP, events.PRECOMMIT_UPDATE),
            (self._check_rule, resources.SECURITY_GROUP_RULE, events.PRECOMMIT_CREATE),
            (self._on_rule_created, resources.SECURITY_GROUP_RULE, events.AFTER_CREATE),
            (self._on_rule_deleted, resources.SECURITY_GROUP_RULE, events.AFTER_DELETE),
            (self._on_group_deleted, resources.SECURITY_GROUP, events.AFTER_DELETE),
            (self._on_address_group, resources.ADDRESS_GROUP, events.AFTER_UPDATE),
            (self._on_binding, portbindings_extended.RESOURCE_NAME, events.BEFORE_RESPONSE),
        ):
            registry.subscribe(callback, resource, event)

    def get_workers(self) -> list[Any]:
        return [self._background]

    def create_network_precommit(self, context: Any) -> None:
        _refuse(unsupported.in_network(context.current, context.network_segments))

    def update_network_precommit(self, context: Any) -> None:
        _refuse(unsupported.in_network(context.current, []), unsupported.in_network(context.original, []))

    def update_network_postcommit(self, context: Any) -> None:
        self._tenants.update([context.current["id"]])

    def delete_network_precommit(self, context: Any) -> None:
        records.note_deletion(context._plugin_context, context.current["id"])

    delete_network_postcommit = update_network_postcommit

    def create_subnet_precommit(self, context: Any) -> None:
        _refuse(unsupported.in_subnet(context.current))

    def update_subnet_precommit(self, context: Any) -> None:
        _refuse(unsupported.in_subnet(context.current), unsupported.in_subnet(context.original))

    def _update_its_network(self, context: Any) -> None:
        self._tenants.update([context.current["network_id"]])

    create_subnet_postcommit = update_subnet_postcommit = delete_subnet_postcommit = _update_its_network

    def delete_port_precommit(self, context: Any) -> None:
        records.note_departures(context._plugin_context, context.current["network_id"], _groups_of(context.current))

    def delete_port_postcommit(self, context: Any) -> None:
        self._update_port(context.current)

    def _update_port(self, port: Any) -> None:
        self._tenants.update([port["network_id"]], {port["id"]})

    def create_port_precommit(self, context: Any) -> None:
        _refuse(unsupported.in_port(context.current))

    def create_port_postcommit(self, context: Any) -> None:
        if context.host:
            self._update_port(context.current)

    def update_port_precommit(self, context: Any) -> None:
        now, before = context.current, context.original
        _refuse(unsupported.in_port(now), unsupported.in_port(before))
        status.require_same_host(context._plugin_context, context.host)
        records.note_departures(context._plugin_context, now["network_id"], _groups_of(before) - _groups_of(now))

    def update_port_postcommit(self, context: Any) -> None:
        """A port is served as soon as it has a host. ML2 comes here again once it has bound it, unless another call has been quicker."""
        now, before = context.current, context.original
        changed = {key for key in now if now[key] != before.get(key)} - _STAMPS
        if (before[portbindings.VIF_TYPE], now[portbindings.VIF_TYPE]) == (portbindings.VIF_TYPE_UNBOUND, portbindings.VIF_TYPE_OVS):
            ignored = _NOT_IN_THE_FILE | {portbindings.VIF_TYPE, portbindings.VIF_DETAILS}
        else:
            ignored = _NOT_IN_THE_FILE
        # A call that changes nothing may repeat one that has failed, or is still under way.
        if not changed or changed - ignored:
            self._update_port(now)

    def bind_port(self, context: Any) -> None:
        segment = next((each for each in context.segments_to_bind if not each[api.PHYSICAL_NETWORK]), None)
        if segment and context.current[portbindings.VNIC_TYPE] == portbindings.VNIC_NORMAL and self._is_switch(context.host):
            details = {
                portbindings.CAP_PORT_FILTER: True,
                portbindings.OVS_HYBRID_PLUG: False,
                portbindings.VIF_DETAILS_BRIDGE_NAME: self._options.bridge,
                portbindings.OVS_DATAPATH_TYPE: self._options.datapath_type,
                portbindings.VIF_DETAILS_CONNECTIVITY: self.connectivity,
            }
            context.set_binding(segment[api.ID], portbindings.VIF_TYPE_OVS, details)

    def _is_switch(self, host: str) -> bool:
        try:
            if self._cluster.has_switch(switch_of(host)):
                return True
        except Refused:
            pass
        except Unavailable:
            # A failed binding would outlast the outage.
            return True
        LOG.error("No port can be bound to %s, since the fabric of hitless has no switch %s", host, switch_of(host))
        return False

    def _check_group(self, *_: Any, payload: Any) -> None:
        _refuse(unsupported.in_group(payload.latest_state))

    def _check_rule(self, *_: Any, payload: Any) -> None:
        _refuse(unsupported.in_rule(payload.latest_state))

    def _on_rule_created(self, *_: Any, payload: Any) -> None:
        self._tenants.update_rules({payload.latest_state["security_group_id"]})

    def _on_rule_deleted(self, *_: Any, payload: Any) -> None:
        self._tenants.update_rules({payload.metadata["security_group_id"]})

    def _on_group_deleted(self, *_: Any, payload: Any) -> None:
        self._tenants.update_rules({payload.resource_id})

    def _on_address_group(self, *_: Any, payload: Any) -> None:
        self._tenants.update_rules(database.groups_naming(payload.resource_id))

    def _on_binding(self, *_: Any, payload: Any) -> None:
        """If a second place is refused, so is its binding. Nova then calls the migration off, and the machine stays where it is served."""
        port_id, new_host = self._bindings.take_last()
        if not port_id:
            return
        networks = database.networks_of_port(port_id)
        if places_of(port_id)[1] in self._tenants.update(networks, {port_id}) and new_host:
            directory.get_plugin().delete_port_binding(contexts.get_admin_context(), new_host, port_id)
            self._tenants.update(networks, {port_id})
            raise SecondPlaceRefused(port_id=port_id, host=new_host)
