"""Applies random network files, and holds real frames and `hitless trace` against what the manual says that a file means."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import json
import random
from typing import TYPE_CHECKING, NamedTuple

from ..frames import frame

if TYPE_CHECKING:
    from .drills import Drills

PORT, PORTS, ANY_PORT, FILES, TRACES = 4, (22, 53, 443), 40_000, 4, 4
PROTOCOLS = {"icmp": 1, "tcp": 6, "udp": 17}
SYN, ACK = 0x02, 0x10


class Endpoint(NamedTuple):
    switch: str
    prefix: str
    host: str


# The addresses nest: the internet holds the office, which holds the lab.
ENDPOINTS = {
    "internet": Endpoint("leaf-2", "0.0.0.0/0", "192.0.2.9"),
    "office": Endpoint("leaf-3", "10.1.0.0/16", "10.1.1.5"),
    "lab": Endpoint("leaf-4", "10.1.2.0/24", "10.1.2.5"),
    "db": Endpoint("leaf-5", "10.2.0.1", "10.2.0.1"),
}


class Rule(NamedTuple):
    allows: bool
    source: str
    target: str
    protocol: str | None
    ports: tuple[int, ...]
    replies: bool

    def text(self) -> str:
        keys = {"from": self.source, "to": self.target, "protocol": self.protocol, "ports": list(self.ports), "replies": self.replies}
        return f"  - {'allow' if self.allows else 'deny'}: {json.dumps({key: value for key, value in keys.items() if value})}\n"

    def covers(self, source: str, target: str, protocol: str, port: int) -> bool:
        return self.source in ("any", source) and self.target in ("any", target) and self.protocol in (None, protocol) and port in (self.ports or [port])


class Packet(NamedTuple):
    """It enters at `entry` with the address of `source`."""

    entry: str
    source: str
    target: str
    protocol: str
    ports: tuple[int, int]
    is_syn: bool

    def frame(self, vlan: int, number: int) -> bytes:
        data = frame(vlan, number, ENDPOINTS[self.target].host, ENDPOINTS[self.source].host, PROTOCOLS[self.protocol], self.ports, tcp_flags=SYN if self.is_syn else ACK)
        return len(data).to_bytes(2, "big") + data

    def is_allowed(self, rules: list[Rule]) -> bool:
        for rule in rules if self.entry == self.source else []:
            if rule.covers(self.source, self.target, self.protocol, self.ports[1]):
                return rule.allows
            if rule.replies and not self.is_syn and rule.covers(self.target, self.source, self.protocol, self.ports[0]):
                return True
        return False


def random_rule(rng: random.Random) -> Rule:
    source, target = rng.sample([*ENDPOINTS, "any", "any"], 2)
    allows, protocol = rng.random() < 0.65, rng.choice([None, "icmp", "tcp", "tcp", "udp"])
    ports = tuple(rng.sample(PORTS, rng.randint(0, 2))) if protocol in ("tcp", "udp") else ()
    return Rule(allows, source, target, protocol, ports, allows and protocol == "tcp" and bool(ports) and rng.random() < 0.6)


def packets() -> list[Packet]:
    found = []
    for source, target in itertools.permutations(ENDPOINTS, 2):
        found.append(Packet(source, source, target, "icmp", (0x0800, 0), False))
        for port in PORTS:
            found += [Packet(source, source, target, "udp", ports, False) for ports in ((ANY_PORT, port), (port, ANY_PORT))]
            found += [Packet(source, source, target, "tcp", ports, True) for ports in ((ANY_PORT, port), (port, ANY_PORT), (port, 22))]
            found.append(Packet(source, source, target, "tcp", (port, ANY_PORT), False))
        found += [Packet(entry, source, target, "udp", (ANY_PORT, 53), False) for entry in ENDPOINTS if entry not in (source, target)]
    return found


def text(tenant: str, vlan: int, rules: list[Rule]) -> str:
    ends = "".join(f"  {name}: {{switch: {end.switch}, port: {PORT}, vlan: {vlan}, address: {end.prefix}}}\n" for name, end in ENDPOINTS.items())
    return f"tenant: {tenant}\nendpoints:\n{ends}rules:\n" + "".join(rule.text() for rule in rules)


async def deliveries(drills: Drills, vlan: int, sent: list[Packet]) -> list[set[str]]:
    """The endpoints at which each packet came out."""
    arrived: list[set[str]] = [set() for _ in sent]
    writers, listeners = {}, []

    async def listen(name: str, reader: asyncio.StreamReader) -> None:
        with contextlib.suppress(EOFError, OSError):
            while data := await reader.readexactly(int.from_bytes(await reader.readexactly(2), "big")):
                if number := data.partition(b"audit!")[2][:8]:
                    arrived[int.from_bytes(number, "big")].add(name)

    for name, end in ENDPOINTS.items():
        where, is_ovs = drills.described(end.switch)["frames"].removeprefix("unix:"), drills.faults.lab["dataplane"] == "ovs"
        reader, writers[name] = await asyncio.open_unix_connection(f"{where}/p{PORT}" if is_ovs else where)
        if not is_ovs:
            writers[name].write(f"{end.switch} {PORT}\n".encode())
        listeners.append(asyncio.ensure_future(listen(name, reader)))
    await asyncio.sleep(1)
    for number, packet in enumerate(sent):
        writers[packet.entry].write(packet.frame(vlan, number))
        await asyncio.sleep(0.01)
    await asyncio.sleep(3)
    for writer in writers.values():
        writer.close()
    await asyncio.gather(*listeners)
    return arrived


async def check(drills: Drills) -> None:
    (tenant, vlan), rng, sent = drills.newcomer("filed"), drills.rng, packets()
    file, plan = drills.faults.dir / "network.yaml", drills.faults.dir / "network.plan"
    for _ in range(FILES):
        rules = [random_rule(rng) for _ in range(10)]
        file.write_text(text(tenant, vlan, rules))
        await drills.faults.command("apply", "-f", file, "--timeout", "60s", must=True)
        arrived = await deliveries(drills, vlan, sent)
        for packet, where in zip(sent, arrived):
            drills.expect(where == ({packet.target} if packet.is_allowed(rules) else set()), "network-file",
                          f"{packet} came out at {where or 'no endpoint'} under\n{file.read_text()}")
        drills.faults.note({"k": "count", "what": "network files"})
        ported = [(packet, bool(where)) for packet, where in zip(sent, arrived) if packet.protocol != "icmp"]
        passed, dropped = [one for one in ported if one[1]], [one for one in ported if not one[1]]
        for packet, did_arrive in (rng.choice(some) for some in (passed, dropped) * (TRACES // 2) if some):
            code, said = await drills.faults.command(
                "trace", tenant, "--from", packet.entry, "--src", ENDPOINTS[packet.source].host, "--to", ENDPOINTS[packet.target].host,
                "--protocol", packet.protocol, "--src-port", packet.ports[0], "--port", packet.ports[1], *["--syn"] * packet.is_syn)
            drills.expect(code == (0 if did_arrive else 5), "trace", f"{packet} {'arrived' if did_arrive else 'was dropped'}, and trace exited with {code}: {said}")

    file.write_text(text(tenant, vlan, [Rule(True, "any", "any", None, (), False)]))
    await drills.faults.command("plan", "-f", file, "--save", plan, must=True)
    version = (await drills.post(tenant, True, put=drills.deny("leaf-4")))[1]["version"]
    code, said = await drills.faults.command("apply", "-f", plan)
    drills.expect(code == 3 and await drills.version(tenant) == version, "stale-plan", f"a plan from before the last commit exited with {code}: {said}")
    await drills.post(tenant, True, replace=True, wait="COLLECTED")
