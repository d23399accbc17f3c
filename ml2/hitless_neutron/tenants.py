"""Keeps the tenants in line with Neutron, and the status of networks and ports in line with the tenants."""

import contextlib
import datetime
import functools
import logging
import re
from collections.abc import Iterable, Iterator

from . import database, records, status
from .cluster import Cluster, Refused, Tenant, Unavailable
from .items import places_of
from .model import Key
from .sync import Pass

LOG = logging.getLogger(__name__)

# As long as Nova waits for a port by default. Older ports are left to the sweep.
_STARTING = datetime.timedelta(minutes=5)
_NETWORK_ID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")


@contextlib.contextmanager
def _failing_alone(what: str) -> Iterator[None]:
    """Neutron has stored the change already, and the next sweep tries again."""
    try:
        yield
    except (Unavailable, Refused, database.UnknownNetwork) as trouble:
        LOG.error("hitless may be behind Neutron in %s, until a later sweep: %s", what, trouble)
    except Exception:
        LOG.exception("hitless may be behind Neutron in %s, until a later sweep", what)


class Tenants:
    def __init__(self, cluster: Cluster, prefix: str) -> None:
        self._cluster = cluster
        self._prefix = prefix
        # Networks with items that were refused, which only the sweep and their own calls try again.
        self._troubled: set[str] = set()
        self._strangers: set[str] = set()

    def update(self, network_ids: Iterable[str], port_ids: set[str] | None = None) -> set[Key]:
        """Returns once the caller's change is in force, or has been given up. It names the ports that it changes, unless any may be.

        The result is the items that were given up.
        """
        return {key for network_id in network_ids for key in self._update(network_id, port_ids, set())}

    def update_rules(self, group_ids: set[str]) -> None:
        for network_id in database.networks_of_groups(group_ids):
            self._update(network_id, set(), group_ids)

    def _update(self, network_id: str, port_ids: set[str] | None, group_ids: set[str]) -> set[Key]:
        own = {place for port_id in port_ids or () for place in places_of(port_id)}
        attempt, pending = self._pass(network_id, port_ids, own), None
        with _failing_alone(f"network {network_id}"):
            pending = self._cluster.pending_switches(attempt.run_for_caller())
            if pending != []:
                LOG.warning("hitless has committed network %s, and has yet to bring it into force at %s", network_id, pending or "any edge")
        with _failing_alone(f"the status of network {network_id}"):
            if pending is None or attempt.unsent & own or (group_ids and any(section == "rules" for section, _ in attempt.unsent)):
                status.show_behind(network_id, port_ids or database.members_of(group_ids, network_id))
            elif pending or attempt.unsent:
                status.show_behind(network_id, set())
        return attempt.unsent

    def sweep(self) -> None:
        with _failing_alone("any network"):
            named = {name.removeprefix(self._prefix) for name in self._cluster.tenant_names(self._prefix)}
            known = set(database.network_ids())
            deleted = records.deleted_among(named - known)
            self._note_strangers(set(filter(_NETWORK_ID.fullmatch, named - known - deleted)))
            for network_id in known | deleted:
                with _failing_alone(f"network {network_id}"):
                    self._sweep(network_id)

    def _note_strangers(self, network_ids: set[str]) -> None:
        for network_id in sorted(network_ids - self._strangers):
            LOG.warning(
                "Tenant %s is left as it is, since this Neutron neither has its network nor has deleted it. "
                "If no other cloud has it and no machine needs it, remove it with `hitless delete`",
                self._prefix + network_id,
            )
        self._strangers = network_ids

    def _sweep(self, network_id: str) -> None:
        departures = records.departures_from(network_id)
        attempt = self._pass(network_id, None)
        try:
            tenant = self._run(network_id, attempt)
            pending = self._cluster.pending_switches(tenant)
        except (Unavailable, Refused):
            if attempt.has_found_difference:
                status.show_behind(network_id, set())
            raise
        if pending is not None and not any(key in tenant.items for key in attempt.unsent):
            records.forget_departures(departures)
        if network := database.read(network_id, tenant.sample):
            status.show_network(network_id, network, tenant, pending, attempt.unsent)
            status.show_ports(network, tenant, pending, attempt.unsent, lambda: self._cluster.read(tenant.name, tenant.sample))

    def watch_starting_ports(self) -> None:
        with _failing_alone("new ports"):
            for network_id, starting in database.starting_ports(_STARTING).items():
                with _failing_alone(f"network {network_id}"):
                    self._watch(network_id, set(starting))

    def _watch(self, network_id: str, port_ids: set[str]) -> None:
        attempt = self._pass(network_id, port_ids)
        is_troubled = network_id in self._troubled
        tenant = self._cluster.read(self._prefix + network_id, port_ids) if is_troubled else self._run(network_id, attempt)
        pending = self._cluster.pending_switches(tenant)
        if network := database.read(network_id, tenant.sample):
            status.show_ports(network, tenant, pending, attempt.unsent, lambda: self._cluster.read(tenant.name, tenant.sample))

    def _pass(self, network_id: str, port_ids: set[str] | None, insists_on: set[Key] | None = None) -> Pass:
        return Pass(self._cluster, self._prefix + network_id, functools.partial(database.read, network_id), insists_on, port_ids)

    def _run(self, network_id: str, attempt: Pass) -> Tenant:
        try:
            return attempt.run()
        finally:
            (self._troubled.add if attempt.unsent else self._troubled.discard)(network_id)
