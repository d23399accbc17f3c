import { clock, element, key, show, switchLink, table, tenantLink } from "./elements.js";

const OWNER_COLOURS = 7;

/** Gives the alarms. */
export function showCluster({ epoch = 0, leader, controllers = [], shardOwners = [], answeredBy, alarms }) {
  const colour = (name) => `owner-${controllers.findIndex((each) => each.name === name) % OWNER_COLOURS}`;
  show("summary", `epoch ${epoch} · ${leader ? `leader ${leader}` : "no leader"} · as ${answeredBy} sees it`);
  show("controllers", table(
    ["Name", "Role", "State", "Shards"],
    controllers.map((each) => [
      [key(colour(each.name)), each.name],
      each.name === leader ? "leader" : each.voter ? "voter" : "listener",
      state(each),
      each.shardCount ?? 0,
    ])));
  show("shards", shardOwners.map((owner, shard) =>
    element("span", { class: colour(owner), title: `shard ${shard}: ${owner}` })));
  return alarms;
}

function state({ reachable, caughtUp }) {
  const [kind, text] = !reachable ? ["bad", "unreachable"] : caughtUp ? ["good", "ready"] : ["warn", "catching up"];
  return element("span", { class: kind }, text);
}

export function showActivity({ preparing = 0, flipping = 0, uncollectedVersions = 0, commits = [], pins = [] }) {
  const figure = (count, label) => element("div", {}, element("b", {}, count), label);
  show("steps",
    figure(preparing, "preparing"),
    figure(flipping, "flipping"),
    figure(uncollectedVersions, "old versions to collect"));
  show("in-flight", table(
    ["Tenant", "Version", "Step"],
    commits.map((each) => [tenantLink(each.tenant), each.version, each.step]),
    "Nothing is under way."));
  show("pins", table(
    ["Silent edge", "Tenant", "Versions kept"],
    pins.map((pin) => [switchLink(pin.switch), tenantLink(pin.tenant), `${pin.fromVersion ?? 0} to ${pin.throughVersion}`]),
    "No silent edge is keeping old versions alive."));
}

export function showLatest({ commits = [] }) {
  show("latest", table(
    ["Time", "Tenant", "Version", "By"],
    commits.toReversed().map((each) => [clock(each.time), tenantLink(each.tenant, each.version), each.version, each.author ?? ""]),
    "None yet."));
}
