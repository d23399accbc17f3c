"""Drills that each steer one tenant of their own into a corner, while the others commit and are probed.

That tenant's hosts are at port 4 of leaf-5, which no other tenant needs, and of leaf-4. Each drill asks for what is promised, and for no one way to keep it.
"""

import asyncio
import contextlib
import random
import re
import shutil
import signal
import subprocess
import time
from asyncio import sleep

from . import model, observe
from .clients import rule
from .faults import until
from .judge import STATES
from .members import free_ports

DRILLS = ("in-force", "drift", "removal", "failed-commit", "declined-commit", "cancel-handover", "hostile-window", "drained-window", "stalled-window", "slow-path", "revoked-controller", "false-marks", "fine-print")
FAR, NEAR, SPINE, PORT, DROP = "leaf-5", "leaf-4", "spine-1", 4, {"drop": True}
OPEN, DENIED = "10.5.0.1", "10.5.0.2"
BUNDLE_CONTROL = 33


def way(vlan, to=NEAR):
    return {"attachments": [{"switch": leaf, "port": PORT, "vlan": vlan} for leaf in (FAR, to)],
            "rules": [rule(FAR, "10.5.0.0/24", {"output": 49}), rule(SPINE, "10.5.0.0/24", {"output": model.number(to)}), rule(to, "10.5.0.0/24", {"output": PORT, "vlan": vlan})]}


def drops(switch, count, block=11):
    return {"rules": [rule(switch, f"{block}.0.{n >> 8}.{n & 255}", DROP) for n in range(count)]}


def rules_in(dump):
    return sorted(re.findall(r"priority=.*", dump))


def is_in_force(answer):
    return STATES.get(answer[1].get("state"), 0) >= STATES["IN_FORCE"]


def outcome(answer):
    return f"{answer[0]} {answer[1].get('state') or answer[1].get('reason', '')} {answer[1].get('message', '')[:160]}".strip()


class Corners:
    """A part of drills.Drills."""

    def newcomer(self, kind):
        n = next(self.numbers)
        self.tenants.append(f"{kind}{n}")
        return self.tenants[-1], 1000 + len(self.tenants)

    def deny(self, switch):
        n = next(self.numbers)
        return {"rules": [rule(switch, f"10.4.{n >> 8}.{n & 255}", DROP, 200)]}

    async def post(self, tenant, must=False, at=None, key=None, seconds=60, **body):
        body = {"requestId": f"c{next(self.numbers)}", "timeoutMs": 30_000} | body
        answer = await self.clients.insist("corner", "POST", f"/v1/tenants/{tenant}/commits", body, patience=body["timeoutMs"] / 1000 + 5, seconds=seconds, at=at, key=key)
        if must and answer[0] != 200:
            raise RuntimeError(f"a commit of {tenant} got {answer}")
        return answer

    async def get(self, path, seconds=20, at=None):
        return await self.clients.insist("corner", "GET", path, patience=15, seconds=seconds, at=at)

    async def owner(self, tenant):
        return (await self.post(tenant, True, wait="COMMITTED", timed=True))[1]["timeSpent"]["owner"]

    async def reachable(self, switch, wanted=True):
        async def test():
            return all([(await self.clients.http(at, "GET", f"/v1/switches/{switch}"))["body"].get("reachable", False) == wanted for at in self.everyone]) or await sleep(.2)
        return await until(test, 40)

    async def balanced(self):
        async def test():
            return len(set((await self.cluster()).get("shardOwners", []))) == len(self.everyone) or await sleep(.5)
        await until(test, 60)

    async def revive(self, *switches):
        [self.faults.start_agent(switch) for switch in switches]
        for switch in switches:
            self.expect(await self.reachable(switch), "never-serves", f"{switch} was not reachable 40 s after its agent was started")

    def described(self, switch):
        return next(one for one in self.faults.lab["switches"] if one["id"] == switch)

    async def ofctl(self, switch, *words):
        return await asyncio.to_thread(observe.ofctl, self.described(switch)["openflow"], *words) or ""

    async def passes(self, vlan, address=OPEN, to=NEAR, seconds=.5, alter=bytes):
        """Whether any of some probes into leaf-5 comes out there."""
        ends, mark = [], random.getrandbits(32)
        for leaf in FAR, to:
            where, is_ovs = self.described(leaf)["frames"].removeprefix("unix:"), self.faults.lab["dataplane"] == "ovs"
            ends.append(await asyncio.open_unix_connection(f"{where}/p{PORT}" if is_ovs else where))
            is_ovs or ends[-1][1].write(f"{leaf} {PORT}\n".encode())
        arrival, end = asyncio.ensure_future(ends[1][0].readuntil(observe.MARK + mark.to_bytes(4, "big"))), time.time() + seconds
        while not arrival.done() and time.time() < end:
            frame = alter(observe.frame(vlan, address, mark)[2:])
            ends[0][1].write(len(frame).to_bytes(2, "big") + frame)
            await asyncio.wait([arrival], timeout=.05)
        arrived = not arrival.cancel() and not arrival.exception()
        if any(reader.at_eof() or writer.is_closing() for reader, writer in ends):
            raise RuntimeError("a port was unplugged while it was probed")
        [writer.close() for _, writer in ends]
        return arrived

    async def remove_far(self):
        async def remove():  # It is not off in truth, so its neighbours must shut it out.
            return (await self.clients.administer("change", "POST", "/v1/fabric/edits", {"removeSwitches": [FAR], "poweredOff": True}))[0] == 200 or await sleep(2)
        return await until(remove, 70)

    async def settled(self, kind):
        tenant, vlan = self.newcomer(kind)
        await self.post(tenant, True, put=way(vlan), wait="COLLECTED")
        self.expect(await self.passes(vlan, seconds=5), "dropped", f"{tenant}'s first version is COLLECTED, and carries no probe")
        return tenant, vlan

    @contextlib.asynccontextmanager
    async def relayed(self, switch, change):
        """Its agent runs with a changed command."""
        faults = self.faults
        usual = faults.process(faults.agent[switch])["command"]
        for command in change(usual), usual:
            await self.kill(faults.agent[switch])
            faults.remember(faults.agent[switch], command)
            await self.revive(switch)
            if command is not usual:
                yield

    @staticmethod
    def relay(dial, forth, back):
        """Serves a connection by dialling on. Each of the two copies one direction."""
        async def serve(reader, writer):
            with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
                far_reader, far_writer = await dial()
                with contextlib.closing(far_writer):
                    await asyncio.gather(forth(reader, far_writer), back(far_reader, writer))
        return serve

    @staticmethod
    async def copy(reader, writer, toll=None):
        while (data := await reader.read(4096)) and not writer.is_closing():
            toll and await toll(len(data))
            writer.write(data)
        raise EOFError

    # The drills.

    async def in_force(self):
        """The owner and an edge's agent die just after IN_FORCE was answered."""
        tenant, _ = await self.settled("told")
        await self.balanced()
        owner, request = await self.owner(tenant), {"requestId": "told", "put": self.deny(NEAR), "timeoutMs": 3000}
        await sleep(2)
        with self.away("in-force", owner):
            first = await self.post(tenant, **request)
            await self.kill(owner, self.faults.agent[FAR])
            if is_in_force(first):
                self.faults.note({"k": "count", "what": "owners killed just after IN_FORCE"})
                await sleep(8)
                again, read = await self.post(tenant, **request), await self.get(f"/v1/tenants/{tenant}", 10)
                self.expect(is_in_force(again), "taken-back", f"{tenant}'s commit was {outcome(first)}, and when it was sent again {outcome(again)}")
                self.expect(read[1].get("inForceVersion") == first[1]["version"], "taken-back", f"a read of {tenant} after IN_FORCE got {read[0]} {str(read[1])[:200]}")
            await self.start(owner)
            await self.revive(FAR)

    async def drift(self):
        """A deny is deleted on a switch that the next commits don't change: under its agent, and while that is down."""
        tenant, vlan = await self.settled("drifted")
        await self.post(tenant, True, put={"rules": [rule(SPINE, DENIED, DROP, 200)]}, wait="COLLECTED")

        async def leaks():
            return is_in_force(await self.post(tenant, put=self.deny(NEAR), timeoutMs=3000)) and await self.passes(vlan, DENIED)

        async def is_denied():
            return not await self.passes(vlan, DENIED)
        self.expect(not await leaks(), "stale-packet", f"{tenant}'s deny is COLLECTED, and lets a probe through")
        for _ in range(5):
            await self.ofctl(SPINE, "del-flows", f"table=5,ip,nw_dst={DENIED}")
            self.expect(await until(is_denied, 5), "flow-missing", f"{tenant}'s deny was not back 5 s after it was deleted")
        await self.kill(self.faults.agent[SPINE])
        await self.ofctl(SPINE, "del-flows", f"table=5,ip,nw_dst={DENIED}")
        await self.reachable(SPINE, False)
        self.expect(not await leaks(), "in-force-on-drift", f"{tenant}'s commit is IN_FORCE, and a denied probe passes {SPINE}, whose deny was deleted while its agent is down")
        await self.revive(SPINE)
        self.expect(await until(is_denied, 5), "flow-missing", f"{tenant}'s deny was not back 5 s after the agent")

    async def removal(self):
        """A host is revoked at a switch with no agent, which is evicted and removed while a neighbour's agent is down too."""
        for tenant in self.tenants:  # Those of earlier drills would keep it in the fabric.
            await self.post(tenant, True, replace=True, wait="COLLECTED")
        tenant, vlan = await self.settled("revoked")
        fabric, agents = model.fabric(5, self.capacity), (FAR, SPINE)
        await self.kill(*(self.faults.agent[switch] for switch in agents))
        await asyncio.gather(*(self.reachable(switch, False) for switch in agents))
        await self.post(tenant, True, requestId="off", delete={part: items[:1] for part, items in way(vlan).items()}, wait="COMMITTED")
        await self.clients.administer("evict", "POST", f"/v1/switches/{FAR}/evict", {})
        removed = await self.remove_far()
        self.faults.note({"k": "count", "what": "evicted switches removed" if removed else "removals refused"})
        for is_down in True, False:
            await sleep(5)
            state = await self.get(f"/v1/tenants/{tenant}/commits/off", 5)
            self.expect(not (is_in_force(state) and await self.passes(vlan)), "in-force-after-removal" if is_down else "stale-packet",
                        f"{tenant}'s revocation is {outcome(state)}, and the host gets in at {FAR}. The agent of {SPINE} is {'down' if is_down else 'back'}")
            is_down and await self.revive(SPINE)
        if removed:
            back = {"putSwitches": [s for s in fabric["switches"] if s["id"] == FAR], "putLinks": [l for l in fabric["links"] if l["a"]["switch"] == FAR]}
            if (answer := await self.clients.administer("change", "POST", "/v1/fabric/edits", back))[0] != 200:
                raise RuntimeError(f"{FAR} could not be entered again: {answer}")
            self.expect(not await self.passes(vlan, seconds=2) or not is_in_force(state), "stale-packet", f"{tenant}'s revoked host gets in once {FAR} is entered again")
        await self.revive(FAR)
        await self.settled("after")
        self.expect(not await self.passes(vlan), "stale-packet", f"{tenant}'s revoked host gets in, though {FAR} is back")

    async def failed_commit(self):
        """A commit fails on a switch that has just fallen silent. The next changes only a healthy one."""
        armed, second, healthy = asyncio.Event(), "leaf-6", NEAR
        tenants = {case: self.newcomer(case)[0] for case in ("usual", "new", "old", "twice")}

        async def hang_at_next_bundle(reader, writer):
            while head := await reader.readexactly(8):
                body = await reader.readexactly(int.from_bytes(head[2:4], "big") - 8)
                while armed.is_set() and head[1] == BUNDLE_CONTROL:
                    await sleep(.1)
                writer.write(head + body)

        async def count_up(tenant, share):
            for _ in range(share):
                await self.clients.http(self.clients.any(), "POST", f"/v1/tenants/{tenant}/commits", {"wait": "COMMITTED"}, 15)

        async def goes_on(case, what, count=1):
            for _ in range(count):
                answer = await self.post(tenants[case], put=self.deny(healthy), timeoutMs=8000, wait="COMMITTED")
                if not self.expect(answer[0] == 200, "waited-for-unchanged", f"{what}, a commit that changes only {healthy} got {outcome(answer)}"):
                    return

        async def meanwhile():
            failed = await asyncio.gather(*(self.post(tenant, put=self.deny(FAR), timeoutMs=700) for tenant in tenants.values()))
            self.expect(all(status == 422 for status, _ in failed), "wrongly-accepted", f"commits on a silent switch got {list(map(outcome, failed))}")
            await self.reachable(FAR, False)
            await asyncio.gather(goes_on("usual", "after a failed commit"), goes_on("new", "after the failure of its first rule on a switch that it sends to"),
                                 goes_on("old", "after a failed commit and near version 16,384", 6), goes_on("twice", "after a failed commit"))
            await sleep(2)
            armed.set()
            await self.post(tenants["twice"], put=self.deny(second), timeoutMs=700)
            await self.reachable(second, False)
            await goes_on("twice", "after a second failure, on a switch that hung after its echo")
            armed.clear()
        path, target = self.faults.dir / "hanging.sock", self.described(second)["openflow"]
        server = await asyncio.start_unix_server(self.relay(lambda: asyncio.open_unix_connection(target.removeprefix("unix:")), hang_at_next_bundle, self.copy), path)
        async with self.relayed(second, lambda command: [word.replace(target, f"unix:{path}") for word in command]):
            for case, tenant in tenants.items():
                first = [rule(SPINE, OPEN, {"output": model.number(FAR)})] if case == "new" else self.deny(FAR)["rules"]
                await self.post(tenant, True, put={"rules": first + self.deny(second)["rules"] + self.deny(healthy)["rules"]}, wait="COLLECTED")
            while (left := 16_379 - (await self.post(tenants["old"], True, wait="COLLECTED"))[1]["version"] % 16_384) > 0:
                await asyncio.gather(*(count_up(tenants["old"], (left + n) // 100) for n in range(100)))
            await self.faults.freeze([self.faults.agent[FAR]], meanwhile)
        server.close()
        await self.reachable(FAR)

    async def declined_commit(self):
        """A switch has less room than the fabric says, and declines a commit. The tenant's next changes only a healthy one."""
        tenant, _ = await self.settled("declined")
        await self.clients.administer("change", "POST", "/v1/fabric/edits", {"putSwitches": [{"id": FAR, "capacity": 2 * self.capacity}]})
        stuck = asyncio.ensure_future(self.post(tenant, put=drops(FAR, self.capacity + 100), timeoutMs=20_000))
        await sleep(5)
        answer = await self.post(tenant, put=self.deny(NEAR), timeoutMs=10_000, wait="COMMITTED")
        self.expect(answer[0] == 200, "waited-for-unchanged", f"beside a commit that got {outcome(await stuck)}, one that changes only {NEAR} got {outcome(answer)}")
        "declined" in (await stuck)[1].get("message", "") and self.faults.note({"k": "count", "what": "commits declined by a switch"})
        await self.post(tenant, True, replace=True, wait="COLLECTED")
        await self.clients.administer("change", "POST", "/v1/fabric/edits", {"putSwitches": [{"id": FAR, "capacity": self.capacity}]})

    async def cancel_handover(self):
        """Commits wait for a switch, and are cancelled by tenant as their owner hands over or dies, and one by id during a hold."""
        tenant, _ = await self.settled("cancelled")
        await self.kill(self.faults.agent[FAR])
        await self.reachable(FAR, False)
        gone, calls = {}, []

        async def park(at, count):
            ids = {f"w{next(self.numbers)}" for _ in range(count)}
            calls.extend(asyncio.ensure_future(self.post(tenant, at=at, seconds=0, requestId=id, put=self.deny(FAR), timeoutMs=240_000)) for id in sorted(ids))

            async def listed():
                return ids <= {one["requestId"] for one in (await self.get(f"/v1/queue?tenant={tenant}", at=at))[1].get("commits", [])}
            return ids if await until(listed, 10) else set()

        async def cancel(ids, at, how):
            status, answer = await self.clients.call("corner", "POST", "/v1/queue/cancel", {"tenant": tenant}, at=at, patience=20)
            results = {one["requestId"]: one["result"] for one in answer.get("cancellations", [])}
            is_whole = status == 200 and not answer.get("unreachableControllers") and "UNKNOWN" not in results.values() and not answer.get("nextPageToken")
            for id in ids:
                if results.get(id) == "CANCELLED":
                    gone[id] = "refused-took-effect", f"was CANCELLED {how}"
                elif is_whole:  # Not even a later cancellation may catch it before it is judged.
                    state = await self.get(f"/v1/tenants/{tenant}/commits/{id}", 0, at)
                    self.expect(state[0] == 422, "cancel-missed", f"{id} was listed, its tenant's commits were cancelled {how} with no word of doubt, and it is {outcome(state)}")
        for how in ("during a handover", "while the controller that took it slept through a handover") * 2 + ("as its owner died",):
            await self.balanced()
            owner = await self.owner(tenant)
            taker, third = self.rng.sample([name for name in self.everyone if name != owner], 2)
            ids = await park(taker, 5)

            async def hand_over(resume=False):
                await self.clients.administer("handover", "POST", f"/v1/cluster/controllers/{owner}/handover", {"resume": resume}, at=third)

            async def in_turn():
                await hand_over()
                await cancel(ids, third, how)
            with self.away("cancel-handover", owner):
                if "died" in how:
                    await self.kill(owner)
                    await asyncio.gather(self.clients.later(1, cancel(ids, third, how)), self.start(owner))
                else:
                    await (self.faults.freeze([taker], in_turn) if "slept" in how else asyncio.gather(hand_over(), self.clients.later(.1, cancel(ids, third, how))))
                    await hand_over(True)
        with self.away("cancel-handover"):
            ids = await park(None, 1)
            await self.clients.administer("change", "POST", "/v1/cluster/hold", {})
            for id in ids:
                answer = await self.clients.insist("corner", "POST", f"/v1/tenants/{tenant}/commits/{id}/cancel", {}, patience=15, seconds=5)
                if self.expect(answer[1].get("result") == "CANCELLED", "cancel-missed", f"a cancellation during a hold got {outcome(answer)}"):
                    gone[id] = "refused-took-effect", "was CANCELLED during a hold"
            await self.clients.administer("change", "POST", "/v1/cluster/resume", {})
        await self.revive(FAR)
        await asyncio.gather(*calls)
        for id, (finding, what) in gone.items():
            state = await self.get(f"/v1/tenants/{tenant}/commits/{id}")
            self.expect(state[1].get("reason") == "CANCELLED", finding, f"{id} {what}, and is {outcome(state)}")

    async def hostile_window(self):
        """A tenant gives up an attachment, or room, under a window. Another's token tries to take it until just after the rollback is due."""
        key = await self.token("mallory", "OPERATOR", tenants=["mallory"], ports=["*:*"])
        for wanted in "nothing", "the room", "the attachment":
            tenant, vlan = await self.settled("bank")
            before = (await self.post(tenant, True, put=drops(FAR, 100), wait="COLLECTED"))[1]["version"]
            await self.post(tenant, True, delete=drops(FAR, 100) | {"attachments": way(vlan)["attachments"][:1] * (wanted != "the room")}, confirmWithinMs=8000, wait="COLLECTED")
            due, switch = time.time() + 8, (await self.get(f"/v1/switches/{FAR}"))[1]
            with self.faults.span("hostile-window", [], "must-serve"):
                theirs = {"nothing": way(vlan), "the attachment": way(vlan, "leaf-3")}.get(wanted) or drops(FAR, switch["capacity"] - switch["used"] - 20, 12)
                answer = await self.post("mallory", key=key, put=theirs, timeoutMs=6000, validateOnly=wanted == "nothing")
                self.expect(tenant not in answer[1].get("message", ""), "token", f"a token that can't read {tenant} was told: {outcome(answer)}")
                await sleep(due + 2 - time.time())
                self.expect(not await self.passes(vlan, to="leaf-3"), "leak", f"2 s after its window, the packets of {tenant}'s host come out at mallory's attachment")
                await self.post("mallory", True, replace=True, wait="COLLECTED")
                self.expect(await self.rises(tenant, before + 1, 15) and await self.passes(vlan, seconds=5), "bad-rollback", f"{tenant} is not rolled back 15 s after mallory, who wanted {wanted}, has left")
            await self.post(tenant, True, replace=True, wait="COLLECTED")

    async def version(self, tenant):
        return (await self.get(f"/v1/tenants/{tenant}?policyOnly=true&pageSize=1"))[1].get("version", 0)

    async def rises(self, tenant, version, seconds):
        async def test():
            return await self.version(tenant) > version
        return await until(test, seconds)

    async def drained_window(self):
        """A tenant leaves a link under a window. The link is draining, or is removed meanwhile if that is allowed."""
        ends = [{"switch": FAR, "port": 50}]
        link = [one for one in model.fabric(5)["links"] if one["a"] == ends[0]]
        tenant, first_hop = self.newcomer("moved")[0], {"rules": [rule(FAR, OPEN, {"output": 50})]}
        for edit, undo in ({"drainLinks": ends}, {"undrainLinks": ends}), ({"removeLinks": ends}, {"putLinks": link}):
            await self.post(tenant, True, put=first_hop, wait="COLLECTED")
            "drainLinks" in edit and await self.clients.administer("change", "POST", "/v1/fabric/edits", edit)
            version = (await self.post(tenant, True, delete=first_hop, confirmWithinMs=5000, wait="COLLECTED"))[1]["version"]
            status, _ = await self.clients.administer("change", "POST", "/v1/fabric/edits", edit)
            self.faults.note({"k": "count", "what": "edits under a window" + ", refused" * (status != 200)})
            self.expect(await self.rises(tenant, version, 17), "bad-rollback", f"{tenant} is not rolled back 12 s after its window, in which {edit} got {status}")
            await self.clients.administer("change", "POST", "/v1/fabric/edits", undo)

    async def stalled_window(self):
        """The ledger has no majority for 5 s between the two records of a commit with a window of 6 s."""
        await self.balanced()
        leader = (await self.cluster())["leader"]
        for _ in range(30):
            if await self.owner(tenant := self.newcomer("stalled")[0]) == leader:
                break
        sent = stall = woke = None

        async def begin():
            nonlocal sent, stall, woke
            sent = asyncio.ensure_future(self.post(tenant, True, leader, put=self.deny(FAR), confirmWithinMs=6000))
            await sleep(.3)
            woke, stall = time.time() + 5, asyncio.ensure_future(self.faults.freeze(set(self.everyone) - {leader}, 5))
            await sleep(.1)
        with self.away("stalled-window"):
            await self.faults.freeze([self.faults.agent[FAR]], begin)
            await stall
            is_early = await self.rises(tenant, (await sent)[1]["version"], woke + 5 - time.time()) and time.time() < woke + 5.5
            self.expect(not is_early, "bad-rollback", f"{tenant} was rolled back within {time.time() - woke:.1f} s of its commit, which had a window of 6 s")

    async def slow_path(self):
        """A switch reboots behind a control path of 0.5 Mbit/s, which loses nothing. Its largest slice needs some 8 s of that."""
        faults, free_at = self.faults, 0

        async def toll(size):
            nonlocal free_at
            free_at = max(free_at, time.time() - .02) + size / 62_500
            await sleep(free_at - time.time())
        tenant, vlan = await self.settled("large")
        await self.post(tenant, True, put=drops(FAR, 20_000), wait="COLLECTED")
        servers = [await asyncio.start_server(self.relay(lambda name=name: asyncio.open_connection("127.0.0.1", faults.port(name, "agent")), self.copy,
                                                         lambda reader, writer: self.copy(reader, writer, toll)), "127.0.0.1", 0) for name in self.everyone]
        addresses = ",".join("127.0.0.1:%d" % server.sockets[0].getsockname()[1] for server in servers)
        async with self.relayed(FAR, lambda command: command + [f"--controller-of={FAR}={addresses}"]):
            await self.reboot(FAR)
            with faults.span("slow-path", [], "must-serve"):
                self.expect(await self.passes(vlan, seconds=60), "never-settles", f"60 s after its reboot, {FAR} carries no probe of {tenant}, which has 20,000 rules there")
        [server.close() for server in servers]
        self.expect(await self.passes(vlan, seconds=20), "tables-not-exact", f"{FAR} carries no probe of {tenant}, though its control path is quick again")
        await self.post(tenant, True, replace=True, wait="COLLECTED")

    async def reboot(self, switch):
        await self.kill(self.faults.agent[switch], self.faults.switch[switch])
        self.faults.lose_agent_disk(switch, "empty")
        self.faults.start(self.faults.switch[switch]), self.faults.start_agent(switch)
        await self.faults.serving(switch, time.time())

    async def revoked_controller(self):
        """c3 is stolen, removed and revoked. The thief founds a cluster from a backup, and an agent restarts while the true controllers sleep."""
        faults, true, (tenant, _) = self.faults, ("c1", "c2"), await self.settled("robbed")
        made = (await self.clients.insist("backup", "POST", "/v1/backups", {}, patience=60))[1]
        backup, keys = shutil.move(made["directory"], faults.dir / f"backup{next(self.numbers)}"), faults.dir / f"keys{next(self.numbers)}"
        shutil.copytree(faults.dir / "certificates", keys)
        usual, api = faults.process("c3")["command"], free_ports(1, self.rng)[0]
        own = {"--api-listen": f"127.0.0.1:{api}", "--certificates": keys, "--data-dir": f"{keys}.data"}
        thief = [f"{flag}={own[flag]}" if (flag := word.partition("=")[0]) in own else word for word in usual if not word.startswith(("--member=c1", "--member=c2"))]
        with self.away("revoked-controller"):
            await self.kill("c3", number=signal.SIGTERM)
            await self.members.remove("c3")
            serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", keys / "c3.pem"], text=True)
            await self.clients.administer("change", "POST", "/v1/revoked-certificates", {"id": serial.strip().partition("=")[2]})
            await asyncio.to_thread(subprocess.run, thief + [f"--restore-from={backup}"], check=True, capture_output=True)
            faults.start("thief", thief)
            theirs = type(self.clients)(faults.lab | {"controllers": [{"name": "thief", "url": f":{api}"}]}, 0, 0, lambda _: None)
            await theirs.insist("cluster", "GET", "/v1/cluster", seconds=90)
            await self.kill(faults.agent[FAR])
            faults.start_agent(FAR)
            await faults.freeze(true, 8)
            await sleep(5)
            await faults.command("restore", "--confirm", "--without-unreachable", "--controller", f"127.0.0.1:{api}")
            await theirs.insist("commit", "POST", f"/v1/tenants/{tenant}/commits", {"requestId": "theirs", "put": drops(FAR, 1, 66), "wait": "COMMITTED"}, patience=15, seconds=10)
            is_taken = "66.0.0.0" in await self.ofctl(FAR, "dump-flows", "table=5")
            self.expect(not is_taken, "stolen-switch", f"a controller that was removed and revoked wrote a rule into {FAR}")
            await self.kill("thief")
            await self.reboot(FAR)
            await faults.command("certs", "--dir", faults.dir / "certificates", "--controller", "c3", must=True)
            faults.empty_disk("c3")
            faults.start("c3", usual + ["--join"]), faults.remember("c3", usual)
            await self.members.add("c3")

    async def false_marks(self):
        """One switch that no tenant needs shows a mark that the ledger never had, and then three do."""
        liars = model.leaves(7)[4:]
        await self.post(self.newcomer("marked")[0], True, put={"rules": [self.deny(leaf)["rules"][0] for leaf in liars]}, wait="COLLECTED")
        for some in liars[:1], liars[1:]:
            await self.kill(*(self.faults.agent[leaf] for leaf in some))
            for leaf in some:
                entry = re.search(r"priority=2,metadata=0/\S+,in_port=2 .*", await self.ofctl(leaf, "dump-flows", "table=7"))[0]
                await self.ofctl(leaf, "add-flow", "table=7," + re.sub(r"set_field:00:00:00([\w:]+->eth_src)", r"set_field:00:00:01\1", entry))
                self.expect("set_field:00:00:01" in await self.ofctl(leaf, "dump-flows", "table=7"), "lab", f"the mark of {leaf} could not be changed")
            with self.faults.span("false-marks", [], "must-serve" if len(some) == 1 else "controller"):
                [self.faults.start_agent(leaf) for leaf in some]
                await sleep(15)
                hold = (await self.cluster()).get("hold")
                self.expect(not hold, "outage" if len(some) == 1 else "held-by-agents", f"false marks at {liars[:liars.index(some[-1]) + 1]} hold the cluster: {str(hold)[:200]}")
        hold and await self.clients.administer("change", "POST", "/v1/cluster/resume", {})
        for leaf in liars:
            if (await self.get(f"/v1/switches/{leaf}"))[1].get("quarantine"):
                self.faults.note({"k": "count", "what": "false marks noticed"})
                await self.faults.command("switch", "release", leaf, "--overwrite", must=True)
        await self.settled("after")

    async def fine_print(self):
        """Promises that no fault of the other runs reaches, each tried once."""
        faults, (tenant, vlan) = self.faults, await self.settled("careful")
        port_deny = {"rules": [rule(SPINE, DENIED, DROP, 200, ipProto=17, dstPort=53)]}
        made = (await self.post(tenant, True, requestId="deny", put=port_deny, wait="COLLECTED"))[1]
        for id in "deny", "unused":
            answer = await self.post(tenant, seconds=0, requestId=id, sameAs="5" * 64)
            self.expect(answer[0] != 200 and await self.version(tenant) == made["version"], "same-as", f"a fingerprint that no change has got {outcome(answer)}")
        answer = await self.post(tenant, requestId="unused", put=self.deny(NEAR), wait="COLLECTED")
        self.expect(answer[0] == 200, "same-as", f"an id that only a fingerprint had used got {outcome(answer)}")

        # The addresses that a frame of version 1, which had no deny, or of the present one has on a link.
        for version in 1, await self.version(tenant):
            forged = bytes([2, 0]) + made["tenantNumber"].to_bytes(4, "big") + bytes([2 | (version >> 8 & 0x3F) << 2, version & 0xFF]) + version.to_bytes(4, "big")
            for what, *how in (("no tag", vlan, OPEN, lambda f: forged + f[16:]), ("another VLAN", 4000, OPEN, lambda f: forged + f[12:]),
                               ("a denied port", vlan, DENIED, lambda f: forged + f[12:])):
                self.expect(not await self.passes(*how[:2], alter=how[2]), "forged-frame", f"a frame with the addresses of version {version} and {what} got through")

        def first_fragment(frame):
            header = frame[18:24] + b"\x20\0" + frame[26:28] + bytes(2) + frame[30:38]
            return frame[:18] + header[:10] + (-int.from_bytes(header, "big") % 0xFFFF).to_bytes(2, "big") + header[12:] + frame[38:]
        self.expect(await self.passes(vlan, OPEN, seconds=3, alter=first_fragment), "dropped", "an allowed first fragment was lost")
        self.expect(not await self.passes(vlan, DENIED, alter=first_fragment), "forged-frame", "a first fragment passed the deny of its port")

        for edit in {"removeSwitches": [FAR]}, {"removeLinks": [{"switch": FAR, "port": 49}]}:
            answer = await self.clients.administer("change", "POST", "/v1/fabric/edits", edit)
            self.expect(answer[0] == 409, "fabric-edit", f"{tenant} uses what {edit} names, and that got {outcome(answer)}")
        await self.clients.administer("change", "POST", "/v1/fabric/edits", {"drainSwitches": [FAR]})
        answer = await self.post(tenant, put=self.deny(FAR))
        self.expect(answer[0] == 200, "fabric-edit", f"a deny on a draining switch got {outcome(answer)}")
        answer = await self.post(self.newcomer("late")[0], put={"rules": [rule(FAR, OPEN, {"output": 49})]})
        self.expect(answer[0] == 400 and "draining" in str(answer[1]) and await self.passes(vlan, seconds=3), "fabric-edit", f"a new tenant on a draining switch got {outcome(answer)}, or the old rules carry nothing")
        await self.clients.administer("change", "POST", "/v1/fabric/edits", {"undrainSwitches": [FAR]})

        switch, rivals = (await self.get(f"/v1/switches/{FAR}"))[1], [self.newcomer("rival")[0] for _ in range(4)]
        await self.post(rivals[0], True, put=drops(FAR, switch["capacity"] - switch["used"] - 10), wait="COLLECTED")
        raced = await asyncio.gather(*(self.post(rival, put=drops(FAR, 10)) for rival in rivals[1:]))
        self.expect(sorted(status for status, _ in raced) == [200, 422, 422], "full-table", f"three changes raced for the last room, and got {list(map(outcome, raced))}")
        answer = await self.post(rivals[0], delete=drops(FAR, 5))
        self.expect(answer[0] == 200, "full-table", f"a delete on a full table got {outcome(answer)}")
        await asyncio.gather(*(self.post(rival, True, replace=True, wait="COLLECTED") for rival in rivals))

        status, trail = await self.get("/v1/audit?limit=10000")
        self.expect(any(tenant in entry["subject"] and "unused" in entry["subject"] and entry["outcome"] == "OK" for entry in trail.get("entries", [])), "audit-trail", f"the trail of {tenant} lacks a commit: {status} {str(trail)[:200]}")
        for at in self.everyone:
            self.expect(tenant not in str((await self.clients.http(at, "GET", "/metrics"))["body"]), "token", f"the metrics of {at} name {tenant}")

        async def restart_switch():
            async def is_whole():
                return rules_in(await self.ofctl(FAR, "dump-flows", "table=5")) == rules
            rules = rules_in(await self.ofctl(FAR, "dump-flows", "table=5"))
            await self.kill(faults.switch[FAR])
            faults.start(faults.switch[FAR])
            self.expect(rules and await until(is_whole, 20), "not-put-back", f"20 s after {FAR} restarted with no controller awake, its agent had not put its rules back")
        with self.away("fine-print"):
            await faults.freeze(self.everyone, restart_switch)
