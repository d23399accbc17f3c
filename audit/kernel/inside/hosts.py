"""A Linux host: a network namespace with a cable to its leaf."""

import ctypes
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .. import plan
from ..processes import run, wait_until

GATEWAY_MAC = "02:00:00:00:00:01"


class Host:
    family = socket.AF_INET

    def __init__(self, tenant: plan.Tenant, leaf: int, tags: bool) -> None:
        self._device = "tagged" if tags else "eth0"
        self.leaf = leaf
        self._set_up_by = (0, 0)
        self.address = plan.address(leaf)
        self._neighbour = plan.address(1 - leaf)
        self.cable = f"{tenant.name}-{1 + leaf}"
        self._namespace = f"/run/netns/{self.cable}"
        run("ip", "netns", "add", self.cable)
        peer = f"eth0 address {plan.mac(leaf)} netns {self.cable}"
        run(*f"ip link add {self.cable} up type veth peer name {peer}".split())
        script = ["echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6", "ip link set eth0 up"]
        if tags:
            # With one segment to a packet, what one host sends can be counted against what one gets.
            script.append(f"ip link add link eth0 name tagged gso_max_segs 1 up type vlan id {tenant.vlan}")
        run(*self.command("sh", "-ec", "\n".join(script)))

    def set_up_by_hand(self) -> None:
        """For an attachment without addresses, which gets neither DHCP nor ARP."""
        run(*self.command("ip", "address", "add", f"{self.address}/24", "dev", self._device))
        run(*self.command("ip", "neighbour", "add", self._neighbour, "lladdr", GATEWAY_MAC, "dev", self._device))

    def set_up_by_dhcp(self) -> None:
        script = Path("/run/on-lease")
        script.write_text('#!/bin/sh\n[ "$1" != bound ] || ip address add "$ip/$mask" dev "$interface"\n')
        script.chmod(0o700)
        run(*self.command("busybox", "udhcpc", "-fqn", "-t", "20", "-i", self._device, "-s", str(script)))
        self._set_up_by = self.packets()

    def expire_neighbour(self) -> None:
        """The first host voids its entry, and so asks everybody. The second asks whom it knows.

        Linux drops a packet whose entry is deleted just as it is sent. See journal/bugs/one-lost-datagram.md.
        """
        state = ["nud", "none"] if self.leaf == 0 else ["lladdr", GATEWAY_MAC, "nud", "probe"]
        run(*self.command("ip", "neighbour", "change", self._neighbour, "dev", self._device, *state))

    def has_been_answered(self) -> bool:
        return {GATEWAY_MAC, "REACHABLE"} <= set(run(*self.command("ip", "neighbour", "show", self._neighbour)).split())

    def command(self, *words: str) -> list[str]:
        return ["nsenter", f"--net={self._namespace}", *words]

    def open_socket(self, kind: int, family: int | None = None, protocol: int = 0) -> socket.socket:
        def inside() -> socket.socket:
            with open(self._namespace) as namespace:
                if ctypes.CDLL(None).setns(namespace.fileno(), 0) != 0:
                    raise OSError(f"can't enter {self._namespace}")
            return socket.socket(family or self.family, kind, protocol)

        with ThreadPoolExecutor(1) as thread_of_its_own:
            return thread_of_its_own.submit(inside).result()

    def packets(self) -> tuple[int, int]:
        """IP packets sent and received. A lost TCP segment shows here, although TCP sends it again."""
        names, values, *_ = run(*self.command("cat", "/proc/net/snmp")).splitlines()
        counts = dict(zip(names.split(), values.split(), strict=True))
        return int(counts["OutRequests"]) - self._set_up_by[0], int(counts["InReceives"]) - self._set_up_by[1]


class Ipv6Host(Host):
    family = socket.AF_INET6

    def __init__(self, tenant: plan.Tenant, leaf: int, tags: bool) -> None:
        super().__init__(tenant, leaf, tags)
        self.address = plan.ipv6_address(leaf)
        self._neighbour = plan.ipv6_address(1 - leaf)

    def set_up_by_dhcp(self) -> None:
        """Linux needs only a router's advertisement."""
        run(*self.command("sh", "-c", f"echo 0 > /proc/sys/net/ipv6/conf/{self._device}/disable_ipv6"))
        usable = self.command("ip", "-6", "address", "show", "-tentative")
        wait_until(f"{self.cable} has its address", lambda: self.address in run(*usable))

    def packets(self) -> tuple[int, int]:
        """Of ICMPv6, only echoes leave the link."""
        lines = run(*self.command("cat", "/proc/net/snmp6")).splitlines()
        counts = {name: int(value) for name, value in map(str.split, lines)}

        def on_link(way: str) -> int:
            return counts[f"Icmp6{way}Msgs"] - counts[f"Icmp6{way}Echos"] - counts[f"Icmp6{way}EchoReplies"]

        return counts["Ip6OutRequests"] - on_link("Out"), counts["Ip6InReceives"] - on_link("In")


def host_of(tenant: plan.Tenant, leaf: int, tags: bool) -> Host:
    return (Ipv6Host if tenant == plan.GROUPED else Host)(tenant, leaf, tags)
