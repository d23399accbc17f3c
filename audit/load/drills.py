"""What an operator does on a bad day, and what a hostile caller does, each under commits and probes.

Some of these give up commits by design, which the judge of a whole history can't follow. So here every commit replaces its tenant's
whole policy, and drill_judge.py needs no order of versions. A drill records spans of three more kinds:

  given-up    commits that were under way or made then may be lost     distrust  packets may be dropped
  must-serve  other tenants' commits must go on
"""

import asyncio
import base64
import contextlib
import errno
import itertools
import os
import shutil
import signal
import subprocess
import time
from asyncio import sleep

from . import corners, http2, model, network_files, observe, procedures
from .clients import rule
from .faults import alive, until
from .http2 import field, fixed64
from .members import Members

DRILLS = ("restore", "bad-backup", "forced-start", "outlived-start", "old-disks", "refill-stall", "snapshot", "founder", "claims", "hellos", "dry-runs", "full-disk",
          *corners.DRILLS, *procedures.DRILLS, "network-file")
CAPACITY, TENANTS = 25_000, ("hot", "warm", "p1", "p2", "p3", "e1", "e2", "m1")


class Drills(corners.Corners):
    capacity = CAPACITY

    def __init__(self, faults, rng):
        self.faults, self.clients, self.rng, self.members = faults, faults.clients, rng, Members(faults)
        self.everyone, self.numbers, self.padding = faults.controllers, itertools.count(1), itertools.count()
        self.tenants = []  # Of the corners.

    # The load.

    async def commit(self, tenant, seconds=20, timeout=10_000, **facts):
        draft = self.clients.draft(tenant, whole=True) if tenant in TENANTS else self.clients.draft(tenant, change={}, unconditional=True)
        self.clients.ids.append((tenant, draft["id"]))
        return await self.clients.send(draft, timeout, seconds=seconds, **facts)

    async def operator(self, tenant):
        """`notes` changes no switch, and `new` is another tenant each time."""
        while self.clients.running:
            name = f"new{next(self.numbers)}" if tenant == "new" else tenant
            await self.commit(name)
            await self.clients.call("tenant", "GET", f"/v1/tenants/{name}?policyOnly=true", tenant=name)
            await sleep(self.rng.uniform(.1, 1.5))

    async def pad(self, megabytes):
        for _ in range(megabytes):
            await self.clients.insist("pad", "POST", f"/v1/tenants/pad{next(self.padding) // 40}/commits",
                                      {"wait": "COMMITTED", "source": base64.b64encode(os.urandom(750_000)).decode()}, patience=15)

    # Steps.

    def expect(self, holds, finding, text):
        self.faults.note({"k": "count", "what": "steps of drills"})
        holds or self.faults.trouble(finding, text)
        return holds

    def away(self, do, *names):
        return self.faults.span(do, names or self.everyone, "controller")

    async def kill(self, *names, number=signal.SIGKILL):
        await asyncio.gather(*(self.faults.end(name, number) for name in names))

    async def start(self, *names, wait=True):
        [self.faults.start(name) for name in names]
        wait and await asyncio.gather(*(self.faults.ready(name, 120) for name in names))

    async def cluster(self, at=None, seconds=30):
        return (await self.clients.insist("cluster", "GET", "/v1/cluster", at=at, seconds=seconds))[1]

    def only(self, *names):
        return "--controller", ",".join(f"127.0.0.1:{self.clients.ports[name]}" for name in names)

    async def confirm(self, *words):
        said = ""

        async def done():
            nonlocal said
            code, said = await self.faults.command("restore", "--confirm", *words)
            return code == 0 or "epoch" in (status := await self.cluster()) and "hold" not in status
        self.expect(await until(done, 120), "restore", f"`restore --confirm` failed for 120 s: {said[-400:]}")

    async def force(self, at, seconds):
        async def held():
            await self.faults.command("cluster", "force-start", "--accept-risk", *self.only(at))
            return (await self.cluster(at, 3)).get("hold")
        return await until(held, seconds)

    async def restore_from(self, backup, name, folder=None):
        words = [f"--data-dir={folder}" if folder and w.startswith("--data-dir=") else w for w in self.faults.process(name)["command"]]
        done = await asyncio.to_thread(subprocess.run, words + [f"--restore-from={backup}"], capture_output=True, text=True, timeout=180)
        return done.returncode, done.stderr.strip()[-300:]

    async def copy_disks(self, *names):
        """At one moment, as a snapshot of their volumes would."""
        async def copy():
            await sleep(.2)
            for name in names:
                shutil.rmtree(self.faults.dir / f"copy-{name}", ignore_errors=True)
                shutil.copytree(self.faults.disk(name), self.faults.dir / f"copy-{name}")
        with self.away("copy of disks", *names):
            await self.faults.freeze(names, copy)

    def revert_disk(self, name):
        self.faults.empty_disk(name)
        shutil.copytree(self.faults.dir / f"copy-{name}", self.faults.disk(name))

    async def token(self, name, role="ADMIN", **more):
        status, made = await self.clients.administer("token", "POST", "/v1/tokens", {"name": f"{name}{next(self.numbers)}", "role": role, **more})
        if status != 200:
            raise RuntimeError(f"a token could not be made: {status} {made}")
        return made["name"], made["secret"]

    async def revoke(self, key):
        await self.clients.administer("revoke", "DELETE", f"/v1/tokens/{key[0]}", name=key[0])

        async def misuse():
            while self.clients.running:
                await self.clients.call("misuse", "GET", "/v1/tokens", key=key)
                await sleep(.2)
        self.clients.spawn(misuse())

    async def tables_are_exact(self, seconds):
        """Once the load has ended."""
        async def differences():
            found, dumps = [], [await asyncio.to_thread(observe.dump, switch, {}) for switch in self.faults.lab["switches"]]
            for tenant in TENANTS:
                status, body = await self.clients.insist("tenant", "GET", f"/v1/tenants/{tenant}", tenant=tenant, seconds=5)
                for dump in dumps:
                    held = dump and status == 200 and sorted(flow for flow in dump["flows"].get(body["tenantNumber"], []) if flow[0] != "t")
                    if status != 200 or not dump or held != sorted(model.flows(model.items(body), dump["switch"])):
                        found.append((tenant, status, dump and dump["switch"]))
            return found
        end = time.time() + seconds
        while (found := await differences()) and time.time() < end:
            await sleep(1)
        self.expect(not found, "tables-not-exact", f"{seconds} s after the last commit, by tenant, status and switch: {found[:6]}")

    # The drills.

    async def network_file(self):
        await network_files.check(self)

    async def restore(self):
        """All disks are lost. One token was revoked before the backup, and one after it."""
        early, late = await self.token("early"), await self.token("late")
        await self.revoke(early)
        with self.faults.span("restore", [], "given-up"):
            status, made = await self.clients.insist("backup", "POST", "/v1/backups", {}, patience=60)
            if not self.expect(status == 200, "backup", f"a backup got {status} {made}"):
                return
            backup = shutil.move(made["directory"], self.faults.dir / f"backup{next(self.numbers)}")
            await self.revoke(late)
            await sleep(8)
            await self.kill(*self.everyone)
        with self.away("restore"):
            for name in self.everyone:
                self.faults.empty_disk(name)
            for code, said in await asyncio.gather(*(self.restore_from(backup, name) for name in self.everyone)):
                self.expect(code == 0, "backup", f"--restore-from exited with {code}: {said}")
            await self.start(*self.everyone)
            self.expect((await self.cluster()).get("hold"), "restore", "the cluster was not held after --restore-from")
            await sleep(3)
            victim, confirming = self.rng.choice(self.everyone), asyncio.ensure_future(self.confirm())
            await sleep(self.rng.uniform(1, 4))
            await self.kill(victim)
            await self.start(victim)
            await confirming

    async def bad_backup(self):
        """A backup with a file cut short, missing or altered is refused. One that is made from a rotten store and reported can be restored."""
        await self.pad(8)
        with self.away("bad-backup", "c1"):
            await self.kill("c1", number=signal.SIGTERM)
            await self.start("c1")
            good = (await self.clients.insist("backup", "POST", "/v1/backups", {}, at="c1", patience=60))[1]["directory"]

            def largest(folder, pattern):
                return max(folder.glob(pattern), key=lambda file: file.stat().st_size)

            def flip(file):
                with open(file, "r+b") as opened:
                    middle = file.stat().st_size // 2
                    os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, middle)[0] ^ 1]), middle)

            def halve(file):
                os.truncate(file, file.stat().st_size // 2)
            for harm, pattern in (flip, "**/*.sst"), (os.unlink, "**/*.sst"), (halve, "**/MANIFEST-*"):
                copy = shutil.copytree(good, self.faults.dir / f"harmed{next(self.numbers)}")
                harm(largest(copy, pattern))
                code, _ = await self.restore_from(copy, "c1", f"{copy}.restored")
                self.expect(code != 0, "backup", f"a backup was restored after `{harm.__name__}` of its {pattern}")
            flip(largest(self.faults.disk("c1"), "ledger/live-*/*.sst"))
            status, made = await self.clients.call("backup", "POST", "/v1/backups", {}, at="c1", patience=60)
            if status == 200:
                code, said = await self.restore_from(made["directory"], "c1", self.faults.dir / f"restored{next(self.numbers)}")
                self.expect(code == 0, "backup", f"a backup was reported as made, and --restore-from says: {said}")
            await self.members.dismiss("c1")
            self.faults.empty_disk("c1")
            await self.start("c1")

    async def forced_start(self):
        """One stops cleanly, and its likeliest witness sleeps through a forced start. Later the first loses its disk. Only that disk is lost."""
        leader = (await self.cluster())["leader"]
        member = self.rng.choice([name for name in self.everyone if name != leader])
        with self.away("forced-start"):
            await self.kill(member, number=signal.SIGTERM)
            # On the very folder that it left, it would start without force.
            left = self.faults.disk(member).rename(self.faults.dir / f"left{next(self.numbers)}")
            shutil.copytree(left, self.faults.disk(member))
            told = (self.faults.dir / "logs" / f"{member}.log").read_text().rpartition("the next start needs only [")[2][:2]
            witness = told if told in self.everyone else leader
            third = next(name for name in self.everyone if name not in (member, witness))

            async def meanwhile():
                await self.start(member, wait=False)
                if not await self.force(member, 25):
                    await self.kill(third)
                    await self.start(third, wait=False)
                    self.expect(await self.force(member, 100), "restore", "two voters of three could not be started by force")
                await self.confirm(*self.only(member, third))
                await sleep(8)
                await self.kill(member, third)
                self.faults.empty_disk(member)
            await self.faults.freeze([witness], meanwhile)
            await self.start(member, wait=False)
            await sleep(30)
            await self.start(third)
            await asyncio.gather(*(self.faults.ready(name) for name in self.everyone))
            if (await self.cluster()).get("hold"):
                self.faults.trouble("alarm", "the cluster is held, though two disks of three were intact")
                await self.confirm()

    async def outlived_start(self):
        """Two voters have the last commits. One is lost and one comes back with an old disk, while the third runs on and clients retry."""
        survivor, forgetful, lost = self.rng.sample(self.everyone, 3)
        await self.copy_disks(forgetful)
        await sleep(5)
        with self.faults.span("outlived-start", [], "given-up"), self.away("outlived-start"):
            async def meanwhile():
                await sleep(8)
                await self.kill(forgetful, lost)
                self.revert_disk(forgetful), self.faults.empty_disk(lost)
            await self.faults.freeze([survivor], meanwhile)
        with self.away("outlived-start"):
            await self.start(forgetful, wait=False)
            if not await self.force(forgetful, 30):
                await self.kill(survivor)
                await self.start(survivor, wait=False)
                self.expect(await self.force(forgetful, 100), "restore", "two voters of three could not be started by force")
            await self.confirm(*self.only(survivor, forgetful))
            await self.start(lost)

    async def old_disks(self):
        """All disks go back in time together, and at first no agent is there to say so."""
        with self.faults.span("old-disks", [], "given-up"):
            await self.copy_disks(*self.everyone)
            await sleep(10)
            await self.kill(*self.everyone, *self.faults.agent.values())
        with self.away("old-disks"):
            [self.revert_disk(name) for name in self.everyone]
            await self.start(*self.everyone, wait=False)
            await self.cluster(seconds=120)
            await sleep(15)
            since = time.time()
            [self.faults.start_agent(switch) for switch in self.faults.switches]
            await asyncio.gather(*(self.faults.serving(switch, since) for switch in self.faults.switches))

            async def held():
                return (await self.cluster()).get("hold")
            self.expect(await until(held, 60), "restore", "every switch had seen commits that the ledger lost, and the cluster was not held")
            await self.confirm()

    async def refill_stall(self):
        """The ledger stalls in the middle of a slow refill. Nobody commits to the tenants that wait for it."""
        switch = next(one for one in self.faults.lab["switches"] if one["id"] == "leaf-4")
        for batch in range(12):
            await asyncio.gather(*(self.clients.insist("pad", "POST", f"/v1/tenants/idle{batch}-{n}/commits", {
                "put": {"rules": [rule("leaf-4", "10.6.0.1", {"drop": True})]}}) for n in range(20)))

        async def count():
            dump = await asyncio.to_thread(observe.dump, switch, {}) or {"flows": {}}
            return sum(any("10.6.0.1" in flow for flow in flows) for flows in dump["flows"].values())

        async def has(least):
            end = time.time() + 90
            while await count() < least and time.time() < end:
                await sleep(.2)
            return await count() >= least
        whole = await count()
        with self.faults.span("refill-stall", ["leaf-4"], "distrust"), self.away("refill-stall"):
            await self.kill(self.faults.agent["leaf-4"], self.faults.switch["leaf-4"])
            self.faults.start(self.faults.switch["leaf-4"]), self.faults.start_agent("leaf-4")
            await has(10)
            await self.faults.freeze(self.everyone, 9)
            self.expect(await has(whole), "flow-missing", f"90 s after a stall of the ledger, leaf-4 had the rules of {await count()} of {whole} tenants")
            await sleep(10)

    async def snapshot(self):
        """The leader is paused while it sends a snapshot, is replaced by a newcomer, and wakes. Then the newcomer is replaced in turn."""
        leader = (await self.cluster())["leader"]
        behind = self.rng.choice([name for name in self.everyone if name != leader])
        with self.away("snapshot"):
            await self.kill(behind)
            self.faults.empty_disk(behind)
            await self.pad(180)
            leader = (await self.cluster())["leader"]
            other = next(name for name in self.everyone if name not in (leader, behind))
            await self.faults.command("certs", "--dir", self.faults.dir / "certificates", "--controller", "c4", must=True)
            await self.start(behind, wait=False)
            seen = await until(lambda: any((self.faults.disk(behind) / "ledger").glob("incoming/**/*.sst")), 90)
            seen and self.faults.note({"k": "count", "what": "snapshots interrupted"})
            await self.faults.freeze([leader], 4)
            await self.faults.ready(behind)

            async def replace():
                self.faults.more_members = [self.members.newcomer("c4", self.rng)]
                await self.members.add("c4") and await self.members.remove(leader)
            await self.faults.freeze([leader], replace)
            await sleep(5)
            for name in behind, other:
                voters = await self.members.voters(name)
                self.expect(voters in (None, {behind: True, other: True, "c4": True}), "members", f"{leader} was replaced by c4 and woke, and {name} has the voters {voters}")
            await self.members.dismiss(leader)
            self.faults.empty_disk(leader)
            self.faults.start(leader, self.faults.process(leader)["command"] + ["--join"])
            await self.members.add(leader) and await self.members.remove("c4")
            self.faults.remember(leader, [word for word in self.faults.process(leader)["command"] if word != "--join"])
            self.faults.more_members = []
            await self.members.dismiss("c4")

    async def founder(self):
        """The cluster shrinks to one voter and grows again. That one then loses its disk, and the leader is killed while it copies the log."""
        with self.away("founder"):
            for name in "c2", "c3":
                await self.members.remove(name)
                await self.members.dismiss(name)
                self.faults.empty_disk(name)
            await self.pad(40)
            for name in "c2", "c3":
                command = self.faults.process(name)["command"]
                self.faults.start(name, command + ["--join"]), self.faults.remember(name, command)
                await self.members.add(name)
                await self.faults.ready(name)
            await self.revoke(await self.token("leaked"))
            await self.kill("c1", number=signal.SIGTERM)
            self.faults.empty_disk("c1")
            await sleep(3)
            leader = (await self.cluster())["leader"]

            def copied():
                with contextlib.suppress(OSError):
                    return sum(file.stat().st_size for file in self.faults.disk("c1").glob("ledger/log/*/current/log_*")) > 9 << 20
            await self.start("c1", wait=False)
            end = time.time() + 90
            while not copied() and time.time() < end:
                await sleep(.002)
            await self.faults.freeze({"c2", "c3"} - {leader}, lambda: asyncio.gather(self.kill(leader), sleep(2)))
            await self.start(leader)
            await asyncio.gather(*(self.faults.ready(name, 60) for name in self.everyone))

    async def as_agent(self, do, send):
        """With the certificate of a switch that no tenant here needs, while its own agent is off."""
        datapath = int((await self.clients.insist("switch", "GET", "/v1/switches/leaf-5"))[1]["datapathId"], 16)
        tls = http2.context(self.faults.lab["ca"], self.faults.dir / "certificates/leaf-5")

        def attack(name):
            with contextlib.suppress(OSError), http2.Connection(self.faults.port(name, "agent"), tls) as link:
                send(link, fixed64(1, datapath) + fixed64(4, 7) + field(6, "leaf-5"))
        await self.kill(self.faults.agent["leaf-5"])
        with self.faults.span(do, [], "must-serve"):
            await asyncio.gather(*(asyncio.to_thread(attack, name) for name in self.everyone))
            await sleep(20)
        self.faults.start_agent("leaf-5")

    async def claims(self):
        def send(link, claim):
            stream = None
            for _ in range(12):
                stream = stream if stream and stream not in link.ended else link.grpc("/hitless.internal.AgentStream/Connect")
                link.write(stream, http2.message(field(1, field(20, claim)) * 30_000), end=False)
                link.read(.3)
        await self.as_agent("claims", send)

    async def hellos(self):
        """Each has 4 MiB of fields that no release knows, nested 90 deep."""
        def send(link, _):
            hello = field(1, field(2, field(1, "leaf-5") + (b"\x7b" * 90 + b"\x7c" * 90) * 23_000))
            for _ in range(12):
                link.grpc("/hitless.internal.AgentStream/Connect", hello, end=False)
                link.read(.5)
        await self.as_agent("hellos", send)

    async def dry_runs(self):
        """One tenant's token asks 1,500 times at each controller what emptying its 100,000 rules would do."""
        key = await self.token("shop", "OPERATOR", tenants=["shop"])
        for leaf in model.leaves(5):
            rules = [rule(leaf, f"11.0.{n >> 8}.{n & 255}", {"drop": True}) for n in range(20_000)]
            await self.clients.insist("pad", "POST", "/v1/tenants/shop/commits", {"requestId": leaf, "timeoutMs": 60_000, "put": {"rules": rules}}, patience=70)

        def attack(name):
            with contextlib.suppress(OSError), http2.Connection(self.clients.ports[name], http2.context(self.faults.lab["ca"])) as link:
                for _ in range(1500):
                    link.post(key[1], "/v1/tenants/shop/commits", {"validateOnly": True, "replace": True, "timeoutMs": 60_000})
                link.read(60, lambda: len(link.ended) == 1500)
        with self.faults.span("dry-runs", [], "must-serve"):
            await asyncio.gather(*(asyncio.to_thread(attack, name) for name in self.everyone))
        await self.clients.insist("pad", "POST", "/v1/tenants/shop/commits", {"replace": True, "timeoutMs": 60_000}, patience=70)

    async def full_disk(self):
        """A backup that fits on no disk stops nobody. Then the leader's disk fills: it stops, the others go on, and it starts once there is room."""
        def fill(name, free):
            with open(self.faults.disk(name) / "filler", "ab") as file:
                while (excess := shutil.disk_usage(self.faults.disk(name)).free - free) > 0:
                    try:
                        os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), min(excess, 16 << 20))
                    except OSError as error:  # The controller may have taken some of that room meanwhile.
                        if error.errno != errno.ENOSPC:
                            raise
        await self.pad(60)
        for name in self.everyone:
            with self.away("full-disk", name):
                await self.kill(name, number=signal.SIGTERM)
                aside = shutil.move(self.faults.disk(name), self.faults.dir / f"aside-{name}")
                self.faults.disk(name).mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m,mode=700", "tmpfs", self.faults.disk(name)], check=True)
                shutil.copytree(aside, self.faults.disk(name), dirs_exist_ok=True)
                await self.start(name)
        [fill(name, 100 << 20) for name in self.everyone]
        with self.faults.span("full-disk", [], "must-serve"):
            code, said = await self.faults.command("backup")
            await sleep(3)
            dead = [name for name in self.everyone if not alive(self.faults.process(name))]
            [(self.faults.disk(name) / "filler").unlink() for name in self.everyone]
            if not self.expect(not dead, "full-disk", f"a backup that exited with {code} stopped {dead}: {said[-200:]}"):
                return await self.start(*dead)
            leader = (await self.cluster())["leader"]
            fill(leader, 0)
            self.expect(await until(lambda: not alive(self.faults.process(leader)), 30), "full-disk", f"{leader} still ran 30 s after its disk was full")
            await sleep(12)
            await self.members.dismiss(leader)
            (self.faults.disk(leader) / "filler").unlink()
            await self.start(leader)


async def drive(options, faults, intruders, sending):
    """Runs the drills in turn, until one leaves the cluster in no state for the next."""
    clients, drills = faults.clients, Drills(faults, faults.clients.rng)
    for tenant in TENANTS:
        if (answer := await drills.commit(tenant, 60, 60_000))[0] != 200:
            raise RuntimeError(f"the first commit of {tenant} got {answer}")
    await intruders.steal()
    sending.set()
    for work in (*map(drills.operator, (*TENANTS, "notes", "new")), *map(intruders.haunt, clients.ports)):
        clients.spawn(work)
    for name in options.drills:
        print(name, flush=True)
        await sleep(5)
        await (procedures.DRILLS[name](drills) if name in procedures.DRILLS else getattr(drills, name.replace("-", "_"))())
        dead = [one for one in faults.controllers if not alive(faults.process(one))]
        for one in dead:
            faults.trouble("crash", f"{one} stopped by itself in {name}: {faults.last_words(one)}")
            faults.start(one)
        if not all(await asyncio.gather(*(faults.ready(one, 60) for one in faults.controllers))):
            break
    await sleep(5)
    clients.running = False
    await until(lambda: not clients.tasks, 90)
    await drills.tables_are_exact(30)
    end = time.time() + 40

    async def look_up(share):
        for tenant, id in share:
            time.time() < end and await clients.insist("lookup", "GET", f"/v1/tenants/{tenant}/commits/{id}", seconds=5, tenant=tenant, id=id, final=True)
    if "retention" not in options.drills:  # Its cluster has forgotten the older ids.
        await asyncio.gather(*(look_up(clients.ids[i::8]) for i in range(8)))
    await asyncio.gather(*(drills.commit(tenant, last=True) for tenant in TENANTS))
    for at in clients.ports:
        await clients.insist("cluster", "GET", "/v1/cluster", at=at, final=True, seconds=5)
