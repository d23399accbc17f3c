"""Changes of members, as docs/ledger.md has them. Each counts as the one lost disk that may be away at a time."""

import contextlib
import random
import re
import shutil
import signal
import socket
import time
from asyncio import sleep

from .faults import alive, send, until

FAULTS = {"name-returns": 2, "fourth-voter": 2}
OF_SPARES = {"spare-replaces": 1}
REPLACE_AFTER = 15  # Seconds. No other fault keeps a controller down for so long.
PORTS = ("ledger", "peer", "agent")


def free_ports(count, rng):
    """Below those of labs and of outgoing connections."""
    with contextlib.ExitStack() as held:
        found = []
        while len(found) < count:
            with contextlib.suppress(OSError):
                found.append(held.enter_context(socket.create_server(("127.0.0.1", rng.randrange(10_000, 19_000)))).getsockname()[1])
        return found


class Members:
    def __init__(self, faults):
        self.faults, self.clients = faults, faults.clients

    async def voters(self, at=None):
        status, body = await self.clients.call("cluster", "GET", "/v1/cluster", at=at)
        return {c["name"]: c["voter"] for c in body["controllers"]} if status == 200 else None

    async def change(self, name, wanted, *call):
        """Repeats the call as an operator would, for a fault may have it refused, until the cluster shows the change."""
        said = ""

        async def done():
            nonlocal said
            status, said = await self.clients.administer("change", *call, patience=60, seconds=30)
            voters = await self.voters()
            if status == 200 and voters and voters.get(name) != wanted:
                self.faults.trouble("members", f"{call[:2]} of {name} got 200, and then the voters were {voters}")
            return voters and voters.get(name) == wanted or await sleep(1)
        return await until(done, 150) or self.faults.trouble("members", f"{call[:2]} of {name} failed for 150 s: {said}")

    def address(self, name):
        return [f"127.0.0.1:{self.faults.port(name, kind)}" for kind in PORTS]

    async def add(self, name, **role):
        return await self.change(name, not role, "POST", "/v1/cluster/controllers", {"name": name} | role | {f"{kind}Address": address for kind, address in zip(PORTS, self.address(name))})

    async def remove(self, name):
        return await self.change(name, None, "DELETE", f"/v1/cluster/controllers/{name}")

    def newcomer(self, name, rng):
        """Starts a controller of a new name, which dials the others directly."""
        first = self.faults.process("c1")["command"]
        words = [w for w in first[next(i for i, w in enumerate(first) if w.endswith("/java")):] if not re.match(r"--(member=|name=|data-dir=|join|\w+-listen=)", w)]
        *ports, api = [f"127.0.0.1:{port}" for port in free_ports(4, rng)]
        words += [f"--name={name}", f"--data-dir={self.faults.disk(name)}", f"--api-listen={api}", *(f"--{kind}-listen={port}" for kind, port in zip(PORTS, ports))]
        own = f"--member={name}={','.join(ports)}"
        shutil.rmtree(self.faults.disk(name), ignore_errors=True)
        self.faults.start(name, words + [f"--member={other}={','.join(self.address(other))}" for other in self.faults.controllers] + [own, "--join"])
        return own

    async def dismiss(self, name):
        """A removed voter stops by itself, if it hears of it. Nothing says that it must hear."""
        process = self.faults.process(name)
        await until(lambda: not alive(process), 5)
        send(process, signal.SIGKILL)
        await until(lambda: not alive(process), 60)

    async def rejoin(self, name: str) -> None:
        """One that is no member any more comes back on an empty disk."""
        faults = self.faults
        await self.dismiss(name)
        faults.empty_disk(name)
        faults.start(name, faults.process(name)["command"] + ["--join"])
        await self.add(name)
        faults.remember(name, [word for word in faults.process(name)["command"] if word != "--join"])

    async def await_replacement(self, name: str) -> None:
        """It is noted when that controller, which has just gone down, was first seen to be no member."""
        began, seen = time.time(), {}

        async def is_over() -> bool:
            voters = await self.voters(self.clients.rng.choice(sorted(set(self.faults.controllers) - {name}))) or {name: True}
            if name not in voters:
                seen.setdefault("t1", time.time())
            seen["voters"] = sorted(each for each, votes in voters.items() if votes)
            return bool(voters.get("c4") or await sleep(.2))
        await until(is_over, 120)
        self.faults.note({"k": "replacement", "name": name, "after": REPLACE_AFTER, "t0": began, "t1": time.time()} | seen)

    async def have_replaced(self, name: str, rng: random.Random) -> None:
        """It is killed or paused until the spare has its place. Then it runs again with all that it knew, and clients go on calling it."""
        faults = self.faults
        if rng.random() < .5:
            await faults.end(name)
            await self.await_replacement(name)
            faults.start(name)
        else:
            await faults.freeze([name], lambda: self.await_replacement(name))
        await sleep(10)
        await self.rejoin(name)

    async def act(self, do, rng):
        faults = self.faults
        name = "c4" if do == "fourth-voter" else (await faults.victims(rng))[0]
        await until(lambda: not faults.lost_disk, 30)
        if faults.lost_disk:
            return
        faults.lost_disk[name] = do
        with faults.span(do, [name], "controller", "asleep"):
            if do == "name-returns":
                async with faults.locks[name]:
                    if await self.remove(name):
                        await self.rejoin(name)
                    await faults.ready(name)
            else:
                await faults.command("certs", "--dir", faults.dir / "certificates", "--controller", "c4", must=True)
                faults.more_members = [self.newcomer("c4", rng)]
                if do == "fourth-voter":
                    if await self.add("c4"):
                        await sleep(rng.uniform(0, 5))
                elif await self.add("c4", spare=True, replaceAfterMs=REPLACE_AFTER * 1000):
                    async with faults.locks[name]:
                        await self.have_replaced(name, rng)
                        await faults.ready(name)
                await self.remove("c4")
                faults.more_members = []
                await self.dismiss("c4")
        del faults.lost_disk[name]
