"""Operators and readers. Every call is recorded with the times just before it was sent and just after it was answered."""

import asyncio
import collections
import itertools
import json
import random
import ssl
import time
from urllib.parse import urlencode

from . import model
from .model import SPINES, TENANTS, dst, number

ANY_VERSION = {"confirmsUpTo": 2**32 - 1}


def rule(switch, address, action, priority=100, **match):
    return {"switch": switch, "priority": priority, "match": {"ipDst": address, **match}, "action": action}


class Changes:
    """Makes changes that are valid in whatever order they commit, but for those that say `bad`."""

    def __init__(self, rng, count):
        self.rng, self.count = rng, count
        self.confirming = ANY_VERSION  # Releases before 0.8.0 refuse that field, and confirm without it.

    def first_hop(self, leaf, spine, priority=100):
        return [rule(leaf, dst(leaf), {"setDscp": self.rng.randrange(8), "output": 48 + number(spine)}, priority)]

    def middle(self, leaf, to, spine):
        colour = 8 * self.rng.randrange(8)
        return [rule(spine, dst(leaf), {"setDscp": colour + d, "output": number(to)}, dscp=d) for d in range(8)]

    def last_hop(self, tenant, leaf, to):
        return [rule(to, dst(leaf), {"output": self.rng.choice((1, 3)), "vlan": model.vlan(tenant)})]

    def hosts(self, tenant, leaves, n):
        return [{"switch": l, "port": p, "vlan": model.vlan(tenant), "mac": model.mac(tenant, n)} for l in leaves for p in (1, 3)]

    def whole(self, tenant, n, ring, spines=SPINES):
        rules = []
        for leaf, to in zip(ring, ring[1:] + ring[:1]):
            rules += self.first_hop(leaf, self.rng.choice(spines)) + self.last_hop(tenant, leaf, to)
            rules += [r for spine in spines for r in self.middle(leaf, to, spine)]
        return {"attachments": self.hosts(tenant, ring, n), "rules": rules}

    def make(self, tenant, n, version):
        rng, kind, ring = self.rng, TENANTS[tenant][0], model.ring(tenant, self.count)
        spine, other = rng.sample(SPINES, 2)
        if kind == "fill":  # Large bodies, which fill tables.
            switch, block = rng.choice(("spine-1", "spine-1", "leaf-1")), rng.randrange(2)
            size = rng.choice((0, 100, 300, 700, 700, 900))
            return {"replace": True, "put": {"rules": [rule(switch, f"10.{9 + block}.{i >> 8}.{i & 255}", {"drop": True}) for i in range(size)]},
                    "source": "x" * rng.choice((0, 70_000))}
        if kind == "churn":  # It comes and goes, on other leaves each time.
            return {"replace": True, "put": {} if rng.random() < .15 else self.whole(tenant, n, rng.sample(ring, rng.choice((2, 3))), [spine])}
        if not version:
            return {"replace": True, "put": self.whole(tenant, n, ring)}
        i = rng.randrange(len(ring))
        leaf, to, roll = ring[i], ring[(i + 1) % len(ring)], rng.random()
        shared = {"switch": to, "port": model.SHARED_PORT, "vlan": model.SHARED_VLAN}
        claim = {"attachments": [shared | {"mac": model.mac(tenant, n)}], "rules": [rule(to, dst(leaf), {"output": shared["port"], "vlan": shared["vlan"]}, 150)]}
        edges = {"rules": self.first_hop(leaf, spine) + self.last_hop(tenant, leaf, to), "attachments": self.hosts(tenant, [to], n)}
        if kind == "window":
            return {"put": self.whole(tenant, n, ring), "confirmWithinMs": rng.choice((300, 1000, 3000))} | self.confirming if roll < .8 else dict(self.confirming)
        if kind == "edges":  # It never changes a spine, but for a rare change that may well fail.
            return {"put": edges} if roll < .95 else {"put": {"rules": self.middle(leaf, to, spine)}}
        if kind == "moving":  # Each flow is on one spine, and leaves the other.
            return {"put": edges | {"rules": edges["rules"] + self.middle(leaf, to, spine)}, "delete": {"rules": self.middle(leaf, to, other)}}
        if tenant == "deny" and roll < .5:
            top = [rule(leaf, dst(leaf), {"drop": True}, 200)] if roll < .1 else self.first_hop(leaf, spine, 200)
            return {"put" if roll < .2 else "delete": {"rules": top}}
        return rng.choices([
            lambda: {"put": self.whole(tenant, n, ring)},
            lambda: {"replace": True, "put": self.whole(tenant, n, ring), "source": "x" * rng.choice((0, 0, 70_000))},
            lambda: {"put": edges},
            lambda: {"put": {"rules": self.first_hop(leaf, spine)}},
            lambda: {"put": {"rules": self.middle(leaf, to, spine)}},
            lambda: {"put": {"attachments": self.hosts(tenant, [to], n)}},
            lambda: {"put": claim} if number(to) <= 4 else {},
            lambda: {"delete": claim},
            lambda: {"rollbackTo": rng.randint(max(1, version - 20), version)},
            lambda: {"bad": True, "put": edges | {"rules": [rule(to, dst(leaf), {"output": 4, "vlan": 4000})]}},
            lambda: {"bad": True, "put": edges | {"rules": edges["rules"] + [rule(leaf, dst(leaf), {"drop": True}, dscp=0)]}},
        ], (20, 12, 15, 10, 10, 5, 8, 10, 6, 1, 1))[0]()


class Clients:
    def __init__(self, lab, count, seed, note):
        self.ports = {c["name"]: int(c["url"].rpartition(":")[2]) for c in lab["controllers"]}
        self.tls, self.token, self.note, self.count = ssl.create_default_context(cafile=lab["ca"]), lab["token"], note, count
        self.rng = random.Random(f"clients {seed}")
        self.changes, self.serial, self.switches = Changes(self.rng, count), itertools.count(1), [s["id"] for s in lab["switches"]]
        self.call_ids = itertools.count()
        self.idle, self.version, self.open = collections.defaultdict(list), collections.Counter(), collections.Counter()
        self.ids, self.tasks, self.running, self.errors, self.revision = [], set(), True, [], 1

    def spawn(self, work):
        task = asyncio.ensure_future(work)
        self.tasks.add(task)
        task.add_done_callback(lambda t: (self.tasks.discard(t), t.cancelled() or t.exception() and self.errors.append(t.exception())))
        return task

    def any(self):
        return self.rng.choice(list(self.ports))

    async def http(self, at, method, path, body=None, patience=4, token=None, call_id=None):
        """One request, never repeated. `w` is when it had been written, and a status of 0 is no answer."""
        call, writer = {"at": at, "t0": time.time(), "status": 0, "body": {}}, None

        async def exchange():
            nonlocal writer
            while self.idle[at] and (self.idle[at][-1][0].at_eof() or self.idle[at][-1][2] < time.time() - 5):
                self.idle[at].pop()[1].transport.abort()
            reader, writer = self.idle[at].pop()[:2] if self.idle[at] else await asyncio.open_connection("127.0.0.1", self.ports[at], ssl=self.tls)
            data = b"" if body is None else json.dumps(body).encode()
            named = f"Hitless-Request-Id: {call_id}\r\n" if call_id else ""
            writer.write(f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {token or self.token}\r\n{named}"
                         f"Content-Type: application/json\r\nContent-Length: {len(data)}\r\n\r\n".encode() + data)
            call["w"] = time.time()
            head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
            if "content-length:" in head:
                text = await reader.readexactly(int(head.partition("content-length:")[2].split()[0]))
            else:
                text = b""
                while size := int(await reader.readline(), 16):
                    text += (await reader.readexactly(size + 2))[:-2]
                await reader.readline()
            call.update(body=json.loads(text) if text[:1] == b"{" else {"message": text.decode()}, status=int(head.split()[1]))
            if "connection: close" not in head:
                self.idle[at].append((reader, writer, time.time()))
                writer = None
        try:
            await asyncio.wait_for(exchange(), patience)
        except (OSError, EOFError, ValueError, asyncio.TimeoutError):
            pass
        if writer:
            writer.transport.abort()
        return call | {"t1": time.time()}

    async def call(self, what, method, path, body=None, at=None, patience=4, key=None, call_id=None, **facts):
        """The same, recorded. Policies are recorded as digests."""
        call = await self.http(at or self.any(), method, path, body, patience, key and key[1], call_id)
        answer = call["body"]
        self.revision = answer.get("revision", self.revision)
        kept = {k: v for k, v in answer.items() if k not in ("rules", "attachments", "source", "plan", "put", "delete", "secret", "shardOwners", "topTenants")}
        if call["status"] == 200 and what == "tenant":
            kept["digest"] = model.digest(model.items(answer))
        if call["status"] == 200 and what in ("diff", "plan"):
            parts = answer["plan"]["difference"] if what == "plan" else answer
            kept["digest"] = model.digest(model.items(parts["delete"]), model.items(parts["put"]))
        self.note(call | facts | {"k": "call", "what": what, "body": kept} | ({"key": key[0]} if key else {}))
        return call["status"], answer

    async def insist(self, *words, seconds=30, **facts):
        """Asks any controller until the answer is not `unknown`."""
        end = time.time() + seconds
        while (answer := await self.call(*words, **facts))[0] in (0, 503) and time.time() < end:
            await asyncio.sleep(self.rng.uniform(.05, .4))
        return answer

    async def administer(self, what, method, path, body=None, **facts):
        """An administrator's change, under one request id for all its attempts."""
        return await self.insist(what, method, path, body, call_id=f"a{next(self.call_ids)}", **{"patience": 20, "seconds": 60} | facts)

    def draft(self, tenant, id=None, change=None, whole=False, bad=False, unconditional=False):
        """With `whole` it replaces the policy, on any version. `bad` says that the caller will spoil it."""
        n = next(self.serial)
        if whole:
            change = {"replace": True, "put": self.changes.whole(tenant, n, model.ring(tenant, self.count)), "bad": bad}
        change = self.changes.make(tenant, n, self.version[tenant]) if change is None else change
        if self.version[tenant] and self.rng.random() < .08 and self.running and not (whole or unconditional):
            change["baseVersion"] = self.version[tenant]
        bad, id = change.pop("bad", False), id or f"r{n}"
        self.note({"k": "request", "tenant": tenant, "id": id, "n": n, "bad": bad, "change": {k: v for k, v in change.items() if k != "source"}})
        return {"tenant": tenant, "id": id, "n": n, "body": change | {"requestId": id, "comment": str(n)}}

    async def send(self, draft, timeout=10_000, wait="IN_FORCE", seconds=15, patience=None, **facts):
        tenant, body = draft["tenant"], draft["body"] | {"timeoutMs": timeout, "wait": wait, "timed": self.rng.random() < .8}
        method, path = "POST", f"/v1/tenants/{tenant}/commits"
        if "edit" in body and self.rng.random() < .7:  # The short form, which a repeat may or may not use.
            (name, endpoint), = body.pop("edit")["endpoints"].items()
            facts["call_id"] = body.pop("requestId")
            method, path, body = "PUT" if endpoint else "DELETE", f"/v1/tenants/{tenant}/endpoints/{name}?{urlencode(body | {'timed': 'true'})}", endpoint
        status, answer = await self.insist("commit", method, path, body, seconds=seconds, tenant=tenant, id=draft["id"],
                                           n=draft["n"], timeout=timeout / 1000, wait=wait, patience=patience or timeout / 1000 + 5, **facts)
        if status == 200:
            self.version[tenant] = max(self.version[tenant], answer["version"])
        return status, answer

    async def later(self, most, work):
        await asyncio.sleep(most * self.rng.random() ** 3)
        return await work

    async def commit(self, tenant, change=None, **facts):
        rng, draft = self.rng, self.draft(tenant, change=change)
        timeout = rng.choice((10_000,) * 7 + (2000, 500, rng.randint(1, 100)))
        path, roll = f"/v1/tenants/{tenant}/commits", rng.random()
        again = lambda one, **more: self.send(one, timeout, rng.choice(("COMMITTED", "IN_FORCE", "IN_FORCE", "COLLECTED")), **facts, **more)
        if roll < .05 and tenant not in model.FILED:
            return await self.call("plan", "POST", path, draft["body"] | {"validateOnly": True}, tenant=tenant, n=draft["n"], **facts)
        self.ids.append((tenant, draft["id"]))
        self.open[tenant] += 1
        work = [again(draft, seconds=0, patience=rng.uniform(.002, .1)) if roll < .12 else again(draft, seconds=rng.choice((0, 15, 15, 15)))]
        if roll > .85:  # A hedge, or a late repeat.
            work.append(self.later(2, again(draft)))
        elif roll > .80 and tenant in TENANTS:  # Another change under the same id.
            other = self.draft(tenant, draft["id"])
            work += [self.later(1, again(other))] if model.items(other["body"].get("put")) != model.items(draft["body"].get("put")) else []
        elif roll > .72:
            work.append(self.later(.5, self.insist("cancel", "POST", f"{path}/{draft['id']}/cancel", {}, seconds=5, tenant=tenant, id=draft["id"])))
        await asyncio.gather(*work)
        self.open[tenant] -= 1

    async def operators(self, rate):
        """Commits go out on time whether or not earlier ones were answered, up to 40 open for a tenant."""
        for turn in itertools.takewhile(lambda _: self.running, itertools.count()):
            tenant = self.rng.choices(model.NAMES, [share for _, share in TENANTS.values()])[0]
            if turn % 150 == 0:
                self.spawn(self.commit(f"new{turn}", {"put": {"rules": [rule(self.rng.choice(self.switches), "10.7.0.1", {"drop": True})]}}))
            elif self.open[tenant] < (3 if TENANTS[tenant][0] == "fill" else 40):
                self.spawn(self.commit(tenant))
            await asyncio.sleep(self.rng.expovariate(rate))

    async def flood(self, seconds, width=300):
        async def one():
            while time.time() < end:
                draft = self.draft(self.rng.choice(("flood", "flood", "e2", "p3")))
                self.ids.append((draft["tenant"], draft["id"]))
                if (await self.send(draft, self.rng.choice((300, 1000, 3000)), "COMMITTED", seconds=0))[0] in (0, 503):
                    await asyncio.sleep(.2)
        end = time.time() + seconds
        await asyncio.gather(*(one() for _ in range(width)))

    async def reader(self, at):
        rng = self.rng
        while self.running:
            tenant = rng.choices(model.NAMES, [2 + share for _, share in TENANTS.values()])[0]
            base, old = f"/v1/tenants/{tenant}", rng.randint(1, self.version[tenant])
            owner, id = rng.choice(self.ids[-rng.choice((20, 200, 10 ** 6)):])
            what, path, facts = rng.choices([
                ("tenant", base, {}), ("tenant", base + "?policyOnly=true", {}), ("tenant", f"{base}?version={old}&policyOnly=true", {"old": old}),
                ("history", base + "/history?pageSize=5", {}), ("diff", base + "/diff", {}), ("list", "/v1/tenants?pageSize=1000", {}),
                ("lookup", f"/v1/tenants/{owner}/commits/{id}" + rng.choice(("", "", "?wait=IN_FORCE", "?wait=COLLECTED")), {"tenant": owner, "id": id}),
                ("fabric", "/v1/fabric", {}), ("cluster", "/v1/cluster", {}), ("switch", "/v1/switches/" + rng.choice(self.switches), {}),
            ], (10, 4, 2, 2, 2, 2, 8, 2, 1, 2))[0]
            # It doesn't wait, so that reads pile up at a controller that is paused, and are there when it wakes.
            if self.open[at] < 40:
                self.open[at] += 1
                self.spawn(self.call(what, "GET", path, at=at, patience=12, **({"tenant": tenant} if path.startswith(base) else {}) | facts)).add_done_callback(lambda _: self.open.subtract([at]))
            await asyncio.sleep(rng.expovariate(40))

    async def pager(self):
        """Reads a policy in pages, each from any controller. Now and then it also cancels all that one tenant has queued."""
        while self.running:
            tenant, t0, pages, token = self.rng.choice(("hot", "warm", "churn")), time.time(), [], ""
            while token is not None and (page := await self.http(self.any(), "GET", f"/v1/tenants/{tenant}?pageSize=9&policyOnly=true&pageToken={token}"))["status"] == 200:
                pages.append(page["body"])
                token = page["body"].get("nextPageToken")
            if token is None:
                whole = {part: [item for page in pages for item in page[part]] for part in ("rules", "attachments")}
                self.note(page | {"k": "call", "what": "tenant", "tenant": tenant, "t0": t0, "body": {
                    "version": pages[0]["version"], "tenantNumber": pages[0]["tenantNumber"], "digest": model.digest(model.items(whole))}})
            call = await self.http(self.any(), "POST", "/v1/queue/cancel", {"tenant": "p1"})
            for one in call["body"].get("cancellations", []):
                self.note(call | {"k": "call", "what": "cancel", "tenant": one["tenant"], "id": one["requestId"], "body": one})
            await asyncio.sleep(.4)

    async def watcher(self):
        cursor = ""
        while self.running:
            status, answer = await self.call("watch", "GET", f"/v1/watch?timeoutMs=1000&cursor={cursor}", cursor=cursor)
            cursor = answer["cursor"] if status == 200 else cursor
            await asyncio.sleep(.1)

    async def administrator(self):
        """Makes a token, commits with it before, during and after its revocation, and edits the fabric."""
        for turn in itertools.takewhile(lambda _: self.running, itertools.count()):
            edit = {"drainLinks" if turn % 2 else "undrainLinks": [{"switch": SPINES[0], "port": model.EDITED_PORT}]}
            await self.call("edit", "POST", "/v1/fabric/edits", edit, draining=bool(turn % 2))
            status, made = await self.call("token", "POST", "/v1/tokens", {"name": f"k{turn}", "role": "OPERATOR", "tenants": ["keyed"]}, name=f"k{turn}")
            if status != 200:
                await asyncio.sleep(.3)
                continue
            key = made["name"], made["secret"]
            self.spawn(self.call("trespass", "POST", "/v1/tenants/still/commits", {"replace": True}, key=key))
            revoking, left = self.spawn(self.later(2, self.insist("revoke", "DELETE", f"/v1/tokens/{key[0]}", name=key[0]))), 6
            while left:
                left -= revoking.done()
                self.open["keyed"] < 40 and self.spawn(self.commit("keyed", key=key))
                self.spawn(self.call("tenant", "GET", "/v1/tenants/keyed?policyOnly=true", key=key, tenant="keyed"))
                await asyncio.sleep(.03 if revoking.done() else .15)

    async def stopwatch(self):
        """Notes when this process itself was held up, so that the system isn't blamed."""
        while self.running:
            before = time.time()
            await asyncio.sleep(.05)
            if time.time() - before > .4:
                self.note({"k": "span", "kind": "lag", "who": ["client"], "do": "lag", "t0": before, "t1": time.time()})
