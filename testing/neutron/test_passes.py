"""Races and refusals that real processes can't be made to show at will."""

import logging
import random
import unittest
from dataclasses import replace
from ipaddress import ip_network
from itertools import pairwise

import yaml

from ml2.hitless_neutron.cluster import Overtaken, Refused, Tenant
from ml2.hitless_neutron.items import items_in, items_of, places_of, ports_in, sample_of
from ml2.hitless_neutron.model import TCP, Network, Permission, Port, Service, Subnet
from ml2.hitless_neutron.rules import name_of
from ml2.hitless_neutron.sync import Pass


def network(ports, *open_ports):
    """Each port is given as its number and its switches."""
    machines = [Port(f"{n}", f"02:00:00:00:00:{n:02}", [f"10.0.0.{n}"], frozenset("g"), on.split(), "DOWN") for n, on in ports.items()]
    rules = [Permission(True, 4, Service()), *(Permission(False, 4, Service(TCP, (each, each))) for each in open_ports)]
    return Network(1500, [Subnet("s", ip_network("10.0.0.0/24"), None, False, [])], machines, {"g": rules})


class World:
    """Stands for both Neutron and the cluster."""

    timeout_s = 3600

    def __init__(self, start):
        self.network = start
        self.tenant = Tenant("t", 1, has_file=True, items=items_of(start))
        self.history = []
        self.attempts = 0
        self.ports_read = []
        # Each runs once, just before an edit arrives.
        self.meanwhile = []
        self.refusal_of = lambda key, value: None

    def sync(self, changed, insists_on=None, port_ids=None):
        self.network = changed
        Pass(self, "t", self.read_network, insists_on, port_ids).run_for_caller()

    def read_network(self, port_ids):
        ports = [port for port in self.network.ports if port_ids is None or port.id in port_ids]
        self.ports_read.append(len(ports))
        return replace(self.network, ports=ports)

    def read(self, _, port_ids):
        if port_ids is None:
            return self.tenant
        lines = [
            f"  {name}: {yaml.safe_dump(value, default_flow_style=True, width=999).strip()}  # added by an edit"
            for (section, name), value in self.tenant.items.items()
            if section == "endpoints"
        ]
        text, unread_profiles = sample_of("\n".join(["endpoints:", *lines]), port_ids)
        items = {key: value for key, value in self.tenant.items.items() if key[0] != "endpoints"} | items_in(text)
        return replace(self.tenant, items=items, sample=port_ids | ports_in(items), unread_profiles=unread_profiles)

    def edit(self, base, edit):
        self._arrive(base)
        for reason in filter(None, (self.refusal_of(*each) for each in edit.items())):
            raise Refused(reason, "no")
        self.store(applied(edit, self.tenant.items))
        return replace(base, version=self.tenant.version, has_file=True, items=applied(edit, base.items))

    def create(self, base):
        return self.edit(base, {})

    def fence(self, base):
        self._arrive(base)
        self.tenant = replace(self.tenant, version=base.version + 1)
        return replace(base, version=self.tenant.version)

    def _arrive(self, base):
        self.attempts += 1
        if self.meanwhile:
            self.meanwhile.pop(0)()
        if base.version != self.tenant.version:
            raise Overtaken

    def store(self, items):
        self.tenant = Tenant("t", self.tenant.version + 1, has_file=True, items=items)
        self.history.append(items)


def applied(edit, items):
    return {key: value for key, value in (items | edit).items() if value is not None}


def is_on_the_bad_switch(_, value):
    return "INVALID" if isinstance(value, dict) and value.get("switch") == "bad" else None


def with_port(base, number, switch, groups):
    port = replace(network({number: switch}).ports[0], groups=frozenset(groups))
    return replace(base, ports=[*(each for each in base.ports if each.id != port.id), port])


def with_addresses(base, number, *hosts):
    addresses = sorted(f"10.0.0.{each}" for each in hosts)
    return replace(base, ports=[replace(each, addresses=addresses) if each.id == str(number) else each for each in base.ports])


def open_ports(items, source, target):
    """For rules that name no prefixes."""
    [sender], [receiver] = (items.get(("endpoints", f"port-{each}"), {"groups": [None]})["groups"] for each in (source, target))
    rules = [value["allow"] for (section, _), value in items.items() if section == "rules"]
    return {int(rule["ports"]) for rule in rules if sender in rule["from"] and receiver in rule["to"]}


class Passes(unittest.TestCase):
    def setUp(self):
        logging.disable()
        self.addCleanup(logging.disable, logging.NOTSET)
        self.world = World(network({1: "a"}, 22))

    def test_a_slow_pass_does_not_bring_an_older_state_back(self):
        self.world.meanwhile = [lambda: self.world.sync(network({1: "a"}, 443))]
        self.world.sync(network({1: "a"}, 80))
        self.assertEqual(self.world.history, [items_of(network({1: "a"}, 443))])

    def test_a_change_that_was_taken_back_while_it_was_on_its_way_is_undone(self):
        self.world.meanwhile = [lambda: self.world.sync(network({1: "a"}, 22))]
        self.world.sync(network({1: "a"}, 22, 80))
        self.assertEqual(self.world.tenant.items, items_of(network({1: "a"}, 22)))

    def test_such_a_change_never_comes_into_force(self):
        self.world.meanwhile = [lambda: self.world.sync(network({1: "a"}, 22))]
        self.world.sync(network({1: "a"}, 22, 80))
        self.assertNotIn(items_of(network({1: "a"}, 22, 80)), self.world.history)

    def test_nor_does_it_as_a_later_part_of_a_refused_edit(self):
        self.world.refusal_of = is_on_the_bad_switch
        taken_back = network({1: "a", 2: "bad"}, 22, 80)

        def port_goes_and_its_call_sees_the_first_part():
            self.world.network = taken_back

        self.world.meanwhile = [lambda: None, port_goes_and_its_call_sees_the_first_part]
        self.world.sync(network({1: "a", 2: "bad", 3: "a"}, 22, 80))
        self.assertEqual(self.world.history, [items_of(network({1: "a"}, 22, 80))])

    def test_nor_does_it_follow_the_first_file_of_a_tenant(self):
        self.world.tenant = Tenant("t")
        self.world.meanwhile = [lambda: self.world.sync(network({}, 22))]
        self.world.sync(network({1: "a"}, 22))
        self.assertEqual([each for each in self.world.history if ("endpoints", "port-1") in each], [])

    def test_a_call_undoes_what_an_older_commit_brings_just_before_its_own(self):
        for now in network({1: "a"}, 22), network({1: "a", 2: "a"}, 22):
            with self.subTest(ports=len(now.ports)):
                world = World(network({1: "a"}, 22))
                stale = items_of(replace(network({}, 22, 80), ports=now.ports))
                world.meanwhile = [lambda world=world, stale=stale: world.store(stale)]
                world.sync(now)
                self.assertEqual(world.tenant.items, items_of(now))

    def test_a_call_whose_edits_are_all_refused_stops_older_commits_too(self):
        self.world.refusal_of = is_on_the_bad_switch
        self.world.sync(network({1: "a", 2: "bad"}, 22))
        self.assertEqual(self.world.tenant.version, 2)

    def test_an_idle_sweep_commits_nothing(self):
        Pass(self.world, "t", self.world.read_network).run()
        self.assertEqual(self.world.attempts, 0)

    def test_calls_that_read_a_few_ports_leave_what_the_whole_network_gives(self):
        draw = random.Random(1)
        self.world = World(network(dict.fromkeys(range(1, 60), "a"), 22))
        for _ in range(300):
            now, number = self.world.network, draw.randrange(1, 70)
            port_ids = {str(number)}
            if draw.random() < 0.2:
                rules = network({}, *draw.sample([22, 80, 443], 2)).permissions["g"]
                now, port_ids = replace(now, permissions=now.permissions | {draw.choice("ghk"): rules}), set()
            else:
                now = with_port(now, number, draw.choice(["", "a", "b", "a b"]), draw.choice(["g"] * 9 + ["gh", "k"]))
            self.world.sync(now, set(), port_ids)
            self.assertEqual(self.world.tenant.items, items_of(now))
        self.assertLessEqual(max(self.world.ports_read), 10)

    def test_a_profile_stays_though_the_ports_that_were_read_of_it_have_just_gone(self):
        self.world = World(network(dict.fromkeys(range(1, 99), "a"), 22))
        self.world.sync(network({50: "a"}, 22), set(), {"1"})
        self.assertIn(("groups", "sg-g"), self.world.tenant.items)
        self.assertNotIn(("endpoints", "port-1"), self.world.tenant.items)
        self.assertEqual(open_ports(self.world.tenant.items, 50, 50), {22})

    def test_a_sweep_that_calls_keep_overtaking_goes_on_with_the_ports_that_differ(self):
        self.world = World(network(dict.fromkeys(range(1, 99), "a"), 22))
        self.world.edit = lambda base, edit, edit_now=self.world.edit: self.overtaken_while_slow(edit_now, base, edit)
        self.world.network = network(dict.fromkeys(range(2, 99), "a"), 22)
        Pass(self.world, "t", self.world.read_network).run()
        self.assertEqual(self.world.tenant.items, items_of(self.world.network))

    def overtaken_while_slow(self, edit_now, base, edit):
        self.assertLess(self.world.attempts, 20)
        self.world.meanwhile = [lambda: self.world.store(self.world.tenant.items)] if base.sample is None else []
        return edit_now(base, edit)

    def test_a_pass_ends_once_another_has_sent_its_change(self):
        def others_go_on():
            self.world.sync(network({1: "a", 2: "a", 3: "a"}, 22))
            self.world.network = network({1: "a", 2: "a", 3: "a", 4: "a"}, 22)

        self.world.meanwhile = [others_go_on]
        self.world.sync(network({1: "a", 2: "a"}, 22))
        self.assertEqual(len(self.world.history), 1)

    def test_a_pass_goes_on_if_another_has_only_changed_the_rule_that_it_removes(self):
        before = network({1: "a"}, 22)
        newcomer = replace(network({2: "a"}).ports[0], groups=frozenset("gh"))
        after = replace(network({1: "a"}), ports=[*before.ports, newcomer])

        def another_commits_what_it_read_earlier():
            stale = items_of(replace(before, ports=after.ports))
            self.world.tenant, self.world.network = replace(self.world.tenant, version=2, items=stale), after

        self.world.meanwhile = [another_commits_what_it_read_earlier]
        self.world.sync(network({1: "a"}))
        self.assertEqual(self.world.tenant.items, items_of(after))

    def assertAlwaysOpen(self, ports):
        self.assertTrue(self.world.history)
        for items in self.world.history:
            self.assertEqual(open_ports(items, 1, 2), ports)

    def test_a_stuck_change_of_one_machine_cuts_off_no_other_when_a_new_profile_boots(self):
        for groups in "g", "gk", "k":
            with self.subTest(groups):
                self.world = World(network({1: "a", 2: "a", 3: "a"}, 22))
                self.world.refusal_of = lambda *item: is_on_the_bad_switch(*item) and "SWITCH_UNREACHABLE"
                self.world.sync(with_port(with_port(self.world.network, 3, "bad", groups), 4, "a", "gh"), set(places_of("4")))
                self.assertAlwaysOpen({22})
                self.assertEqual(open_ports(self.world.tenant.items, 4, 1), {22})
                # It may keep its old place, but no group that it has lost.
                self.assertEqual(self.world.tenant.items.get(("endpoints", "port-3"), {}).get("groups"), ["sg-g"] if "g" in groups else None)

    def test_a_new_profile_cuts_nothing_among_very_many_rules(self):
        self.world = World(network({1: "a", 2: "a"}, *range(1, 1500)))
        self.world.sync(with_port(self.world.network, 3, "a", "gh"))
        self.assertAlwaysOpen(set(range(1, 1500)))

    def test_rules_without_room_for_a_new_profile_stay_and_a_deleted_one_goes(self):
        self.world = World(network({1: "a", 2: "a"}, 22, 80, 443))
        self.world.refusal_of = lambda key, value: key[0] == "rules" and value and "TABLE_FULL"
        self.world.sync(with_port(network({1: "a", 2: "a"}, 22, 80), 3, "a", "gh"))
        self.assertAlwaysOpen({22, 80})
        self.assertNotIn(("endpoints", "port-3"), self.world.tenant.items)

    def test_a_refused_rule_goes_if_it_allows_what_has_been_taken_away(self):
        start = with_port(network({1: "a"}, 22), 2, "a", "k")
        self.world = World(replace(start, permissions={"g": start.permissions["g"], "k": start.permissions["g"]}))
        self.world.refusal_of = lambda key, value: key[0] == "rules" and value and "TABLE_FULL"
        self.assertEqual(open_ports(self.world.tenant.items, 1, 2), {22})
        self.world.sync(start)
        self.assertEqual(open_ports(self.world.tenant.items, 1, 2), set())

    def test_a_deleted_port_that_has_to_stay_gains_nothing_from_a_rule_that_shrinks(self):
        egress = Permission(True, 4, Service())
        ingress = Permission(False, 4, Service(TCP, (22, 22)), remote_prefixes=(ip_network("10.0.0.0/25"),))
        kept = with_port(network({1: "a"}), 2, "a", "k")
        self.world = World(replace(with_port(kept, 3, "a", "x"), permissions={"g": [egress, ingress], "k": [egress]}))
        self.world.refusal_of = lambda key, _: "SWITCH_UNREACHABLE" if key == ("endpoints", "port-3") else None
        self.world.sync(replace(kept, permissions={"g": [egress, ingress]}))
        senders = [value["allow"]["from"] for (section, _), value in self.world.tenant.items.items() if section == "rules"]
        self.assertEqual([each for each in senders if not {"sg-k", "sg-x"} <= set(each["except"])], [])

    def test_a_refused_machine_holds_up_no_other_and_rules_still_change_in_one_commit(self):
        self.world.refusal_of = is_on_the_bad_switch
        self.world.sync(network({1: "a", 2: "bad", 3: "a", 4: "a", 5: "a"}, 80, 443))
        self.assertEqual(self.world.history[0], items_of(network({1: "a"}, 80, 443)))
        self.assertEqual(self.world.tenant.items, items_of(network({1: "a", 3: "a", 4: "a", 5: "a"}, 80, 443)))

    def test_a_caller_does_not_wait_while_the_refused_machines_of_others_are_tried_one_by_one(self):
        self.world.refusal_of = is_on_the_bad_switch
        self.world.sync(network({1: "a", 2: "a"} | dict.fromkeys(range(3, 99), "bad"), 22), set(places_of("2")))
        self.assertEqual(self.world.tenant.items, items_of(network({1: "a", 2: "a"}, 22)))
        self.assertEqual(self.world.attempts, 2)

    def test_a_machine_whose_change_is_refused_loses_its_old_place(self):
        self.world = World(network({1: "a", 2: "a"}, 22))
        self.world.refusal_of = is_on_the_bad_switch
        self.world.sync(network({1: "a", 2: "bad"}, 22))
        self.assertEqual(self.world.tenant.items, items_of(network({1: "a"}, 22)))

    def refuse_address(self, address):
        self.world.refusal_of = lambda key, value: key[0] == "endpoints" and value and address in value["addresses"] and "INVALID"

    def test_a_machine_that_is_refused_a_further_address_stays_as_it_was(self):
        self.world = World(network({1: "a", 2: "a b"}, 22))
        self.refuse_address("10.0.0.99")
        self.world.sync(with_addresses(self.world.network, 2, 2, 99))
        self.assertEqual(self.world.history, [])

    def test_a_machine_that_is_refused_another_address_loses_only_the_one_that_it_gave_up(self):
        self.world = World(with_addresses(network({1: "a", 2: "a b"}, 22), 2, 2, 50))
        self.refuse_address("10.0.0.99")
        self.world.sync(with_addresses(self.world.network, 2, 2, 99))
        self.assertEqual(self.world.history, [items_of(network({1: "a", 2: "a b"}, 22))])
        self.world.sync(with_addresses(self.world.network, 2, 99))
        self.assertEqual(self.world.tenant.items, items_of(network({1: "a"}, 22)))

    def test_a_machine_that_has_moved_keeps_its_second_place_until_the_first_can_follow(self):
        for insists_on in None, set(), set(places_of("2")):
            with self.subTest(insists_on):
                self.world = World(network({1: "a", 2: "a b"}, 22))
                self.world.refusal_of = lambda key, value: key[0] == "endpoints" and value and "QUOTA"
                self.world.sync(network({1: "a", 2: "b"}, 22), insists_on)
                self.assertEqual(self.world.history, [])
                self.world.refusal_of = lambda *_: None
                self.world.sync(self.world.network)
                self.assertEqual(self.world.history, [items_of(network({1: "a", 2: "b"}, 22))])

    def test_a_machine_that_is_refused_a_further_group_keeps_its_old_ones_and_rules_still_go(self):
        for before, after in ("g", "gh"), ("gh", "ghkm"):
            with self.subTest(before):
                self.world = World(with_port(network({1: "a"}, 22, 80), 2, "a", before))
                refused = {name_of(frozenset(after))}
                self.world.refusal_of = lambda key, value, refused=refused: key[1] in refused and value is not None and "TABLE_FULL"
                self.world.sync(with_port(network({1: "a"}, 22), 2, "a", after))
                self.assertEqual(self.world.history, [items_of(with_port(network({1: "a"}, 22), 2, "a", before))])

    def test_a_machine_gets_its_further_group_beside_a_rule_that_is_refused(self):
        self.world = World(network({1: "a", 2: "a"}, 22))
        self.world.refusal_of = lambda key, value: key[0] == "rules" and value and value["allow"]["ports"] == "80" and "TABLE_FULL"
        self.world.sync(with_port(network({1: "a"}, 22, 80), 2, "a", "gh"))
        self.assertAlwaysOpen({22})
        self.assertEqual(self.world.tenant.items, items_of(with_port(network({1: "a"}, 22), 2, "a", "gh")))

    def test_a_further_address_goes_last_so_that_the_lease_stays(self):
        self.world = World(network({30: "a b"}, 22))
        self.world.sync(with_addresses(self.world.network, 30, 30, 200))
        self.assertEqual([self.world.tenant.items[each]["addresses"] for each in places_of("30")], [["10.0.0.30", "10.0.0.200"]] * 2)

    def test_the_ipv6_gateway_makes_way_for_a_port_with_its_address_and_does_not_come_back(self):
        subnets = [Subnet("s", ip_network("fd00::/64"), "fd00::", True, [])]
        ports = [replace(port, addresses=[f"fd00::{port.id}"]) for port in network(dict.fromkeys(range(1, 99), "a")).ports]
        self.world = World(replace(network({}), subnets=subnets, ports=ports[1:]))
        for port_id in "1", "2", "3":
            self.world.sync(replace(self.world.network, ports=ports), set(), {port_id})
        self.assertEqual([items["subnets", "subnet-s"]["gateway"] for items in self.world.history], ["fd00::ffff:ffff:ffff:fffe"])

    def test_a_second_place_is_not_added_without_its_first(self):
        self.world.refusal_of = is_on_the_bad_switch
        self.world.sync(network({1: "a", 2: "bad a"}, 22))
        self.assertEqual(self.world.tenant.items, items_of(network({1: "a"}, 22)))

    def test_a_file_is_read_alike_whoever_wrote_its_lines(self):
        port = '{interface: "1", mac: 52:54:00:00:00:01, switch: a}'
        text = f"""tenant: t
endpoints:
  port-1: {port}  # added by an edit
  port-2: {port}
groups: [idle]
rules:
  - {{name: ssh, allow: {{ports: 22}}}}  # added by an edit
  - deny: {{ports: 23}}
"""
        read = {"interface": "1", "mac": "52:54:00:00:00:01", "switch": "a"}
        others = {("groups", "idle"): [], ("rules", "ssh"): {"allow": {"ports": "22"}}}
        self.assertEqual(items_in(text), {("endpoints", "port-1"): read, ("endpoints", "port-2"): read, **others})

    def test_a_large_difference_goes_in_several_edits(self):
        large = network(dict.fromkeys(range(1, 2500), "a"), 22)
        self.world.sync(large)
        sizes = [len(each) for each in [items_of(network({1: "a"}, 22)), *self.world.history]]
        self.assertLessEqual(max(after - before for before, after in pairwise(sizes)), 1000)
        self.assertEqual(self.world.tenant.items, items_of(large))

    def test_nothing_is_added_beside_a_machine_that_could_not_be_removed_and_rules_still_go(self):
        self.world = World(network({1: "a", 2: "a"}, 22))
        self.world.refusal_of = lambda key, _: "SWITCH_UNREACHABLE" if key == ("endpoints", "port-2") else None
        self.world.sync(network({1: "a", 3: "a"}, 80))
        self.assertEqual(self.world.tenant.items, items_of(network({1: "a", 2: "a"})))
