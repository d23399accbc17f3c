"""Calls to the controllers, with failover."""

import contextlib
import time
import uuid
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any
from urllib.parse import quote

import requests

from .items import items_in, ports_in, sample_of
from .model import Items

_PAUSE_S = 0.2
_PING_S = 1


class Unavailable(Exception):
    """No controller gave an answer in time, so a commit may or may not have been made."""


class Refused(Exception):
    def __init__(self, reason: str, message: str) -> None:
        super().__init__(message)
        # Otherwise the same commit may well be taken later.
        self.is_lasting = reason in ("INVALID", "CONFLICT", "TABLE_FULL", "QUOTA")


class Overtaken(Exception):
    """Another commit, or another change in Neutron, came first."""


@dataclass(frozen=True)
class Tenant:
    name: str
    version: int = 0
    tag: str = ""
    has_file: bool = False
    items: Items = field(default_factory=dict)
    is_in_force: bool = True
    awaits_confirmation: bool = False
    # By switch and id: whether the interface is up. Those whose agents are not heard are left out.
    interfaces: dict[tuple[str, str], bool] = field(default_factory=dict)
    # The only ports that the items tell of, or None for all; and the profiles of the others.
    sample: set[str] | None = None
    unread_profiles: set[str] = field(default_factory=set)


class Cluster:
    def __init__(self, controllers: list[str], ca_file: str, token_file: str, timeout_s: float) -> None:
        self._controllers = controllers
        self._ca_file = ca_file
        self._token_file = Path(token_file)
        self.timeout_s = timeout_s
        self._session = requests.Session()
        self._session.trust_env = False
        self._preferred = 0
        self._was_unavailable = False
        self._next_probe = 0.0

    def has_switch(self, switch: str) -> bool:
        return self._get(f"switches/{quote(switch, safe='')}") is not None

    def tenant_names(self, prefix: str) -> list[str]:
        names: list[str] = []
        page: Any = {"nextPageToken": ""}
        while "nextPageToken" in page:
            page = self._get("tenants", prefix=prefix, pageToken=page["nextPageToken"])
            names += [each["tenant"] for each in page.get("tenants", [])]
        return names

    def read(self, name: str, port_ids: set[str] | None = None) -> Tenant:
        """Given some ports, its items are a sample that has those."""
        answer = self._get(f"tenants/{name}", pageSize=1, withNetwork="true")
        if answer is None:
            return Tenant(name)
        interfaces = {
            (each["switch"], each.get("interface", "").removeprefix("iface-id:")): False
            for each in answer.get("troubledPorts", [])
        }
        interfaces |= {tuple(each.split("/")): True for each in answer.get("upInterfaces", [])}
        text, unread_profiles = (answer["network"], set()) if port_ids is None else sample_of(answer["network"], port_ids)
        items = items_in(text)
        return Tenant(
            name,
            answer["version"],
            answer.get("versionTag", ""),
            bool(answer["network"]),
            items,
            answer["inForceVersion"] >= answer["version"],
            "confirmBy" in answer,
            interfaces,
            None if port_ids is None else port_ids | ports_in(items),
            unread_profiles,
        )

    def create(self, tenant: Tenant) -> Tenant:
        return replace(self._commit(tenant, network=f"tenant: {tenant.name}\nendpoints: {{}}\n"), has_file=True)

    def fence(self, tenant: Tenant) -> Tenant:
        """Makes a version that changes nothing. As an edit of endpoints, it confirms no operator's commit."""
        return self.edit(tenant, {("endpoints", "hitless-neutron-fence"): None})

    def edit(self, tenant: Tenant, edit: Items) -> Tenant:
        """Returns the tenant as it is afterwards."""
        if tenant.awaits_confirmation and any(section != "endpoints" for section, _ in edit):
            # By naming its base, the edit would confirm an operator's commit.
            raise Refused("TIMED_OUT", f"version {tenant.version} awaits confirmation")
        sections: dict[str, dict[str, Any]] = {}
        for (section, name), value in edit.items():
            sections.setdefault(section, {})[name] = value
        items = {key: value for key, value in (tenant.items | edit).items() if value is not None}
        return replace(self._commit(tenant, edit=sections), items=items)

    def delete(self, tenant: Tenant) -> None:
        self._commit(tenant, deleteTenant=True)

    def pending_switches(self, tenant: Tenant) -> list[str] | None:
        """Waits for that version. Returns the only switches where it is not in force, or None if that isn't known."""
        if tenant.is_in_force:
            return []
        commit = self._latest_commit(tenant)
        if not commit and tenant.has_file:
            # Only a commit's answer names those switches, and the cluster has forgotten the last one's request id.
            with contextlib.suppress(Overtaken):
                self.fence(tenant)
            commit = self._latest_commit(tenant)
        if commit.get("state") in ("IN_FORCE", "COLLECTED"):
            return []
        return commit["pendingSwitches"] if commit.get("inForceElsewhere") else None

    def _latest_commit(self, tenant: Tenant) -> Any:
        latest = self._get(f"tenants/{tenant.name}/history", pageSize=1) or {}
        request_id = (latest.get("versions") or [{}])[0].get("requestId")
        return (request_id and self._get(f"tenants/{tenant.name}/commits/{quote(request_id, safe='')}", wait="IN_FORCE")) or {}

    def _commit(self, tenant: Tenant, **change: Any) -> Tenant:
        """It names its base, since it is only right for the state of Neutron that was read after that version."""
        base = {"baseVersion": tenant.version} | ({"baseTag": tenant.tag} if tenant.tag else {})
        request = {"requestId": str(uuid.uuid4()), "timeoutMs": int(1000 * self.timeout_s / 3), **base, **change}
        status, answer = self._call("POST", f"tenants/{tenant.name}/commits", self.timeout_s / 2, json=request)
        if status == 200:
            is_in_force = answer["state"] != "COMMITTED"
            return replace(tenant, version=answer["version"], tag=answer.get("versionTag", ""), is_in_force=is_in_force)
        if status == 409:
            now = self._get(f"tenants/{tenant.name}", pageSize=1, policyOnly="true", withNetwork="true") or {}
            if (now.get("version", 0), now.get("versionTag", "")) != (tenant.version, tenant.tag):
                raise Overtaken
        raise Refused(answer.get("reason", "INVALID"), answer.get("message", f"status {status}"))

    def _get(self, path: str, **query: Any) -> Any:
        """None if there is no such thing."""
        status, answer = self._call("GET", path, self.timeout_s / (2 if "wait" in query else 6), params=query)
        if status not in (200, 404):
            raise Refused(answer.get("reason", "INVALID"), answer.get("message", f"status {status}"))
        return answer if status == 200 else None

    def _call(self, method: str, path: str, attempt_s: float, **content: Any) -> tuple[int, Any]:
        """During an outage only the first call waits. Later ones try each controller once, if any answers a ping, so that Neutron stays quick."""
        if self._was_unavailable and not self._is_any_heard():
            raise Unavailable("no controller answers")
        deadline = time.monotonic() + (0 if self._was_unavailable else self.timeout_s)
        while True:
            first = self._preferred
            for index in (*range(first, len(self._controllers)), *range(first)):
                try:
                    response = self._request(index, method, path, timeout=(self.timeout_s / 6, attempt_s), **content)
                    answer = response.json()
                except (OSError, ValueError) as error:
                    trouble = f"{self._controllers[index]}: {error}"
                    continue
                trouble = f"{self._controllers[index]}: {answer.get('message')}"
                if response.status_code in (401, 403):
                    raise Unavailable(trouble)
                if response.status_code < 500:
                    self._preferred, self._was_unavailable = index, False
                    return response.status_code, answer
            if time.monotonic() >= deadline:
                self._was_unavailable = True
                raise Unavailable(trouble)
            time.sleep(_PAUSE_S)

    def _is_any_heard(self) -> bool:
        """After a round of pings that failed, the next waits for as long as that one took."""
        if (began := time.monotonic()) < self._next_probe:
            return False
        for index in range(len(self._controllers)):
            with contextlib.suppress(OSError):
                if self._request(index, "GET", "ping", timeout=max(_PING_S, self.timeout_s / 30)).status_code < 500:
                    self._preferred = index
                    return True
        self._next_probe = 2 * time.monotonic() - began
        return False

    def _request(self, index: int, method: str, path: str, **content: Any) -> requests.Response:
        headers = {"Authorization": f"Bearer {self._token_file.read_text().strip()}"}
        return self._session.request(method, f"https://{self._controllers[index]}/v1/{path}", headers=headers, verify=self._ca_file, **content)
