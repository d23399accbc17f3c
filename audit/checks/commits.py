"""What operators were told. Each check yields a sentence for each violation."""

from collections import Counter

from .. import policy
from ..clients import is_decided

_ALLOWED_REFUSALS = {
    "replace": set(),
    "edit": {"CONFLICT"},
    "hasty": {"TIMED_OUT", "SWITCH_UNREACHABLE"},
    "invalid": {"INVALID"},
    "too-big": {"TABLE_FULL"},
}


def one_outcome_per_request(history):
    """Repeated, hedged and looked-up requests all get the first outcome, to the end."""
    for request in history.record.of("request"):
        decided = [a for a in request["answers"] if is_decided(a["status"])]
        if len({(a["status"], a["version"], a["reason"]) for a in decided}) > 1:
            yield f"{request['id']} had several outcomes: {decided}"
        for answer in request["answers"]:
            if answer["status"] == 404 and answer["lookup"]:
                if decided:
                    yield f"{request['id']} was forgotten: {decided[0]}"
            elif 0 < answer["status"] < 500 and answer not in decided:
                yield f"{request['id']} got none of the three outcomes: {answer}"


def versions_follow_commit_order(history):
    for tenant in history.tenants:
        made = {(request["id"], answer["version"]) for request, answer in tenant.acknowledged}
        counts = Counter(version for _, version in made)
        for version in range(2, tenant.last + 1):
            if counts[version] != 1:
                yield f"{counts[version]} requests made tenant {tenant.number}'s version {version}"
        for request, answer in tenant.acknowledged:
            if answer["version"] <= tenant.committed.before(request["sent"]):
                yield f"{request['id']} got version {answer['version']}, which was already past"
            if request["base"] not in (None, answer["version"] - 1):
                yield f"{request['id']} on base {request['base']} made {answer['version']}"


def refusals_are_deserved(history):
    for tenant in history.tenants:
        for request in tenant.requests:
            for answer in filter(lambda each: is_decided(each["status"]), request["answers"]):
                if answer["status"] == 200:
                    deserved = request["intent"] not in ("invalid", "too-big")
                elif answer["reason"] == "CONFLICT" and request["intent"] == "edit":
                    deserved = tenant.submitted.before(answer["answered"]) > request["base"]
                else:
                    deserved = answer["reason"] in _ALLOWED_REFUSALS[request["intent"]]
                if not deserved:
                    yield f"{request['id']} ({request['intent']}) was answered {answer}"


def reads_are_linearizable(history):
    for tenant in history.tenants:
        for read in tenant.reads:
            made = tenant.versions.get(read["version"])
            what = f"{read['controller']} gave tenant {tenant.number} at {read['sent']:.3f}"
            if read["version"] < (known := tenant.committed.before(read["sent"])):
                yield f"{what} version {read['version']}, after {known} was known"
            elif read["in_force"] < (known := tenant.in_force.before(read["sent"])):
                yield f"{what} inForceVersion {read['in_force']}, after {known} was known"
            elif not made or made["sent"] > read["answered"] or read["in_force"] > read["version"]:
                yield f"{what} a version that nobody had committed: {read}"
            elif read["items"] != policy.canonical(policy.items(tenant.number, made["colours"])):
                yield f"{what} a policy that is not version {read['version']}'s"


def commits_take_effect(history):
    for tenant in history.tenants:
        read = tenant.reads[-1]
        if not read["version"] == read["in_force"] == tenant.last:
            yield f"tenant {tenant.number} ends with {read['in_force']} in force, not {tenant.last}"
