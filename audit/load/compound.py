"""Faults of several steps, each aimed at a window in which a bug was found."""

import asyncio
import contextlib
import json
import random
import signal
import struct
import subprocess
from asyncio import sleep
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

from . import model
from .faults import alive, until
from .security_groups import Files

FAULTS = {"long-stall": 5, "stalled-refill": 2, "stalled-repair": 1, "stale-agent": 2, "wrong-clock": 2}
OF_COMMITS = {"dies-in-force": 2, "fails-on-silent": 2, "cancels-in-handover": 1}
OF_THE_UNDERLAY = {"evicts-after-refusals": 1}  # It needs --network-files, as do the next.
OF_ROUTES = {"drains-beside-cut": 1, "agentless-spine": 1, "blank-spine": 1, "blank-leaf": 1}


class Compound:
    def __init__(self, faults):
        self.faults, self.clock, self.eviction, self.routes = faults, asyncio.Lock(), asyncio.Lock(), asyncio.Lock()

    async def act(self, do, rng):
        await getattr(self, do.replace("-", "_"))(do, rng, rng.choice(self.faults.switches + list(model.SPINES)))

    async def pause_all(self, do, seconds):
        await asyncio.gather(*(self.faults.pause(do, name, seconds) for name in self.faults.controllers))

    async def long_stall(self, do, rng, switch):
        """The switch stands still for up to 10 s. Its agent lives, is restarted or upgraded meanwhile, or changes its stream."""
        faults, length, agent = self.faults, rng.choice((10, rng.uniform(1, 10))), rng.choice(("alive", "killed", "killed first", "upgraded", "relayed"))
        do = f"{do}, agent {agent}"
        if agent == "killed first":
            return await faults.kill_agent(do, switch, faults.hang(do, switch, length))

        async def meanwhile():
            await sleep(rng.uniform(0, length / 2))
            if agent == "killed":
                await faults.kill_agent(do, switch, sleep(0))
            elif agent == "upgraded":
                await faults.upgrade_agent(do, switch, kind="mute")
            elif agent == "relayed":
                await faults.server("controller", [], 3, do="cutBetween", target="leader", switches=[switch])
        await asyncio.gather(faults.hang(do, switch, length), meanwhile())

    async def stall_ledger(self, do, rng):
        if rng.random() < .5:
            await self.pause_all(do, 9)
        else:
            await self.faults.server("controller", [], 4, do="slowDisk", target="all", delayMs=3500)

    async def stalled_refill(self, do, rng, switch):
        """The ledger stalls just as a rebooted switch's agent serves."""
        await self.faults.of_switches("reboot", rng, switch)
        await self.stall_ledger(do, rng)

    async def stalled_repair(self, do, rng, switch):
        """The same for rules that were deleted while no agent ran, which only the controllers can put back."""
        with self.faults.span(do, [switch], "damage"):
            await self.faults.kill_agent(do, switch, self.faults.delete_rules(switch))
        await self.stall_ledger(do, rng)

    async def stale_agent(self, do, rng, switch):
        """An agent sleeps through a reboot of its switch, a successor with an empty disk and a new epoch. It wakes with no controller to hear."""
        faults = self.faults
        async with faults.locks[switch]:
            await faults.serving(switch, 0)
            name, old = faults.agent[switch], faults.process(faults.agent[switch])

            async def replace():
                with faults.span(do, [switch], "off"):
                    await faults.end(faults.switch[switch])
                    faults.lose_agent_disk(switch, "empty")
                    faults.start(faults.switch[switch])
                    faults.start_agent(switch)
                with faults.span(do, [switch], "boot") as span:
                    await faults.serving(switch, span["t0"])
                await faults.pause(do, (await faults.victims(rng))[0], 2)
                await sleep(6)
                paused.append(asyncio.ensure_future(self.pause_all(do, 5)))
                await sleep(.1)
            paused = []
            await faults.freeze([name], replace)
            await paused[0]
            if not await until(lambda: not alive(old), 30):
                faults.trouble("no-exit", f"{name}, the replaced agent of {switch}, still ran 30 s after it woke")
                await faults.end(name)
            await sleep(1)
            if not alive(faults.process(faults.agent[switch])):
                faults.trouble("agent-came-back", f"{name} woke, and its successor at {switch} exited")
                with faults.span(do, [switch], "mute") as span:
                    faults.start_agent(switch)
                    await faults.serving(switch, span["t0"])

    async def wrong_clock(self, do, rng, _):
        """One controller's wall clock is stepped, and stepped back."""
        faults = self.faults
        async with self.clock:
            name, library = (await faults.victims(rng))[0], faults.dir / "libwrong-clock.so"
            offset = faults.dir / f"{name}.clock"
            if not library.exists():
                await asyncio.to_thread(subprocess.run, ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("wrong-clock.c")], check=True)
            if not offset.exists():
                offset.write_bytes(bytes(8))

                async def preload():
                    faults.remember(name, ["env", f"LD_PRELOAD={library}", f"CLOCK_OFFSET={offset}"] + faults.process(name)["command"])
                await faults.restart("stop", name, preload, signal.SIGTERM)
            seconds = rng.choice((-120, -15, 15, 3600, 2 * 86400))
            with faults.span(f"{do} by {seconds} s", [name], "controller", "clock"), open(offset, "r+b", buffering=0) as file:
                file.write(struct.pack("q", seconds))
                await sleep(12)
                metrics = (await faults.clients.http(name, "GET", "/metrics"))["body"].get("message", "")
                if "\nhitless_clock_wrong 1" in metrics:
                    faults.note({"k": "count", "what": "wrong clocks noticed"})
                file.seek(0)
                file.write(bytes(8))

    async def commit(self, tenant, change, *how, **more):
        draft = self.faults.clients.draft(tenant, change=change, unconditional=True)
        self.faults.clients.ids.append((tenant, draft["id"]))
        return draft, (await self.faults.clients.send(draft, *how, **more))[1]

    async def dies_in_force(self, do, rng, _):
        """The owner and an edge's agent die just after an answer, and the request is sent again."""
        faults, tenant = self.faults, rng.choice(("p2", "p3"))
        draft, answer = await self.commit(tenant, {}, 3000)
        if owner := answer.get("state") and answer.get("timeSpent", {}).get("owner"):
            async def repeat():
                await sleep(.5)
                await faults.clients.send(draft, 3000)
            await asyncio.gather(faults.kill_agent(do, rng.choice(model.ring(tenant, 4)), repeat()), *[faults.restart(do, owner, 2)] * (owner in faults.controllers))

    async def fails_on_silent(self, do, rng, _):
        """A commit fails on a spine whose agent has just been paused, and the tenant's next ones change only leaves."""
        tenant, spine, changes = rng.choice(("e1", "e2")), rng.choice(model.SPINES), self.faults.clients.changes
        leaf, to = model.ring(tenant, 4)

        async def meanwhile():
            await self.commit(tenant, {"put": {"rules": changes.middle(leaf, to, spine)}}, 700, seconds=0)
            await asyncio.gather(sleep(4), self.commit(tenant, {"put": {"rules": changes.last_hop(tenant, leaf, to)}}, 10_000, "COMMITTED", seconds=0))
        with self.faults.span(do, [spine], "mute"):
            await self.faults.freeze([self.faults.agent[spine]], meanwhile)

    async def evicts_after_refusals(self, do: str, rng: random.Random, _: str) -> None:
        """A leaf that rules send `towards` falls silent during a commit that is refused, and is evicted. The tenant commits again, at times while a spine is silent too."""
        faults, tenant = self.faults, rng.choice(model.FILED[:-1])
        endpoints = json.loads(Files(tenant, rng, False).next(0))["endpoints"]
        first, victim, sender = (endpoints[name]["switch"] for name in ("office", "gateway", "web-1"))

        async def commit(timeout: int, *changed: str) -> None:
            """Gives those endpoints a rule each, and new Ethernet addresses, by which a packet shows whose rules delivered it."""
            file = {"tenant": tenant, "endpoints": endpoints | {name: endpoints[name] | {"mac": "0a:" + rng.randbytes(5).hex(":")} for name in changed},
                    "groups": {}, "rules": [*({"deny": {"from": [name], "to": ["any"], "protocol": "udp", "ports": [rng.randint(2, 999)]}} for name in changed),
                                            {"allow": {"from": ["any"], "to": ["any"], "replies": False}}]}
            await self.commit(tenant, {"network": json.dumps(file, indent=1)}, timeout, seconds=0 if changed else 15)

        async def silence(switches: list[str], meanwhile: Callable[[], Awaitable[Any]]) -> None:
            with faults.span(do, switches, "mute"):
                await faults.freeze([faults.agent[switch] for switch in switches], meanwhile)

        async def fail_twice() -> None:
            await commit(3000, "office")
            doomed = asyncio.ensure_future(silence([sender], lambda: commit(4000, "gateway", "web-1")))
            await sleep(.7)
            await silence([victim], lambda: evict_after(doomed))

        async def evict_after(doomed: Awaitable[None]) -> None:
            await asyncio.gather(doomed, sleep(5))
            await silence(rng.sample(model.SPINES, rng.choice((0, 1, 1))), evict)

        async def evict() -> None:
            with faults.span(do, [victim], "evicted"), faults.span(do, [victim], "shut") as shut:
                _, answer = await faults.clients.call("evict", "POST", f"/v1/switches/{victim}/evict", {})
                faults.note({"k": "count", "what": "evictions of a switch in the way" if answer.get("distrusted") else "evictions that found no switch in the way"})
                if answer.get("distrusted") is False:
                    shut["who"] = []
                await asyncio.gather(commit(4000, "web-1"), sleep(6))
        async with self.eviction:
            faults.clients.open[tenant] += 100  # Its own operator waits.
            await commit(10_000)
            await silence([first], fail_twice)
            faults.clients.open[tenant] -= 100

    @contextlib.asynccontextmanager
    async def turn_at_routes(self) -> AsyncIterator[None]:
        """The judge excuses the underlay beside two failures within 10 s."""
        async with self.routes:
            yield
            await sleep(10)

    async def drains_beside_cut(self, do: str, rng: random.Random, _: str) -> None:
        """A spine drains while it is one leaf's only way, which must stay open."""
        faults, (spine, other) = self.faults, rng.sample(model.SPINES, 2)

        async def drain() -> None:
            await sleep(1)
            with faults.span(do, [spine], "drain"):
                for edit, seconds in ("drainSwitches", 5), ("undrainSwitches", 0):
                    await faults.clients.administer("change", "POST", "/v1/fabric/edits", {edit: [spine]}, seconds=150)
                    await sleep(seconds)
        async with self.turn_at_routes():
            await asyncio.gather(faults.cut_link(rng.choice(model.leaves(4)), other, 7), drain())

    async def agentless_spine(self, do: str, rng: random.Random, _: str) -> None:
        """Every controller restarts while a spine has no agent, so that none has seen its routes. Then a leaf needs that spine."""
        faults, (spine, other) = self.faults, rng.sample(model.SPINES, 2)

        async def meanwhile() -> None:
            await faults.of_controllers("upgrade", rng)
            await sleep(5)
            await faults.cut_link(rng.choice(model.leaves(4)), other, 5)
        async with self.turn_at_routes():
            await faults.kill_agent(do, spine, meanwhile())

    async def blank_spine(self, do: str, rng: random.Random, _: str) -> None:
        """A spine comes back blank while its agent and a leaf's are down, and must draw no traffic."""
        faults, spine = self.faults, rng.choice(model.SPINES)

        async def reboot() -> None:
            with faults.span(do, [spine], "off"):
                await faults.end(faults.switch[spine])
                faults.start(faults.switch[spine])
            await sleep(7)
        async with self.turn_at_routes():
            await faults.kill_agent(do, rng.choice(model.leaves(4)), faults.kill_agent(do, spine, reboot()))

    async def blank_leaf(self, do: str, rng: random.Random, _: str) -> None:
        """A leaf reboots, and needs its routes while the agents of the others are paused in turn."""
        faults, (leaf, *others) = self.faults, rng.sample(model.leaves(4), 4)

        async def pause(turn: int, other: str) -> None:
            await sleep(2 * turn)
            with faults.span(do, [other], "mute"):
                await faults.freeze([faults.agent[other]], 2.8)
        async with self.turn_at_routes():
            await asyncio.gather(faults.of_switches("reboot", rng, leaf), *(pause(*each) for each in enumerate(others * 2)))

    async def cancels_in_handover(self, do, rng, _):
        """Commits wait for a leaf, and are cancelled by id while a controller hands over."""
        faults, clients, tenant = self.faults, self.faults.clients, rng.choice(("p1", "p2", "p3"))
        leaf = model.ring(tenant, 4)[0]

        async def one():
            draft = clients.draft(tenant, whole=True)
            clients.ids.append((tenant, draft["id"]))
            sent = asyncio.ensure_future(clients.send(draft))
            await sleep(rng.uniform(.9, 1.3))
            await clients.insist("cancel", "POST", f"/v1/tenants/{tenant}/commits/{draft['id']}/cancel", {}, seconds=5, tenant=tenant, id=draft["id"])
            await sent

        async def hand_over():
            await sleep(1)
            await faults.of_controllers("handover", rng)
        with faults.span(do, [leaf], "mute"):
            others = asyncio.gather(hand_over(), *(one() for _ in range(12)))
            await faults.freeze([faults.agent[leaf]], rng.uniform(1, 1.3))
        await others
