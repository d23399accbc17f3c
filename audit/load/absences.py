"""Switches that stay away for long: mute ones, dark ones, planned reboots, and a hall's hubs. Commits go on beside them.

The tenant `absent` is on every leaf and commits only here, one change at a time, so no failed commit of its own stands in its way.
Each of its calls names the switch that it is `beside`, and `absence_judge.py` holds the answer against what the manual promises.
"""

import asyncio
import itertools
import random
import subprocess
from asyncio import sleep
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from . import model
from .clients import Clients, rule
from .faults import Faults, until

FAULTS = {"long-mute": 3, "dark": 2, "dark-intact": 1, "planned-reboot": 2, "urgent-deny": 1}
OF_PAIRS = {"planned-beside-mute": 1, "returns-beside-blank": 1}
OF_HUBS = {"hub-kill": 3, "hub-pause": 2, "hub-cut": 2, "hubs-gone": 1}  # They need --hubs.
TENANT, HUBS = "absent", ["hub-1", "hub-2"]
# Seconds, as in the manual: until no caller waits for a silent switch, and until a dark one is isolated.
GIVEN_UP, ISOLATED = 10, 15


async def watch(clients: Clients) -> None:
    """Records which switches are isolated."""
    while clients.running:
        call = await clients.http(clients.any(), "GET", "/v1/switches", patience=1.5)
        if call["status"] == 200:
            isolated = {switch["id"]: switch["isolation"] for switch in call["body"]["switches"] if "isolation" in switch}
            clients.note({"k": "isolations", "t0": call["t0"], "t1": call["t1"], "switches": isolated})
        await sleep(.2)


def _dial_again(folder: Path, port: int) -> None:
    """It leaves a link alone that a fault has cut, or whose switch is off."""
    def vsctl(*words: str) -> str:
        return subprocess.run(["ovs-vsctl", f"--db=unix:{folder}/db.sock", "--timeout=2", *words], capture_output=True, text=True).stdout.strip()
    stream = vsctl("get", "interface", f"p{port}", "options:stream")
    if stream and not stream.endswith('-cut"'):
        for value in stream[:-1] + '-elsewhere"', stream:
            vsctl("set", "interface", f"p{port}", f"options:stream={value}")


class Absences:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.clients, self.turn = faults, faults.clients, asyncio.Lock()

    async def act(self, do: str, rng: random.Random) -> None:
        async with self.turn:
            await getattr(self, do.replace("-", "_"))(do, rng)
            await sleep(5)

    async def commit(self, beside: str, change: dict[str, Any] | None = None) -> dict[str, Any]:
        """With no change, it replaces the policy, and so changes every switch."""
        draft = self.clients.draft(TENANT, change=change, whole=change is None, unconditional=True)
        self.clients.ids.append((TENANT, draft["id"]))
        return (await self.clients.send(draft, seconds=0, beside=beside))[1]

    async def silence(self, do: str, rng: random.Random, leaf: str, meanwhile: Callable[[], Awaitable[Any]]) -> None:
        if rng.random() < .5:
            await self.faults.kill_agent(do, leaf, meanwhile(), rng.choice(("kept", "empty")))
        else:
            async with self.faults.locks[leaf]:
                with self.faults.span(do, [leaf], "mute"):
                    await self.faults.freeze([self.faults.agent[leaf]], meanwhile)

    async def long_mute(self, do: str, rng: random.Random) -> None:
        """An edge's agent is away for longer than it takes to isolate a dark switch. The commits change only what its own packets meet."""
        leaf = rng.choice(model.leaves(4))

        async def meanwhile() -> None:
            for pause, spine in zip((GIVEN_UP + 4, 2, 2), itertools.cycle(model.SPINES)):
                await sleep(pause)
                await self.commit(leaf, {"put": {"rules": self.clients.changes.first_hop(leaf, spine)}})
        await self.silence(do, rng, leaf, meanwhile)

    async def go_on_without(self, switch: str, pause: float) -> None:
        for seconds in pause, 1:
            await sleep(seconds)
            await self.commit(switch)

    async def power_cycle(self, do: str, rng: random.Random, switch: str, meanwhile: Awaitable[None]) -> None:
        faults = self.faults
        async with faults.locks[switch]:
            with faults.span(do, [switch], "off"):
                await faults.end(faults.switch[switch])
                await faults.end(faults.agent[switch])
                faults.lose_agent_disk(switch, rng.choice(("empty", "old", "kept")))
                await meanwhile
                faults.start(faults.switch[switch])
                faults.start_agent(switch)
        with faults.span(do, [switch], "boot") as span:
            await asyncio.gather(faults.serving(switch, span["t0"]), self.plug_in(switch))

    async def plug_in(self, switch: str) -> None:
        """Open vSwitch dials a dummy link ever more seldom while that is down, up to every 32 s. A cable is back at once."""
        if self.faults.lab["dataplane"] != "ovs":
            return
        await sleep(1.5)
        folders = {each["id"]: Path(each["openflow"].removeprefix("unix:")).parent for each in self.faults.lab["switches"]}
        for link in model.fabric(self.clients.count)["links"]:
            if link["a"]["switch"] == switch and (far := link["b"]):
                await asyncio.to_thread(_dial_again, folders[far["switch"]], far["port"])

    async def dark(self, do: str, rng: random.Random) -> None:
        """A switch is off through commits that change it, and comes back blank."""
        switch = rng.choice(self.faults.switches)
        await self.power_cycle(do, rng, switch, self.go_on_without(switch, ISOLATED + 2))

    async def dark_intact(self, do: str, rng: random.Random) -> None:
        """The same, but it stands still, and wakes with the old tables and with old packets in its queues."""
        faults, switch = self.faults, rng.choice(self.faults.switches)
        async with faults.locks[switch]:
            with faults.span(do, [switch], "frozen", "mute", "overdue"):
                await faults.freeze([faults.switch[switch], faults.agent[switch]], lambda: self.go_on_without(switch, ISOLATED + 3))

    async def planned_reboot(self, do: str, rng: random.Random, switch: str | None = None) -> None:
        """At times the operator thinks better of it."""
        switch, clients = switch or rng.choice(self.faults.switches + list(model.SPINES)), self.clients

        async def is_closed() -> bool:
            isolation = (await clients.call("switch", "GET", f"/v1/switches/{switch}"))[1].get("isolation", {"state": "LEAVING"})
            return isolation["state"] != "LEAVING" and not isolation.get("openAt")
        with self.faults.span(do, [switch], "planned"):
            if (await clients.administer("isolate", "POST", f"/v1/switches/{switch}/isolate", {}))[0] == 409:
                clients.note({"k": "count", "what": "isolations refused"})
            elif not await until(is_closed, 20) or rng.random() < .25:
                await self.commit(switch)
                await clients.administer("isolate", "POST", f"/v1/switches/{switch}/return", {})
            else:
                await self.power_cycle(do, rng, switch, self.go_on_without(switch, 0))

    async def planned_beside_mute(self, do: str, rng: random.Random) -> None:
        """A leaf that can't change its routes sends through the spine that is to be rebooted."""
        async def plan() -> None:
            await sleep(2)
            await self.planned_reboot(do, rng, rng.choice(model.SPINES))
        await asyncio.gather(self.silence(do, rng, rng.choice(model.leaves(4)), lambda: sleep(9)), plan())

    async def returns_beside_blank(self, do: str, rng: random.Random) -> None:
        """A spine is refilled while a leaf is isolated, and so has no route to it when it returns."""
        leaf = rng.choice(model.leaves(4))
        with self.faults.span(do, [leaf], "planned"):
            await self.clients.administer("isolate", "POST", f"/v1/switches/{leaf}/isolate", {})
            await self.power_cycle(do, rng, rng.choice(model.SPINES), sleep(1))
            await sleep(rng.uniform(1, 15))
            await self.clients.administer("isolate", "POST", f"/v1/switches/{leaf}/return", {})

    async def urgent_deny(self, do: str, rng: random.Random) -> None:
        """A deny must stop the hosts behind a mute edge, so its caller has that edge isolated."""
        leaf = rng.choice(model.leaves(4))
        deny = {"rules": [rule(leaf, model.dst(leaf), {"drop": True}, 200)]}

        async def meanwhile() -> None:
            await sleep(4)
            await self.commit(leaf, {"put": deny, "isolateSilent": True})
            await sleep(4)
        await self.silence(do, rng, leaf, meanwhile)
        await self.commit("", {"delete": deny})

    async def of_hubs(self, do: str, rng: random.Random) -> None:
        """One hub's fault costs a detour, and that of both makes every switch mute."""
        faults, hubs, seconds = self.faults, [rng.choice(HUBS)], rng.uniform(1, 8)
        async with faults.locks["hubs"]:
            if do == "hubs-gone":
                await faults.server("mute", faults.switches, ISOLATED + 3, do=rng.choice(("killHubs", "pauseHubs")), hubs=HUBS)
            elif do == "hub-cut":
                await faults.server("detour", faults.switches, seconds, do="cutHubs", hubs=hubs, side=rng.choice(("agents", "controllers", "both")))
            else:
                await faults.server("detour", faults.switches, seconds, do="killHubs" if do == "hub-kill" else "pauseHubs", hubs=hubs)
            await sleep(5)
