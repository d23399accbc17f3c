import { get, Refused } from "./api.js";
import { byId, clock, element, quiet, selection, show, table, tenantLink } from "./elements.js";

const MOST_LINES = 2000;

// A version never changes, so its difference is fetched once rather than on every refresh.
let shownDifference = "";
let selectedTenant = null;

export async function suggestTenants() {
  // What is typed may be the start of no valid name. Submitting it says what is wrong.
  const { tenants = [] } = await get("tenants", { prefix: byId("tenant").value, pageSize: 20 }).catch(() => ({}));
  show("tenants", tenants.map((each) => element("option", { value: each.tenant })));
}

/** Draws a part of the selected tenant. An answer that comes after another selection is dropped. */
async function showPart(id, draw) {
  const [tenant, version] = [selection().get("tenant"), selection().get("version")];
  if (tenant !== selectedTenant) {
    selectedTenant = tenant;
    shownDifference = "";
    ["history", "diff", "tenant-state", "policy"].forEach((part) => show(part));
  }
  if (!tenant) return show("history", quiet("Select a tenant to see its versions, and what each changed."));
  const isCurrent = () => tenant === selection().get("tenant") && version === selection().get("version");
  try {
    await draw(tenant, (path, query) => get(`tenants/${encodeURIComponent(tenant)}${path}`, query), isCurrent);
  } catch (failure) {
    if (!(failure instanceof Refused)) throw failure;
    if (isCurrent()) show(id, quiet(failure.message));
  }
}

export const showSelectedTenant = () => showPart("diff", async (tenant, read, isCurrent) => {
  const { versions = [], nextPageToken } = await read("/history");
  if (!isCurrent()) return;
  show("history",
    nextPageToken ? quiet(`These are the latest ${versions.length}. For more: hitless history ${tenant}`) : [],
    table(["Version", "Time", "By", "Size", "Why"], versions.map((each) => [
      tenantLink(tenant, each.version, each.version),
      new Date(each.time).toLocaleString([], { hourCycle: "h23" }),
      each.author ?? "",
      `+${each.putCount ?? 0} −${each.deleteCount ?? 0}`,
      each.comment ?? "",
    ])));
  const toVersion = selection().get("version") ?? versions[0]?.version;
  if (toVersion && shownDifference !== `${tenant} ${toVersion}`) {
    shownDifference = "";
    const difference = await read("/diff", { toVersion });
    if (!isCurrent()) return;
    showDifference(tenant, difference);
    shownDifference = `${tenant} ${toVersion}`;
  }
});

export const showSelectedPolicy = () => showPart("policy", async (tenant, read, isCurrent) => {
  const { version, inForceVersion = 0, confirmBy, deleted, network } = await read("", { pageSize: 1, withNetwork: true });
  if (!isCurrent()) return;
  show("tenant-state",
    inForceVersion >= version
      ? element("span", { class: "good" }, `Version ${version} is in force.`)
      : element("span", { class: "warn" }, `Version ${version} is committed, but not in force at every edge.`),
    deleted ? " It deletes the tenant." : [],
    confirmBy ? element("span", { class: "warn" }, ` It will be rolled back at ${clock(confirmBy)} unless it is confirmed.`) : []);
  show("policy", network ? element("pre", {}, network) : quiet(`It has no network file. For its rules: hitless get ${tenant}`));
});

function showDifference(tenant, { fromVersion = 0, toVersion, put, delete: deleted }) {
  const [before, after] = [entries(deleted), entries(put)];
  const lines = [...new Set([...before.keys(), ...after.keys()])].sort().map((identity) => {
    const [was, is] = [before.get(identity), after.get(identity)];
    if (!was) return ["add", `+ ${identity} → ${is}`];
    return is ? ["change", `~ ${identity} → ${is} (was ${was})`] : ["remove", `- ${identity} → ${was}`];
  });
  show("diff",
    element("h3", {}, `${tenant}, from version ${fromVersion} to ${toVersion}`),
    lines.slice(0, MOST_LINES).map(([kind, text]) => element("div", { class: kind }, text)),
    lines.length === 0 ? quiet("No differences.") : [],
    lines.length > MOST_LINES ? quiet(`And ${lines.length - MOST_LINES} more: hitless diff ${tenant} ${fromVersion} ${toVersion}`) : []);
}

/** By identity, what each rule does or where each attachment delivers. */
function entries({ attachments = [], rules = [] } = {}) {
  return new Map([
    ...attachments.map(({ switch: on, port, vlan, untagged, mac = "any host", ...rest }) =>
      [`${on} attachment port=${port} ${untagged ? "untagged" : `vlan=${vlan}`}`, `${mac} ${fields(rest)}`.trim()]),
    ...rules.map((each) => [`${each.switch} rule ${each.priority} ${fields(each.match) || "any"}`, fields(each.action) || "any"]),
  ]);
}

function fields(object = {}) {
  return Object.entries(object)
    .filter(([, value]) => value.length !== 0)
    .map(([name, value]) => (value === true ? name : `${name}=${spelled(value)}`))
    .join(" ");
}

function spelled(value) {
  if (Array.isArray(value)) return value.map(spelled).join(",");
  return typeof value === "object" ? `(${fields(value)})` : value;
}
