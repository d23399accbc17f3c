"""The load of the tenants that have network files: an operator for each, and a process whose hosts open connections and answer them."""

import asyncio
import heapq
import itertools
import json
import os
import queue
import random
import struct
import time
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from ..frames import EdgePort, frame
from . import model, observe
from .clients import Clients
from .security_groups import ADDRESSES, ECHO, HOSTS, ICMP, PACKET_PORTS, PORT, SCTP, TCP, TIMESTAMP, UDP, Files, Packet, Place, in_ipv6, places

COMMITS_A_SECOND, REQUESTS_A_SECOND = 1.5, 200
SYN, SYN_ACK = 0x02, 0x12
ICMPV6, ECHO_V6 = 58, 128


async def operator(clients: Clients, tenant: str, seed: int, has_ipv6: bool) -> None:
    """It begins once the format level allows network files, or edits."""
    rng = random.Random(f"{tenant} {seed}")
    files, serials = Files(tenant, rng, has_ipv6), itertools.count(1)

    def next_change(version: int) -> dict[str, Any]:
        if version and rng.random() < .08:
            return {"rollbackTo": rng.randint(max(1, version - 20), version)}
        if tenant != model.EDITED:
            return {"network": files.next(next(serials))}
        return {"edit": files.edit(next(serials))} if version and rng.random() < .8 else {"network": files.without_machines()}
    while clients.running and (await clients.call("cluster", "GET", "/v1/cluster"))[1].get("level", 0) < (11 if tenant == model.EDITED else 6):
        await asyncio.sleep(1)
    while clients.running:
        version = clients.version[tenant]
        if clients.open[tenant] < 6:
            clients.spawn(clients.commit(tenant, next_change(version)))
        await asyncio.sleep(rng.expovariate(COMMITS_A_SECOND / (1 + 3 * (model.FILED.index(tenant) % 3))))


async def leave(clients: Clients, lab: dict[str, Any]) -> None:
    """The judge doesn't know which entries a file needs, but it knows that an empty policy needs none."""
    await asyncio.gather(*(clients.send(clients.draft(tenant, change={"replace": True}), 20_000, "COLLECTED", last=True) for tenant in model.FILED if clients.version[tenant]))
    for switch in lab["switches"]:
        if dump := observe.dump(switch, {}):
            clients.note(dump | {"emptied": True})


def _frame(vlan: int | None, number: int, packet: Packet, is_reply: bool) -> bytes:
    """A connection tracker wants true checksums, and an acknowledgement of the first sequence number."""
    is_v6 = ":" in packet.source
    protocol = ICMPV6 if is_v6 and packet.protocol == ICMP else packet.protocol
    addresses_at, body_at = (26, 58) if is_v6 else (30, 38)
    data = bytearray(frame(vlan or 0, number, packet.target, packet.source, protocol, packet[3:], tcp_flags=SYN_ACK if is_reply else SYN))
    if packet.protocol == ICMP:
        struct.pack_into("!BBHHH", data, body_at, ECHO_V6 + is_reply if is_v6 else packet.source_port, 0, 0, packet.target_port, 1)
    elif protocol == TCP:
        struct.pack_into("!I", data, body_at + 8, is_reply)
    if checksum_at := {ICMP: 2, ICMPV6: 2, TCP: 16, UDP: 6}.get(protocol):
        covered = data[body_at:] if protocol == ICMP else data[addresses_at:] + struct.pack("!HH", protocol, len(data) - body_at)
        struct.pack_into("!H", data, body_at + checksum_at, -sum(struct.unpack(f"!{len(covered) // 2}H", covered)) % 0xFFFF or 0xFFFF)
    return bytes(data if vlan else data[:12] + data[16:])


def _request(rng: random.Random, number: int, has_ipv6: bool) -> tuple[str, Place, Packet]:
    """Each is a new connection. Some come from where their endpoint may have moved to, and some from another's place."""
    tenant, (source, target), protocol = rng.choice(model.FILED), rng.sample(list(HOSTS), 2), rng.choice((TCP, TCP, UDP, UDP, SCTP, ICMP))
    sender, fresh = HOSTS[source] if rng.random() < .9 else rng.choice(list(ADDRESSES)), 2000 + number % 60_000
    ports = (rng.choice((ECHO, TIMESTAMP)), fresh) if protocol == ICMP else (fresh, rng.choice(PACKET_PORTS))
    if protocol != ICMP and rng.random() < .1:  # It looks like a reply.
        ports = ports[1], ports[0]
    if has_ipv6 and rng.random() < .5:
        source, target, ports = in_ipv6(source), in_ipv6(target), (ECHO, fresh) if protocol == ICMP else ports
    return tenant, places(tenant, sender)[rng.random() < .2], Packet(source, target, protocol, *ports)


def hosts(lab: dict[str, Any], seed: int, has_ipv6: bool, file: Path, sending: Event, stop: Event) -> None:
    """Records each packet as it is sent and as it arrives. A request that arrives is answered, at once or some seconds later."""
    rng, numbers, parent, due = random.Random(f"hosts {seed}"), itertools.count(1), os.getppid(), 0.
    arrivals: queue.SimpleQueue[dict[str, Any]] = queue.SimpleQueue()
    requests: dict[int, tuple[str, Packet]] = {}
    replies: list[tuple[float, int, str, Place, Packet]] = []
    described = SimpleNamespace(switches={switch["id"]: switch for switch in lab["switches"]}, is_ovs=lab["dataplane"] == "ovs")
    ports = {leaf: EdgePort(described, leaf, PORT, lambda number, seen: arrivals.put(seen | {"k": "arrived", "number": number, "t0": time.time()})) for leaf in model.leaves(4)}

    def send(number: int, tenant: str, place: Place, packet: Packet, answers: int | None = None) -> None:
        note(json.dumps({"k": "sent", "number": number, "t0": time.time(), "tenant": tenant, "entry": place, "packet": packet, "answers": answers}))
        ports[place.switch].send(_frame(place.vlan, number, packet, bool(answers)))
    with open(file, "w") as out:
        note = partial(print, file=out)
        while not stop.is_set() and os.getppid() == parent:
            due = max(due + 1 / REQUESTS_A_SECOND, time.time())
            time.sleep(max(0, due - time.time()))
            while not arrivals.empty():
                note(json.dumps(seen := arrivals.get()))
                tenant, request = requests.pop(seen["number"], ("", None))
                if reply := request and request.reply():
                    heapq.heappush(replies, (time.time() + rng.choice((0, 0, rng.uniform(0, 8))), seen["number"], tenant, Place(seen["switch"], seen["vlan"]), reply))
            if sending.is_set():
                tenant, place, packet = _request(rng, number := next(numbers), has_ipv6)
                requests[number] = tenant, packet
                send(number, tenant, place, packet)
                while replies and replies[0][0] <= time.time():
                    _, answers, tenant, place, packet = heapq.heappop(replies)
                    send(next(numbers), tenant, place, packet, answers)
