"""All cases share one lab and one Neutron, and each has networks of its own."""

import json
import os
import random
import shutil
import tempfile
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..runner.job import ROOT
from . import judge, opentofu
from .fabric import LEAVES, Fabric
from .hosts import Host, Probe, probes_between, send
from .server import TOKEN, Server
from .waiting import run, until

# Until the last tests, no sweep may make up for a change that its own call failed to send.
NEVER_S = 86_400
QUESTIONS = 50
# These stand for another call at just the wrong moment. They are made before Neutron starts, whose idle transactions would block that.
RACES = [
    "create table bound_meanwhile (port_id char(36)) engine = memory",
    """create trigger binder after delete on securitygroupportbindings for each row
    if old.port_id in (select port_id from bound_meanwhile) then
      update ml2_port_bindings set vif_type = 'ovs' where port_id = old.port_id;
    end if""",
    "create table moved_meanwhile (first char(36), second char(36)) engine = memory",
    """create trigger mover after update on ports for each row
    if new.status = 'ACTIVE' and new.id in (select first from moved_meanwhile) then
      update ml2_port_bindings set host = 'leaf-2' where port_id = (select second from moved_meanwhile where first = new.id);
    end if""",
]

folder: Path
fabric: Fabric
neutron: Server


def setUpModule():
    global folder, fabric, neutron
    folder = Path(tempfile.mkdtemp(prefix="neutron-"))
    fabric, neutron = Fabric(folder), Server(folder)
    for last_first in lambda: keep_logs(folder), fabric.stop, neutron.stop:
        unittest.addModuleCleanup(last_first)
    with ThreadPoolExecutor() as threads:
        for started in [threads.submit(fabric.start), threads.submit(neutron.start_database)]:
            started.result()
    for statement in RACES:
        neutron.execute(statement)
    neutron.start(fabric, NEVER_S)


def errors():
    return [line for line in neutron.log.read_text().splitlines() if " ERROR hitless_neutron" in line]


def keep_logs(folder):
    kept = ROOT / "target/neutron-logs"
    shutil.rmtree(kept, ignore_errors=True)
    kept.mkdir(parents=True)
    for each in [*folder.glob("*.log"), *folder.glob("lab/logs")]:
        shutil.move(each, kept)
    shutil.rmtree(folder)
    print(f"The logs of Neutron and the lab are in {kept}")


def new_network(*prefixes):
    network = neutron.create("network")["id"]
    for prefix in prefixes or ["10.0.1.0/24"]:
        six = {"ip_version": 6, "ipv6_address_mode": "slaac", "ipv6_ra_mode": "slaac"}
        neutron.create("subnet", network_id=network, cidr=prefix, **(six if ":" in prefix else {"ip_version": 4}))
    return network


def new_group():
    return neutron.create("security_group", name="test")["id"]


def allow_in(group, port):
    keys = {"protocol": "tcp", "port_range_min": port, "port_range_max": port}
    return neutron.create("security_group_rule", security_group_id=group, direction="ingress", **keys)["id"]


def new_port(network, switch, groups, **keys):
    keys |= {"device_owner": "compute:test", "binding:host_id": switch}
    return neutron.create("port", network_id=network, security_groups=groups, **keys)


def change_port(port_id, **keys):
    return neutron.ask("PUT", f"ports/{port_id}", {"port": keys})


def status_of(resource_id, kind="port"):
    return neutron.ask("GET", f"{kind}s/{resource_id}")["status"]


def await_status(resource_id, status, kind="port"):
    until(f"{kind} {resource_id} was {status}", lambda: status_of(resource_id, kind) == status)


def fixed(*addresses):
    return [{"ip_address": each} for each in addresses]


def tenant_of(network, query=""):
    return fabric.read(f"tenants/neutron-{network}{query}")


def places_in(network, query=""):
    return {(each["switch"], each["interface"]) for each in tenant_of(network, query).get("attachments", [])}


def has_tenant(network):
    tenant = tenant_of(network)
    return bool(tenant) and not tenant.get("deleted")


def make_tenant(tenant, switch, interface):
    machine = f"{{switch: {switch}, interface: '{interface}', mac: '52:54:00:00:00:05', address: 10.0.1.5}}"
    file = folder / "tenant.yaml"
    file.write_text(f"tenant: {tenant}\nendpoints:\n  machine: {machine}\n")
    fabric.commit("apply", "-f", file)


def block_in(network):
    block = {"switch": "leaf-1", "priority": 3000, "match": {"ipDst": "10.0.1.255"}, "action": {"drop": True}}
    file = folder / "block.json"
    file.write_text(json.dumps({"tenant": f"neutron-{network}", "put": {"rules": [block]}}))
    return file


class Case(unittest.TestCase):
    maxDiff = None

    def tearDown(self):
        self.assertEqual([line for line in errors() if "Traceback" in line], [], "the driver has a bug: see Neutron's log")

    def plugged(self, port):
        host = Host(fabric, port)
        self.addCleanup(host.stop)
        host.plug(port["binding:host_id"].partition(".")[0])
        return host

    def booted(self, *ports):
        hosts = [self.plugged(port) for port in ports]
        for host in hosts:
            await_status(host.id, "ACTIVE")
        with ThreadPoolExecutor() as threads:
            for host, lease in zip(hosts, threads.map(Host.boot, hosts)):
                self.assertRegex(lease, f"^{host.address}/24 via ")
        return hosts

    def assertExact(self, hosts, passing=None):
        """What Neutron allows is answered, and nothing else even arrives. It doesn't wait for a change to come into force."""
        probes = probes_between(hosts)
        allowed = judge.allowed(neutron, hosts, probes)
        if passing is not None:
            self.assertEqual(allowed, {Probe(one.address, other.address, "tcp", port) for one, other, port in passing})
        answered, arrived = send(hosts, probes, allowed)
        self.assertEqual(arrived - allowed, set(), "these got through")
        self.assertEqual(allowed - answered, set(), "these got no answer")
        return allowed


class Calls(Case):
    def test_the_openstack_command_makes_a_network_whose_rules_hold_in_both_directions(self):
        def openstack(words):
            done = neutron.openstack(words)
            self.assertEqual(done.returncode, 0, done.stderr)

        network = neutron.shown("network create shop --mtu 1400")["id"]
        openstack("subnet create shop --network shop --subnet-range 10.0.1.0/24")
        web_group, db_group = neutron.shown("security group create web"), new_group()
        openstack(f"security group rule create {db_group} --protocol tcp --dst-port 22:5432 --remote-group web")
        port = neutron.shown("port create web --network shop --security-group web --host leaf-1.example.net")
        self.assertEqual((port["status"], port["binding_vif_type"]), ("DOWN", "ovs"))
        web, db = self.booted(neutron.ask("GET", f"ports/{port['id']}"), new_port(network, "leaf-2", [db_group]))
        with web.inside():
            self.assertIn("mtu 1400", run("ip", "link", "show", "eth0"))
        self.assertExact([web, db], [(web, db, 22), (web, db, 80), (web, db, 5432)])

        openstack("security group rule create web --egress --protocol tcp --dst-port 80:9999 --remote-ip 10.0.1.0/24")
        openstack(f"security group rule delete {' '.join(rule['id'] for rule in web_group['rules'])}")
        self.assertExact([web, db], [(web, db, 80), (web, db, 5432)])

        openstack("port set web --disable")
        self.assertExact([web, db], [])
        change_port(web.id, admin_state_up=True)
        self.assertExact([web, db], [(web, db, 80), (web, db, 5432)])
        openstack(f"port delete {db.id}")
        self.assertExact([web, db], [])
        neutron.ask("DELETE", f"ports/{web.id}")
        openstack("network delete shop")
        self.assertFalse(has_tenant(network))

    @unittest.skipUnless(opentofu.PROGRAM.exists() or os.environ.get("CI") == "true", "OpenTofu is not installed")
    def test_opentofu_applies_and_destroys_a_plan(self):
        with opentofu.project(folder / "opentofu") as tofu:
            tofu("apply", "-auto-approve")
            ports = [neutron.ask("GET", f"ports?name=planned-{name}")[0] for name in ("web", "db")]
            web, db = self.booted(*ports)
            self.assertExact([web, db], [(web, db, 5432)])
            tofu("destroy", "-auto-approve")
        self.assertExact([web, db], [])
        self.assertFalse(has_tenant(ports[0]["network_id"]))

    def test_random_groups_pass_exactly_what_both_ends_allow(self):
        draw = random.Random(int(os.environ.get("SEED", "1")))
        network = new_network("10.0.1.0/24", "2001:db8::/64")
        groups = [new_group() for _ in range(3)]
        ports = [
            new_port(network, LEAVES[index % 3], groups[index : index + 2], fixed_ips=[{"ip_address": f"10.0.1.{50 * index + 50}"}])
            for index in range(4)
        ]
        # It has the same groups and the same subnet, in another network.
        stranger = new_port(new_network(), "leaf-1", groups, fixed_ips=[{"ip_address": "10.0.1.254"}])
        hosts = self.booted(*ports, stranger)
        addresses = [address for host in hosts for address in host.addresses]
        listed = neutron.create("address_group", addresses=[])["id"]

        def rule(group):
            version = draw.choice([4, 6])
            address = draw.choice([each for each in addresses if (":" in each) == (version == 6)])
            prefix = f"{address}/{draw.choice([0, 25, 32] if version == 4 else [0, 105, 128])}"
            far = [{}, {"remote_ip_prefix": prefix}, {"remote_group_id": draw.choice(groups)}, {"remote_address_group_id": listed}]
            echo = 8 if version == 4 else 128
            protocol, first, last = draw.choice(
                [(None, None, None)] * 3
                + [(each, *ports) for each in ("tcp", "17") for ports in ((None, None), (22, 80), (80, 5432), (80, 80))]
                + [("icmp", None, None), ("icmp", echo, None), ("icmp", echo, 0), ("icmp", echo, 1), ("icmp", 3, None)]
            )
            service = {"protocol": protocol, "port_range_min": first, "port_range_max": last}
            sides = {"security_group_id": group, "direction": draw.choice(["ingress", "egress"]), **draw.choice(far)}
            return {"ethertype": f"IPv{version}", **sides, **service}

        outcomes = set()
        for _ in range(int(os.environ.get("ROUNDS", "4"))):
            group = draw.choice(groups)
            for old in neutron.ask("GET", f"security-group-rules?security_group_id={group}"):
                neutron.ask("DELETE", f"security-group-rules/{old['id']}")
            for each in [group, *groups] * 3:
                # Neutron refuses a rule that it has.
                self.assertIn(neutron.call("POST", "security-group-rules", {"security_group_rule": rule(each)}).status_code, (201, 409))
            change_port(draw.choice(ports)["id"], security_groups=draw.sample(groups, draw.randint(1, 3)))
            member = {"addresses": [f"{each}/{128 if ':' in each else 32}" for each in draw.sample(addresses, 5)]}
            neutron.ask("PUT", f"address-groups/{listed}/add_addresses", member)
            outcomes.add(frozenset(self.assertExact(hosts)))
            neutron.ask("PUT", f"address-groups/{listed}/remove_addresses", member)
        outcomes.add(frozenset(self.assertExact(hosts)))
        self.assertGreater(len(outcomes), 2)

    def test_a_machine_moves_and_loses_no_packet(self):
        network, group = new_network(), new_group()
        neutron.create("security_group_rule", security_group_id=group, direction="ingress", remote_group_id=group)
        web, db = self.booted(new_port(network, "leaf-1", [group]), new_port(network, "leaf-2", [group]))
        web.tell("talk", 5432, db.address)

        # These are Nova's calls, in its order. The host fails at the first question that gets no answer.
        bindings = f"ports/{db.id}/bindings"
        neutron.ask("POST", bindings, {"binding": {"host": "leaf-3"}})
        self.assertEqual(places_in(network), {("leaf-1", web.id), ("leaf-2", db.id), ("leaf-3", db.id)})
        change_port(db.id, **{"binding:profile": {"migrating_to": "leaf-3"}})
        db.plug("leaf-3")
        until("the new interface was up", lambda: f"leaf-3/{db.id}" in tenant_of(network, "?withNetwork=true").get("upInterfaces", []))
        web.tell("await", QUESTIONS)
        db.tell("move")
        web.tell("await", QUESTIONS)
        neutron.ask("PUT", f"{bindings}/leaf-3/activate")
        neutron.ask("DELETE", f"{bindings}/leaf-2")
        change_port(db.id, **{"binding:host_id": "leaf-3", "binding:profile": {}})
        self.assertEqual(places_in(network), {("leaf-1", web.id), ("leaf-3", db.id)})
        await_status(db.id, "ACTIVE")

        # The next move is called off.
        neutron.ask("POST", bindings, {"binding": {"host": "leaf-1"}})
        neutron.ask("DELETE", f"{bindings}/leaf-1")
        self.assertEqual(places_in(network), {("leaf-1", web.id), ("leaf-3", db.id)})
        web.tell("await", QUESTIONS)
        web.tell("stop")

    def test_many_callers_at_once_each_find_their_port_when_the_call_returns(self):
        network, group = new_network(), new_group()

        def boot_and_maybe_delete(index):
            place = LEAVES[index % 3], new_port(network, LEAVES[index % 3], [group])["id"]
            self.assertIn(place, places_in(network))
            if index % 2:
                return place
            neutron.ask("DELETE", f"ports/{place[1]}")
            self.assertNotIn(place, places_in(network))

        with ThreadPoolExecutor(8) as threads:
            kept = set(threads.map(boot_and_maybe_delete, range(16))) - {None}
        self.assertEqual(places_in(network), kept)
        for _, port_id in kept:
            neutron.ask("DELETE", f"ports/{port_id}")

    def test_what_hitless_cannot_do_is_refused_and_not_stored(self):
        network, group = new_network(), new_group()
        subnet = {"network_id": network, "ip_version": 4, "cidr": "10.0.2.0/24"}
        rule = {"security_group_id": group, "direction": "ingress"}
        for kind, keys, words in [
            ("network", {"provider:network_type": "flat", "provider:physical_network": "outside"}, "joined to a physical one"),
            ("network", {"router:external": True}, "can't be external"),
            ("network", {"port_security_enabled": False}, "port security"),
            ("network", {"mtu": 500}, "at least 576"),
            ("subnet", subnet | {"host_routes": [{"destination": "10.9.0.0/16", "nexthop": "10.0.2.9"}]}, "no host routes"),
            ("subnet", subnet | {"gateway_ip": "10.0.3.1"}, "gateway must be"),
            ("subnet", subnet | {"cidr": "10.0.2.0/31", "enable_dhcp": False, "gateway_ip": None}, "from 1 to 30"),
            ("port", {"network_id": network, "port_security_enabled": False}, "port security"),
            ("port", {"network_id": network, "allowed_address_pairs": [{"ip_address": "10.0.1.200"}]}, "address pairs"),
            ("port", {"network_id": network, "extra_dhcp_opts": [{"opt_name": "tftp-server", "opt_value": "a"}]}, "extra options"),
            ("port", {"network_id": network, "device_owner": "network:dhcp"}, "no routers"),
            ("port", {"network_id": network, "mac_address": "1-0-5E-0-0-1"}, "multicast"),
            ("security_group", {"name": "stateless", "stateful": False}, "can't be stateless"),
            ("security_group_rule", rule | {"protocol": "0"}, "protocol 0"),
            ("security_group_rule", rule | {"protocol": "dccp", "port_range_min": 1, "port_range_max": 2}, "only for TCP"),
        ]:
            with self.subTest(words):
                path = f"{kind}s".replace("_", "-")
                before = neutron.ask("GET", f"{path}?fields=id")
                response = neutron.call("POST", path, {kind: keys})
                self.assertIn(response.status_code, (400, 409), response.text)
                self.assertIn(words, response.json()["NeutronError"]["message"])
                self.assertCountEqual(neutron.ask("GET", f"{path}?fields=id"), before)

        self.assertEqual(neutron.call("PUT", f"security-groups/{group}", {"security_group": {"stateful": False}}).status_code, 409)
        port = new_port(network, "nowhere", [group])
        self.assertEqual(port["binding:vif_type"], "binding_failed")
        refused = neutron.openstack(f"port set {port['id']} --allowed-address ip-address=10.0.1.200")
        self.assertIn("With the hitless driver, a port can't have allowed address pairs.", refused.stderr)
        self.assertEqual(neutron.ask("GET", f"ports/{port['id']}")["allowed_address_pairs"], [])

    def test_a_port_that_hitless_refuses_holds_up_nothing_and_an_operators_block_stays(self):
        network, group = new_network(), new_group()
        rules = [allow_in(group, port) for port in (22, 80)]
        web, db = self.booted(new_port(network, "leaf-1", [group]), new_port(network, "leaf-2", [group]))
        fabric.commit("apply", "-f", block_in(network))

        change_port(db.id, **{"binding:profile": {"migrating_to": "nowhere"}})
        self.assertTrue(any(f"refused to set port-{db.id}-next" in line for line in errors()))
        neutron.ask("DELETE", f"security-group-rules/{rules[0]}")
        allow_in(group, 5432)
        self.assertExact([web, db], [(one, other, port) for one, other in ((web, db), (db, web)) for port in (80, 5432)])
        self.assertIn(3000, [rule["priority"] for rule in tenant_of(network)["rules"]])
        change_port(db.id, **{"binding:profile": {}})

    def test_a_migration_is_called_off_if_its_second_place_is_refused(self):
        network = new_network()
        port = new_port(network, "leaf-1", [])["id"]
        # The machine's interface belongs to another tenant there.
        make_tenant("squatter", "leaf-2", port)
        answer = neutron.call("POST", f"ports/{port}/bindings", {"binding": {"host": "leaf-2"}})
        self.assertEqual(answer.status_code, 409, answer.text)
        self.assertEqual([each["host"] for each in neutron.ask("GET", f"ports/{port}/bindings")], ["leaf-1"])
        self.assertEqual(places_in(network), {("leaf-1", port)})

    def test_a_rule_is_deleted_also_where_the_last_port_of_its_group_has_left_and_is_still_served(self):
        network, group, other = new_network(), new_group(), new_group()
        rule = allow_in(group, 22)
        web, db = self.booted(new_port(network, "leaf-1", [other]), new_port(network, "leaf-2", [group]))
        with neutron.without_token():
            change_port(db.id, security_groups=[other])
        neutron.ask("DELETE", f"security-group-rules/{rule}")
        self.assertExact([web, db], [])

    def test_a_change_is_sent_though_another_call_binds_the_port_first(self):
        network, group = new_network(), new_group()
        port = new_port(network, "leaf-1", [group])["id"]
        # As the other call leaves it for a moment. It then binds the port while this call's change is being stored.
        neutron.execute("update ml2_port_bindings set vif_type = 'unbound' where port_id = %s", port)
        neutron.execute("insert into bound_meanwhile values (%s)", port)
        change_port(port, security_groups=[])
        self.assertIn("groups: [sg-none]", tenant_of(network)["source"])

    def test_a_port_that_gets_another_host_while_it_waits_for_its_status_stays_down(self):
        network = new_network()
        ports = [new_port(network, "leaf-1", []) for _ in range(2)]
        ids = [port["id"] for port in ports]
        # As soon as either is active, the other is moved.
        neutron.execute("insert into moved_meanwhile values (%s, %s), (%s, %s)", *ids, *reversed(ids))
        with neutron.without_token():
            for port in ports:
                self.plugged(port)
            until("both were up", lambda: len(tenant_of(network, "?withNetwork=true").get("upInterfaces", [])) == 2)
        until("both were dealt with", lambda: "leaf-2" in dict(places_in(network)) or {*map(status_of, ids)} == {"ACTIVE"})
        self.assertCountEqual(map(status_of, ids), ["ACTIVE", "DOWN"])

    def test_an_operators_commit_is_not_confirmed_by_the_driver(self):
        network, group = new_network(), new_group()
        ports = [new_port(network, "leaf-1", [group])]
        fabric.commit("apply", "-f", block_in(network), "--confirm-within", "1h")
        ports.append(new_port(network, "leaf-2", [group], mac_address="FA-16-3E-00-00-0A"))
        self.assertIn("confirmBy", tenant_of(network))
        self.assertEqual(len(places_in(network)), 2)
        for port in ports:
            neutron.ask("DELETE", f"ports/{port['id']}")
        self.assertIn("confirmBy", tenant_of(network))
        self.assertEqual(places_in(network), set())


class Faults(Case):
    def test_calls_go_on_when_the_controller_that_the_driver_uses_dies(self):
        network, group = new_network(), new_group()
        rule = allow_in(group, 22)
        web, db = self.booted(new_port(network, "leaf-1", [group]), new_port(network, "leaf-2", [group]))
        for name in dict.fromkeys([fabric.lab.controllers[0], fabric.read("cluster")["leader"]]):
            fabric.kill(name)
            neutron.ask("DELETE", f"security-group-rules/{rule}")
            self.assertExact([web, db], [])
            rule = allow_in(group, 22)
            self.assertExact([web, db], [(web, db, 22), (db, web, 22)])
            fabric.restart(name)
            until(f"{name} was ready", lambda name=name: fabric.lab.is_ready(name))

    def test_a_port_that_is_deleted_while_its_commit_waits_never_comes_into_force(self):
        network, group = new_network(), new_group()
        for switch in LEAVES:
            new_port(network, switch, [group])
        places, late = places_in(network), neutron.create("port", network_id=network, security_groups=[group])["id"]
        with ThreadPoolExecutor() as threads, fabric.agent_away("leaf-3"):
            threads.submit(neutron.call, "PUT", f"ports/{late}", {"port": {"binding:host_id": "leaf-3"}})
            until("its commit waited", lambda: fabric.read(f"queue?tenant=neutron-{network}").get("commits"))
            neutron.ask("DELETE", f"ports/{late}")
            returned_at = tenant_of(network)["version"]
        for version in range(returned_at, tenant_of(network)["version"] + 1):
            self.assertEqual(places_in(network, f"?version={version}"), places)

    def test_the_sweep_repairs_a_restore_and_a_call_that_neutron_did_not_outlive(self):
        network, gone, web_group, db_group = new_network(), new_network(), new_group(), new_group()
        ssh = allow_in(db_group, 22)
        neutron.create("security_group_rule", security_group_id=db_group, direction="ingress", protocol="udp")
        leaving = new_port(gone, "leaf-1", [])
        web, db = self.booted(new_port(network, "leaf-1", [web_group]), new_port(network, "leaf-2", [db_group]))
        fabric.hitless("backup", "--to", folder / "backup.zip")

        neutron.ask("DELETE", f"ports/{leaving['id']}")
        neutron.ask("DELETE", f"networks/{gone}")
        allow_in(db_group, 5432)
        [late] = self.booted(new_port(network, "leaf-3", [web_group]))
        neutron.ask("POST", f"ports/{late.id}/bindings", {"binding": {"host": "leaf-1"}})
        later_network = new_network()
        later = new_port(later_network, "leaf-1", [])
        places = places_in(network)
        self.assertEqual(len(places), 4)

        fabric.kill(*fabric.lab.controllers)
        with ThreadPoolExecutor() as threads:
            threads.submit(neutron.call, "DELETE", f"security-group-rules/{ssh}")
            until("Neutron had stored the change", lambda: not neutron.call("GET", f"security-group-rules/{ssh}").ok)
            neutron.kill()
        fabric.restore(folder / "backup.zip", TOKEN)
        self.assertEqual((len(places_in(network)), has_tenant(gone), has_tenant(later_network)), (2, True, False))

        neutron.start(fabric, sweep_interval_s=1)
        until("the ports were back", lambda: places_in(network) == places and places_in(later_network) == {("leaf-1", later["id"])})
        until("the deleted network was gone again", lambda: not has_tenant(gone))
        until("that was in force", lambda: (tenant := tenant_of(network))["inForceVersion"] == tenant["version"])
        self.assertExact([web, db, late])

        # A later sweep undoes what somebody else has done, and finds that a machine has stopped.
        fabric.commit("rule", "set", f"neutron-{network}", "open", "allow", "--from", "any", "--to", "any")
        until("the rule was gone", lambda: "name: open" not in tenant_of(network)["source"])
        late.stop()
        await_status(late.id, "DOWN")


class UnderAWebServer(Case):
    """Only `neutron-rpc-server` can do the background work here."""

    @classmethod
    def setUpClass(cls):
        neutron.kill()
        neutron.start(fabric, sweep_interval_s=1, is_split=True)

    def test_a_rule_whose_deletion_was_not_sent_shows_until_a_sweep_has_sent_it(self):
        network, group = new_network(), new_group()
        rule = allow_in(group, 22)
        web, db = self.booted(new_port(network, "leaf-1", []), new_port(network, "leaf-2", [group]))
        with neutron.without_token():
            neutron.ask("DELETE", f"security-group-rules/{rule}")
            self.assertEqual([status_of(network, "network"), status_of(web.id), status_of(db.id)], ["ERROR", "ACTIVE", "ERROR"])
        await_status(db.id, "ACTIVE")
        await_status(network, "ACTIVE", "network")
        self.assertNotIn("ports:", tenant_of(network)["source"])

    def test_a_sweep_deletes_only_the_tenants_of_networks_that_this_cloud_has_deleted(self):
        foreign, forgotten, deleted = str(uuid.uuid4()), neutron.create("network")["id"], new_network()
        port = new_port(deleted, "leaf-1", [])["id"]
        # One is another cloud's, and the other is missing as it is after a restore of an old database.
        neutron.execute("delete from networks where id = %s", forgotten)
        for network in foreign, forgotten:
            make_tenant(f"neutron-{network}", "leaf-1", network)
        with neutron.without_token():
            neutron.ask("DELETE", f"ports/{port}")
            neutron.ask("DELETE", f"networks/{deleted}")
        until("the deleted network's tenant was gone", lambda: not has_tenant(deleted))
        for network in foreign, forgotten:
            until("the operator was told", lambda network=network: f"neutron-{network} is left as it is" in neutron.log.read_text() or not has_tenant(network))
            self.assertTrue(has_tenant(network))
