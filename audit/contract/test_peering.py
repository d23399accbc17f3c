"""What a peering does to real frames (P260 and P262)."""

import json
from typing import Any

from .case import PORT, Case

SHOP, BANK, CAFE = range(3)
# Each tenant has a second host, by which a test learns that an earlier packet has not come out.
SECOND = 3


def address(side: int) -> str:
    return f"10.{side % SECOND}.0.{1 + side // SECOND}"


class Peering(Case):
    def name(self, side: int) -> str:
        return f"{self.tenant}-{side}"

    def peer(self, side: int, switch: str = "leaf-1") -> dict[str, Any]:
        return {"switch": switch, "peer": self.name(side), "addresses": [f"10.{side}.0.0/16"]}

    def apply(self, side: int, ports: str = "53-54", **peers: dict[str, Any]) -> dict[str, Any]:
        hosts = {
            f"host-{each}": {"switch": "leaf-1", "port": PORT, "vlan": self.vlan + each, "mac": "02:00:00:00:00:01", "address": address(each)}
            for each in (side, side + SECOND)
        }
        allowed = {"from": "any", "to": "any", "protocol": "udp", "ports": ports}
        file = {"tenant": self.name(side), "endpoints": hosts | peers, "rules": [{"allow": allowed}]}
        return dict(self.commit(tenant=self.name(side), network=json.dumps(file), overwrite=True))

    def assert_passes(self, source: int, target: int, port: int = 53) -> None:
        arrival = self.arrival(offset=source, src=address(source), dst=address(target), ports=(1024, port))
        self.assertEqual(self.vlan + target, arrival["vlan"])

    def assert_dropped(self, source: int, target: int, port: int = 53) -> None:
        self.send(source, address(target), src=address(source), ports=(1024, port))
        self.assert_passes(source, source + SECOND)

    def test_a_packet_passes_only_while_both_agree_and_both_allow_it(self) -> None:
        self.apply(BANK)
        self.apply(SHOP, "52-53", bank=self.peer(BANK))
        self.assert_dropped(SHOP, BANK)

        agreed = self.apply(BANK, shop=self.peer(SHOP))
        self.assert_passes(SHOP, BANK)
        self.assert_passes(BANK, SHOP)
        self.assert_dropped(SHOP, BANK, 52)
        self.assert_dropped(SHOP, BANK, 54)

        self.commit(tenant=self.name(BANK), edit={"endpoints": {"shop": None}})
        self.assert_dropped(SHOP, BANK)
        self.apply(SHOP)
        self.commit(tenant=self.name(BANK), rollbackTo=agreed["version"], overwrite=True)
        self.assert_dropped(BANK, SHOP)

    def test_a_third_tenant_cannot_take_the_place_of_a_peer(self) -> None:
        self.apply(SHOP, cafe=self.peer(CAFE) | {"peer": self.name(BANK)})
        self.apply(CAFE, shop=self.peer(SHOP))

        self.assert_dropped(CAFE, SHOP)
        self.assert_dropped(SHOP, CAFE)

    def test_the_clients_of_a_service_do_not_reach_each_other_through_it(self) -> None:
        everything = self.peer(BANK) | {"addresses": ["10.0.0.0/8"]}
        self.apply(BANK, shop=self.peer(SHOP), cafe=self.peer(CAFE))
        for client in SHOP, CAFE:
            self.apply(client, bank=everything)
            self.assert_passes(client, BANK)

        self.assert_dropped(SHOP, CAFE)

    def test_the_peering_may_be_on_a_switch_without_their_hosts(self) -> None:
        self.apply(SHOP, bank=self.peer(BANK, "leaf-2"))
        self.apply(BANK, shop=self.peer(SHOP, "leaf-2"))

        self.assert_passes(SHOP, BANK)
        self.assert_passes(BANK, SHOP)
