// Keeps track of which parts of the page are current, so that none passes old data off as new.
import { SignedOut } from "./api.js";
import { byId, clock } from "./elements.js";

const lastAnswers = new Map();
const failures = new Map();

/** Loads the part that is drawn into the element with this id. Only a lost sign-in is thrown. */
export async function load(id, draw, whenStale = () => {}) {
  try {
    await draw();
    lastAnswers.set(id, Date.now());
    failures.delete(id);
  } catch (failure) {
    if (failure instanceof SignedOut) throw failure;
    failures.set(id, failure.message);
    whenStale();
  }
  mark(byId(id).closest("section"));
}

function mark(section) {
  const stale = [...failures.keys()].filter((id) => section.contains(byId(id)));
  section.classList.toggle("stale", stale.length > 0);
  section.dataset.stale = stale.length > 0 ? age(stale) : "";
}

function age(ids) {
  const oldest = Math.min(...ids.map((id) => lastAnswers.get(id) ?? 0));
  return oldest === 0 ? "Not answered" : `Out of date since ${clock(oldest)}`;
}

/** A line for the banner, if any part is out of date. */
export function staleness() {
  if (failures.size === 0) return [];
  const reason = failures.get([...failures.keys()].sort()[0]);
  return [`${age([...failures.keys()])}: ${reason}. The grey parts are not current. Open this page at another controller.`];
}
