"""Operators who commit and read through any controller, and write down every answer."""

import itertools
import random
import threading
import time

from . import policy
from .record import now, wait_until

# Longer than any fault, so that only a commit that is meant to be refused may be.
PATIENT_MS = 600_000
_INTENTS = {"replace": 45, "edit": 30, "hasty": 15, "invalid": 6, "too-big": 4}


def is_decided(status):
    return status in (200, 400, 409, 422)


class Clients:
    def __init__(self, lab, record):
        self._lab, self._record = lab, record
        self._colours = {tenant: itertools.count(10) for tenant in policy.TENANTS}
        self.busy_tenants = []

    def write(self, stop, tenant):
        """One operator's loop. Several may share a tenant."""
        version, colours = 1, policy.FIRST_COLOURS
        while not stop.is_set():
            request, body = self._compose(tenant, version, colours)
            self.busy_tenants.append(tenant)
            answer = self._submit(request, body)
            self.busy_tenants.remove(tenant)
            if answer.status == 200:
                version, colours = answer.body["version"], request["colours"]
            stop.wait(random.uniform(0, 0.4))

    def read(self, stop, controller):
        while not stop.wait(0.03):
            self.read_tenant(controller, random.choice(policy.TENANTS))

    def read_tenant(self, controller, tenant):
        sent = now()
        if body := self._lab.read(controller, f"/v1/tenants/{policy.name(tenant)}"):
            return self._record.add(
                "read",
                tenant=tenant,
                controller=controller,
                sent=sent,
                answered=now(),
                version=body["version"],
                in_force=body["inForceVersion"],
                number=body["tenantNumber"],
                items=policy.canonical(body),
            )

    def look_up_all(self):
        """Asks for the last word on every request. An abandoned one may be unknown: a 404."""
        for request in self._record.of("request"):

            def answered():
                status = self._ask(request, random.choice(self._lab.controllers), None).status
                return is_decided(status) or status == 404

            wait_until(f"request {request['id']} has an outcome", answered)

    def _compose(self, tenant, version, known):
        intent = random.choices(list(_INTENTS), _INTENTS.values())[0]
        colour = next(self._colours[tenant])
        lanes = policy.LANES if random.random() < 0.3 else [random.choice(policy.LANES)]
        colours = [colour if lane in lanes else known[lane] for lane in policy.LANES]
        items = policy.items(tenant, colours)
        body = {
            "requestId": f"{tenant}-{colour}",
            "timeoutMs": random.choice([1, 5, 20, 60, 500]) if intent == "hasty" else PATIENT_MS,
            "wait": random.choice(["COMMITTED", "IN_FORCE", "IN_FORCE", "IN_FORCE", "COLLECTED"]),
        }
        if intent == "edit":
            old = policy.items(tenant, known)
            body.update(baseVersion=version, put=_without(items, old), delete=_without(old, items))
        else:
            body.update(replace=True, put={**items, "rules": items["rules"] + _spoilers(intent)})
        request = self._record.add(
            "request",
            id=body["requestId"],
            tenant=tenant,
            intent=intent,
            base=body.get("baseVersion"),
            colours=colours,
            sent=now(),
            answers=[],
        )
        return request, body

    def _submit(self, request, body):
        """Hedges some requests, repeats some, and abandons some whose outcome is unknown."""
        first, second = random.sample(self._lab.controllers, 2)
        if random.random() < 0.2:
            threading.Thread(target=self._ask, args=(request, second, body), daemon=True).start()
        answer = self._ask(request, first, body)
        if not is_decided(answer.status) and random.random() < 0.2:
            request["abandoned"] = True
            return answer
        deadline = now() + PATIENT_MS / 1000
        while not is_decided(answer.status) and now() < deadline:
            time.sleep(0.1)
            answer = self._ask(request, random.choice(self._lab.controllers), body)
        if random.random() < 0.1:
            self._ask(request, second, body)
        return answer

    def _ask(self, request, controller, body):
        """Posts the body, or without one looks the request up."""
        path = f"/v1/tenants/{policy.name(request['tenant'])}/commits"
        sent = now()
        if body:
            answer = self._lab.call(controller, "POST", path, body, timeout_s=1.5)
        else:
            answer = self._lab.call(controller, "GET", f"{path}/{request['id']}")
        said = answer.body if isinstance(answer.body, dict) else {}
        request["answers"].append(
            {
                "controller": controller,
                "lookup": body is None,
                "sent": sent,
                "answered": now(),
                "status": answer.status,
                **{field: said.get(field) for field in ("version", "state", "reason", "message")},
                "excepted": said["pendingSwitches"] if said.get("inForceElsewhere") else None,
            }
        )
        return answer


def _without(items, others):
    return {part: [each for each in items[part] if each not in others[part]] for part in items}


def _spoilers(intent):
    """Rules that get a change refused."""
    if intent == "invalid":
        return [policy.rule(policy.SMALL_SWITCH, 9, {}, {"output": 999})]
    priorities = range(9, 10 + policy.SMALL_CAPACITY) if intent == "too-big" else []
    return [policy.rule(policy.SMALL_SWITCH, each, {}, {"drop": True}) for each in priorities]
