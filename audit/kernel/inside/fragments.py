"""Shows the known bug 3-X5: the kernel's tracker keeps the fragments of all zones in one store."""

import itertools
import socket
import struct

from ..processes import wait_until
from .hosts import Host

PORT = 7100
# Linux's 4 MiB hold about 1,700.
LONE_FRAGMENTS = 3_000
LARGE_BYTES = 3_000
IP_NODEFRAG = 22
MORE_FRAGMENTS = 0x2000
_DATAGRAM_IDS = itertools.count(1)


def large_reply_survives_a_flood(quiet: list[Host], noisy: list[Host]) -> bool:
    """Each tenant's second host may send only replies, and so is tracked."""
    wait_until("a reply passes in fragments", lambda: _is_answered(quiet, LARGE_BYTES))
    _send_lone_fragments(noisy[1], noisy[0])
    wait_until("a small reply passes after the flood", lambda: _is_answered(quiet, 1))
    return _is_answered(quiet, LARGE_BYTES)


def _is_answered(hosts: list[Host], size: int) -> bool:
    with hosts[0].open_socket(socket.SOCK_DGRAM) as client, hosts[1].open_socket(socket.SOCK_DGRAM) as server:
        client.settimeout(2)
        server.settimeout(2)
        server.bind(("", PORT))
        client.sendto(b"?", (hosts[1].address, PORT))
        try:
            server.sendto(bytes(size), server.recvfrom(1)[1])
            return len(client.recv(size)) == size
        except TimeoutError:
            return False


def _send_lone_fragments(sender: Host, receiver: Host) -> None:
    addresses = socket.inet_aton(sender.address) + socket.inet_aton(receiver.address)
    body = struct.pack("!4H", PORT, PORT, LARGE_BYTES, 0) + bytes(1_472)
    with sender.open_socket(socket.SOCK_RAW, protocol=socket.IPPROTO_RAW) as raw:
        raw.setsockopt(socket.IPPROTO_IP, IP_NODEFRAG, 1)
        for number in itertools.islice(_DATAGRAM_IDS, LONE_FRAGMENTS):
            header = struct.pack("!BBHHHBBH", 0x45, 0, 0, number, MORE_FRAGMENTS, 64, socket.IPPROTO_UDP, 0)
            raw.sendto(header + addresses + body, (receiver.address, 0))
