"""What each field of a match does to real frames."""

import random
import re
from pathlib import Path
from typing import Any

from ..frames import MORE_FRAGMENTS
from .case import Case, rule

_PROTO = Path(__file__).resolve().parents[2] / "protocol/src/main/protobuf/hitless/v1/policy.proto"
_SYN, _ACK = 0x02, 0x10
_ECHO, _FRAGMENTATION_NEEDED, _PORT_UNREACHABLE = (0x0800, 0), (0x0304, 0), (0x0303, 0)
_Json = dict[str, Any]


def _range(first: int, last: int) -> _Json:
    return {"first": first, "last": last}


# field: a match that uses it, a packet that it takes, and packets that differ just enough.
_FIELDS: dict[str, tuple[_Json, _Json, list[_Json]]] = {
    "inPort": ({"inPort": 3}, {}, []),
    "ipSrc": ({"ipSrc": "10.9.0.0/31"}, {}, [{"src": "10.9.0.2"}]),
    "ipDst": ({"ipDst": "10.0.2.6/31"}, {}, [{"dst": "10.0.2.8"}]),
    "ipProto": ({"ipProto": 17}, {}, [{"protocol": 6}]),
    "srcPort": ({"ipProto": 17, "srcPort": 1024}, {}, [{"ports": (1025, 1024)}]),
    "dstPort": ({"ipProto": 17, "dstPort": 53}, {}, [{"ports": (53, 54)}]),
    "stage": ({"stage": 0}, {}, []),
    "dscp": ({"dscp": 9}, {"dscp": 9}, [{"dscp": 8}]),
    "laterFragment": ({"laterFragment": True}, {"flags_and_offset": 9}, [{"flags_and_offset": MORE_FRAGMENTS}]),
    "opensConnection": (
        {"ipProto": 6, "opensConnection": True},
        {"protocol": 6, "tcp_flags": _SYN | 0xC0},
        [{"protocol": 6, "tcp_flags": _SYN | _ACK}, {"protocol": 6}, {"protocol": 6, "tcp_flags": _SYN, "flags_and_offset": 9}],
    ),
    "srcPortRange": ({"ipProto": 17, "srcPortRange": _range(1000, 1024)}, {}, [{"ports": (999, 1000)}, {"ports": (1025, 1000)}]),
    "dstPortRange": ({"ipProto": 17, "dstPortRange": _range(0, 53)}, {}, [{"ports": (53, 54)}, {"flags_and_offset": 9}]),
    "icmpType": (
        {"ipProto": 1, "icmpType": 0},
        {"protocol": 1, "ports": (0, 0)},
        [{"protocol": 1, "ports": _ECHO}, {"protocol": 1, "ports": (0, 0), "flags_and_offset": 9}],
    ),
    "icmpCode": (
        {"ipProto": 1, "icmpType": 3, "icmpCode": 4},
        {"protocol": 1, "ports": _FRAGMENTATION_NEEDED},
        [{"protocol": 1, "ports": _PORT_UNREACHABLE}],
    ),
}


class Matches(Case):
    def test_the_audit_knows_every_field(self) -> None:
        message = _PROTO.read_text().partition("message MatchSpec {")[2].partition("\n}")[0]
        names = [re.sub(r"_(.)", lambda part: part[1].upper(), name) for name in re.findall(r"(\w+) = \d+", message)]
        tracked = ["reply", "related", "connectionProto", "connectionPort", "connectionPortRange", "connectionEnd"]
        self.assertCountEqual(names, [*_FIELDS, "srcGroup", "dstGroup", *tracked, "ipVersion"])

    def test_a_rule_is_for_one_version_of_ip(self) -> None:
        six: _Json = {"src": "2001:db8::1", "dst": "2001:db8::2"}
        rules = [rule(action=self.deliver(setDscp=1))]
        self.commit(rules, [self.attachment()])
        self.send(**six)
        self.arrival()
        rules.append(rule({"ipVersion": 6}, self.deliver(setDscp=2)))
        rules.append(rule({"ipDst": "2001:db8::2/127", "ipProto": 58, "icmpType": 128}, self.deliver(setDscp=3), 200))
        self.commit(rules)
        self.assert_holds(rules, [self.attachment()])
        echo = {**six, "protocol": 58, "ports": (128 << 8, 0)}
        packets: list[_Json] = [{}, six, echo, {**echo, "dst": "2001:db8::4"}]
        self.assertEqual([1, 2, 3, 2], [self.arrival(**each)["dscp"] for each in packets])
        for match, named in ({"ipVersion": 5}, "4 or 6"), ({"ipVersion": 4, "ipDst": "::1"}, "::1"):
            self.assert_refused(self.post([rule(match)]), "INVALID", named)

    def test_only_the_answer_to_a_delivered_packet_is_a_reply(self) -> None:
        rules = [rule({"reply": True, "related": False}, self.deliver(setDscp=1), 200), rule(action=self.deliver(setDscp=2))]
        self.commit(rules, [self.attachment()])
        self.assert_holds(rules, [self.attachment()])
        back: _Json = {"src": "10.0.2.7", "dst": "10.9.0.1"}
        packets = [{}, {**back, "ports": (53, 1024)}, {**back, "ports": (53, 1025)}, {}]
        self.assertEqual([2, 1, 2, 2], [self.arrival(**each)["dscp"] for each in packets])

    def test_only_an_attachments_own_addresses_get_in(self) -> None:
        subnet = {"prefix": "10.9.0.0/24", "gateway": "10.9.0.254", "dhcp": {"dns": ["10.9.0.53"], "mtu": 1400}}
        attachment = self.attachment(addresses=["10.9.0.1", "10.8.0.0/16"], subnet=subnet)
        self.commit([rule(action=self.deliver())], [attachment])
        self.assertEqual([attachment], self.get(self.path)["attachments"])
        self.send(src="10.9.0.2")
        self.arrival(src="10.8.1.1")
        self.arrival()
        for fields, named in ({"untagged": True}, "untagged"), ({"subnet": subnet}, "addresses"), ({"vlan": 4095}, "4094"):
            self.assert_refused(self.post([], [{**self.attachment(), **fields}]), "INVALID", "put.attachments[0]", named)

    def test_a_later_stage_sees_the_groups_that_earlier_ones_gave(self) -> None:
        rules = [
            rule({"stage": 0, "ipSrc": "10.9.0.0/31"}, {"nextStage": 1, "setSrcGroups": {"numbers": [0, 2]}}, 200),
            rule({"stage": 0}, {"nextStage": 1, "setSrcGroups": {"numbers": [0, 34]}}, 150),
            rule({"stage": 1, "ipDst": "10.0.2.6/31"}, {"nextStage": 48, "setDstGroups": {"numbers": [127]}}, 200),
            rule({"stage": 48, "srcGroup": 2, "dstGroup": 127}, self.deliver(setDscp=1), 200),
            rule(action=self.deliver(setDscp=2)),
        ]
        self.commit(rules, [self.attachment()])
        self.assert_holds(rules, [self.attachment()])
        packets: list[_Json] = [{}, {"src": "10.9.0.2"}, {"dst": "10.0.2.8"}]
        self.assertEqual([1, 2, 2], [self.arrival(**each)["dscp"] for each in packets])

    def test_a_rule_that_could_lead_back_to_itself_is_refused(self) -> None:
        for match in {"ipProto": 6}, {"stage": 3}:
            self.assert_refused(self.post([rule(match, {"nextStage": 3})]), "INVALID", "nextStage")

    def test_each_field_takes_its_packets_and_no_others(self) -> None:
        for match, taken, others in _FIELDS.values():
            rules = [rule(match, self.deliver(setDscp=1), 200), rule(action=self.deliver(setDscp=2))]
            self.commit(rules, [self.attachment()], replace=True)
            self.assert_holds(rules, [self.attachment()])
            self.assertEqual([1] + [2] * len(others), [self.arrival(**each)["dscp"] for each in (taken, *others)], match)

    def test_a_range_of_all_ports_takes_no_later_fragment(self) -> None:
        self.commit([rule({"ipProto": 17, "dstPortRange": _range(0, 65535)}, self.deliver())], [self.attachment()])
        self.send(flags_and_offset=9)
        self.arrival(ports=(1, 65535))

    def test_ranges_end_where_they_say_while_overlapping_ones_come_and_go(self) -> None:
        """Rules of one priority and action may overlap, and so share entries of the switch."""
        rng = random.Random(1)
        held: list[tuple[int, int, int]] = []

        def as_rule(priority: int, first: int, last: int) -> _Json:
            return rule({"ipProto": 17, "dstPortRange": _range(first, last)}, self.deliver(setDscp=priority), priority)

        self.commit([rule(action=self.deliver(setDscp=1), priority=1)], [self.attachment()])
        for _ in range(12):
            gone = [held.pop(rng.randrange(len(held)))] if len(held) > 3 else []
            first = rng.randrange(1000, 1040)
            held.append((rng.choice((2, 3)), first, first + rng.randrange(1, 40)))
            self.commit([as_rule(*held[-1])], delete={"rules": [as_rule(*each) for each in gone]})
            for port in {end + step for _, *ends in held + gone for end in ends for step in (-1, 0, 1)}:
                wanted = max([1] + [priority for priority, low, high in held if low <= port <= high])
                self.assertEqual(wanted, self.arrival(ports=(1, port))["dscp"], f"port {port} under {held}")

    def test_ranges_are_ambiguous_only_where_they_overlap(self) -> None:
        def ports(first: int, last: int) -> _Json:
            return {"ipProto": 6, "dstPortRange": _range(first, last)}

        self.commit([rule(ports(10, 20)), rule(ports(21, 30), self.deliver())], [self.attachment()])
        self.assert_refused(self.post([rule(ports(20, 21))]), "INVALID")
        self.assert_refused(self.post([rule({"ipProto": 6, "dstPort": 30})]), "INVALID")

    def test_a_range_that_is_upside_down_or_has_no_ports_is_refused(self) -> None:
        for match in {"ipProto": 6, "dstPortRange": _range(2, 1)}, {"ipProto": 1, "dstPortRange": _range(1, 2)}:
            self.assert_refused(self.post([rule(match)]), "INVALID", "dstPort")
