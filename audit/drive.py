"""Keeps a lab under load while something goes on, and then lets it settle."""

import contextlib
import random
import threading
from concurrent.futures import Future

from . import policy, tables
from .checks import switches
from .checks.history import History
from .clients import Clients
from .record import AuditError, wait_until

# The last three tenants have three operators each, who race.
_WRITERS = [*policy.TENANTS[1:], *policy.TENANTS[-3:], *policy.TENANTS[-3:]]


def load(lab):
    """`lab up` does this itself, and `lab start` doesn't."""

    def succeed(method, path, body):
        def succeeds():
            return lab.call(lab.controllers[0], method, path, body).status == 200

        wait_until(f"{method} {path} succeeds", succeeds)

    def is_founded() -> bool:
        """The call is refused once there is a fabric, and unknown before release 0.7.0."""
        return lab.call(lab.controllers[0], "POST", "/v1/cluster/init", {}).status in (200, 404, 409)

    wait_until("the cluster is founded", is_founded)
    succeed("PUT", "/v1/fabric", policy.fabric())
    for change in policy.first_changes():
        path = f"/v1/tenants/{change['tenant']}"
        if not lab.read(lab.controllers[0], path):
            succeed(
                "POST", f"{path}/commits", {**change, "requestId": "load", "timeoutMs": 120_000}
            )


def drive(lab, record, probes, trouble):
    clients = Clients(lab, record)
    stop_writing, stop_watching = threading.Event(), threading.Event()
    watchers = [start(probes.run, stop_watching, clients.busy_tenants)]
    watchers += [start(clients.read, stop_watching, each) for each in lab.controllers]
    dumper = start(_watch_tables, stop_writing, lab, record)
    writers = [start(clients.write, stop_writing, tenant) for tenant in _WRITERS]
    try:
        trouble()
        stop_writing.set()
        wait_until("all commits are answered", lambda: all(each.done() for each in writers))
        for each in [*writers, dumper]:
            each.result()
        clients.look_up_all()
        _settle(lab, record, clients)
    finally:
        stop_writing.set()
        stop_watching.set()
    for each in watchers:
        each.result()
    probes.flush()
    for tenant in policy.TENANTS:
        wait_until("a last read", lambda: clients.read_tenant(lab.controllers[0], tenant))
    for entry in lab.witness():
        record.add("witness", **entry)


def start(work, *args):
    """Unlike an executor's thread, this one doesn't keep a failed audit from exiting."""
    future = Future()

    def run():
        try:
            future.set_result(work(*args))
        except Exception as failure:
            future.set_exception(failure)

    threading.Thread(target=run, daemon=True).start()
    return future


def _watch_tables(stop, lab, record):
    while not stop.wait(0.1):
        if dump := tables.dump(lab, random.choice(list(lab.switches))):
            record.events.append(dump)


def _settle(lab, record, clients):
    def is_settled():
        reads = [clients.read_tenant(lab.controllers[0], tenant) for tenant in policy.TENANTS]
        dumps = [tables.dump(lab, switch) for switch in lab.switches]
        if not all(reads + dumps):
            return False
        record.events += dumps
        in_force = all(read["version"] == read["in_force"] for read in reads)
        return in_force and not any(switches.tables_end_exact(History(record)))

    # If it never does, the checks say what is amiss.
    with contextlib.suppress(AuditError):
        wait_until("the fabric settles", is_settled, limit_s=60)
