"""Ping, one TCP connection and numbered UDP datagrams, between a tenant's two hosts."""

import contextlib
import os
import re
import signal
import socket
import struct
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from .. import plan
from ..plan import Json
from ..processes import PATIENCE_S, wait_until
from .hosts import Host

PORT = 9000
SO_RCVBUFFORCE = 33
# How long the last packets get to arrive. It is used up only if some are lost.
STRAGGLERS_S = 20


class Datagrams:
    """Several flows that share their cached flows. Each datagram says what was in force for it."""

    FLOWS = 4
    LAYOUT = struct.Struct("!IBB")

    def __init__(self, source: Host, target: Host) -> None:
        self.step = 0
        self.mark_in_force = 0
        self.counts: dict[str, Counter[int]] = {
            name: Counter() for name in ("sent", "received", "reordered", "mixed", "stale")
        }
        self._target = (target.address, PORT)
        self._senders = [source.open_socket(socket.SOCK_DGRAM) for _ in range(self.FLOWS)]
        self._receiver = target.open_socket(socket.SOCK_DGRAM)
        self._receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        if target.family == socket.AF_INET6:
            self._receiver.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVTCLASS, 1)
        else:
            self._receiver.setsockopt(socket.SOL_IP, socket.IP_RECVTOS, 1)
        self._receiver.bind(self._target)
        self.on_their_way: dict[int, float] = {}

    def send(self, stop: threading.Event, period_s: float = 0.005) -> None:
        # Each processor has its own queue of packets, so changing between them would reorder.
        os.sched_setaffinity(0, {0})
        number = 0
        while not stop.wait(period_s):
            step = self.step
            datagram = self.LAYOUT.pack(number, step, self.mark_in_force)
            self.on_their_way[number] = time.time()
            self._senders[number % self.FLOWS].sendto(datagram, self._target)
            self.counts["sent"][step] += 1
            number += 1

    def receive(self) -> None:
        highest = -1
        while True:
            datagram, options, _, _ = self._receiver.recvmsg(self.LAYOUT.size, 64)
            number, step, in_force = self.LAYOUT.unpack(datagram)
            self.on_their_way.pop(number, None)
            mark = options[0][2][0] >> 2
            is_older = (mark - in_force) % plan.MARKS > plan.MARKS // 2
            self.counts["mixed"][step] += mark == plan.MIXED
            self.counts["stale"][step] += mark != plan.MIXED and is_older
            self.counts["reordered"][step] += number < highest
            self.counts["received"][step] += 1
            highest = max(highest, number)


class Stream:
    """One connection, which carries numbered blocks."""

    PERIOD_S = 0.03

    def __init__(self, source: Host, target: Host) -> None:
        self._target = (target.address, PORT)
        self._client = source.open_socket(socket.SOCK_STREAM)
        self._client.settimeout(PATIENCE_S)
        self._server = target.open_socket(socket.SOCK_STREAM)
        self._server.settimeout(PATIENCE_S)
        self._server.bind(self._target)
        self._server.listen()

    def send(self, stop: threading.Event) -> int:
        with self._client:
            self._client.connect(self._target)
            blocks = 0
            while not stop.wait(self.PERIOD_S):
                self._client.sendall(self._block(blocks))
                blocks += 1
        return blocks * len(self._block(0))

    def receive(self) -> int:
        """How many bytes were right."""
        size = len(self._block(0))
        with self._server.accept()[0] as connection, connection.makefile("rb") as stream:
            blocks = 0
            while stream.read(size) == self._block(blocks):
                blocks += 1
        return blocks * size

    @staticmethod
    def _block(number: int) -> bytes:
        return number.to_bytes(4, "big") * 500


class Traffic:
    def __init__(self, source: Host, target: Host) -> None:
        self.datagrams = Datagrams(source, target)
        self._stream = Stream(source, target)
        self._source, self._target = source, target
        self._stop = threading.Event()
        self._threads = ThreadPoolExecutor(3)

    def start(self) -> None:
        ping = self._source.command("ping", "-q", "-n", "-i", "0.05", self._target.address)
        self._ping = subprocess.Popen(ping, stdout=subprocess.PIPE, text=True)
        threading.Thread(target=self.datagrams.receive, daemon=True).start()
        self._sending = self._threads.submit(self.datagrams.send, self._stop)
        self._bytes_received = self._threads.submit(self._stream.receive)
        self._bytes_sent = self._threads.submit(self._stream.send, self._stop)

    def stop(self) -> Json:
        self._stop.set()
        self._ping.send_signal(signal.SIGINT)
        summary = self._ping.communicate()[0]
        self._sending.result()
        stream = [self._bytes_sent.result(), self._bytes_received.result()]
        counts = self.datagrams.counts
        with contextlib.suppress(TimeoutError):
            wait_until(
                "all packets have arrived",
                lambda: counts["sent"] == counts["received"] and len(set(self._packets())) == 1,
                STRAGGLERS_S,
            )
        # Ping doesn't wait for its last answers when it is stopped. The hosts count those.
        pings = int(re.findall(r"(\d+) received", summary)[0])
        lost_at = sorted({time.strftime("%T", time.gmtime(at)) for at in self.datagrams.on_their_way.copy().values()})
        return {"packets": self._packets(), "pings": pings, "bytes": stream, "datagrams": counts, "lost_at": lost_at}

    def _packets(self) -> list[int]:
        """Sent and received, by both hosts."""
        one, other = self._source.packets(), self._target.packets()
        return [one[0] + other[0], one[1] + other[1]]
