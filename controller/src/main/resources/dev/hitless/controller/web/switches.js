import { get, Refused } from "./api.js";
import { byId, element, key, quiet, selection, show, switchLink, table, tenantLink } from "./elements.js";

// Tables normally run nearly full, so the steps are finest at the top.
const HEAT_FROM_PERCENT = [0, 50, 75, 88, 93, 97];
const FEW = 150;
const MOST_TIERS = 8;
const TENANTS_SHOWN = 10;
const LISTED = 10;

const byName = new Intl.Collator("en", { numeric: true }).compare;
const percent = ({ used = 0, capacity }) => (100 * used) / capacity;
const use = (each) => `${Math.floor(percent(each))}%`;
const isTroubled = (each) => !each.reachable || each.quarantine || each.isolation;
const states = (each) =>
  [each.reachable ? "" : "unreachable", each.quarantine ? "quarantined" : "", each.draining ? "draining" : "",
    ...(each.isolation ? ["isolated"] : [each.evicted ? "evicted" : "", each.distrusted ? "distrusted" : ""])].filter(Boolean);

export function showSwitches(all) {
  const wanted = byId("switch-filter").value.trim();
  const switches = all.filter((each) => each.id.includes(wanted)).sort((a, b) => byName(a.id, b.id));
  const troubled = switches.filter(isTroubled);
  byId("heat-map").className = switches.length <= FEW ? "few" : "";
  show("heat-map", switches.length === 0 ? quiet("No switches.") : [...tiers(switches)].flatMap(([name, members]) => [
    element("h3", {}, name, element("span", { class: "quiet" }, ` ${census(members)}`)),
    element("div", { class: "tier" }, members.map(cell)),
  ]));
  show("heat-legend",
    HEAT_FROM_PERCENT.flatMap((from, step) => [key(`heat-${step}`), `from ${from}%`]),
    key("unreachable"), "unreachable", key("quarantined"), "quarantined", key("draining"), "draining",
    key("isolated"), "isolated");
  show("fullest", table(["Switch", "Use", "Free", "State"], toWatch(switches).map((each) =>
    [switchLink(each.id), use(each), each.capacity - (each.used ?? 0), element("span", { class: "bad" }, states(each).join(", "))])),
    troubled.length > LISTED / 2 ? element("p", { class: "bad" }, `${troubled.length} in all are unreachable, quarantined or isolated: hitless switch list`) : []);
}

/** Groups leaf-1 with leaf-2. Names that follow no such pattern make one group. */
function tiers(switches) {
  const groups = Map.groupBy(switches, (each) => each.id.match(/^[a-z]*/)[0]);
  return groups.size <= MOST_TIERS ? groups : new Map([["all", switches]]);
}

function census(members) {
  const down = members.filter((each) => !each.reachable).length;
  return `${members.length}${down > 0 ? `, ${down} unreachable` : ""}`;
}

function cell(each) {
  const heat = HEAT_FROM_PERCENT.findLastIndex((from) => percent(each) >= from);
  return element("a", {
    href: `#switch=${each.id}`,
    tabindex: -1,
    class: [`heat-${heat}`, ...states(each)].join(" "),
    title: [`${each.id}: ${each.used ?? 0} of ${each.capacity}`, use(each), ...states(each)].join(", "),
  });
}

/** The unreachable and quarantined take half the list at most, so that they can't hide the full ones. */
function toWatch(switches) {
  const down = switches.filter(isTroubled).slice(0, LISTED / 2);
  const fullest = switches.toSorted((a, b) => percent(b) - percent(a));
  return [...new Set([...down, ...fullest])].slice(0, LISTED);
}

let selected = null;

export async function showSelectedSwitch() {
  const id = selection().get("switch");
  if (id !== selected) show("switch");
  selected = id;
  if (!id) return show("switch", quiet("Select a switch to see what fills its table."));
  try {
    const status = await get(`switches/${encodeURIComponent(id)}`);
    if (id === selected) showSwitch(status);
  } catch (failure) {
    if (!(failure instanceof Refused)) throw failure;
    if (id === selected) show("switch", quiet(failure.message));
  }
}

function showSwitch({ id, used = 0, capacity, reachable, epoch = 0, quarantine, isolation, topTenants: tenants = [] }) {
  const listed = tenants.reduce((sum, each) => sum + (each.ruleCount ?? 0), 0);
  show("switch",
    element("h3", {}, `${id}: ${used} of ${capacity} rules, ${reachable ? `epoch ${epoch}` : "unreachable"}`),
    quarantine ? element("p", { class: "bad" }, quarantine.message) : [],
    isolation ? element("p", { class: "bad" }, isolation.message) : [],
    table(["Tenant", "Rules"], tenants.slice(0, TENANTS_SHOWN).map((each) => [tenantLink(each.tenant), each.ruleCount ?? 0]),
      used === 0 ? "Its table is empty." : "No tenant to show."),
    tenants.length > TENANTS_SHOWN ? quiet(`And ${tenants.length - TENANTS_SHOWN} more tenants.`) : [],
    listed < used ? quiet("Its other rules belong to old versions, or to tenants that this token may not read.") : []);
}

export function showLinks({ links = [], linkCount = 0 }) {
  const end = (port) => [switchLink(port.switch), `:${port.port}`];
  const state = (link) => element("span", { class: "bad" }, link.state.toLowerCase().replace("_", " "));
  show("links",
    table(["Link", "Peer", "State"], links.slice(0, FEW).map((link) => [end(link.a), end(link.b), state(link)]), `None of ${linkCount}.`),
    links.length > FEW ? quiet(`And ${links.length - FEW} more.`) : []);
}
