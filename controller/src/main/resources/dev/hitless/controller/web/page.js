import { get, hasToken, signIn, signOut, SignedOut } from "./api.js";
import { showActivity, showCluster, showLatest } from "./cluster.js";
import { byId, clock, selection } from "./elements.js";
import { showLatency } from "./latency.js";
import { showLinks, showSelectedSwitch, showSwitches } from "./switches.js";
import { showSelectedTenant, suggestTenants } from "./tenant.js";

const REFRESH_MS = 2000;

let switches = [];

/** Each part draws when its own answer comes, so a cluster without a majority still shows. */
async function refresh() {
  byId("sign-in").hidden = hasToken();
  byId("sign-out").hidden = document.querySelector("main").hidden = !hasToken();
  if (!hasToken() || document.hidden) return;
  const results = await Promise.allSettled([
    get("cluster").then(showCluster),
    get("activity").then((activity) => {
      showActivity(activity);
      showLatency(activity);
    }),
    get("switches").then((list) => showSwitches((switches = list.switches ?? []))),
    get("links?down=true").then(showLinks),
    get("watch").then(showLatest),
    showSelectedSwitch(),
    showSelectedTenant(),
  ]);
  const failure = results.find((result) => result.status === "rejected")?.reason;
  if (failure instanceof SignedOut) {
    signOut();
    complain([failure.message]);
    return refresh();
  }
  const alarms = results[0].value ?? [];
  complain(failure ? [...alarms, `Out of date at ${clock(Date.now())}: ${failure.message}`] : alarms);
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
byId("sign-out").addEventListener("click", () => {
  signOut();
  location.reload();
});
byId("tenant").addEventListener("input", suggestTenants);
byId("switch-filter").addEventListener("input", () => showSwitches(switches));
addEventListener("hashchange", async () => {
  takeTokenFromAddress();
  await refresh();
  byId(selection().has("switch") ? "switch" : "history").scrollIntoView({ block: "nearest" });
});
takeTokenFromAddress();
keepRefreshing();
