"""Reads flow tables with ovs-ofctl, by the layout in docs/agent.md."""

import re
import subprocess

from .record import now

ATTACHMENTS, RULES = 1, 5


def ofctl(lab, switch, command, *words):
    """The output, or None if the switch didn't answer."""
    target = lab.switches[switch]["openflow"]
    done = subprocess.run(
        ["ovs-ofctl", "-O", "OpenFlow14", "--no-names", "--timeout=20", command, target, *words],
        capture_output=True,
        text=True,
    )
    return done.stdout if done.returncode == 0 else None


def dump(lab, switch):
    """An event with each flow that has a tenant: [tenant number, table, meaning, packets]."""
    began = now()
    text = ofctl(lab, switch, "dump-flows")
    if text is None:
        return None
    flows = [_flow(line) for line in text.splitlines() if "cookie=" in line]
    flows = [flow for flow in flows if flow[0]]
    return {"kind": "dump", "switch": switch, "began": began, "ended": now(), "flows": flows}


def expected(items, switch):
    """The (table, meaning) of each of the audit's attachments and rules on that switch."""
    flows = [
        (ATTACHMENTS, f"port {each['port']} vlan {each['vlan']}")
        for each in items["attachments"]
        if each["switch"] == switch
    ]
    for rule in items["rules"]:
        if rule["switch"] == switch:
            match, action = rule["match"], rule["action"]
            doing = (action.get(field) for field in ("setDscp", "output", "vlan"))
            flows.append(
                (RULES, _rule(rule["priority"], match["ipDst"], match.get("dscp"), *doing))
            )
    return flows


def _rule(priority, dst, dscp, set_dscp, output, vlan):
    return f"priority {priority} to {dst} dscp {dscp}: dscp {set_dscp} port {output} vlan {vlan}"


def _flow(line):
    match, _, actions = line.partition(" actions=")
    fields = dict(re.findall(r"(\w+)=([^, ]+)", match))
    table, meaning = int(fields["table"]), ""
    if table == ATTACHMENTS:
        meaning = f"port {fields.get('in_port')} vlan {fields.get('dl_vlan')}"
    elif table == RULES:
        dscp = int(fields["nw_tos"]) >> 2 if "nw_tos" in fields else None
        meaning = _rule(fields.get("priority"), fields.get("nw_dst"), dscp, *_actions(actions))
    return [int(fields["cookie"], 16) & 0xFFFFFFFF, table, meaning, int(fields["n_packets"])]


def _actions(text):
    def number(pattern):
        found = re.search(pattern, text)
        return int(found[1], 0) if found else None

    set_dscp, vlan = number(r"set_field:(\d+)->ip_dscp"), number(r"set_field:(\d+)->vlan_vid")
    # A rule leaves the output to a later table, and names the port in the metadata.
    metadata = number(r"write_metadata:(\w+)")
    port = None if metadata is None else metadata >> 32
    return set_dscp, port, None if vlan is None else vlan & 0xFFF
