"""Keeps the tenants in line with Neutron, and the ports' status in line with the tenants."""

import contextlib
import datetime
import functools
import logging
from collections.abc import Iterable, Iterator

from neutron_lib import constants
from neutron_lib import context as contexts
from neutron_lib.plugins import directory
from oslo_utils import uuidutils

from . import database
from .cluster import Cluster, Refused, Tenant, Unavailable
from .items import places_of
from .model import Key
from .sync import Pass

LOG = logging.getLogger(__name__)

# As long as Nova waits for a port by default. Older ports are left to the sweep.
_STARTING = datetime.timedelta(minutes=5)


@contextlib.contextmanager
def _failing_alone(what: str) -> Iterator[None]:
    """Neutron has stored the change already, and the next sweep tries again."""
    try:
        yield
    except (Unavailable, Refused) as trouble:
        LOG.error("hitless may be behind Neutron in %s, until a later sweep: %s", what, trouble)
    except Exception:
        LOG.exception("hitless may be behind Neutron in %s, until a later sweep", what)


class Tenants:
    def __init__(self, cluster: Cluster, prefix: str) -> None:
        self._cluster = cluster
        self._prefix = prefix
        # Networks with items that were refused, which only the sweep and their own changes try again.
        self._troubled: set[str] = set()

    def update(self, network_ids: Iterable[str], port_ids: set[str] | None = None) -> None:
        """Returns once the caller's change is in force, or has been given up. It names the ports that it changes, unless any may be."""
        own = {place for port_id in port_ids or () for place in places_of(port_id)}
        for network_id in network_ids:
            with _failing_alone(f"network {network_id}"):
                if self._cluster.pending_switches(self._sync(network_id, port_ids, own)) is None:
                    LOG.warning("hitless has committed network %s, and has yet to bring it into force", network_id)

    def sweep(self) -> None:
        with _failing_alone("any network"):
            named = (name.removeprefix(self._prefix) for name in self._cluster.tenant_names(self._prefix))
            for network_id in {*filter(uuidutils.is_uuid_like, named), *database.network_ids()}:
                with _failing_alone(f"network {network_id}"):
                    self._report(network_id, self._sync(network_id, None))

    def watch_starting_ports(self) -> None:
        with _failing_alone("new ports"):
            for network_id, starting in database.starting_ports(_STARTING).items():
                with _failing_alone(f"network {network_id}"):
                    port_ids = set(starting)
                    is_troubled = network_id in self._troubled
                    tenant = self._cluster.read(self._prefix + network_id, port_ids) if is_troubled else self._sync(network_id, port_ids)
                    self._report(network_id, tenant)

    def _sync(self, network_id: str, port_ids: set[str] | None, insists_on: set[Key] | None = None) -> Tenant:
        attempt = Pass(self._cluster, self._prefix + network_id, functools.partial(database.read, network_id), insists_on, port_ids)
        try:
            return attempt.run() if insists_on is None else attempt.run_for_caller()
        finally:
            (self._troubled.add if attempt.given_up else self._troubled.discard)(network_id)

    def _report(self, network_id: str, tenant: Tenant) -> None:
        """A port is active once its endpoint is in force and its interface is up. While its agent is away it stays as it is."""
        pending = self._cluster.pending_switches(tenant)
        network = database.read(network_id, tenant.sample)
        for port in network.ports if network else []:
            switch = tenant.items.get(places_of(port.id)[0], {}).get("switch")
            is_up = tenant.interfaces.get((switch, port.id)) if port.switches[:1] == [switch] else False
            if port.is_active and is_up is False:
                self._set_status(port.id, constants.PORT_STATUS_DOWN)
            elif not port.is_active and is_up and pending is not None and switch not in pending:
                self._set_status(port.id, constants.PORT_STATUS_ACTIVE)

    @staticmethod
    def _set_status(port_id: str, status: str) -> None:
        directory.get_plugin().update_port_status(contexts.get_admin_context(), port_id, status)
