import { get, hasToken, signIn, signOut, SignedOut, takeWhySignedOut } from "./api.js";
import { showActivity, showCluster, showLatest, showPins, showStatesAsUnknown } from "./cluster.js";
import { byId, selection } from "./elements.js";
import { load, staleness } from "./freshness.js";
import { showLatency } from "./latency.js";
import { showLinks, showSelectedSwitch, showSwitches } from "./switches.js";
import { showSelectedPolicy, showSelectedTenant, suggestTenants } from "./tenant.js";

const REFRESH_MS = 2000;

let switches = [];
let alarms = [];

/** Each part draws when its own answer comes, so a cluster without a majority still shows. */
async function refresh() {
  byId("sign-in").hidden = hasToken();
  byId("sign-out").hidden = document.querySelector("main").hidden = !hasToken();
  if (!hasToken() || document.hidden) return;
  const activity = get("activity");
  const switchList = get("switches").then((list) => (switches = list.switches ?? []));
  const parts = [
    load("controllers", async () => (alarms = showCluster(await get("cluster"))), showStatesAsUnknown),
    load("latency", () => activity.then(showLatency)),
    load("pins", () => activity.then(showPins)),
    load("in-flight", async () => showActivity(...(await Promise.all([activity, get("queue")])))),
    load("heat-map", () => switchList.then(showSwitches)),
    load("fullest", () => switchList),
    load("links", () => get("links", { down: true }).then(showLinks)),
    load("latest", () => get("watch").then(showLatest)),
    load("switch", showSelectedSwitch),
    load("history", showSelectedTenant),
    load("policy", showSelectedPolicy),
  ];
  try {
    await Promise.all(parts.map((part) => part.then(() => hasToken() && complain([...alarms, ...staleness()]))));
  } catch (failure) {
    if (!(failure instanceof SignedOut)) throw failure;
    signOut(failure.message);
  }
}

function complain(lines) {
  byId("trouble").textContent = lines.join("\n");
  byId("trouble").hidden = lines.length === 0;
}

function onSubmit(form, action) {
  byId(form).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

/** A token may come after the "#", which browsers never send. It doesn't stay in the address. */
function takeTokenFromAddress() {
  const selected = selection();
  if (selected.has("token")) {
    signIn(selected.get("token"));
    selected.delete("token");
    history.replaceState(null, "", `#${selected}`);
  }
}

async function keepRefreshing() {
  await refresh();
  setTimeout(keepRefreshing, REFRESH_MS);
}

onSubmit("sign-in", () => {
  signIn(byId("token").value);
  byId("token").value = "";
  refresh();
});
onSubmit("tenant-search", () => (location.hash = new URLSearchParams({ tenant: byId("tenant").value.trim() })));
byId("sign-out").addEventListener("click", () => signOut());
byId("tenant").addEventListener("input", suggestTenants);
byId("switch-filter").addEventListener("input", () => showSwitches(switches));
addEventListener("hashchange", async () => {
  if (selection().has("token")) return location.reload();
  await refresh();
  byId(selection().has("switch") ? "switch" : "history").scrollIntoView({ block: "nearest" });
});
takeTokenFromAddress();
complain(takeWhySignedOut());
keepRefreshing();
