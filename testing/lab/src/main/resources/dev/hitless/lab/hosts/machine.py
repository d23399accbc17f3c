"""A Linux machine, in a network namespace of its own, whose cable leads to an edge port of a lab.

It obeys an order on each line, and answers it with one line.
"""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PATIENCE_S, EVERY_PROTOCOL, PERIOD_S, TAG_AT = 60, 3, 0.005, 12
# Nothing but the machine's own stack may answer, and nobody else would finish its checksums.
SET_UP = """
ip link add name eth0 address "$0" type veth peer name cable
ip link set cable addrgenmode none arp off
ip link set eth0 addrgenmode none
ip link set cable up
ip link set eth0 up
ethtool --offload eth0 tx off
"""
ON_LEASE = """#!/bin/sh
[ "$1" = bound ] || exit 0
ip link set eth0 mtu "$mtu"
ip address add "$ip/$mask" dev eth0
ip route add default via "$router"
echo "$ip/$mask via $router"
"""
ON_IPV6_LEASE = """#!/bin/sh
[ "$reason" != BOUND6 ] || ip address add "$new_ip6_address/$new_ip6_prefixlen" dev eth0
"""


def spawn(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def run(*command: str) -> str:
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True)
    return done.stdout.strip()


def script_in(folder: Path, text: str) -> str:
    script = folder / f"on-lease-{os.getpid()}"
    script.write_text(text)
    script.chmod(0o700)
    return str(script)


def await_word(index: int, *command: str) -> str:
    deadline = time.monotonic() + PATIENCE_S
    while len(words := run("ip", "-6", "-oneline", *command).split()) <= index:
        if time.monotonic() > deadline:
            raise TimeoutError(f"nothing came of: ip {' '.join(command)}")
        time.sleep(0.1)
    return words[index]


def start_ipv6(folder: Path, by_dhcp: bool) -> str:
    """Linux asks for a router by itself, once it has a link-local address."""
    Path("/proc/sys/net/ipv6/conf/eth0/addr_gen_mode").write_text("0")
    router = await_word(2, "route", "show", "default")
    with contextlib.ExitStack() as cleanup:
        if by_dhcp:
            # An advertisement may come unasked, and dhclient ends if it has no address to send from.
            await_word(3, "address", "show", "dev", "eth0", "scope", "link", "-tentative")
            files = ["-sf", script_in(folder, ON_IPV6_LEASE), "-lf", str(folder / "leases"), "-cf", os.devnull]
            client = subprocess.Popen(["dhclient", "-6", "-d", "-q", "--no-pid", *files, "eth0"], stdout=sys.stderr)
            cleanup.callback(client.kill)
        return f"{await_word(3, 'address', 'show', 'scope', 'global', '-tentative')} via {router}"


class Cable:
    """It may be plugged into several ports, as while a machine moves, and uses one of them."""

    def __init__(self) -> None:
        self._wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self._wire.bind(("cable", EVERY_PROTOCOL))
        self._ports: list[socket.socket] = []
        self._in_use = 0
        self._tag = b""
        spawn(self._send)

    def plug(self, path: str, greeting: str) -> None:
        port = socket.socket(socket.AF_UNIX)
        port.connect(path)
        port.sendall(f"{greeting}\n".encode() if greeting else b"")
        self._ports.append(port)
        spawn(self._receive, len(self._ports) - 1)

    def move(self) -> None:
        self._in_use += 1

    def join_vlan(self, vlan: int) -> None:
        self._tag = b"\x81\x00" + vlan.to_bytes(2, "big")

    def _send(self) -> None:
        while True:
            frame, (_, _, direction, _, _) = self._wire.recvfrom(65_535)
            if direction != socket.PACKET_OUTGOING and self._ports:
                frame = frame[:TAG_AT] + self._tag + frame[TAG_AT:]
                self._ports[self._in_use].sendall(len(frame).to_bytes(2, "big") + frame)

    def _receive(self, index: int) -> None:
        """A frame that was on its way to the old place is heard until the new place has had one."""
        stream = self._ports[index].makefile("rb")
        while frame := stream.read(int.from_bytes(stream.read(2), "big")):
            if index == self._in_use and index > 0:
                self._ports[index - 1].shutdown(socket.SHUT_RD)
            if index <= self._in_use:
                self._wire.send(frame[:TAG_AT] + frame[TAG_AT:].removeprefix(self._tag))


def echo(connection: socket.socket) -> None:
    with connection, contextlib.suppress(OSError):
        while data := connection.recv(4096):
            connection.sendall(data)


def accept(listener: socket.socket) -> None:
    while True:
        spawn(echo, listener.accept()[0])


def answer(datagrams: socket.socket) -> None:
    while True:
        datagrams.sendto(*datagrams.recvfrom(64))


def serve(port: int) -> None:
    datagrams = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    datagrams.bind(("", port))
    spawn(answer, datagrams)
    spawn(accept, socket.create_server(("", port), family=socket.AF_INET6, dualstack_ipv6=True, reuse_port=True))


def connects(address: str, port: int, own_port: int) -> bool:
    with socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as attempt:
        attempt.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        attempt.bind(("", own_port))
        attempt.settimeout(1)
        return attempt.connect_ex((address, port)) == 0


def asks(address: str, port: int, size: int) -> bool:
    """Whether a datagram of that size is answered."""
    with socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM) as attempt:
        attempt.settimeout(1)
        attempt.sendto(bytes(size), (address, port))
        with contextlib.suppress(TimeoutError):
            return bool(attempt.recv(64))
        return False


class Conversation:
    """Numbered questions over one TCP connection, and over UDP, which sends nothing again."""

    def __init__(self, peer: tuple[str, int]) -> None:
        self.asked = 0
        self._stream = socket.create_connection(peer, PATIENCE_S)
        self._answers = self._stream.makefile("rb")
        self._datagrams = socket.socket(self._stream.family, socket.SOCK_DGRAM)
        self._datagrams.settimeout(PATIENCE_S)
        self._datagrams.connect(peer)
        self._stopping = threading.Event()
        self._asking = ThreadPoolExecutor(1).submit(self._ask)

    def _ask(self) -> None:
        while not self._stopping.wait(PERIOD_S):
            question = b"%d\n" % self.asked
            self._datagrams.send(question)
            self._stream.sendall(question)
            if self._answers.readline() != question:
                raise ConnectionError("the connection broke")
            while self._datagrams.recv(64) != question:
                pass
            self.asked += 1

    def await_more(self, count: int) -> None:
        goal = self.asked + count
        while self.asked < goal:
            with contextlib.suppress(TimeoutError):
                self._asking.exception(PERIOD_S)
            if self._asking.done():
                self._asking.result()

    def stop(self) -> int:
        self._stopping.set()
        self._asking.result()
        return self.asked

    def is_answered(self) -> bool:
        self._stream.settimeout(1)
        self._stream.sendall(b"\n")
        with contextlib.suppress(TimeoutError):
            return bool(self._answers.readline())
        return False


def main(mac: str, folder: Path) -> None:
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    run("sh", "-ec", SET_UP, mac)
    cable = Cable()
    conversations: list[Conversation] = []
    for line in sys.stdin:
        result: object = "done"
        match line.rstrip("\n").split("\t"):
            case ["plug", path, greeting]:
                cable.plug(path, greeting)
            case ["move"]:
                cable.move()
            case ["join vlan", vlan]:
                cable.join_vlan(int(vlan))
            case ["lease"]:
                result = run("busybox", "udhcpc", "-fqn", "-t", "20", "-O", "mtu", "-s", script_in(folder, ON_LEASE))
            case ["start ipv6", how]:
                result = start_ipv6(folder, how == "DHCPv6")
            case ["serve", port]:
                serve(int(port))
            case ["connects", address, port, own_port]:
                result = connects(address, int(port), int(own_port))
            case ["asks", address, port, size]:
                result = asks(address, int(port), int(size))
            case ["talk", port, *addresses]:
                conversations = [Conversation((address, int(port))) for address in addresses]
            case ["await", count]:
                for each in conversations:
                    each.await_more(int(count))
            case ["stop"]:
                result = sum(each.stop() for each in conversations)
            case ["is answered"]:
                result = any(each.is_answered() for each in conversations)
        print(result, flush=True)


main(sys.argv[1], Path(sys.argv[2]))
