"""Faults. Each begins when it is due, whatever else is going on, and records spans of these kinds:

  controller  it may be of no use, until it is ready again     asleep  that controller is paused or being stopped
  mute        the switch's agent may not serve or be heard      frozen  the switch holds its packets and answers
  off         the switch is off, until it is started            boot    from then until its agent serves
  link        that link carries nothing                         damage  rules were deleted behind the agent's back
  overload    the controllers are flooded or starved            evicted what enters at that switch may be dropped
  clock       that controller's wall clock is wrong             shut    its neighbours may have closed their links to it
  detour      one controller is cut from those switches         upgrade the agent is being replaced, which excuses nothing
  drain       that switch may refuse what is new on it          planned an operator has isolated it
  overdue     it stands still for so long that its packets may be lost

Processes get real signals. Cuts, slow disks and losses of power go to the lab's fault server, as `hitless lab fault` sends them.
"""

import asyncio
import collections
import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import time
from asyncio import sleep
from pathlib import Path
from typing import Any

from . import model, observe

ROOT = Path(__file__).resolve().parents[2]
# name: weight. Each lane has a schedule of its own.
LANES = [{"kill": 3, "old-disk": 2, "empty-disk": 2, "kill-two": 1, "kill-all": 1, "pause": 3, "zombie": 3, "isolate": 3, "cut": 3, "power": 3,
          "stop": 2, "stop-two": 1, "upgrade": 1, "slow-disk": 3, "amnesia": 2, "flood": 1, "starve": 2, "handover": 1},
         {"agent-kill": 4, "agent-pause": 2, "agent-upgrade": 3, "cut-control": 2, "slow-control": 2, "cut-switches": 2, "hang": 3,
          "switch-pause": 2, "hang-dead-agent": 2, "hang-new-stream": 2, "reboot": 2, "reboot-switch": 1, "reboot-all": 1, "cut-link": 1, "tamper": 1, "evict": 1}]


def stat(pid):
    try:
        with open(f"/proc/{pid}/stat") as file:
            return file.read().rpartition(")")[2].split()
    except OSError:
        return None


def alive(process):
    fields = stat(process["pid"])
    return bool(fields) and int(fields[19]) == process["startTicks"] and (fields[0] != "Z" or fields[17] != "1")


def send(process, number):
    with contextlib.suppress(ProcessLookupError):
        alive(process) and os.kill(process["pid"], number)


async def until(test, seconds):
    end = time.time() + seconds
    while not (found := await test() if asyncio.iscoroutinefunction(test) else test()) and time.time() < end:
        await sleep(.05)
    return found


class Faults:
    def __init__(self, folder, lab, clients, note, build=ROOT, is_upgrade=False):
        self.dir, self.lab, self.clients, self.note, self.build = folder, lab, clients, note, build
        self.is_upgrade = is_upgrade
        self.class_path, self.more_members = None, []  # What a process gets at its next start.
        names = {json.loads(file.read_text())["pid"]: file.stem for file in (folder / "pids").glob("*.json")}
        self.controllers, self.switches = list(clients.ports), clients.switches
        self.agent = {s["id"]: names[s["agentPid"]] for s in lab["switches"]}
        self.switch = {s["id"]: names[s["pid"]] for s in lab["switches"]}
        self.locks, self.paused, self.numbers = collections.defaultdict(asyncio.Lock), collections.Counter(), itertools.count(101)
        self.lost_disk, self.children = {}, []
        self.quick_start = f"-XX:+AutoCreateSharedArchive -XX:SharedArchiveFile={folder}/commands.jsa -Xlog:disable"
        for switch in self.switches:
            shutil.copytree(folder / "state/agents" / switch, folder / "state/old" / switch)

    # Processes, by their files in the lab's pids/, which are kept true so that `lab down` and the relays find them.

    def process(self, name):
        return json.loads((self.dir / "pids" / f"{name}.json").read_text())

    def start(self, name, command=None):
        command = list(command or self.process(name)["command"])
        if self.class_path and name not in self.switch.values():
            command[command.index("-cp") + 1] = self.class_path
        more = self.more_members * (name in self.controllers)
        with open(self.dir / "logs" / f"{name}.log", "a") as log:
            child = subprocess.Popen(command + more, cwd=self.dir, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        self.children.append(child)
        self.remember(name, command, {"pid": child.pid, "startTicks": int(stat(child.pid)[19])})

    def remember(self, name, command, process=None):
        (self.dir / "draft").write_text(json.dumps((process or self.process(name)) | {"command": command}))
        (self.dir / "draft").rename(self.dir / "pids" / f"{name}.json")

    def runs_earlier_build(self, name):
        return self.is_upgrade and f"{self.build}/cli/target/lib/*" not in self.process(name)["command"]

    def port(self, name, kind):
        return next(int(word.rpartition(":")[2]) for word in self.process(name)["command"] if word.startswith(f"--{kind}-listen="))

    def disk(self, name):
        return self.dir / "state/controllers" / name

    def empty_disk(self, name):
        if self.disk(name).exists():  # It may have been killed before it had made its folder anew.
            shutil.rmtree(self.disk(name))
        if (synced := self.dir / "state/syncs" / name / "synced").exists():
            shutil.rmtree(synced), synced.mkdir()

    async def command(self, *words, must=False):
        """The exit code and the output of `hitless`, which is killed after 150 s."""
        words = [*map(str, words)] + ["--lab", str(self.dir)] * (words[0] != "certs")
        child = await asyncio.create_subprocess_exec(self.build / "hitless", *words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                                     stderr=subprocess.STDOUT, env=os.environ | {"HITLESS_JAVA_OPTS": self.quick_start})
        overdue = asyncio.get_running_loop().call_later(150, child.kill)
        said = (await child.communicate())[0].decode().strip()
        overdue.cancel()
        if must and child.returncode:
            raise RuntimeError(f"hitless {' '.join(words)} exited with {child.returncode}: {said}")
        return child.returncode, said

    async def end(self, name, number=signal.SIGKILL):
        process = self.process(name)
        alive(process) or self.trouble("crash", f"{name} had stopped by itself")
        send(process, number)
        if not await until(lambda: not alive(process), 60):
            self.trouble("no-exit", f"{name} still ran 60 s after signal {number}")
            await self.end(name)

    async def freeze(self, names, seconds):
        """For that many seconds, or while that is done."""
        processes = [self.process(name) for name in names]
        for process in processes:
            self.paused[process["pid"]] += 1
            send(process, signal.SIGSTOP)
        await (seconds() if callable(seconds) else sleep(seconds))
        for process in processes:
            self.paused[process["pid"]] -= 1
            self.paused[process["pid"]] or send(process, signal.SIGCONT)

    def trouble(self, name, text):
        self.note({"k": "trouble", "name": name, "text": text, "t0": time.time()})

    def last_words(self, name):
        return (self.dir / "logs" / f"{name}.log").read_text().splitlines()[-1:]

    async def undertaker(self):
        """Notes a process that stopped by itself, and starts it again so that the run goes on."""
        while True:
            await sleep(.5)
            for node, name in [(c, c) for c in self.controllers] + list(self.agent.items()) + list(self.switch.items()):
                if not self.locks[node].locked() and not alive(self.process(name)):
                    self.trouble("crash", f"{name} stopped by itself: {self.last_words(name)}")
                    self.start(name)
                    await sleep(5)

    @contextlib.contextmanager
    def span(self, do, who, *kinds):
        span = {"k": "span", "do": do, "who": list(who), "t0": time.time()}
        try:
            yield span
        finally:
            for kind in kinds:
                self.note(span | {"kind": kind, "t1": time.time()})

    async def ask_server(self, seconds: float, fault: dict[str, Any]) -> dict[str, Any]:
        reader, writer = await asyncio.open_unix_connection(self.dir / "fault-server.control")
        writer.write(json.dumps(fault | {"forMs": int(seconds * 1000)}).encode() + b"\n")
        answer: dict[str, Any] = json.loads(await reader.readline())
        writer.close()
        return answer

    async def server(self, kind, who, seconds, **fault):
        with self.span(fault["do"], who, *kind.split()) as span:
            answer = await self.ask_server(seconds, fault)
            if "is not one of this lab's controllers" in answer["message"]:  # The fourth voter leads.
                answer = await self.ask_server(seconds, fault | {"target": "follower"})
            if fault["do"] == "cutBetween" and "switches" in fault:
                self.note(span | {"kind": "detour", "who": fault["switches"], "t1": time.time()})
            if not answer["done"]:
                self.trouble("lab", answer["message"])
            if not who:  # Of two that are cut from each other, one stays with the majority.
                hit = re.findall(r"\bc\d\b", answer["message"])
                span["who"] = hit[:1] if fault["do"] == "cutBetween" else hit or self.controllers

    # Controllers.

    async def leader(self):
        for at in self.controllers:
            if found := (await self.clients.http(at, "GET", "/v1/cluster", patience=.3))["body"].get("leader"):
                return found
        return self.controllers[0]

    async def serving_controller(self):
        async def find():
            for name in self.controllers:
                if (await self.clients.http(name, "GET", "/v1/fabric", patience=.5))["status"] == 200:
                    return name
        return await until(find, 30)

    async def victims(self, rng, count=1):
        order, first = rng.sample(self.controllers, 3), rng.random() < .5 and await self.leader()
        return sorted(order, key=lambda name: name != first)[:count]

    async def ready(self, name, seconds=180):
        async def test():
            return (await self.clients.http(name, "GET", "/readyz", patience=1))["status"] == 200
        return await until(test, seconds) or self.trouble("never-ready", f"{name} was not ready within {seconds} s: {self.last_words(name)}")

    async def restart(self, do, name, away, number=signal.SIGKILL, disk="kept"):
        """`away` is seconds, or what to do meanwhile. Only one disk is lost at a time, until its controller is ready."""
        with contextlib.ExitStack() as spans:
            async with self.locks[name]:
                span = spans.enter_context(self.span(do, [name], "controller"))
                with self.span(do, [name], "asleep"):
                    await self.end(name, number)
                own, old = self.disk(name), self.dir / "state/old" / name
                disk = "kept" if set(self.lost_disk) - {name} or self.lost_disk.get(name) == "name-returns" else disk
                span["do"] += f", disk {disk}"
                if disk != "kept":
                    self.lost_disk[name] = span
                    self.empty_disk(name)
                    disk == "old" and shutil.copytree(old, own)
                elif name not in self.lost_disk:  # The next old disk is as this stop left it.
                    shutil.rmtree(old, ignore_errors=True), shutil.copytree(own, old)
                await (away() if callable(away) else sleep(away))
                self.start(name)
            if await self.ready(name) and self.lost_disk.get(name) is span:
                del self.lost_disk[name]

    async def pause(self, do, name, seconds):
        with self.span(do, [name], "controller", "asleep"):
            await self.freeze([name], seconds)

    async def of_controllers(self, do, rng):
        away, length, role = rng.uniform(0, 3), rng.uniform(1, 8), rng.choice(("leader", "leader", "follower"))
        names = await self.victims(rng, 3)
        if do in ("kill", "kill-two", "kill-all", "old-disk", "empty-disk"):
            disk = do[:-5] if do.endswith("-disk") else "kept"
            await asyncio.gather(*(self.restart(do, name, away, disk=disk) for name in names[:{"kill-two": 2, "kill-all": 3}.get(do, 1)]))
        elif do == "pause":
            await self.pause(do, names[0], length)
        elif do == "zombie":  # Its last orders are held up, and arrive after its successors'.
            leader = await self.leader()
            held = asyncio.ensure_future(self.server("controller", [], 2, do="cutBetween", target="leader", switches=self.switches))
            await sleep(.25)
            await asyncio.gather(held, self.pause(do, leader, 10))
        elif do == "isolate":
            await self.server("controller", [], length, do="isolateController", target=role)
        elif do == "cut":
            await self.server("controller", [], length, do="cutBetween", target=role, other="follower")
        elif do == "slow-disk":
            await self.server("controller", [], length, do="slowDisk", target=rng.choice((role, role, "all")), delayMs=rng.choice((50, 300, 1500)))
        elif do == "power":
            async with contextlib.AsyncExitStack() as held:
                for name in self.controllers:
                    await held.enter_async_context(self.locks[name])
                await self.server("controller asleep", [], away, do="powerLoss", target=rng.choice((role, "all")))
        elif do == "stop":
            await self.restart(do, names[0], away, signal.SIGTERM, rng.choice(("kept", "kept", "old", "empty")))
        elif do == "upgrade":
            for name in names:
                await self.restart(do, name, 0, signal.SIGTERM)
        elif do == "stop-two":  # One is away while another stops cleanly and comes back, or is killed.
            second = self.restart(do, names[1], away, rng.choice((signal.SIGTERM, signal.SIGTERM, signal.SIGKILL)), rng.choice(("kept", "kept", "old")))
            second = asyncio.ensure_future(self.clients.later(3, second))
            await self.restart(do, names[0], lambda: asyncio.wait([second], timeout=12), signal.SIGTERM)
            await second
        elif do == "amnesia":  # Only two have the last commits. One loses its disk and one sleeps, and then the third is back.
            stale = await self.leader()
            forgetful, sleeper = [name for name in names if name != stale]
            cut = asyncio.ensure_future(self.server("controller", [], 4, do="isolateController", target="leader"))
            await sleep(3.5)
            await asyncio.gather(cut, self.pause(do, sleeper, 10), self.restart(do, forgetful, 0, disk=rng.choice(("old", "empty"))))
        elif do == "flood":
            with self.span(do, self.controllers, "overload"):
                await self.clients.flood(5)
        elif do == "starve":  # A flood, while one controller or all run for a tenth of the time.
            async def stutter(names):
                for _ in range(40):
                    await self.freeze(names, .18)
                    await sleep(.02)
            with self.span(do, self.controllers, "overload"):
                await asyncio.gather(self.clients.flood(7), stutter(names[:rng.choice((1, 3))]))
        elif do == "handover":
            with self.span(do, names[:1], "controller"):
                for resume in (False, True):
                    await self.clients.insist("handover", "POST", f"/v1/cluster/controllers/{names[0]}/handover", {"resume": resume}, seconds=60)
                    await sleep(away)

    # Switches and agents.

    def start_agent(self, switch):
        name = f"agents-{next(self.numbers)}"
        command = [re.sub(r"^(--witness=.*/).*", rf"\g<1>{name}", word) for word in self.process(self.agent[switch])["command"]]
        self.start(name, [word for word in command if not word.startswith("--control-socket")])
        self.agent[switch] = name

    def has_served(self, agent: str, since: float) -> bool:
        file = self.dir / "logs/witness" / agent
        return file.exists() and any(int(at) / 1e6 > since for at in re.findall(r"(\d+) \S+ serving", file.read_text()))

    async def serving(self, switch, since):
        await until(lambda: self.has_served(self.agent[switch], since), 120) or self.trouble("never-serves", f"the agent of {switch} did not serve within 120 s")

    def lose_agent_disk(self, switch, disk):
        if disk != "kept":
            self.note({"k": "forgets", "switch": switch, "t0": time.time()})
            shutil.rmtree(self.dir / "state/agents" / switch, ignore_errors=True)
            disk == "old" and shutil.copytree(self.dir / "state/old" / switch, self.dir / "state/agents" / switch)

    async def kill_agent(self, do, switch, meanwhile, disk="kept"):
        with contextlib.ExitStack() as spans:
            async with self.locks[switch]:
                span = spans.enter_context(self.span(f"{do}, disk {disk}", [switch], "mute"))
                await self.end(self.agent[switch])
                self.lose_agent_disk(switch, disk)
                await meanwhile
                self.start_agent(switch)
            await self.serving(switch, span["t0"])

    async def hang(self, do, switch, seconds, with_agent=False):
        with self.span(do, [switch], "frozen", "mute"):
            await self.freeze([self.switch[switch]] + [self.agent[switch]] * with_agent, seconds)

    async def upgrade_agent(self, do, switch, sleepy=False, kind="upgrade"):
        """It excuses nothing, unless the old agent is paused through it."""
        async with self.locks[switch]:
            if not self.has_served(self.agent[switch], 0):
                return await self.race_agents(do, switch)
            name, old = self.agent[switch], self.process(self.agent[switch])
            with self.span(do, [switch], "mute" if sleepy else kind) as span:
                self.start_agent(switch)
                await asyncio.gather(self.freeze([name] * sleepy, 5 * sleepy), self.serving(switch, span["t0"]))
            if not await until(lambda: not alive(old), 30):
                self.trouble("no-exit", f"{name}, the old agent of {switch}, still ran 30 s after its successor served")
                await self.end(name)

    async def race_agents(self, do: str, switch: str, count: int = 1) -> None:
        """Starts agents beside one that may be starting too. Any of them may be the last to take the switch, and all others must exit."""
        names = [self.agent[switch]]
        with self.span(do, [switch], "upgrade"):
            for _ in range(count):
                self.start_agent(switch)
                names.append(self.agent[switch])
            self.note({"k": "count", "what": "races of agents"})

            def running() -> list[str]:
                return [name for name in names if alive(self.process(name))]
            await until(lambda: len(running()) <= 1, 150)
            *others, self.agent[switch] = running() or names[-1:]
            for name in others:
                self.trouble("no-exit", f"{name} and {self.agent[switch]}, agents of {switch} that were started together, both ran after 150 s")
                await self.end(name)
            await self.serving(switch, 0)

    async def cut_link(self, leaf: str, spine: str, seconds: float) -> None:
        await self.server("link", [f"{leaf} {spine}"], seconds, do="cutLink", switch=leaf, port=48 + model.number(spine))

    async def delete_rules(self, switch):
        target = next(s["openflow"] for s in self.lab["switches"] if s["id"] == switch)
        await asyncio.to_thread(observe.ofctl, target, "del-flows", f"table=5,ip,nw_dst={model.dst(model.tampered_entry(switch))}")

    async def of_switches(self, do, rng, switch=None):
        switch, length = switch or rng.choice(self.switches + list(model.SPINES) * (len(self.switches) // 6)), rng.uniform(.3, 7)
        some = rng.sample(self.switches, rng.randint(1, 3))
        if do == "agent-kill":
            await self.kill_agent(do, switch, sleep(length / 2), rng.choice(("kept", "kept", "old", "empty")))
        elif do == "agent-pause":
            with self.span(do, [switch], "mute"):
                await self.freeze([self.agent[switch]], length)
        elif do == "agent-upgrade":
            await self.upgrade_agent(do, switch, rng.random() < .3)
        elif do == "cut-control":
            await self.server("mute", [switch], length, do="cutControl", switches=[switch])
        elif do == "slow-control":
            await self.server("mute", some, length, do="slowControl", switches=some, delayMs=rng.choice((50, 200, 700)))
        elif do == "cut-switches":
            await self.server("controller", [], length, do="cutBetween", target=rng.choice(("leader", "follower")), switches=some)
        elif do in ("hang", "switch-pause"):
            await self.hang(do, switch, length, do == "switch-pause")
        elif do == "hang-dead-agent":
            await self.kill_agent(do, switch, self.hang(do, switch, length / 4))
        elif do == "hang-new-stream":  # It freezes just as its agent goes back from a relayed stream to a direct one.
            await self.server("controller", [], 3, do="cutBetween", target=rng.choice(("leader", "follower")), switches=[switch])
            await self.hang(do, switch, length / 3)
        elif do in ("reboot", "reboot-switch"):  # The second spares the agent.
            async with self.locks[switch]:
                with self.span(do, [switch], "off"):
                    await self.end(self.switch[switch])
                    if do == "reboot":
                        await self.end(self.agent[switch])
                        self.lose_agent_disk(switch, rng.choice(("empty", "empty", "old", "kept")))
                    await sleep(length / 3)
                    self.start(self.switch[switch])
                    do == "reboot" and self.start_agent(switch)
            with self.span(do, [switch], "boot") as span:
                await self.serving(switch, span["t0"])
        elif do == "reboot-all":
            await asyncio.gather(*(self.of_switches("reboot", rng, one) for one in self.switches))
        elif do == "cut-link":
            await self.cut_link(rng.choice(model.leaves(4)), rng.choice(model.SPINES), length / 2)
        elif do == "evict":  # It forwards on, and stamps versions that are collected elsewhere.
            leaf = rng.choice(model.leaves(4))
            cut = asyncio.ensure_future(self.server("mute", [leaf], 9, do="cutControl", switches=[leaf]))
            await sleep(4)
            with self.span(do, [leaf], "evicted"):
                await asyncio.gather(cut, self.clients.call("evict", "POST", f"/v1/switches/{leaf}/evict", {}))
        elif do == "tamper":  # The agent sleeps for a moment, so that probes and dumps meet the damage.
            with self.span(do, [switch], "damage", "mute"):
                await asyncio.gather(self.freeze([self.agent[switch]], 1.5), self.delete_rules(switch))
