// Renders the reply of /console/analysis: slow nodes, the last hour, and the costliest statements.
import { find, formatMillis, formatNumber, formatOptional, formatTime, renderRows, setText, updateChildren } from "./page.js";

const MINUTE_MILLIS = 60000;
const MINUTE_COUNT = 60;
const MAX_NAMED_TABLE_COUNT = 5;
const MAX_ALERT_COUNT = 5;
const MAX_PERIOD_COUNT = 12;

export const EMPTY_ANALYSIS = { slowNodes: [], nodeMillis: {}, minutes: [], tables: [], statements: [] };

/** The list of a slow node's tables has a limit. */
function formatTables(names) {
  const omittedCount = names.length - MAX_NAMED_TABLE_COUNT;
  return names.slice(0, MAX_NAMED_TABLE_COUNT).join(", ") + (omittedCount > 0 ? ` and at least ${omittedCount} more` : "");
}

function formatAge(seconds) {
  if (seconds < 120) return `${formatNumber(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${formatNumber(Math.round(seconds / 3600))} h`;
}

/** Returns the slow phases of each node that is slow now, by node id. */
export function groupSlowNodes(analysis) {
  return Map.groupBy(analysis.slowNodes.filter((period) => period.ongoing), (period) => period.nodeId);
}

export function* listSlowNodeAlerts(analysis) {
  const nodes = [...groupSlowNodes(analysis).values()];
  for (const periods of nodes.slice(0, MAX_ALERT_COUNT)) {
    const phases = periods.map(({ phase, meanMillis, medianNodeMillis }) =>
      `${phase} takes ${formatMillis(meanMillis)} instead of ${formatMillis(medianNodeMillis)}`);
    const tables = [...new Set(periods.flatMap((period) => period.tables))];
    yield `Node ${periods[0].address} is slow: ${phases.join(", ")}.${tables.length ? ` It affects ${formatTables(tables)}.` : ""}`;
  }
  if (nodes.length > MAX_ALERT_COUNT) yield `${nodes.length - MAX_ALERT_COUNT} more nodes are slow.`;
}

export function describeNodeLatency(analysis, nodeId) {
  return Object.entries(analysis.nodeMillis[nodeId] ?? {}).map(([phase, millis]) => `, ${phase} ${formatMillis(millis)}`).join("");
}

/** Returns the cells that follow a table's rates. */
export function listTableCells(analysis, tableId) {
  const { latencies, freshnessSeconds, skew } = analysis.tables.find((table) => table.id === tableId) ?? {};
  return [
    formatOptional(latencies?.loadP99Millis, formatMillis),
    latencies?.longestPhase ?? "–",
    formatOptional(latencies?.queryP99Millis, formatMillis),
    formatOptional(freshnessSeconds, formatAge),
    formatOptional(skew, formatNumber),
  ];
}

/** Draws a bar for each minute, and marks those in which a node was slow. */
function renderHour(selector, analysis, nowMillis, readMillis, describeCause) {
  const latenciesByMinute = new Map(analysis.minutes.map(({ startMillis, latencies }) => [startMillis, latencies]));
  const minutes = Array.from({ length: MINUTE_COUNT }, (_, index) => {
    const startMillis = nowMillis - (nowMillis % MINUTE_MILLIS) - (MINUTE_COUNT - 1 - index) * MINUTE_MILLIS;
    const latencies = latenciesByMinute.get(startMillis) ?? {};
    return { startMillis, millis: readMillis(latencies), cause: describeCause(latencies) };
  });
  const peak = minutes.reduce((highest, minute) => (minute.millis > (highest.millis ?? 0) ? minute : highest));
  const describeMinute = ({ startMillis, millis, cause }) =>
    `${formatOptional(millis, formatMillis)} at ${formatTime(startMillis).slice(11, 16)}${cause}`;
  updateChildren(find(`${selector} .hour`), "span", minutes, (bar, minute) => {
    bar.title = describeMinute(minute);
    bar.style.setProperty("--height", `${(100 * (minute.millis ?? 0)) / (peak.millis || 1)}%`);
    bar.classList.toggle("slow", analysis.slowNodes.some((period) =>
      period.startMillis < minute.startMillis + MINUTE_MILLIS && period.endMillis > minute.startMillis));
  });
  setText(`${selector} .hour-caption`, `p99 of each minute of the last hour${peak.millis ? `; highest ${describeMinute(peak)}` : ""}`);
}

export function renderAnalysis(analysis, nowMillis) {
  renderHour("#loads", analysis, nowMillis, (latencies) => latencies.loadP99Millis,
    ({ longestPhase }) => (longestPhase ? `, mostly in the phase ${longestPhase}` : ""));
  renderHour("#queries", analysis, nowMillis, (latencies) => latencies.queryP99Millis, () => "");
  find("#slow-node-panel").hidden = analysis.slowNodes.length === 0;
  renderRows("#slow-nodes", analysis.slowNodes.slice(0, MAX_PERIOD_COUNT).map((period) => [
    `${period.address} (id ${period.nodeId})`,
    period.phase,
    formatTime(period.startMillis).slice(11),
    period.ongoing ? "now" : formatTime(period.endMillis).slice(11),
    formatMillis(period.meanMillis),
    formatMillis(period.medianNodeMillis),
    formatTables(period.tables),
  ]));
  setText("#slow-node-caption", analysis.slowNodes.length > MAX_PERIOD_COUNT ? "information_schema.slow_backends has more." : "");
  renderRows("#costly-statements", analysis.statements.map((statement) => [
    statement.text,
    statement.user,
    formatNumber(statement.runCount),
    formatMillis(statement.totalMillis),
    formatOptional(statement.p99Millis, formatMillis),
    formatNumber(statement.uncachedRunCount),
    statement.uncachedReason,
  ]));
}
