"""Shows the known bug 3-T80: the kernel's tracker learns no SCTP association from its data."""

import socket
import struct

from ..processes import wait_until
from .hosts import Host

SERVER_PORT = 3868
DATA = struct.pack("!BBHIHHI4s", 0, 3, 20, 1, 0, 0, 0, b"data")
ACKNOWLEDGEMENT = struct.pack("!BBHIIHH", 3, 0, 16, 1, 65_535, 0, 0)
HEARTBEAT, HEARTBEAT_ANSWER = (struct.pack("!BBHHHI", kind, 0, 12, 1, 8, 0) for kind in (4, 5))


def data_is_acknowledged(hosts: list[Host]) -> bool:
    """The second host may send only replies. Each association is new to the switches."""
    wait_until("a heartbeat is answered", lambda: _is_answered(hosts, 40_000, HEARTBEAT, HEARTBEAT_ANSWER))
    return _is_answered(hosts, 40_001, DATA, ACKNOWLEDGEMENT)


def _is_answered(hosts: list[Host], client_port: int, request: bytes, reply: bytes) -> bool:
    packets = [_packet(client_port, SERVER_PORT, request), _packet(SERVER_PORT, client_port, reply)]
    ends = [host.open_socket(socket.SOCK_RAW, protocol=socket.IPPROTO_SCTP) for host in hosts]
    with ends[0], ends[1]:
        for sender, packet in enumerate(packets):
            ends[sender].sendto(packet, (hosts[1 - sender].address, 0))
            ends[1 - sender].settimeout(3)
            try:
                while not ends[1 - sender].recv(100).endswith(packet):
                    pass
            except TimeoutError:
                return False
    return True


def _packet(source_port: int, target_port: int, chunk: bytes) -> bytes:
    """Each end's port is also its verification tag."""
    header = struct.pack("!HHI", source_port, target_port, target_port)
    return header + _crc32c(header + bytes(4) + chunk).to_bytes(4, "little") + chunk


def _crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF
