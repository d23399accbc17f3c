"""TCP relays in front of controllers, which can hold up what one process sends to another."""

import contextlib
import os
import socket
import struct
import threading
from multiprocessing.managers import BaseManager

FRONT, BEHIND = "127.0.0.1", "127.0.0.2"
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY = 4, 20


class Relays:
    """They carry heartbeats, so they run in a process that does nothing else."""

    def __init__(self, pids_by_name):
        self._pids_by_name = pids_by_name
        manager = _Manager()
        manager.start()
        self._gates = manager.Gates()

    def open(self, controller, port):
        """Takes over the port that others dial. The controller listens on it at BEHIND."""
        self._gates.open(controller, port)

    @contextlib.contextmanager
    def holding(self, senders, receivers):
        """Nothing gets through, not even a close, and it all arrives late afterwards."""
        pairs = {(sender, receiver) for sender in senders for receiver in receivers}
        self._gates.hold(pairs, self._pids_by_name())
        try:
            yield
        finally:
            self._gates.release(pairs)

    @contextlib.contextmanager
    def cutting(self, some, others):
        with self.holding(some, others), self.holding(others, some):
            yield


class _Gates:
    def __init__(self):
        self._ports, self._held, self._pids, self._names = set(), set(), {}, {}
        self._changed = threading.Condition()

    def open(self, controller, port):
        if port not in self._ports:
            self._ports.add(port)
            _spawn(self._accept, socket.create_server((FRONT, port)), controller, port)

    def hold(self, pairs, pids):
        with self._changed:
            self._held |= pairs
            self._pids = pids

    def release(self, pairs):
        with self._changed:
            self._held -= pairs
            self._changed.notify_all()

    def _accept(self, server, controller, port):
        while True:
            _spawn(self._relay, server.accept()[0], controller, port)

    def _relay(self, near, controller, port):
        with contextlib.suppress(OSError), near, socket.create_connection((BEHIND, port)) as far:
            dialler = _socket_between(near.getpeername(), near.getsockname())
            back = _spawn(self._pump, far, near, lambda: (controller, self._owner(dialler)))
            self._pump(near, far, lambda: (self._owner(dialler), controller))
            back.join()

    def _pump(self, source, sink, ends):
        data = True
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data:
                data = source.recv(1 << 16)
                with self._changed:
                    self._changed.wait_for(lambda: not self._held or ends() not in self._held)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def _owner(self, dialler):
        if dialler not in self._names:
            self._names[dialler] = None
            for name, pid in self._pids.items():
                self._names.update(dict.fromkeys(_open_files(pid), name))
        return self._names[dialler]


class _Manager(BaseManager):
    pass


_Manager.register("Gates", _Gates)


def _socket_between(near, far):
    """Its name in /proc/PID/fd. Asks the kernel as `ss` does: /proc/net/tcp can be very long."""
    query = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    query += struct.pack("!HH", near[1], far[1])
    query += struct.pack("=16s16siq", socket.inet_aton(near[0]), socket.inet_aton(far[0]), 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(query), _SOCK_DIAG_BY_FAMILY, 1) + query)
        answer = kernel.recv(4096)
    if struct.unpack_from("=H", answer, 4)[0] != _SOCK_DIAG_BY_FAMILY:
        raise ConnectionError("the dialler has gone")
    return f"socket:[{struct.unpack_from('=I', answer, 84)[0]}]"


def _open_files(pid):
    with contextlib.suppress(OSError):
        for descriptor in os.scandir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                yield os.readlink(descriptor)


def _spawn(target, *args):
    thread = threading.Thread(target=target, args=args, daemon=True)
    thread.start()
    return thread
