"""Plays the tenants' hosts."""

import contextlib
import itertools
import socket
import threading
import time

from audit.frames import frame

PACKETS_PER_SECOND, LONGEST_FLIGHT_S = 250, 2


class Hosts:
    def __init__(self, system, switches):
        self._numbers, self._arrived, self._ports = itertools.count(), set(), []
        for switch in range(switches):
            self._ports.append(port := socket.socket(socket.AF_UNIX))
            port.connect(system.edge_port(switch))
            threading.Thread(target=self._capture, args=(switch, port), daemon=True).start()

    def send(self, tenant, udp_port):
        """From the tenant's first host to its second. Returns a receipt for `count_arrived`."""
        sender, receiver, number = *tenant.hosts[:2], next(self._numbers)
        packet = frame(sender.vlan, number, receiver.ip, sender.ip, ports=(1024, udp_port))
        packet = bytes.fromhex((receiver.mac + sender.mac).replace(":", "")) + packet[12:]
        self._ports[sender.switch].sendall(len(packet).to_bytes(2, "big") + packet)
        time.sleep(1 / PACKETS_PER_SECOND / 2)
        return receiver.switch, receiver.vlan, number

    def count_arrived(self, receipts):
        return len(self._arrived.intersection(receipts))

    @contextlib.contextmanager
    def streaming(self, tenant, open_port, denied_port):
        """Sends to both ports for the length of the block, and then fills in what it yielded."""
        allowed, denied, tally, done = [], [], {}, threading.Event()

        def stream():
            while not done.is_set():
                allowed.append(self.send(tenant, open_port))
                denied.append(self.send(tenant, denied_port))

        (sender := threading.Thread(target=stream, daemon=True)).start()
        yield tally
        done.set()
        sender.join()
        tally |= self.tally(allowed, denied)

    def tally(self, allowed, denied):
        time.sleep(LONGEST_FLIGHT_S)
        lost = len(allowed) - self.count_arrived(allowed)
        return {"sent": len(allowed), "lost": lost, "leaked": self.count_arrived(denied)}

    def _capture(self, switch, port):
        with contextlib.suppress(OSError), port.makefile("rb") as stream:
            while packet := stream.read(int.from_bytes(stream.read(2), "big")):
                vlan = int.from_bytes(packet[14:16], "big") & 0xFFF
                self._arrived.add((switch, vlan, int.from_bytes(packet[-8:], "big")))
