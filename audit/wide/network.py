"""A fabric of many leaves, policies with an edge on each, and what they do with a packet.

Every leaf sends to three services, and marks its packets with its block's DSCP. A policy is a
*shade*, which shifts those marks on every switch, and some *tweaks*, each of one rule or attachment
away from the leaves that it concerns. Nothing tweaks the last service, so its probes always arrive.
"""

import json
import random
from collections import defaultdict

from ..policy import ENTRY_PORT, EXIT_PORT, SPINES, rule, uplink

# A wave queues only if it writes to more than 75 switches.
LEAVES = [f"leaf-{each:02}" for each in range(80)]
SERVICES = range(3)
TENANTS = range(36)
SWITCHES_PER_PROCESS = 10
# The lab deals the switches to nine processes in turn, so a block's agents are paused together.
_BLOCKS, _SHADES = 9, 6
_DROP = {"drop": True}


def name(tenant):
    return f"wide-{tenant}"


def vlan(tenant):
    return 100 + tenant


def source(edge):
    return f"10.9.{edge}.1"


def address(service):
    return f"10.0.{service}.1"


def fabric():
    return {
        "switches": [{"id": each, "capacity": 8_000} for each in LEAVES + SPINES],
        "links": [
            {"a": {"switch": leaf, "port": uplink(spine)}, "b": {"switch": spine, "port": 1 + edge}}
            for edge, leaf in enumerate(LEAVES)
            for spine in SPINES
        ],
    }


def write_workload(folder):
    folder.mkdir(parents=True)
    (folder / "fabric.json").write_text(json.dumps(fabric()))


def random_tweak(edges):
    """One that concerns one of those edges, and perhaps others."""
    kind = random.choice(["port", "remark", "unroute", "mark", "source", "mac"])
    edge = random.choice(edges)
    whom = {"port": edge, "source": edge, "mac": 0}.get(kind, edge % _BLOCKS)
    return kind, random.choice(SERVICES[:-1]), whom


def items(tenant, shade, tweaks):
    def mark(block):
        return 1 + block % _BLOCKS + shade % _SHADES * _BLOCKS

    attachments = [{"switch": leaf, "port": ENTRY_PORT, "vlan": vlan(tenant)} for leaf in LEAVES]
    rules = []
    for service in SERVICES:
        to, last = {"ipDst": address(service)}, LEAVES[service]
        down, deliver = {"output": 1 + service}, {"output": EXIT_PORT, "vlan": vlan(tenant)}
        tweaked = defaultdict(list)
        for kind, _, whom in (each for each in tweaks if each[1] == service):
            tweaked[kind].append(whom)

        mac = f"0a:00:00:00:00:0{len(tweaked['mac'])}"
        attachments.append({"switch": last, "port": EXIT_PORT, "vlan": vlan(tenant), "mac": mac})
        for edge, leaf in enumerate(LEAVES):
            up = {"output": uplink(SPINES[edge % 2]), "setDscp": mark(edge % _BLOCKS)}
            rules.append(rule(leaf, 9, {**to, "inPort": ENTRY_PORT, "ipSrc": source(edge)}, up))
        for spine in SPINES:
            for block in range(_BLOCKS):
                remark = {"setDscp": mark(block + 1)} if block in tweaked["remark"] else {}
                if block not in tweaked["unroute"]:
                    rules.append(rule(spine, 1, {**to, "dscp": mark(block)}, {**down, **remark}))
        for edge in tweaked["port"]:
            match = {**to, "inPort": 1 + edge}
            rules.append(rule(SPINES[edge % 2], 2, match, {**down, "setDscp": 62}))
        rules.append(rule(last, 1, to, deliver))
        for block in tweaked["mark"]:
            rules.append(rule(last, 2, {**to, "dscp": mark(block)}, {**deliver, "setDscp": 63}))
        rules += [rule(last, 3, {**to, "ipSrc": source(e)}, _DROP) for e in tweaked["source"]]
    return {"attachments": attachments, "rules": rules}


class Model:
    """Follows a packet through a policy, as docs/formats.md says. All prefixes here are /32."""

    _PEERS = {
        (link[near]["switch"], link[near]["port"]): (link[far]["switch"], link[far]["port"])
        for link in fabric()["links"]
        for near, far in ("ab", "ba")
    }

    def __init__(self, policy):
        self._macs = {(a["switch"], a["port"]): a.get("mac") for a in policy["attachments"]}
        self._rules = defaultdict(list)
        for each in sorted(policy["rules"], key=lambda each: -each["priority"]):
            self._rules[each["switch"]].append(each)

    def arrivals(self, edge, service):
        """How the probe comes out: once, or not at all."""
        switch = LEAVES[edge]
        packet = {"inPort": ENTRY_PORT, "ipSrc": source(edge), "ipDst": address(service), "dscp": 0}
        while True:
            matching = (r for r in self._rules[switch] if r["match"].items() <= packet.items())
            action = next(matching, {"action": _DROP})["action"]
            if action == _DROP:
                return []
            port, packet["dscp"] = action["output"], action.get("setDscp", packet["dscp"])
            if "vlan" in action:
                how = {"vlan": action["vlan"], "mac": self._macs[switch, port]}
                return [{"switch": switch, "port": port, "dscp": packet["dscp"], **how}]
            switch, packet["inPort"] = self._PEERS[switch, port]
