"""What rules do to real frames."""

from .case import PORT, Case, rule

_CONTROL = "10.7.7.7"


class Forwarding(Case):
    def assert_only_the_control_arrives(self):
        self.assertEqual("leaf-1", self.arrival(dst=_CONTROL)["switch"])

    def control(self):
        return rule({"ipDst": _CONTROL}, self.deliver(), 60_000)

    def test_a_packet_may_leave_by_the_port_it_came_in_on(self):
        attachments = [self.attachment(), self.attachment(1, mac="02:00:00:00:0a:0b")]
        self.commit([rule(action=self.deliver(1))], attachments)
        wanted = {"switch": "leaf-1", "port": PORT, "vlan": self.vlan + 1, "dscp": 5}
        self.assertEqual({**wanted, "mac": "02:00:00:00:0a:0b"}, self.arrival(dscp=5))

    def test_a_link_may_turn_a_packet_back_and_later_hops_match_the_dscp_that_was_set(self):
        rules = [
            rule({"inPort": PORT}, {"output": 49, "setDscp": 12}),
            rule({"dscp": 12}, {"output": 1, "setDscp": 0}, switch="spine-1"),
            rule({"inPort": 49, "dscp": 0}, self.deliver(setDscp=63)),
        ]
        self.commit(rules, [self.attachment()])
        self.assertEqual(63, self.arrival()["dscp"])

    def test_every_field_must_match_and_what_matches_nothing_is_dropped(self):
        match = {"inPort": PORT, "ipSrc": "10.0.1.0/24", "ipDst": "10.0.2.7/32", "ipProto": 6}
        match.update(srcPort=1024, dstPort=0, dscp=10)
        self.commit([rule(match, self.deliver())], [self.attachment()])
        packet = {"src": "10.0.1.255", "protocol": 6, "ports": (1024, 0), "dscp": 10}
        misses = [{"src": "10.0.0.255"}, {"dst": "10.0.2.6"}, {"protocol": 17}, {"dscp": 0}]
        for miss in misses + [{"ports": (1025, 0)}, {"ports": (1024, 1)}, {"offset": 1}]:
            self.send(**{**packet, **miss})
        self.arrival(**packet)

    def test_the_highest_priority_wins_and_not_the_longest_prefix(self):
        rules = [rule({"ipDst": "10.0.2.7"}, self.deliver(), 1), rule({"ipDst": "10.0.0.0/8"})]
        self.commit([*rules, self.control()], [self.attachment()])
        self.send()
        self.assert_only_the_control_arrives()

    def test_a_loop_is_accepted_and_harms_nobody(self):
        loop = [rule(action={"output": 49}), rule(action={"output": 1}, switch="spine-1")]
        self.commit([*loop, self.control()], [self.attachment()])
        self.send()
        self.assert_only_the_control_arrives()

    def test_tenants_with_the_same_addresses_see_only_their_own_packets(self):
        self.commit([rule(action=self.deliver())], [self.attachment()])
        theirs = [rule(action=self.deliver(1), priority=500)]
        self.commit(theirs, [self.attachment(1)], tenant=f"{self.tenant}-b")
        for offset in (0, 1):
            self.assertEqual(self.vlan + offset, self.arrival(offset=offset)["vlan"])

    def test_a_removed_attachment_admits_nothing_once_in_force(self):
        self.commit([rule(action=self.deliver())], [self.attachment(), self.attachment(1)])
        self.arrival(offset=1)
        self.commit(delete={"attachments": [self.attachment(1)]})
        self.send(offset=1)
        self.arrival()
