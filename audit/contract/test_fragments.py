"""What rules do to IP fragments. A later one's data here looks like a header with the ports."""

from ..frames import MORE_FRAGMENTS
from .case import Case, rule

_FIRST = {"flags_and_offset": MORE_FRAGMENTS}
_LATER = {"flags_and_offset": 185}


class Fragments(Case):
    def test_a_first_fragment_is_matched_by_its_ports(self):
        denies = [rule({"ipProto": each, "dstPort": 25}, priority=200) for each in (6, 17)]
        self.commit([*denies, rule(action=self.deliver())], [self.attachment()])
        for protocol in (6, 17):
            self.send(protocol=protocol, ports=(1024, 25), **_FIRST)
            self.arrival(protocol=protocol, ports=(1024, 80), **_FIRST)

    def test_a_first_fragment_too_short_for_its_header_is_dropped(self):
        """Else it could hide its ports, or overwrite those of a first fragment that has passed."""
        self.commit([rule(action=self.deliver())], [self.attachment()])
        for protocol, length in ((17, 0), (17, 2), (6, 0), (6, 8), (6, 16)):
            self.send(protocol=protocol, length=length, **_FIRST)
        self.arrival(protocol=50, **_FIRST)

    def test_a_packet_of_protocol_zero_is_dropped_whole_or_in_fragments(self):
        rules = [rule({"ipProto": 0}, self.deliver(), priority=200), rule(action=self.deliver())]
        self.commit(rules, [self.attachment()])
        for part in ({}, _FIRST, _LATER):
            self.send(protocol=0, **part)
        self.arrival(protocol=1)

    def test_no_rule_that_names_a_port_matches_a_later_fragment(self):
        ports = [{"dstPort": 53}, {"dstPort": 0}, {"srcPort": 0}, {"srcPort": 0, "dstPort": 0}]
        rules = [rule({"ipProto": 17, **each}, self.deliver()) for each in ports]
        self.commit(rules, [self.attachment()])
        self.send(**_LATER)
        self.send(flags_and_offset=1)
        self.arrival(ports=(1024, 0))

    def test_true_and_false_divide_all_packets_and_are_not_ambiguous(self):
        rules = [
            rule({"laterFragment": True}, self.deliver(setDscp=1)),
            rule({"laterFragment": False}, self.deliver(setDscp=2)),
        ]
        self.commit(rules, [self.attachment()])
        self.assert_holds(rules, [self.attachment()])
        parts = [_LATER, {"flags_and_offset": MORE_FRAGMENTS | 185}, _FIRST, {}]
        self.assertEqual([1, 1, 2, 2], [self.arrival(**part)["dscp"] for part in parts])
        self.assert_refused(self.post([rule()]), "INVALID", "laterFragment")

    def test_a_port_implies_false_and_contradicts_true(self):
        port = {"ipProto": 17, "dstPort": 53}
        self.commit([rule({**port, "laterFragment": False})])
        self.assert_holds([rule(port)])
        answer = self.post([rule({**port, "laterFragment": True})])
        self.assert_refused(answer, "INVALID", "no ports")
