import { byId, clock, element, key, quiet, show, switchLink, table, tenantLink } from "./elements.js";

const OWNER_COLOURS = 7;
// The API cuts its lists of activity there.
const MOST_LISTED = 200;

/** Gives the alarms. */
export function showCluster({ epoch = 0, leader, controllers = [], shardOwners = [], answeredBy, alarms = [] }) {
  const colour = (name) => `owner-${controllers.findIndex((each) => each.name === name) % OWNER_COLOURS}`;
  show("summary", `epoch ${epoch} · ${leader ? `leader ${leader}` : "no leader"} · as ${answeredBy} sees it`);
  show("controllers", table(
    ["Name", "Role", "State", "Shards"],
    controllers.map((each) => [
      [key(colour(each.name)), each.name],
      each.name === leader ? "leader" : each.voter ? "voter" : each.spare ? "spare" : "listener",
      state(each),
      each.shardCount ?? 0,
    ])));
  show("shards", shardOwners.map((owner, shard) =>
    element("span", { class: colour(owner), title: `shard ${shard}: ${owner}` })));
  return alarms;
}

function state({ reachable, caughtUp, unfit }) {
  const [kind, text] =
    !reachable ? ["bad", "unreachable"]
    : !caughtUp ? ["warn", "catching up"]
    : unfit ? ["warn", `unfit: ${unfit}`]
    : ["good", "ready"];
  return element("span", { class: `state ${kind}` }, text);
}

/** The controller that knew them no longer answers. */
export function showStatesAsUnknown() {
  show("summary", "no answer");
  byId("controllers").querySelectorAll(".state").forEach((each) =>
    each.replaceWith(element("span", { class: "state warn" }, "unknown")));
}

/** The queue has the commits that have no outcome yet, and the activity also has those that have one. */
export function showActivity({ preparing = 0, flipping = 0, uncollectedVersions = 0, commits = [] }, queue) {
  const { commits: queued = [], nextPageToken, unreachableControllers = [] } = queue;
  const figure = (count, label) => element("div", {}, element("b", {}, count), label);
  show("steps",
    figure(preparing, "preparing"),
    figure(flipping, "flipping"),
    figure(uncollectedVersions, "old versions to collect"));
  const waiting = new Set(queued.map((each) => each.tenant));
  const rows = [
    ...queued.map((each) => [tenantLink(each.tenant), each.requestId, each.phase.toLowerCase().replace("_", " "), waitsFor(each)]),
    ...commits.filter((each) => !waiting.has(each.tenant)).map((each) => [tenantLink(each.tenant), `version ${each.version}`, each.step, ""]),
  ];
  show("in-flight",
    table(["Tenant", "Request", "Step", "Waits for"], rows, preparing + flipping > 0 ? "None that this token may read." : "Nothing is under way."),
    nextPageToken || commits.length >= MOST_LISTED ? quiet("There may be more: hitless queue") : [],
    unreachableControllers.length > 0 ? element("p", { class: "warn" }, `The commits at ${unreachableControllers.join(", ")} are missing.`) : []);
}

function waitsFor({ heldFor, pendingSwitches = [], pendingSwitchCount = 0 }) {
  const more = pendingSwitchCount - pendingSwitches.length;
  return heldFor ?? [...pendingSwitches.flatMap((id) => [switchLink(id), " "]), more > 0 ? `and ${more} more` : ""];
}

export function showPins({ pins = [] }) {
  show("pins",
    table(
      ["Silent edge", "Tenant", "Versions kept"],
      pins.map((pin) => [switchLink(pin.switch), tenantLink(pin.tenant), `${pin.fromVersion ?? 0} to ${pin.throughVersion}`]),
      "No silent edge is keeping old versions alive."),
    pins.length >= MOST_LISTED ? quiet(`Only the first ${MOST_LISTED} are listed.`) : []);
}

export function showLatest({ commits = [] }) {
  show("latest", table(
    ["Time", "Tenant", "Version", "By"],
    commits.toReversed().map((each) => [clock(each.time), tenantLink(each.tenant, each.version), each.version, each.author ?? ""]),
    "None lately."));
}
