import { clock, quiet, shape, show } from "./elements.js";

const [WIDTH, HEIGHT] = [900, 170];
const PLOT = { left: 56, right: WIDTH - 28, top: 16, bottom: HEIGHT - 20 };
const SHORTEST_SPAN_MS = 60_000;
const LONGEST_JOINED_GAP_MS = 5000;
const LABEL_WIDTH = 28;

/** The scale is logarithmic, because a failover is a hundred times slower than the usual. */
export function showLatency({ latency = [], handovers = [] }) {
  if (latency.length === 0) return show("latency", quiet("No commits in the last 15 minutes."));
  const end = Math.max(...[...latency, ...handovers].map(timeOf));
  const start = Math.min(end - SHORTEST_SPAN_MS, ...latency.map(timeOf));
  const decades = Math.max(2, Math.ceil(Math.log10(Math.max(...latency.map((each) => each.maxMs ?? 1)))));
  const x = (time) => PLOT.left + ((PLOT.right - PLOT.left) * (time - start)) / (end - start);
  const y = (ms = 1) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * Math.log10(Math.max(1, ms))) / decades;
  show("latency", shape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Commit latency over time" },
    levels(decades, y),
    times(start, end, x),
    marks(handovers.filter((each) => timeOf(each) >= start), x),
    curve("slowest", latency, x, (sample) => y(sample.maxMs)),
    curve("mean", latency, x, (sample) => y(sample.meanMs))));
}

const timeOf = (item) => Date.parse(item.time);

const levels = (decades, y) =>
  Array.from({ length: decades + 1 }, (_, decade) => 10 ** decade).flatMap((ms) => [
    shape("line", { x1: PLOT.left, x2: PLOT.right, y1: y(ms), y2: y(ms) }),
    shape("text", { x: PLOT.left - 6, y: y(ms) + 4, "text-anchor": "end" }, ms < 1000 ? `${ms} ms` : `${ms / 1000} s`),
  ]);

const times = (start, end, x) =>
  [0, 0.25, 0.5, 0.75, 1].map((share) => start + share * (end - start)).map((time) =>
    shape("text", { x: x(time), y: HEIGHT - 4, "text-anchor": "middle" }, clock(time)));

/** Of handovers too close to label apart, the last is labelled. */
function marks(handovers, x) {
  const inOrder = handovers.toSorted((a, b) => timeOf(a) - timeOf(b));
  return inOrder.flatMap((each, index) => {
    const at = x(timeOf(each));
    const line = shape("line", { class: "handover", x1: at, x2: at, y1: PLOT.top, y2: PLOT.bottom });
    const crowded = index + 1 < inOrder.length && x(timeOf(inOrder[index + 1])) - at < LABEL_WIDTH;
    return crowded ? [line] : [line, shape("text", { x: at, y: PLOT.top - 5, "text-anchor": "middle" }, each.epoch)];
  });
}

/** A quiet spell is a gap, and a lone sample a short dash. */
function curve(kind, samples, x, y) {
  const steps = samples.map((sample, index) => {
    const joined = index > 0 && timeOf(sample) - timeOf(samples[index - 1]) <= LONGEST_JOINED_GAP_MS;
    const point = `${x(timeOf(sample)).toFixed(1)} ${y(sample).toFixed(1)}`;
    return joined ? `L${point}` : `M${point}m-3 0h3`;
  });
  return shape("path", { class: kind, d: steps.join("") });
}
