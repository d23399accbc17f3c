"""The command line, and so gRPC and the Java client: commits, and administrators' calls that are repeated or come late."""

import asyncio
import contextlib
import itertools
import json
import ssl
import time
from asyncio import sleep

from . import http2, model

FAULTS = {"late-call": 6, "lost-answer": 4, "late-request": 6}


class Tap:
    """Stands before every controller's API. The first time that the call passes, `before(controller)` runs just ahead of it.
    If that gives true, the answers on that connection are lost from then on."""

    def __init__(self, faults, call, before):
        self.faults, self.call, self.before, self.hit, self.servers = faults, f"Operator/{call}".encode(), before, None, []

    async def run(self, *words):
        for name in self.faults.controllers:
            tls, own = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self.faults.dir / "certificates" / name
            tls.load_cert_chain(f"{own}.pem", f"{own}.key")
            tls.set_alpn_protocols(["h2"])
            self.servers.append(await asyncio.start_server(lambda *client, name=name: self.carry(name, client), "127.0.0.1", 0, ssl=tls))
        try:
            return await self.faults.command(*words, "--controller", ",".join(f"127.0.0.1:{s.sockets[0].getsockname()[1]}" for s in self.servers))
        finally:
            [server.close() for server in self.servers]

    async def carry(self, name, client):
        deaf = False
        self.faults.children.append(asyncio.current_task())  # Or it may be collected while it waits.

        async def copy(source, sink, outward):
            nonlocal deaf
            with contextlib.suppress(OSError), contextlib.closing(sink):
                while data := await source.read(1 << 16):
                    if outward and self.call in data and not self.hit:
                        self.hit, deaf = name, self.before(name)
                    if outward or not deaf:
                        sink.write(data)
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(client[1]):
            server = await asyncio.open_connection("127.0.0.1", self.faults.clients.ports[name], ssl=http2.context(self.faults.lab["ca"]))
            await asyncio.gather(copy(client[0], server[1], True), copy(server[0], client[1], False))


class Commands:
    def __init__(self, faults):
        self.faults, self.clients, self.numbers, self.turn, self.lock = faults, faults.clients, itertools.count(1), itertools.count(), asyncio.Lock()

    async def operator(self, tenant="p2"):
        """Applies a file every few seconds. One in four has its rules twice, and must be refused whole."""
        for turn in itertools.takewhile(lambda _: self.clients.running, itertools.count()):
            draft, file = self.clients.draft(tenant, whole=True, bad=turn % 4 == 1), self.faults.dir / "change.json"
            text = json.dumps({"tenant": tenant, "replace": True, "put": draft["body"]["put"]})
            file.write_text(text.replace('"rules": [', '"rules": [], "rules": [') if turn % 4 == 1 else text)
            self.clients.ids.append((tenant, draft["id"]))
            t0, (code, said) = time.time(), await self.faults.command("apply", "-f", file, "--request-id", draft["id"], "-m", draft["n"], "-o", "json")
            self.faults.note({"k": "apply", "tenant": tenant, "id": draft["id"], "n": draft["n"], "t0": t0, "t1": time.time(), "exit": code, "said": said[-400:]})
            await sleep(5)

    def switch(self):
        """Something that an administrator turns on and off: the calls for each way, and how to read it."""
        n, kind = next(self.numbers), next(self.turn) % 3
        if kind == 0:
            link = {"switch": model.SPINES[0], "port": model.RACED_PORT}
            return {True: ("EditFabric", ["fabric", "drain", "%(switch)s:%(port)s" % link], "POST", "/v1/fabric/edits", {"drainLinks": [link]}),
                    False: ("EditFabric", ["fabric", "undrain", "%(switch)s:%(port)s" % link], "POST", "/v1/fabric/edits", {"undrainLinks": [link]}),
                    "read": ("/v1/fabric", lambda body: any(l["draining"] for l in body["links"] if l["a"]["port"] == model.RACED_PORT))}
        if kind == 1:
            name = f"raced{n}"
            return {True: ("CreateToken", ["token", "create", name, "--role", "viewer"], "POST", "/v1/tokens", {"name": name, "role": "VIEWER"}),
                    False: ("RevokeToken", ["token", "revoke", name], "DELETE", f"/v1/tokens/{name}", None),
                    "read": ("/v1/tokens", lambda body: any(token["name"] == name for token in body["tokens"]))}
        serial = f"{0x1111111111111111111111111111 + n:x}"
        return {True: ("RevokeCertificate", ["certificate", "revoke", serial], "POST", "/v1/revoked-certificates", {"id": serial}),
                False: ("ReinstateCertificate", ["certificate", "reinstate", serial], "DELETE", f"/v1/revoked-certificates/{serial}", None),
                "read": ("/v1/revoked-certificates", lambda body: any(serial in one["serial"].lower() for one in body["certificates"]))}

    async def read(self, switch):
        path, test = switch["read"]
        status, body = await self.clients.insist("raced", "GET", path)
        return test(body) if status == 200 else None

    async def set(self, switch, value):
        """Sent once, since a second copy could itself come late. Whether it was acknowledged."""
        at = await self.faults.serving_controller()
        return (await self.clients.call("raced", *switch[value][2:], at=at, patience=15))[0] == 200

    async def over_http(self, race, switch, name, nap):
        """A plain caller writes to a controller that is paused, and repeats the call at another under the same id."""
        call, call_id = switch[race["value"]][2:], f"raced{next(self.numbers)}"
        await self.clients.http(name, "GET", "/livez")  # Leaves a connection open.
        nap(name)
        await sleep(.02)
        late = asyncio.ensure_future(self.clients.call("raced", *call, at=name, patience=30, call_id=call_id))
        await sleep(1)
        status, body = await self.clients.insist("raced", *call, call_id=call_id, seconds=12, patience=2)
        race |= {"exit": {200: 0, 0: 4, 503: 4}.get(status, 3), "said": json.dumps(body), "hit": name}
        return lambda: self.outcomes(race, (status, body), late)

    async def outcomes(self, race, first, late):
        race["outcomes"] = [f"{status} {body.get('revision')} {body.get('created')}" for status, body in (first, await late) if status not in (0, 503)]

    async def act(self, do, rng):
        """A call turns something on or off. Its controller is paused as it arrives, or its answer is lost. Then another call undoes it."""
        if self.lock.locked():
            return
        async with self.lock:
            switch, value, delay, wake, naps = self.switch(), rng.random() < .5, rng.choice((0, .002, .004)), asyncio.Event(), []
            if await self.read(switch) != (not value) and not await self.set(switch, not value):
                return

            async def nap(name):
                with self.faults.span(do, [name], "controller", "asleep"):
                    await sleep(delay)
                    await self.faults.freeze([name], lambda: asyncio.wait([asyncio.ensure_future(wake.wait())], timeout=rng.choice((8, 20))))
            call, words = switch[value][:2]
            race = {"k": "race", "do": do, "t0": time.time(), "command": " ".join(words), "value": value}
            before, late = lambda name: do == "lost-answer" or naps.append(asyncio.ensure_future(nap(name))), None
            if do == "late-request":
                late = await self.over_http(race, switch, rng.choice(self.faults.controllers), before)
            else:
                tap = Tap(self.faults, call, before)
                race["exit"], race["said"] = await tap.run(*words)
                race["hit"] = tap.hit
            race["between"] = await self.read(switch)
            race["reversed"] = race["exit"] == 0 and await self.set(switch, not value)
            wake.set()
            await asyncio.gather(*naps, *[late()] if late else [])
            await sleep(4)
            self.faults.note(race | {"said": race["said"][-200:] * bool(race["exit"]), "after": await self.read(switch), "t1": time.time()})
