"""Holds what became of each packet of connections.py against the files that its tenant may have had in force."""

import collections
import functools
from typing import TYPE_CHECKING, Any

from . import model
from .security_groups import Delivery, Meaning, Packet, Place

if TYPE_CHECKING:
    from .judge import Judge

Event = dict[str, Any]
REROUTE = 2  # Seconds from the call that cuts a link or stops a spine until the underlay must have gone around it.


class ConnectionJudge:
    def __init__(self, j: "Judge") -> None:
        self.j, self.is_ovs = j, j.run["dataplane"] == "ovs"
        self.sent = {sent["number"]: sent | {"entry": Place(*sent["entry"]), "packet": Packet(*sent["packet"])} for sent in j.of["sent"]}
        self.arrivals = collections.defaultdict(list)
        for seen in j.of["arrived"]:
            self.arrivals[seen["number"]].append((seen["t0"], (Place(seen["switch"], seen["vlan"]), seen["mac"])))
        self.meaning = functools.cache(lambda tenant, version: Meaning(j.policy[tenant][version].get(model.FILE, "{}")))

    def check(self) -> None:
        for number, arrivals in self.arrivals.items():
            if number not in self.sent:
                self.j.find("leak", arrivals[0][0], f"a frame that no host had sent came out as {arrivals[0][1]}")
            elif len(arrivals) > 1:
                self.j.find("network-file", arrivals[0][0], f"{self.describe(self.sent[number])} came out twice: {arrivals}")
        for number, sent in self.sent.items():
            kind = "replies" if sent["answers"] else "requests"
            kind = f"IPv6 {kind}" if ":" in sent["packet"].source else kind
            self.j.counts[f"{kind} of hosts"] += 1
            if arrivals := self.arrivals.get(number, []):
                self.j.counts[f"{kind} of hosts arrived"] += 1
                self.check_arrival(sent, *arrivals[0])
            else:
                self.check_loss(sent)
        for dump in self.j.of["dump"]:
            for number, flows in dump["flows"].items() if dump.get("emptied") else ():
                if self.j.numbers.get(number) in model.FILED:
                    self.j.find("tables-not-exact", dump["t0"], f"{dump['switch']} has {len(flows)} flows of {self.j.numbers[number]}, which is empty: {flows[:3]}")

    def describe(self, sent: Event) -> str:
        answers = f", which answers a request of {self.j.rel(self.sent[sent['answers']]['t0'])}," if sent["answers"] else ""
        return f"{sent['tenant']}'s packet {sent['number']} {tuple(sent['packet'])} into {tuple(sent['entry'])}{answers}"

    def versions(self, sent: Event, end: float) -> range:
        return range(self.j.in_force_at(sent["tenant"], sent["entry"].switch)(sent["t0"]), self.j.newest(sent["tenant"], end) + 1)

    def outcome(self, sent: Event, version: int, is_tracked: bool) -> Delivery | None:
        meaning = self.meaning(sent["tenant"], version)
        if is_tracked:
            return meaning.answer(sent["entry"], sent["packet"], self.sent[sent["answers"]]["packet"])
        return meaning.forward(sent["entry"], sent["packet"])

    def check_arrival(self, sent: Event, at: float, out: Delivery) -> None:
        versions, is_reply = self.versions(sent, at), bool(sent["answers"])
        if not any(self.outcome(sent, version, is_reply) == out for version in versions):
            fits = [version for version in range(len(self.j.policy[sent["tenant"]])) if self.outcome(sent, version, is_reply) == out]
            self.j.find("stale-packet" if fits and fits[0] < versions.start else "network-file", sent["t0"],
                        f"{self.describe(sent)} came out as {out}, as in versions {fits[-5:]}, and can have had {versions.start} to {versions.stop - 1}")
        elif is_reply and not any(self.outcome(sent, version, False) for version in versions):
            self.j.counts["replies that only tracking let in"] += 1

    def check_loss(self, sent: Event) -> None:
        j, t, request = self.j, sent["t0"], self.sent.get(sent["answers"])
        end = j.held_until(None, t, t + 1)
        is_tracked = request is not None and not self.rebooted({sent["entry"].switch}, request["t0"], end) \
            and all(self.meaning(sent["tenant"], version).tracks(request["packet"]) and self.outcome(sent, version, True) for version in self.versions(request, end))
        versions = self.versions(sent, end)
        outs = [self.outcome(sent, version, is_tracked) for version in versions]
        if not outs or not all(outs):
            return  # A version that it may have had drops it.
        if any(self.meaning(sent["tenant"], version).stays_at_its_endpoint(sent["packet"]) for version in versions):
            return  # The manual promises nothing for it.
        edges = {sent["entry"].switch} | {out[0].switch for out in outs if out}
        takes_underlay = all(self.meaning(sent["tenant"], version).takes_underlay() for version in versions)
        if self.is_excused(sent["entry"].switch, edges, takes_underlay, t, end):
            j.counts["packets of hosts excused"] += 1
        elif not takes_underlay and any(j.absences.awaits_agent(f"{leaf} {spine}", t, end) for leaf in edges for spine in model.SPINES):
            j.find("link-awaits-agent", t, f"{self.describe(sent)} between {sorted(edges)}")
        else:
            j.find("dropped-connection", t, f"{self.describe(sent)} under versions {versions.start} to {versions.stop - 1}, between {sorted(edges)}"
                   + " on the underlay" * takes_underlay)

    def rebooted(self, switches: set[str], t0: float, t1: float) -> bool:
        return any(off <= t1 and t0 <= due + 8 * self.is_ovs for switch in switches for off, due, _ in self.j.rebuilds[switch])

    def is_gone_around(self, spine: str, edges: set[str], t: float, end: float) -> bool:
        """Whether the underlay has had time to leave that spine, and the way over the other is whole."""
        j, (other,) = self.j, set(model.SPINES) - {spine}
        links = {f"{leaf} {other}" for leaf in edges}
        return not (any(off <= end and t < off + REROUTE and not j.during("planned", off, off, [spine]) for off, _, _ in j.rebuilds[spine]) or self.rebooted({other}, t, end)
                    or j.during("link frozen", t - 10, end, links | edges | set(model.SPINES)) or any(j.unanswered(link, t, end) for link in links))

    def lacks_other_way(self, isolated: set[str], links: set[str], t: float, end: float) -> bool:
        """Beside an isolated spine, any failure on the way over the other may cost packets."""
        others = set(model.SPINES) - isolated
        return not others or self.rebooted(others, t, end) or any(
            self.j.during("link", t - 8 * self.is_ovs, end, [link]) or self.j.unanswered(link, t, end) for link in links if link.split()[1] in others)

    def is_excused(self, entry: str, edges: set[str], takes_underlay: bool, t: float, end: float) -> bool:
        """As for any probe, but either spine may be on its way, and on the underlay a cut link or a spine's reboot excuses little unless something else fails too."""
        j = self.j
        switches = edges if takes_underlay and len(edges) == 1 else edges | set(model.SPINES)
        links = {f"{leaf} {spine}" for leaf in edges for spine in switches - edges}
        if self.rebooted(edges, t, end) or j.mending("evicted", t, end, [entry]) or self.is_ovs and j.during("frozen", t - 1, end, switches):
            return True
        if links and j.mending("shut", t, end, edges) or j.during("overdue", t - 1, end, switches):
            return True
        isolated = {switch for switch in switches if j.absences.is_isolated([switch], t, end)}
        if isolated & edges or isolated and (not takes_underlay or self.lacks_other_way(isolated, links, t, end)):
            return True
        if any(self.rebooted({spine}, t, end) and not (takes_underlay and self.is_gone_around(spine, edges, t, end)) for spine in switches - edges):
            return True
        if links and any((all if takes_underlay else any)(j.unanswered(f"{leaf} {spine}", t, end) for spine in model.SPINES) for leaf in edges):
            return True
        cuts = j.during("link", t - 8 * self.is_ovs, end, links)
        is_only_failure = len(j.during("link frozen", t - 10, end)) == 1 and not self.rebooted(set(j.rebuilds), t, end)
        return any(not (takes_underlay and is_only_failure) or t < cut["t0"] + REROUTE for cut in cuts)
