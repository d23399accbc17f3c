"""Shows on a real table that the audit can fail, and that the system repairs such a table."""

from . import policy, tables
from .checks import packets, switches
from .checks.history import History
from .record import Record, wait_until

_LANE = 0
_MUST_NOTICE = [
    packets.one_version_per_packet,
    switches.committed_flows_stay,
    switches.tables_end_exact,
]


def tamper(lab, record, probes, agents):
    """Removes a spine's rule behind its agent's back, so that packets meet another colour's."""
    spine = policy.path(_LANE, policy.FIRST_COLOURS[_LANE])[1]
    number = History(record).tenants[policy.STILL_TENANT].reads[-1]["number"]
    flow = f"table={tables.RULES},cookie={number}/0xffffffff,ip,nw_dst={policy.address(_LANE)}"
    dscp = policy.arrival(policy.STILL_TENANT, _LANE, policy.FIRST_COLOURS[_LANE])["dscp"]
    settled = record.of("request") + record.of("read")

    def objections():
        probe = probes.send(policy.STILL_TENANT, _LANE)
        dumps = [dump] if (dump := tables.dump(lab, spine)) else []
        wait_until("a probe crosses the tampered table", lambda: probe["arrivals"])
        history = History(Record([*settled, probe, *dumps]))
        return [check for check in _MUST_NOTICE if any(check(history))]

    wake = agents[spine].pause()
    tables.ofctl(lab, spine, "del-flows", f"{flow},ip_dscp={dscp}")
    wait_until("the checks notice a tampered table", lambda: objections() == _MUST_NOTICE)
    wake()
    wait_until("the tampered table is repaired", lambda: not objections())
