"""Untagged hosts whose connections are tracked, for `audit.kernel.tracking`."""

import contextlib
import itertools
import socket
import threading
from pathlib import Path

from .. import plan
from ..processes import run
from .hosts import GATEWAY_MAC, Host

# An allowed packet gets far longer to arrive than a forbidden one is waited for.
ALLOWED_S, FORBIDDEN_S = 30, 3


class TrackedHosts:
    def __init__(self) -> None:
        self._hosts: list[Host] = []
        self._ends: list[socket.socket] = []
        self._stop = threading.Event()
        self._counted = (0, 0)

    def plug(self) -> None:
        self._hosts = [self._plug(port, 0, plan.TRACKED_PORTS, f"ofport_request={port}") for port in plan.TRACKED_PORTS]

    def plug_by_id(self) -> None:
        self._hosts = [
            self._plug(number, leaf, plan.NAMED_HOSTS, f"external_ids:iface-id={plan.interface_id(number)}")
            for leaf, number in enumerate(plan.NAMED_HOSTS)
        ]

    @staticmethod
    def _plug(number: int, leaf: int, neighbours: tuple[int, ...], setting: str) -> Host:
        host = Host(plan.Tenant(f"tracked{number}", number, 0), leaf, tags=False)
        host.address = plan.tracked_address(number)
        run(*host.command("ip", "address", "add", f"{host.address}/24", "dev", "eth0"))
        for other in map(plan.tracked_address, neighbours):
            run(*host.command("ip", "neighbour", "add", other, "lladdr", GATEWAY_MAC, "dev", "eth0"))
        run("ovs-vsctl", "add-port", plan.LEAVES[leaf], host.cable, "--", "set", "interface", host.cable, setting)
        return host

    def connects(self, port: int, expected: bool = True, sender: int = 0) -> bool:
        """Between the first two hosts."""
        source, target = self._hosts[sender], self._hosts[1 - sender]
        client, listener = (host.open_socket(socket.SOCK_STREAM) for host in (source, target))
        with listener:
            listener.bind(("", port))
            listener.listen()
            client.settimeout(ALLOWED_S if expected else FORBIDDEN_S)
            if client.connect_ex((target.address, port)) != 0:
                client.close()
                return False
            self._ends = [client, listener.accept()[0]]
        return True

    def carries(self, sender: int, expected: bool) -> bool:
        """Whether a byte from that end crosses the last connection."""
        self._ends[1 - sender].settimeout(ALLOWED_S if expected else FORBIDDEN_S)
        self._ends[sender].send(b"?")
        with contextlib.suppress(TimeoutError):
            return self._ends[1 - sender].recv(100) != b""
        return False

    def lose_connections(self) -> None:
        run("ovs-appctl", "dpctl/flush-conntrack")

    def demand_openings(self) -> None:
        Path("/proc/sys/net/netfilter/nf_conntrack_tcp_loose").write_text("0")

    def start_datagrams(self, ports: list[int]) -> None:
        def send() -> None:
            with self._hosts[0].open_socket(socket.SOCK_DGRAM) as sender:
                for port in itertools.takewhile(lambda _: not self._stop.wait(0.001), itertools.cycle(ports)):
                    sender.sendto(b"?", (self._hosts[1].address, port))

        self._counted = self._count()
        threading.Thread(target=send, daemon=True).start()

    def stop_datagrams(self) -> list[int]:
        """How many the first host sent, and how many the second got."""
        self._stop.set()
        return [now - before for now, before in zip(self._count(), self._counted, strict=True)]

    def _count(self) -> tuple[int, int]:
        return self._hosts[0].packets()[0], self._hosts[1].packets()[1]
