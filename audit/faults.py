"""What the audit does to a lab. Each fault returns once the lab has recovered from it."""

import contextlib
import random
import shutil
import signal
import time
from pathlib import Path

from . import frames, policy, tables
from .disks import Disks
from .lab import hitless
from .processes import Processes
from .record import AuditError, now, wait_until
from .relay import BEHIND, FRONT, Relays

REBUILD_S = 5


class Faults:
    def __init__(self, lab, record, warm_up):
        self._lab, self._record = lab, record
        self.processes = Processes(lab)
        self._controllers, self._agents = self.processes.controllers, self.processes.agents
        self._relays = Relays(self.processes.diallers)
        self._disks = Disks(lab.folder)
        self._away = set()
        for each in self._agents.values():
            # An old and a new agent can't share it.
            each.command.remove(f"--control-socket={each.flag('--control-socket')}")
        if not warm_up:
            for each in self._controllers.values():
                each.command.append("--warm-up-ms=0")

    def restart_by_hand(self):
        """Must come before kill_all_controllers, because `lab restart` knows of no relays."""
        victim = self._leader()
        with self._fault("killController"):
            self._controllers[victim].stop()
            hitless("lab", "restart", "--dir", self._lab.folder, victim)
            self._controllers[victim] = Processes(self._lab).controllers[victim]

    def kill_all_controllers(self):
        """They come back fit for cuts and slow disks. Their disks are copied for later."""
        with self._fault("killAllControllers"):
            for each in self._controllers.values():
                each.send(signal.SIGKILL)
            for name, each in self._controllers.items():
                each.await_exit(each.pid)
                if not self._old_disk(name).exists():
                    shutil.copytree(self._disk(name), self._old_disk(name))
                for flag in ("--agent-listen", "--peer-listen", "--ledger-listen"):
                    address = each.flag(flag)
                    self._relays.open(name, int(address.partition(":")[2]))
                    place = each.command.index(f"{flag}={address}")
                    each.command[place] = f"{flag}={address.replace(FRONT, BEHIND)}"
                each.command = self._disks.command(name, each.command)
                each.start()

    def kill_leader(self, disk):
        victim = self._leader()
        process = self._controllers[victim]
        with self._fault(f"killController, disk {disk}"):
            process.stop()
            self._swap_disk(victim, disk)
            process.start()

    def upgrade_controllers(self):
        for each in self._controllers.values():
            with self._fault("upgradeControllers"):
                each.stop(signal.SIGTERM)
                each.start()

    def isolate_leader(self, seconds, stranded=()):
        """It still reaches all switches, and the stranded ones reach nobody else."""
        victim = self._leader()
        side = [victim, *stranded]
        with self._fault("isolateController"), self._relays.cutting(side, self._others(victim)):
            time.sleep(seconds)

    def slow_disk(self, role, delay_ms):
        """It lasts until that controller neither leads nor owns, and every tenant has committed."""
        victim = self._controller(role)
        with self._fault("slowDisk"), self._disks.slowing(victim, delay_ms):
            wait_until(f"{victim} doesn't lead", lambda: self._leader() != victim)
            wait_until(f"{victim}'s shards move", lambda: victim not in self._owners(victim))
            self._await_commits()

    def cut_between(self, role):
        """Cuts that controller from a follower, until every tenant has committed."""
        leader = self._leader()
        first, second = random.sample(self._others(leader), 2)
        one = leader if role == "leader" else first
        with self._fault("cutBetween"), self._relays.cutting([one], [second]):
            self._await_commits()

    def cut_from_switch(self, role):
        """It lasts until every tenant has committed, which takes that switch."""
        victim, switch = self._controller(role), random.choice(policy.LEAVES)
        with self._fault("cutBetween", [switch]), self._relays.cutting([victim], [switch]):
            self._await_commits()

    def hang_switch(self):
        """Its agent runs on. It lasts until every controller calls the switch unreachable."""
        switch = random.choice(list(self._agents))
        with self._fault("hangSwitches", [switch], recover=False):
            wake = self.processes.switches[switch].pause()
            for name in self._awake():
                path = f"/v1/switches/{switch}"
                wait_until(
                    f"{name} calls {switch} unreachable",
                    lambda: self._lab.read(name, path).get("reachable") is False,
                )
            wake()
        self._await_recovery()

    def zombie(self, seconds, meanwhile=lambda: None):
        """Pauses the leader with writes on their way, which arrive once the switches are fenced.

        It wakes cut off from its peers, so that nobody can tell it before it acts.
        """
        victim = self._leader()
        process, others = self._controllers[victim], self._others(victim)
        with self._fault(f"zombie for {seconds} s"):
            with self._relays.holding([victim], self._agents):
                time.sleep(0.5)
                wake = process.pause()
                self._away.add(victim)
                wake_at = now() + seconds
                self._await_replacement(victim)
            meanwhile()
            time.sleep(max(0, wake_at - now()))
            with self._fault("zombie wakes", recover=False), self._relays.cutting([victim], others):
                wake()
                self._away.remove(victim)
                time.sleep(1.5)

    def kill_agents(self):
        with self._fault("killAgents"):
            for each in self._agents.values():
                each.stop()
                each.start()

    def copy_agents_disks(self):
        for switch in self._agents:
            shutil.copytree(self._disk(switch), self._old_disk(switch))

    def lose_agents_disks(self, disk):
        """The switches keep their tables, and forward throughout."""
        with self._fault("loseAgentDisks", self._agents):
            began = now()
            for switch, each in self._agents.items():
                each.stop()
                self._swap_disk(switch, disk)
                each.start()
            wait_until("the agents serve", lambda: self._served_since(began) == set(self._agents))

    def strand_forgetful_agent(self, switch, disk):
        """It loses the new epoch, and then reaches only a leader that never heard of that epoch."""
        victim, agent = self._leader(), self._agents[switch]
        others = self._others(victim)
        rest = [*others, *(each for each in self._agents if each != switch)]
        with self._fault("loseAgentDisks", [switch]), self._relays.cutting([victim], rest):
            with self._relays.cutting([victim], [switch]):
                self._away.add(victim)
                self._await_replacement(victim)
                agent.stop()
            self._swap_disk(switch, disk)
            began = now()
            agent.start()
            with self._relays.cutting([switch], others):
                wait_until(f"{switch}'s agent serves", lambda: switch in self._served_since(began))
                time.sleep(3)
            self._away.remove(victim)

    def pause_agents(self, switches, seconds):
        """The leader is cut off from its peers meanwhile, so they wake to orders of two epochs."""
        victim = self._leader()
        with self._fault("pauseAgents", switches):
            wakes = [self._agents[switch].pause() for switch in switches]
            with self._relays.cutting([victim], self._others(victim)):
                time.sleep(seconds)
                for wake in wakes:
                    wake()
                time.sleep(1)

    def upgrade_agents(self):
        """One old agent is paused throughout, and wakes to find that it was replaced."""
        with self._fault("upgradeAgents"):
            began, sleeper = now(), random.choice(list(self._agents))
            old_pids = {switch: each.pid for switch, each in self._agents.items()}
            wake = self._agents[sleeper].pause()
            for each in self._agents.values():
                each.start()
            wait_until("the new agents serve", lambda: self._served_since(began) == set(old_pids))
            wake()
            for switch, each in self._agents.items():
                each.await_exit(old_pids[switch])

    def cut_control(self, seconds, switch=None):
        switch = switch or random.choice(policy.LEAVES)
        with self._fault("cutControl"), self._relays.cutting([switch], self._controllers):
            time.sleep(seconds)

    @contextlib.contextmanager
    def link_cut(self, leaf, spine):
        with self._fault("cutLink", [leaf, spine], recover=False):
            self._set_port(leaf, policy.uplink(spine), carries=False)
            yield
            self._set_port(leaf, policy.uplink(spine), carries=True)

    def pause_switch(self, seconds):
        switch = random.choice(list(self._agents))
        with self._fault("pauseSwitches", [switch], recover=False):
            wake = self.processes.switches[switch].pause()
            time.sleep(seconds)
            wake()

    def reboot_switch(self, switch, disk="empty"):
        """A switch stores no rules, so the disk is its agent's."""
        both = self.processes.switches[switch], self._agents[switch]
        with self._fault("rebootSwitches", [switch]):
            for each in both:
                each.stop()
            self._swap_disk(switch, disk)
            began = now()
            for each in both:
                each.start()
            wait_until(f"{switch}'s agent serves", lambda: switch in self._served_since(began))
            self._await_recovery()
            time.sleep(REBUILD_S)

    @contextlib.contextmanager
    def _fault(self, verb, switches=(), recover=True):
        event = self._record.add("fault", do=verb, switches=list(switches), began=now())
        try:
            yield
            if recover:
                self._await_recovery()
        finally:
            event["ended"] = now()
        print(f"  {verb} {' '.join(switches)}: {now() - event['began']:.1f} s", flush=True)

    def _await_recovery(self):
        for name in self._awake():
            wait_until(f"{name} is ready", lambda: self._lab.is_ready(name))
        self._await_switches(lambda switch: switch["reachable"])
        wait_until("all have shards", lambda: self._owners(None) >= set(self._awake()))

    def _await_commits(self):
        """Until every tenant that has operators has a commit in force that was sent after now."""
        began = now()
        tenants = {each["tenant"] for each in self._record.of("request")}

        def done():
            recent = [each for each in self._record.of("request") if each["sent"] > began]
            return {each["tenant"] for each in recent if _is_in_force(each)}

        wait_until("every tenant commits in spite of the fault", lambda: done() >= tenants)

    def _await_replacement(self, victim):
        wait_until("its shards move", lambda: victim not in self._owners(victim))
        epoch = wait_until("the epoch is known", lambda: self._cluster().get("epoch"))
        self._await_switches(lambda switch: switch["epoch"] >= epoch)

    def _await_switches(self, condition):
        for name in self._awake():

            def all_meet_it():
                listed = self._lab.read(name, "/v1/switches").get("switches", [])
                return {each["id"] for each in listed if condition(each)} >= set(self._agents)

            wait_until(f"{name} reaches the switches", all_meet_it)

    def _served_since(self, began):
        entries = self._lab.witness()
        return {e["switch"] for e in entries if e["did"] == "serving" and e["at"] > began}

    def _cluster(self):
        return self._lab.read(random.choice(self._awake()), "/v1/cluster")

    def _owners(self, if_unknown):
        return set(self._cluster().get("shardOwners", [if_unknown]))

    def _leader(self):
        return wait_until("there is a leader", lambda: self._cluster().get("leader"))

    def _controller(self, role):
        leader = self._leader()
        return leader if role == "leader" else random.choice(self._others(leader))

    def _awake(self):
        return [name for name in self._controllers if name not in self._away]

    def _others(self, victim):
        return [name for name in self._controllers if name != victim]

    def _set_port(self, switch, port, carries):
        if self._lab.is_ovs:
            for way in ("forward", "receive"):
                setting = way if carries else f"no-{way}"
                if tables.ofctl(self._lab, switch, "mod-port", str(port), setting) is None:
                    raise AuditError(f"{switch} didn't set port {port} to {setting}")
        else:
            line = f"{'restore' if carries else 'cut'} {switch} {port}"
            if problem := frames.command(self._lab, switch, line):
                raise AuditError(f"{line}: {problem}")

    def _swap_disk(self, name, disk):
        if disk != "kept":
            shutil.rmtree(self._disk(name))
        if disk == "old":
            shutil.copytree(self._old_disk(name), self._disk(name))

    def _disk(self, name):
        if name in self._controllers:
            return Path(self._controllers[name].flag("--data-dir"))
        return Path(self._agents[name].flag("--data-dir"), name)

    def _old_disk(self, name):
        return self._lab.folder / "old-disks" / name


def _is_in_force(request):
    return any(answer["state"] in ("IN_FORCE", "COLLECTED") for answer in request["answers"])
