"""The audit's fabric and policies, made so that a mix of two versions shows in what arrives.

A tenant has one lane from each leaf to the next, and a policy is one colour for each lane. No two
requests use the same new colour. It picks the spine, the DSCP that the first leaf sets and that the
spine and the last leaf expect, and the VLAN and Ethernet address on delivery. A switch that meets
another colour's DSCP doesn't drop the packet: it passes it on with a DSCP that no colour has.
"""

import json

LEAVES = ["leaf-1", "leaf-2", "leaf-3"]
SPINES = ["spine-1", "spine-2"]
LANES = range(len(LEAVES))
SMALL_SWITCH, SMALL_CAPACITY, CAPACITY = "leaf-3", 600, 12_000
ENTRY_PORT, EXIT_PORT, SPARE_PORT = 1, 2, 3
MIXED_AT_SPINE, MIXED_AT_LEAF = 62, 63

# Nobody changes tenant 0, so none of its rules should ever be written again.
TENANTS = range(10)
STILL_TENANT = 0
FIRST_COLOURS = [1, 2, 3]


def name(tenant):
    return f"audit-{tenant}"


def uplink(spine):
    return 49 + SPINES.index(spine)


def downlink(leaf):
    return 1 + LEAVES.index(leaf)


def entry_vlan(tenant):
    return 100 + 10 * tenant


def address(lane):
    return f"10.0.{lane}.1"


def path(lane, colour):
    return [LEAVES[lane], SPINES[colour // 2 % len(SPINES)], LEAVES[(lane + 1) % len(LEAVES)]]


def arrival(tenant, lane, colour):
    """How a probe of that colour comes out, or None if the colour denies it."""
    if colour % 31 == 0:
        return None
    return {
        "switch": path(lane, colour)[-1],
        "port": EXIT_PORT,
        "vlan": entry_vlan(tenant) + 1 + colour % 3,
        "mac": (0x0A << 40 | tenant << 32 | colour).to_bytes(6, "big").hex(":"),
        "dscp": 1 + colour % 61,
    }


def rule(switch, priority, match, action):
    return {"switch": switch, "priority": priority, "match": match, "action": action}


def _lane(tenant, lane, colour):
    first, spine, last = path(lane, colour)
    to = {"ipDst": address(lane)}
    entry = {"switch": first, "port": ENTRY_PORT, "vlan": entry_vlan(tenant)}
    overflow = {"switch": last, "port": EXIT_PORT, "vlan": entry_vlan(tenant)}
    onward = {"output": downlink(last)}
    rules = [rule(each, 1, to, {**onward, "setDscp": MIXED_AT_SPINE}) for each in SPINES]
    spill = {"output": EXIT_PORT, "vlan": overflow["vlan"], "setDscp": MIXED_AT_LEAF}
    rules.append(rule(last, 1, to, spill))
    exit = arrival(tenant, lane, colour)
    if exit is None:
        return [entry, overflow], rules + [rule(first, 2, to, {"drop": True})]
    marked = {**to, "dscp": exit.pop("dscp")}
    return [entry, overflow, exit], rules + [
        rule(first, 2, to, {"output": uplink(spine), "setDscp": marked["dscp"]}),
        rule(spine, 2, marked, onward),
        rule(last, 2, marked, {"output": EXIT_PORT, "vlan": exit["vlan"]}),
    ]


def items(tenant, colours):
    lanes = [_lane(tenant, lane, colour) for lane, colour in enumerate(colours)]
    attachments = [each for lane_attachments, _ in lanes for each in lane_attachments]
    if tenant == STILL_TENANT:
        # Open vSwitch gets only the edge ports that the workload uses.
        attachments += [{"switch": leaf, "port": SPARE_PORT, "vlan": 4094} for leaf in LEAVES]
    return {"attachments": attachments, "rules": [each for _, rules in lanes for each in rules]}


def canonical(policy):
    """The items in a form that doesn't depend on order, or on how a /32 is written."""
    every = policy["attachments"] + policy["rules"]
    return sorted(json.dumps(each, sort_keys=True).replace("/32", "") for each in every)


def fabric():
    return {
        "switches": [
            {"id": each, "capacity": SMALL_CAPACITY if each == SMALL_SWITCH else CAPACITY}
            for each in LEAVES + SPINES
        ],
        "links": [
            {
                "a": {"switch": leaf, "port": uplink(spine)},
                "b": {"switch": spine, "port": downlink(leaf)},
            }
            for leaf in LEAVES
            for spine in SPINES
        ],
    }


def first_changes():
    return [{"tenant": name(each), "put": items(each, FIRST_COLOURS)} for each in TENANTS]


def write_workload(folder):
    (folder / "tenants").mkdir(parents=True, exist_ok=True)
    (folder / "fabric.json").write_text(json.dumps(fabric()))
    (folder / "tenants/all.jsonl").write_text(
        "".join(json.dumps(each) + "\n" for each in first_changes())
    )
