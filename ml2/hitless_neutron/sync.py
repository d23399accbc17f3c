"""Brings a tenant in line with its network.

Nothing is queued or remembered. Each pass reads the tenant, then Neutron's database, and sends the difference
on top of the version that it read. So any number of Neutron's processes may do it at once, an older state never
replaces a newer one, and the next pass repairs whatever a crash or a restore has left.

Every commit sends only what Neutron had after the commit's base was made. So once a tenant has left the version that
a call first read, nothing from before that call can still arrive.
"""

import contextlib
import logging
import random
import time
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from . import rules
from .cluster import Cluster, Overtaken, Refused, Tenant, Unavailable
from .items import SECOND_PLACE, difference, items_of, places_of, ports_in
from .model import Items, Key, Network

LOG = logging.getLogger(__name__)

# An edit with more, as after a restore, might never be done within its time. Of smaller ones, each that is done stays done.
MOST_MACHINES = 1000


def _profiles_in_use(tenant: Tenant) -> set[str]:
    return {group for (section, _), value in tenant.items.items() if section == "endpoints" for group in value.get("groups", [])}


def _profile_of(tenant: Tenant, port_id: str) -> str:
    return " ".join(tenant.items.get(places_of(port_id)[0], {}).get("groups", []))


def _second_place(key: Key) -> Key:
    return key[0], key[1] + SECOND_PLACE


def _has_arrived(tenant: Tenant, key: Key, wanted: Any) -> bool:
    """Whether the machine is wanted at what the tenant has as its second place."""
    return bool(tenant.items.get(_second_place(key), {}).get("switch") == wanted["switch"])


class Pass:
    """`insists_on` names the machines that it still tries after a refusal, or is None for all. A caller waits only for its own.

    Given `port_ids`, it compares only those ports, the rules and the subnets. `read_network` takes the ports to read, or None for all.
    """

    def __init__(
        self,
        cluster: Cluster,
        tenant: str,
        read_network: Callable[[set[str] | None], Network | None],
        insists_on: set[Key] | None = None,
        port_ids: set[str] | None = None,
    ) -> None:
        self._port_ids = port_ids
        self._insists_on = insists_on
        self._cluster = cluster
        self._name = tenant
        self._read_network = read_network
        self._deadline = time.monotonic() + cluster.timeout_s
        # The first version that it read, and what Neutron had then. Later changes of others are left to the passes of those changes.
        self._first_version: int | None = None
        self._first_wanted: Items = {}
        # The version after which Neutron was last read, and what it had.
        self._last_read: tuple[int, Items] = 0, {}
        # Set once an outdated rule or profile has had to stay. Other machines or rules could get too much beside it.
        self._only_removes = False
        self._wanted: Items = {}
        # A refusal can take ten seconds, and a part may be all of its edit.
        self._last_refused: tuple[int, Items, Refused] | None = None
        self.given_up: set[Key] = set()
        # Ports that have only gained security groups, and stay in these for now, since the change was refused.
        self._held: dict[str, rules.Profile] = {}
        self._network: Network | None = None
        self._stored: Items = {}
        self.has_found_difference = False

    @property
    def unsent(self) -> set[Key]:
        """The items that it has left otherwise than Neutron has them."""
        return self.given_up | {places_of(port_id)[0] for port_id in self._held}

    def run(self) -> Tenant:
        """Returns the tenant as it has left it."""
        while True:
            with contextlib.suppress(Overtaken):
                return self._release_held(self._run_on(self._cluster.read(self._name, self._port_ids)))

    def run_for_caller(self) -> Tenant:
        """Also stops the commits that are on their way, since one may bring what the caller has just taken back."""
        while True:
            tenant = self.run()
            if not tenant.has_file or tenant.version != self._first_version:
                return tenant
            self._require_time()
            with contextlib.suppress(Overtaken):
                return self._cluster.fence(tenant)

    def _run_on(self, tenant: Tenant) -> Tenant:
        while self._read_wanted(tenant):
            if self._first_version is None:
                self._first_version, self._first_wanted = tenant.version, self._wanted
            edit = self._still_tried(difference(tenant.items, self._wanted))
            if all(tenant.items.get(key) == self._first_wanted.get(key) for key in edit):
                return tenant
            self.has_found_difference = True
            if tenant.sample is None and tenant.version != self._first_version and len(edit) <= MOST_MACHINES:
                # If it is overtaken again it needn't read everything, and so can keep up with the calls that don't.
                self._port_ids = ports_in(edit)
            if tenant.has_file:
                return self._send_in_parts(tenant, edit) if self._only_removes else self._send(tenant, edit)
            if not any(section == "endpoints" for section, _ in edit):
                return tenant
            tenant = self._cluster.create(tenant)
        if tenant.has_file:
            self._require_time()
            self._cluster.delete(tenant)
        return Tenant(tenant.name)

    def _read_wanted(self, tenant: Tenant) -> bool:
        """False if the network has been deleted."""
        self._stored = tenant.items
        # Another pass may have sent what this one held back.
        self._held = {port_id: part for port_id, part in self._held.items() if _profile_of(tenant, port_id) == rules.name_of(part)}
        self._network = self._read_network(tenant.sample)
        self._wanted = self._items_of(self._network)
        if self._network and any(("groups", each) not in self._wanted for each in tenant.unread_profiles):
            # Only all of that profile's ports can tell whether it is still in use.
            self._port_ids = None
            raise Overtaken
        self._last_read = tenant.version, self._wanted
        return self._network is not None

    def _items_of(self, network: Network | None) -> Items:
        if network and self._held:
            network = replace(network, ports=[replace(port, groups=port.groups & self._held.get(port.id, port.groups)) for port in network.ports])
        return items_of(network, self._stored)

    def _hold_those_that_only_gain(self, tenant: Tenant, regrouped: set[Key]) -> None:
        """Starts the pass afresh if there are any, so that the rules go on knowing their old profiles."""
        before = len(self._held)
        for port in self._network.ports if self._network else []:
            if places_of(port.id)[0] in regrouped and port.id not in self._held:
                if (part := rules.part_named(_profile_of(tenant, port.id), port.groups)) is not None:
                    self._held[port.id] = part
        if len(self._held) > before:
            raise Overtaken

    def _release_held(self, tenant: Tenant) -> Tenant:
        """Each is tried alone, since the refusal may have been another item's."""
        for port_id in random.sample(list(self._held), len(self._held)):
            key = places_of(port_id)[0]
            is_stuck = any(place in self.given_up and place in tenant.items for place in places_of(port_id))
            if self._only_removes or is_stuck or (self._insists_on is not None and key not in self._insists_on):
                continue
            profile = self._held.pop(port_id)
            edit = self._still_tried(difference(tenant.items, self._wanted)) if self._read_wanted(tenant) else {}
            sent = self._try(tenant, edit) if edit else tenant
            if isinstance(sent, Tenant):
                tenant = sent
            else:
                LOG.error("hitless refused to set %s of tenant %s, which keeps its old security groups: %s", key[1], tenant.name, sent)
                self._held[port_id] = profile
        return tenant

    def _still_tried(self, edit: Items) -> Items:
        return {key: value for key, value in edit.items() if key not in self.given_up}

    def _send(self, tenant: Tenant, edit: Items) -> Tenant:
        """If the edit is refused, the rules go first, together with the machines whose profiles they rely on. Then the rest follows."""
        if isinstance(sent := self._try(tenant, edit), Tenant):
            return sent
        machines = [key for key, value in edit.items() if key[0] == "endpoints" and value is not None]
        regrouped = {key for key in machines if key in tenant.items and tenant.items[key].get("groups") != edit[key]["groups"]}
        later = {key for key in edit if key[0] == "subnets" and key in tenant.items and edit[key]} | set(machines)
        # A machine that has moved to its second place needs that, until the first has taken over.
        reached = {_second_place(key) for key in set(machines) - regrouped if _has_arrived(tenant, key, edit[key])}
        arrivals = {key: None for key, value in edit.items() if key in reached and value is None}
        edit = {key: value for key, value in edit.items() if key not in arrivals} | arrivals
        later |= arrivals.keys()
        first = {key: value for key, value in edit.items() if key not in later or key in regrouped}
        if regrouped and isinstance(sent := self._try(tenant, first), Tenant):
            tenant, later = sent, later - regrouped
        else:
            self._hold_those_that_only_gain(tenant, regrouped)
            # No machine may stay in a profile that the rules no longer know.
            tenant = self._send_in_parts(tenant, dict.fromkeys(regrouped) | {key: first[key] for key in first if key not in later})
        if self._insists_on is not None:
            self.given_up |= (later & {*machines, *arrivals}) - regrouped - self._insists_on
        return self._send_in_parts(tenant, {key: value for key, value in edit.items() if key in later})

    def _send_in_parts(self, tenant: Tenant, edit: Items) -> Tenant:
        """A refused edit is halved, so that one bad item holds up no other."""
        edit = self._still_tried(edit)
        if self._only_removes:
            changes = {key for key, value in edit.items() if value is not None}
            self.given_up |= {key for key in changes if not self._takes_away(tenant, key)}
            # The new text doesn't know a profile that should have gone, and so can't leave it out.
            outdated = {each for each in _profiles_in_use(tenant) if ("groups", each) not in self._wanted}
            for key in changes - self.given_up:
                if rules.takes_away(edit[key], tenant.items[key], outdated):
                    tenant = self._send_in_parts(tenant, {key: None})
                    self.given_up.add(key)
            edit = self._still_tried(edit)
        sent = self._try(tenant, edit) if edit else tenant
        if isinstance(sent, Tenant):
            return sent
        keys = list(edit)
        if len(keys) == 1:
            return self._give_up(tenant, keys[0], edit[keys[0]] is None, sent)
        for half in keys[: len(keys) // 2], keys[len(keys) // 2 :]:
            tenant = self._send_in_parts(tenant, {key: edit[key] for key in half})
        return tenant

    def _try(self, tenant: Tenant, edit: Items) -> Tenant | Refused:
        self._require_time()
        if sum(section == "endpoints" and value is not None for (section, _), value in edit.items()) > MOST_MACHINES:
            return Refused("TIMED_OUT", "the edit is too large")
        if self._last_read[0] != tenant.version:
            self._last_read = tenant.version, self._items_of(self._read_network(tenant.sample))
        if any(self._last_read[1].get(key) != self._wanted.get(key) for key in edit):
            raise Overtaken
        if self._last_refused and self._last_refused[:2] == (tenant.version, edit):
            return self._last_refused[2]
        try:
            return self._cluster.edit(tenant, edit)
        except Refused as refusal:
            self._last_refused = tenant.version, edit, refusal
            return refusal

    def _takes_away(self, tenant: Tenant, key: Key) -> bool:
        if key[0] != "rules" or key not in tenant.items:
            return False
        return rules.takes_away(tenant.items[key], self._wanted[key], _profiles_in_use(tenant))

    def _give_up(self, tenant: Tenant, key: Key, is_removal: bool, refusal: Refused) -> Tenant:
        section, name = key
        LOG.error("hitless refused to %s %s of tenant %s: %s", "remove" if is_removal else "set", name, tenant.name, refusal)
        if key in tenant.items and not is_removal and refusal.is_lasting:
            if section == "endpoints":
                tenant = self._cut_back(tenant, key)
            elif self._takes_away(tenant, key):
                tenant = self._send_in_parts(tenant, {key: None})
        # Without its machine, a second place would be taken for the first.
        self.given_up |= {key} if is_removal else {key, _second_place(key)}
        self._only_removes |= key in tenant.items and (section == "rules" or (section == "endpoints" and is_removal))
        return tenant

    def _cut_back(self, tenant: Tenant, key: Key) -> Tenant:
        """Leaves a machine whose change was refused with what it has both in the tenant and in Neutron. If that is nothing, it goes."""
        stored, wanted = tenant.items[key], self._wanted[key]
        places = [each for each in (key, _second_place(key)) if each in tenant.items]
        is_in_place = stored.get("switch") == wanted["switch"] or _has_arrived(tenant, key, wanted)
        kept = [each for each in stored.get("addresses", []) if each in wanted["addresses"]]
        if kept and is_in_place and stored | {"switch": wanted["switch"], "addresses": wanted["addresses"]} == wanted:
            if kept == stored["addresses"]:
                return tenant
            narrowed = {place: tenant.items[place] | {"addresses": kept} for place in places}
            if isinstance(sent := self._try(tenant, narrowed), Tenant):
                return sent
        return self._send_in_parts(tenant, dict.fromkeys(places))

    def _require_time(self) -> None:
        if time.monotonic() > self._deadline:
            raise Unavailable("the time ran out")
