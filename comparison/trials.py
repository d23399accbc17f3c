"""What is measured. Nothing here knows which system it drives."""

import math
import os
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .packets import Hosts
from .tenants import OPEN_PORT

CHANGES_PER_SECOND, FLIPS, AGENT_PAUSE_S = 5, 10, 3

# Longer than either system keeps an old version, or OVN's agent waits before it clears.
SETTLE_S, RESTART_S = 1, 12


class Trials:
    def __init__(self, system, switches, tenants, random):
        self._system, self._random, self._flip_seconds = system, random, 0
        self._hosts = Hosts(system, switches)
        self._probed, *others = tenants
        # In turn, so that no two changes of one tenant are under way together.
        self._turns = iter(others * 100)
        self._replaced = {}
        self._pool = ThreadPoolExecutor(256)

    def steady(self, seconds):
        cpu_before, start = self._cpu_seconds(), time.monotonic()
        times = self._changes(seconds)
        cores = (self._cpu_seconds() - cpu_before) / (time.monotonic() - start)
        percentiles = {f"p{n}Ms": times[math.ceil(len(times) * n / 100) - 1] for n in (50, 99)}
        return percentiles | {"maxMs": times[-1], "changes": len(times), "cores": round(cores, 1)}

    def size(self):
        pages = "".join(self._proc("status"))
        memory = sum(map(int, re.findall(r"RssAnon:\s+(\d+)", pages))) // 1024
        return {"memoryMiB": memory, "flowsOnASwitch": len(self._flow_ages())}

    def failover(self, kill):
        threading.Timer(2, kill).start()
        with self._streaming() as packets:
            slowest = self._changes(10)[-1]
        return {"slowestMs": slowest} | packets

    def flips(self):
        """Both policies deny the packets: one at the sender's switch, one at the receiver's."""
        with self._streaming() as packets:
            for _ in range(FLIPS):
                self._flip()
                time.sleep(SETTLE_S)
        return {"flips": FLIPS} | packets

    def flip_with_agent_paused(self):
        self._flip()
        time.sleep(SETTLE_S)
        with self._streaming() as packets:
            threading.Timer(AGENT_PAUSE_S + self._flip_seconds, self._agent().pause()).start()
            self._flip()
            time.sleep(SETTLE_S)
        return packets

    def agent_restart(self):
        with self._streaming() as packets:
            start = time.monotonic()
            self._agent().stop()
            self._agent().start()
            # The change is to another denial than the one that is probed.
            waited = self._change(self._probed, 1, self._probed.fresh_denial(self._random), start)
            time.sleep(max(SETTLE_S, start + RESTART_S - time.monotonic()))
        since = time.monotonic() - start
        written = sum(age < since for age in self._flow_ages())
        return {"flowsWritten": written, "nextChangeMs": waited} | packets

    def outcome(self):
        """Every changed tenant's old port must be open now, and its new one shut."""
        changed = self._replaced.values()
        allowed = [self._hosts.send(tenant, port) for tenant, port in changed]
        denied = [self._hosts.send(tenant, tenant.denials[0].port) for tenant, _ in changed]
        return self._hosts.tally(allowed, denied)

    def _changes(self, seconds):
        """Each is sent on schedule, whether or not the last is done. Returns their sorted times."""
        start, pending = time.monotonic(), []
        for count in range(seconds * CHANGES_PER_SECOND):
            tenant, due = next(self._turns), start + count / CHANGES_PER_SECOND
            self._replaced[tenant.number] = tenant, tenant.denials[0].port
            new = tenant.fresh_denial(self._random)
            time.sleep(max(0, due - time.monotonic()))
            pending.append(self._pool.submit(self._change, tenant, 0, new, due))
        return sorted(each.result() for each in pending)

    def _change(self, tenant, index, new, due):
        self._system.replace(tenant, index, new)
        tenant.denials[index] = new
        return round((time.monotonic() - due) * 1000)

    def _flip(self):
        denial = self._probed.denials[0]
        moved = denial._replace(at_sender=not denial.at_sender)
        self._flip_seconds = self._change(self._probed, 0, moved, time.monotonic()) / 1000

    def _streaming(self):
        return self._hosts.streaming(self._probed, OPEN_PORT, self._probed.denials[0].port)

    def _agent(self):
        return self._system.agent(self._probed.hosts[0].switch)

    def _flow_ages(self):
        switch = self._system.openflow(self._probed.hosts[0].switch)
        dump = subprocess.check_output(["ovs-ofctl", "-O", "OpenFlow14", "dump-flows", switch])
        return [float(age) for age in re.findall(rb"duration=([\d.]+)s", dump)]

    def _cpu_seconds(self):
        ticks = [map(int, stat.rpartition(")")[2].split()[11:13]) for stat in self._proc("stat")]
        return sum(map(sum, ticks)) / os.sysconf("SC_CLK_TCK")

    def _proc(self, file):
        return [Path(f"/proc/{p.pid}/{file}").read_text() for p in self._system.control_plane()]
