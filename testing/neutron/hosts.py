"""Linux hosts that are plugged in as Nova would plug them, and what gets from one to another."""

import contextlib
import ctypes
import itertools
import os
import select
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from ..runner.job import ROOT
from .fabric import Fabric
from .waiting import PATIENCE_S

MACHINE = ROOT / "testing/lab/src/main/resources/dev/hitless/lab/hosts/machine.py"
SERVED_PORTS = (22, 80, 5432)
EVERY_PROTOCOL = 3
SO_RCVBUFFORCE = 33
ROUND_S = 0.5

_numbers = itertools.count(101)
_source_ports = itertools.cycle(range(32_768, 61_000))


class Probe(NamedTuple):
    """An ICMP probe is an echo request, and has port 0."""

    source: str
    target: str
    protocol: str
    port: int


class Host:
    def __init__(self, fabric: Fabric, port: Any) -> None:
        self._fabric = fabric
        self.id = port["id"]
        self.addresses = sorted((each["ip_address"] for each in port["fixed_ips"]), key=lambda each: ":" in each)
        self.address = self.addresses[0]
        command = ["unshare", "--net", sys.executable, MACHINE, port["mac_address"], fabric.folder]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._interfaces: list[tuple[str, str]] = []

    def tell(self, *order: object) -> str:
        assert self._process.stdin and self._process.stdout
        print(*order, sep="\t", file=self._process.stdin, flush=True)
        answer = self._process.stdout.readline()
        assert answer, f"the host {self.address} failed at {order}"
        return answer.strip()

    def plug(self, switch: str) -> None:
        name = f"p{next(_numbers)}"
        cable = self._fabric.ovs_folder(switch) / name
        settings = ["type=dummy", f"external_ids:iface-id={self.id}", f'options:pstream="punix:{cable}"']
        self._fabric.vsctl(switch, "add-port", "br0", name, "--", "set", "interface", name, *settings)
        self._interfaces.append((switch, name))
        self.tell("plug", cable, "")

    def boot(self) -> str:
        """Returns its lease."""
        lease = self.tell("lease")
        if ":" in self.addresses[-1]:
            assert self.tell("start ipv6", "SLAAC").startswith(f"{self.addresses[-1]}/")
        for port in SERVED_PORTS:
            self.tell("serve", port)
        with self.inside():
            Path("/proc/sys/net/ipv4/ping_group_range").write_text("0 0")
        return lease

    def stop(self) -> None:
        self._process.kill()
        self._process.communicate()
        while self._interfaces:
            switch, name = self._interfaces.pop()
            self._fabric.vsctl(switch, "del-port", name)

    @contextlib.contextmanager
    def inside(self) -> Iterator[None]:
        """Puts this thread into the host's network namespace, where the sockets that it makes then stay."""
        with open("/proc/thread-self/ns/net") as home, open(f"/proc/{self._process.pid}/ns/net") as there:
            _enter(there.fileno())
            try:
                yield
            finally:
                _enter(home.fileno())


def _enter(namespace: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(namespace, 0) != 0:
        raise OSError(os.strerror(ctypes.get_errno()))


def probes_between(hosts: list[Host]) -> list[Probe]:
    services = [("icmp", 0), *itertools.product(("tcp", "udp"), SERVED_PORTS)]
    return [
        Probe(source, target, *service)
        for one, other in itertools.permutations(hosts, 2)
        for source, target in itertools.product(one.addresses, other.addresses)
        if (":" in source) == (":" in target)
        for service in services
    ]


def send(hosts: list[Host], probes: list[Probe], awaited: set[Probe]) -> tuple[set[Probe], set[Probe]]:
    """Sends the probes at least twice, and until the awaited ones are answered.

    Returns those that were answered, and those that were seen on their target's cable, answered or not.
    """
    by_address = {address: host for host in hosts for address in host.addresses}
    answered: set[Probe] = set()
    arrived: set[Probe] = set()
    sent: set[tuple[Probe, int]] = set()
    deadline = time.monotonic() + PATIENCE_S
    with contextlib.ExitStack() as open_sockets:
        taps = [open_sockets.enter_context(_tap(host)) for host in hosts]
        for number in itertools.count():
            if (number >= 2 and awaited <= answered) or time.monotonic() > deadline or arrived - awaited:
                break
            with contextlib.ExitStack() as round_sockets:
                asked = {}
                for probe in set(probes) - answered:
                    source_port = next(_source_ports)
                    sent.add((probe, source_port))
                    asked[round_sockets.enter_context(_ask(by_address[probe.source], probe, source_port))] = probe
                time.sleep(min(ROUND_S * (number + 1), 10))
                answered |= {probe for each, probe in asked.items() if _is_answered(each)}
            for tap in taps:
                arrived |= {probe for probe, _ in sent.intersection(_heard(tap))}
    return answered, arrived | answered


def _tap(host: Host) -> socket.socket:
    with host.inside():
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
        tap.bind(("eth0", EVERY_PROTOCOL))
    tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    tap.setblocking(False)
    return tap


def _ask(host: Host, probe: Probe, source_port: int) -> socket.socket:
    is_ipv6 = ":" in probe.source
    kind = socket.SOCK_STREAM if probe.protocol == "tcp" else socket.SOCK_DGRAM
    protocol = (socket.IPPROTO_ICMPV6 if is_ipv6 else socket.IPPROTO_ICMP) if probe.protocol == "icmp" else 0
    with host.inside():
        asking = socket.socket(socket.AF_INET6 if is_ipv6 else socket.AF_INET, kind | socket.SOCK_NONBLOCK, protocol)
    asking.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    # It may have no route, or the port may be taken. Such a probe is sent again in the next round.
    with contextlib.suppress(OSError):
        asking.bind((probe.source, source_port))
        asking.connect((probe.target, probe.port))
        asking.send(bytes([128 if is_ipv6 else 8]) + bytes(7))
    return asking


def _is_answered(asking: socket.socket) -> bool:
    with contextlib.suppress(OSError):
        return bool(asking.getpeername() if asking.type == socket.SOCK_STREAM else asking.recv(64))
    return False


def _heard(tap: socket.socket) -> Iterator[tuple[Probe, int]]:
    """Each packet that has come in, as a probe and its source port. An echo's id stands for that port."""
    waiting = select.poll()
    waiting.register(tap, select.POLLIN)
    while waiting.poll(0):
        packet, (_, ethertype, direction, _, _) = tap.recvfrom(2000)
        if direction == socket.PACKET_OUTGOING or ethertype not in (0x0800, 0x86DD):
            continue
        if ethertype == 0x0800:
            family, number, ends, body = socket.AF_INET, packet[9], (packet[12:16], packet[16:20]), packet[20:]
        else:
            family, number, ends, body = socket.AF_INET6, packet[6], (packet[8:24], packet[24:40]), packet[40:]
        source, target = (socket.inet_ntop(family, each) for each in ends)
        first, second, third = struct.unpack_from("!HHH", body)
        if number in (socket.IPPROTO_TCP, socket.IPPROTO_UDP):
            yield Probe(source, target, "tcp" if number == socket.IPPROTO_TCP else "udp", second), first
        elif body[0] in (8, 128):
            yield Probe(source, target, "icmp", 0), third
