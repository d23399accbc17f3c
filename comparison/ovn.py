"""OVN, tuned as for a large site. A tenant is a logical switch, and a denial is an ACL."""

import contextlib
import itertools
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from .chassis import PATIENCE_S, Chassis, join
from .daemons import Folder, Rpc

MEMBERS, CHASSIS_PER_RELAY, NORTHD_THREADS, TENANTS_PER_TRANSACTION = 3, 16, 8, 250
NORTH, SOUTH = "OVN_Northbound", "OVN_Southbound"

# The first computation is one transaction, which keeps the southbound members busy for long.
LOADING_ELECTION_MS = 120_000


class Ovn:
    def __init__(self, folder, switches):
        self._root, self._switches = folder, switches
        self._daemons, self._members = [], {}
        self.failovers = {"northd": self._kill_northd, "leader": lambda: self._leader(SOUTH).stop()}

    def start(self, tenants):
        self._north = self._cluster(NORTH, "nb")
        south = _remotes(self._cluster(SOUTH, "sb"))
        # Loading goes first, so that the rest computes the whole policy once.
        self._transact(_trunks(self._switches))
        for first in range(0, len(tenants), TENANTS_PER_TRANSACTION):
            some = tenants[first : first + TENANTS_PER_TRANSACTION]
            self._transact([row for tenant in some for row in _logical_switch(tenant)])
        northd = f"ovn-northd --ovnnb-db={_remotes(self._north)} --ovnsb-db={south}"
        self._northds = [
            self._folder(f"northd{n}").start(f"{northd} --n-threads={NORTHD_THREADS}")
            for n in range(2)
        ]
        relays = [self._folder(f"relay{n}") for n in range(0, self._switches, CHASSIS_PER_RELAY)]
        # An ovn-controller crashes if it finds the southbound database still empty.
        relays[0].run(f"ovn-nbctl --db={_remotes(self._north)} --wait=sb sync")
        relaying = f"ovsdb-server --remote=punix:db.sock relay:{SOUTH}:{south}"
        self._relays = [relay.start(relaying) for relay in relays]
        sockets = [relay.socket("db.sock") for relay in relays]
        for each in sockets:
            relays[0].run(f"ovsdb-client wait unix:{each} {SOUTH} connected")
        with ThreadPoolExecutor(16) as pool:
            numbers = range(self._switches)
            self._chassis = list(pool.map(lambda n: Chassis(self._folder(n), n, sockets), numbers))
            list(pool.map(lambda chassis: chassis.learn(self._chassis), self._chassis))
        join(self._folder("underlay"), self._chassis)
        self._await_bound(sum(len(tenant.hosts) for tenant in tenants) + self._switches)
        self._apply([], self._chassis)
        # Shorter timers than these cause elections while a database is merely busy.
        timer = str(3000 if self._switches <= 48 else 10000)
        for database in (NORTH, SOUTH):
            self._leader(database).ask("cluster/change-election-timer", database, timer)

    def stop(self):
        for daemon in self._daemons:
            daemon.stop()

    def replace(self, tenant, index, new):
        """Returns once the tenant's own chassis have applied it. The others aren't waited for."""
        where = [["_uuid", "==", ["uuid", _id(tenant.name, index)]]]
        update = {"op": "update", "table": "ACL", "where": where, "row": _acl(new)}
        self._apply([update], [self._chassis[host.switch] for host in tenant.hosts])

    def edge_port(self, switch):
        return str(self._chassis[switch].folder.socket("p1"))

    def openflow(self, switch):
        return f"unix:{self._chassis[switch].folder.socket('br-int.mgmt')}"

    def agent(self, switch):
        return self._chassis[switch].agent

    def control_plane(self):
        members = [*self._members[NORTH], *self._members[SOUTH], *self._relays]
        return [*members, *self._northds, *(chassis.agent for chassis in self._chassis)]

    def _kill_northd(self):
        next(each for each in self._northds if "active" in each.ask("status")).stop()

    def _leader(self, database):
        members = self._members[database]
        return next(m for m in members if "Role: leader" in m.ask("cluster/status", database))

    def _folder(self, name):
        return Folder(self._root / str(name), self._daemons)

    def _cluster(self, database, short):
        folders = [self._folder(f"{short}{n}") for n in range(MEMBERS)]
        first, *others = [f"unix:{folder.path}/raft" for folder in folders]
        timer = f"--election-timer={LOADING_ELECTION_MS}"
        schema = f"/usr/share/ovn/ovn-{short}.ovsschema"
        folders[0].run(f"ovsdb-tool {timer} create-cluster db {schema} {first}")
        for folder, address in zip(folders[1:], others):
            folder.run(f"ovsdb-tool join-cluster db {database} {address} {first}")
        self._members[database] = []
        for folder in folders:
            self._members[database].append(folder.start("ovsdb-server db --remote=punix:db.sock"))
            folder.run(f"ovsdb-client wait unix:{folder.socket('db.sock')} {database} connected")
        return [folder.socket("db.sock") for folder in folders]

    def _await_bound(self, ports):
        up = {"op": "select", "table": "Logical_Switch_Port", "where": [["up", "==", True]]}
        for _ in range(PATIENCE_S // 2):
            if len(self._transact([up | {"columns": ["name"]}])[0]["rows"]) == ports:
                return
            time.sleep(2)
        raise TimeoutError("not every port came up")

    def _apply(self, operations, chassis):
        counter = {"table": "NB_Global", "where": []}
        raised = counter | {"op": "mutate", "mutations": [["nb_cfg", "+=", 1]]}
        read = counter | {"op": "select", "columns": ["nb_cfg"]}
        number = self._transact([*operations, raised, read])[-1]["rows"][0]["nb_cfg"]
        for each in chassis:
            each.await_applied(number)

    def _transact(self, operations):
        for server in itertools.cycle(self._north):
            with contextlib.suppress(ConnectionError), Rpc(server) as database:
                results = database.call("transact", NORTH, *operations)
                if errors := [each for each in results if each and "error" in each]:
                    raise RuntimeError(f"refused: {errors}")
                return results
            time.sleep(0.01)


def _trunks(switches):
    """Each chassis has one port, on whose VLANs the tenants' ports are its children."""
    ports = [_insert("Logical_Switch_Port", name=f"trunk-{n}") for n in range(switches)]
    return [_insert("NB_Global"), *ports, _insert("Logical_Switch", ports=_references(ports))]


def _logical_switch(tenant):
    ports = [
        _insert(
            "Logical_Switch_Port",
            name=f"{tenant.name}-{host.switch}",
            parent_name=f"trunk-{host.switch}",
            tag_request=host.vlan,
            tag=host.vlan,
            addresses=f"{host.mac} {host.ip}",
        )
        for host in tenant.hosts
    ]
    acls = [
        _insert("ACL", **_acl(denial)) | {"uuid": _id(tenant.name, index)}
        for index, denial in enumerate(tenant.denials)
    ]
    members = {"ports": _references(ports), "acls": _references(acls)}
    return [*ports, *acls, _insert("Logical_Switch", name=tenant.name, **members)]


def _acl(denial):
    direction = "from-lport" if denial.at_sender else "to-lport"
    match = f"ip4 && udp.dst == {denial.port}"
    return {"direction": direction, "priority": 100, "match": match, "action": "drop"}


def _insert(table, **row):
    return {"op": "insert", "table": table, "uuid": str(uuid.uuid4()), "row": row}


def _references(inserts):
    return ["set", [["uuid", each["uuid"]] for each in inserts]]


def _id(*parts):
    return str(uuid.uuid5(uuid.NAMESPACE_OID, str(parts)))


def _remotes(sockets):
    return ",".join(f"unix:{each}" for each in sockets)
