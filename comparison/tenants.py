"""The policy that both systems are given."""

from collections import namedtuple
from dataclasses import dataclass

HOSTS_PER_TENANT = 4

# Each tenant denies one port of its own, and the same 19 as all others. That suits OVN, which keeps
# an ACL once for all who have it. Ports that are shared at random make it many times slower.
COMMON_PORTS, FIRST_OWN_PORT, FRESH_PORTS = range(100, 119), 1000, range(30000, 65000)
OPEN_PORT = 53

Host = namedtuple("Host", "switch vlan ip mac")

# UDP to this port is dropped, at the sender's switch or else at the receiver's.
Denial = namedtuple("Denial", "port at_sender")


@dataclass
class Tenant:
    """Its hosts reach each other, except on the denied ports."""

    number: int
    hosts: list[Host]
    denials: list[Denial]

    @property
    def name(self):
        return f"t{self.number}"

    def fresh_denial(self, random):
        taken = {denial.port for denial in self.denials}
        while (port := random.choice(FRESH_PORTS)) in taken:
            pass
        return Denial(port, at_sender=True)


def draw(count, switches, random):
    next_vlan = [iter(range(2, 4095)) for _ in range(switches)]
    return [
        Tenant(
            number,
            [
                Host(switch, next(next_vlan[switch]), f"10.0.0.{n}", f"02:00:00:00:01:{n:02x}")
                for n, switch in enumerate(random.sample(range(switches), HOSTS_PER_TENANT), 1)
            ],
            [Denial(port, True) for port in (FIRST_OWN_PORT + number, *COMMON_PORTS)],
        )
        for number in range(count)
    ]
