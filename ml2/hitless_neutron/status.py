"""Shows in the status of Neutron's networks and ports what is in force.

Only an active port becomes `ERROR`. Nova fails a boot when a port goes there from `DOWN`, and it is told of no step to or from `ACTIVE`.
So those steps are written straight into the table, for many ports at once.
"""

import contextlib
from collections.abc import Callable
from typing import Any

from neutron.db import models_v2
from neutron.plugins.ml2.common.exceptions import MechanismDriverError
from neutron_lib import context as contexts
from neutron_lib.constants import ACTIVE, DOWN, ERROR
from neutron_lib.db import api as db
from neutron_lib.plugins import directory

from .cluster import Tenant
from .items import difference, items_of, places_of, ports_in
from .model import Key, Network, Port, switch_of


class Rebound(Exception):
    """The port has got another host since its interface was seen."""


def show_behind(network_id: str, port_ids: set[str]) -> None:
    _change(models_v2.Network, {network_id}, ACTIVE, ERROR)
    _change(models_v2.Port, port_ids, ACTIVE, ERROR)


def show_network(network_id: str, network: Network, tenant: Tenant, pending: list[str] | None, unsent: set[Key]) -> None:
    """For a pass that has compared all ports. What Neutron has got since may be a change whose call has failed."""
    if unsent or pending:
        show_behind(network_id, ports_in(unsent & tenant.items.keys()))
    elif network.status == ERROR and pending == [] and not _differences(network, tenant):
        _change(models_v2.Network, {network_id}, ERROR, ACTIVE)


def show_ports(network: Network, tenant: Tenant, pending: list[str] | None, unsent: set[Key], read_again: Callable[[], Tenant]) -> None:
    """A port is active once its endpoint is in force and its interface is up. While its agent is away it stays as it is."""
    differences = _differences(network, tenant) if any(port.status == ERROR for port in network.ports) else unsent
    are_rules_behind = any(section == "rules" for section, _ in differences)
    behind, stale = ports_in(differences), ports_in(differences & tenant.items.keys())
    served = [port for port in network.ports if _is_up(port, tenant) and pending is not None and port.switches[0] not in pending]
    gone = [port for port in network.ports if port.status in (ACTIVE, ERROR) and _is_up(port, tenant) is False and port.id not in stale]
    if not are_rules_behind:
        _change(models_v2.Port, {port.id for port in served if port.status == ERROR} - behind, ERROR, ACTIVE)
    for port in served:
        if port.status not in (ACTIVE, ERROR):
            _announce(port, ACTIVE)
    if gone:
        # The tenant was read before Neutron, so a port may have become active since.
        tenant = read_again()
    for port in gone:
        if _is_up(port, tenant) is False:
            _announce(port, DOWN)


def require_same_host(context: Any, host: str | None) -> None:
    """For the transaction that sets a status. ML2 itself doesn't look at the host."""
    expected = getattr(context, "hitless_switch", None)
    if expected and switch_of(host or "") != expected:
        raise Rebound(f"the port is no longer on {expected}, and keeps its status")


def _is_up(port: Port, tenant: Tenant) -> bool | None:
    switch = tenant.items.get(places_of(port.id)[0], {}).get("switch")
    return tenant.interfaces.get((switch, port.id)) if port.switches[:1] == [switch] else False


def _differences(network: Network, tenant: Tenant) -> set[Key]:
    wanted = items_of(network, tenant.items)
    # A network gets its file only with its first machine.
    return set(difference(tenant.items, wanted)) if tenant.has_file or ports_in(wanted) else set()


def _announce(port: Port, status: str) -> None:
    context = contexts.get_admin_context()
    context.hitless_switch = next(iter(port.switches), None)
    with contextlib.suppress(MechanismDriverError):
        directory.get_plugin().update_port_status(context, port.id, status)


@db.retry_db_errors
def _change(table: Any, ids: set[str], old: str, new: str) -> None:
    if ids:
        with db.CONTEXT_WRITER.using(contexts.get_admin_context()) as session:
            session.query(table).filter(table.id.in_(ids), table.status == old).update({"status": new}, synchronize_session=False)
