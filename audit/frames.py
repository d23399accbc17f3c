"""Frames of the audit's own, sent and captured at edge ports of either kind of switch."""

import queue
import socket
import struct
import threading
import time

_MARK = b"audit!"
_EXECUTE = 5
MORE_FRAGMENTS = 0x2000


def frame(vlan, number, dst, src="10.9.0.1", protocol=17, ports=(1024, 53), dscp=0, tcp_flags=0x10, **fragment):
    """For ICMP, the first of the ports is the type and the code."""
    payload = _MARK + struct.pack("!Q", number)
    if protocol == 6:
        body = struct.pack("!HHIIBBHHH", *ports, 0, 0, 0x50, tcp_flags, 1000, 0, 0) + payload
    else:
        body = struct.pack("!HHHH", *ports, 8 + len(payload), 0) + payload
    addresses = bytes.fromhex("020000000001020000000099")
    if ":" in dst:
        ip = struct.pack("!IHBB", 6 << 28 | dscp << 22, len(body), protocol, 64)
        ip += socket.inet_pton(socket.AF_INET6, src) + socket.inet_pton(socket.AF_INET6, dst)
        return addresses + struct.pack("!3H", 0x8100, vlan, 0x86DD) + ip + body
    # What a fragment's `length` leaves over stays in the frame, as Ethernet padding.
    length, flags = 20 + fragment.get("length", len(body)), fragment.get("flags_and_offset", 0)
    ip = struct.pack("!BBHIBBH", 0x45, dscp << 2, length, flags, 64, protocol, 0)
    ip += socket.inet_aton(src) + socket.inet_aton(dst)
    checksum = -sum(struct.unpack("!10H", ip)) % 0xFFFF
    ethernet = addresses + struct.pack("!3H", 0x8100, vlan, 0x800)
    return ethernet + ip[:10] + struct.pack("!H", checksum) + ip[12:] + body


def command(lab, switch, line):
    """As `hitless switch admin`, whose start would excuse seconds of loss. Returns any problem."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(lab.switches[switch]["frames"].removeprefix("unix:"))
        connection.sendall(struct.pack("!IBI", 5 + len(line), _EXECUTE, len(line)) + line.encode())
        _, _, length = struct.unpack("!IBI", connection.recv(9, socket.MSG_WAITALL))
        return connection.recv(length, socket.MSG_WAITALL).decode() if length else ""


def _parse(captured):
    number = int.from_bytes(captured.partition(_MARK)[2][:8], "big")
    is_tagged = captured[12:14] == b"\x81\x00"
    vlan = int.from_bytes(captured[14:16], "big") & 0xFFF if is_tagged else None
    dscp = int.from_bytes(captured[18:20], "big") >> (6 if captured[16:18] == b"\x86\xdd" else 2) & 0x3F
    return number, {"vlan": vlan, "mac": captured[:6].hex(":"), "dscp": dscp}


class EdgePort:
    """Calls `arrived(number, arrival)` for each frame, and reconnects after a reboot."""

    def __init__(self, lab, switch, port, arrived):
        self._lab, self._switch, self._port, self._arrived = lab, switch, port, arrived
        self._socket = None
        self._outbox = queue.SimpleQueue()
        self.connected = threading.Event()
        threading.Thread(target=self._capture, daemon=True).start()
        threading.Thread(target=self._transmit, daemon=True).start()

    def send(self, data):
        """Doesn't wait, so that one paused switch holds up no other's probes."""
        self._outbox.put(len(data).to_bytes(2, "big") + data)

    def _transmit(self):
        self.connected.wait()
        while True:
            try:
                self._socket.sendall(self._outbox.get())
            except OSError:
                pass  # The frame is lost, which the checks will want an excuse for.

    def _connect(self):
        kind, _, where = self._lab.switches[self._switch]["frames"].partition(":")
        if kind == "tcp":
            host, _, port = where.rpartition(":")
            connection = socket.create_connection((host, int(port)))
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # A host that loses power closes nothing, and a port that only listens would never know.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        else:
            connection = socket.socket(socket.AF_UNIX)
            connection.connect(f"{where}/p{self._port}" if self._lab.is_ovs else where)
        if not self._lab.is_ovs:
            connection.sendall(f"{self._switch} {self._port}\n".encode())
        return connection

    def _capture(self):
        while True:
            try:
                self._socket = self._connect()
                self.connected.set()
                stream = self._socket.makefile("rb")
                while length := int.from_bytes(stream.read(2), "big"):
                    captured = stream.read(length)
                    if len(captured) < length:
                        break
                    number, seen = _parse(captured)
                    self._arrived(number, {"switch": self._switch, "port": self._port, **seen})
            except OSError:
                pass
            time.sleep(0.05)
