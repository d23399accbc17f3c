"""Brings a tenant in line with its network.

Nothing is queued or remembered. Each pass reads the tenant, then Neutron's database, and sends the difference
on top of the version that it read. So any number of Neutron's processes may do it at once, an older state never
replaces a newer one, and the next pass repairs whatever a crash or a restore has left.
"""

import logging
import time
from collections.abc import Callable

from .cluster import Cluster, Overtaken, Refused, Tenant, Unavailable
from .items import SECOND_PLACE, difference, items_of
from .model import Items, Key, Network

LOG = logging.getLogger(__name__)

# A larger edit, as after a restore, might never be done within its time. Of smaller ones, each that is done stays done.
MOST_ITEMS = 1000


def _subjects(edit: Items) -> set[Key]:
    """All rules count as one, since another change may rename any of them."""
    return {(section, "" if section == "rules" else name) for section, name in edit}


class Pass:
    """`insists_on` names the new machines that it still tries after a refusal, or is None for all. A caller waits only for its own."""

    def __init__(
        self, cluster: Cluster, tenant: str, read_network: Callable[[], Network | None], insists_on: set[Key] | None = None
    ) -> None:
        self._insists_on = insists_on
        self._cluster = cluster
        self._name = tenant
        self._read_network = read_network
        self._deadline = time.monotonic() + cluster.timeout_s
        # The items that it has yet to see right. Later changes of others are left to the passes of those changes.
        self._owed: set[Key] | None = None
        # Set once an outdated item has had to stay. New rules could let too much through beside it.
        self._only_removes = False
        self.given_up: set[Key] = set()

    def run(self) -> Tenant:
        """Returns the tenant as it has left it."""
        while True:
            try:
                return self._run_on(self._cluster.read(self._name))
            except Overtaken:
                continue

    def _run_on(self, tenant: Tenant) -> Tenant:
        while network := self._read_network():
            edit = self._still_tried(difference(tenant.items, items_of(network)))
            self._owed = _subjects(edit) if self._owed is None else self._owed & _subjects(edit)
            if not self._owed or not (tenant.has_file or any(section == "endpoints" for section, _ in edit)):
                return tenant
            tenant = self._send(tenant, edit)
            # Neutron is read once more: if it has taken any of this back, that change's pass may have found nothing to send.
            self._owed = _subjects(edit)
        if tenant.has_file:
            self._require_time()
            self._cluster.delete(tenant)
        return Tenant(tenant.name)

    def _still_tried(self, edit: Items) -> Items:
        return {
            key: value for key, value in edit.items() if key not in self.given_up and (value is None or not self._only_removes)
        }

    def _send(self, tenant: Tenant, edit: Items) -> Tenant:
        """A refused edit is split, so that one bad item holds up no other."""
        keys = list(edit)
        self._require_time()
        if len(keys) <= MOST_ITEMS:
            try:
                return self._cluster.edit(tenant, edit)
            except Refused as error:
                refusal = error
            if len(keys) == 1:
                return self._give_up(tenant, keys[0], edit[keys[0]] is None, refusal)
        # New machines come last, and are set apart first, so that a change of rules is still one commit.
        new = {key for key in keys if key[0] == "endpoints" and key not in tenant.items}
        middle = len(keys) - len(new) if 0 < len(new) < len(keys) else len(keys) // 2
        if self._insists_on is not None:
            self.given_up |= new - self._insists_on
        for half in keys[:middle], keys[middle:]:
            if part := self._still_tried({key: edit[key] for key in half}):
                tenant = self._send(tenant, part)
        return tenant

    def _give_up(self, tenant: Tenant, key: Key, is_removal: bool, refusal: Refused) -> Tenant:
        section, name = key
        LOG.error("hitless refused to %s %s of tenant %s: %s", "remove" if is_removal else "set", name, tenant.name, refusal)
        if section == "endpoints" and key in tenant.items and not is_removal and refusal.is_lasting:
            # It must not keep its old place or rights.
            tenant = self._send(tenant, {key: None})
        # Without its machine, a second place would be taken for the first.
        self.given_up |= {key} if is_removal else {key, (section, name + SECOND_PLACE)}
        self._only_removes |= section in ("endpoints", "rules") and key in tenant.items
        return tenant

    def _require_time(self) -> None:
        if time.monotonic() > self._deadline:
            raise Unavailable("the time ran out")
