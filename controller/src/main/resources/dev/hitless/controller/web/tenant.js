import { get, SignedOut } from "./api.js";
import { byId, element, quiet, selection, show, table, tenantLink } from "./elements.js";

const MOST_LINES = 2000;

// A version never changes, so its difference is fetched once rather than on every refresh.
let shownDifference = "";

export async function suggestTenants() {
  // What is typed may be the start of no valid name. Submitting it says what is wrong.
  const { tenants = [] } = await get("tenants", { prefix: byId("tenant").value, pageSize: 20 }).catch(() => ({}));
  show("tenants", tenants.map((each) => element("option", { value: each.tenant })));
}

export async function showSelectedTenant() {
  const tenant = selection().get("tenant");
  if (!tenant) return showOnly("Select a tenant to see its versions, and what each changed.");
  try {
    const path = `tenants/${encodeURIComponent(tenant)}`;
    const { versions = [] } = await get(`${path}/history`);
    show("history", table(["Version", "Time", "By", "Size", "Why"], versions.map((each) => [
      tenantLink(tenant, each.version, each.version),
      new Date(each.time).toLocaleString([], { hourCycle: "h23" }),
      each.author ?? "",
      `+${each.putCount ?? 0} −${each.deleteCount ?? 0}`,
      each.comment ?? "",
    ])));
    const toVersion = selection().get("version") ?? versions[0].version;
    if (shownDifference !== `${tenant} ${toVersion}`) {
      showDifference(tenant, await get(`${path}/diff`, { toVersion }));
      shownDifference = `${tenant} ${toVersion}`;
    }
  } catch (failure) {
    if (failure instanceof SignedOut) throw failure;
    showOnly(failure.message);
  }
}

function showOnly(message) {
  shownDifference = "";
  show("history", quiet(message));
  show("diff");
}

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
