// Polls /console/overview and /console/analysis, and renders them.
import { EMPTY_ANALYSIS, describeNodeLatency, groupSlowNodes, listSlowNodeAlerts, listTableCells, renderAnalysis } from "./analysis.js";
import { find, formatMillis, formatNumber, formatOptional, formatTime, renderRows, setText, updateChildren, updateText } from "./page.js";

const REFRESH_MILLIS = 2000;
const OVERVIEW_TIMEOUT_MILLIS = 4000;
const LABEL_TIMEOUT_MILLIS = 15000;
const FAILOVER_NOTICE_MILLIS = 600000;
const CHART_POINT_COUNT = 60;
const MAX_ROW_COUNT = 8;
const MAX_TABLE_COUNT = 12;
const MAX_ANALYZED_TABLE_COUNT = 50; // More than are shown, because the ranking changes with each refresh.

const NODE_METRICS = {
  rowsets: (node) => node.highestRowsetCount,
  replicas: (node) => node.replicaCount,
  disk: (node) => Math.round(100 - (100 * node.diskAvailableBytes) / node.diskTotalBytes) || 0,
  write: (node) => analysis.nodeMillis[node.id]?.write ?? 0,
  scan: (node) => analysis.nodeMillis[node.id]?.scan ?? 0,
};

const LABEL_MEANINGS = {
  UNKNOWN: "It has not committed, and no reachable coordinator knows of an attempt.",
  RUNNING: "A coordinator is receiving or committing it.",
  FAILED: "It has not committed, and can be sent again under the same label.",
  PRECOMMITTED: "Its rows are stored, and wait for the sender's commit or abort.",
  COMMITTED: "Its rows are durable, and will become visible without a retry.",
  VISIBLE: "Its rows are visible. Sending it again changes nothing.",
  ABORTED: "It had no effect, and the label can be used again.",
};

const ROW_STATE_MEANINGS = {
  REMOVED: "It was loaded, but TRUNCATE, DROP or a replacement has removed its rows. Sending it again loads nothing.",
  PARTLY_REMOVED: "It was loaded, but some of its partitions were truncated or dropped since. Sending it again loads nothing.",
  POSSIBLY_REMOVED: "It was loaded, but TRUNCATE or DROP PARTITION may have removed its rows. Sending it again loads nothing.",
  OTHER_TABLE: "It was loaded into a table that another one has replaced since. Sending it again loads nothing.",
};

const rateHistories = { loads: [], queries: [] };
let authorization; // Only in memory: a browser writes sessionStorage to disk.
let pollTimer;
let pollGeneration = 0;
let labelGeneration = 0;
let refreshLabel;
let failover;
let lastMasterTimeMillis;
let overview;
let analysis = EMPTY_ANALYSIS;
let analysisError;
let isFetchingAnalysis = false;
let rankedTables = [];
let selectedNodeIndex;

const hasMaster = () => overview.confirmed;

async function fetchData(path, timeoutMillis) {
  const headers = { authorization };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(timeoutMillis) });
  const envelope = await response.json();
  if (envelope.code !== 0) throw Object.assign(new Error(envelope.data ?? envelope.msg), { status: envelope.code });
  return envelope.data;
}

/** Returns the rate of one traffic counter, summed over the coordinators. */
function measureCounter(readCounter, previous) {
  let count = 0;
  for (const { address, traffic } of overview.coordinators) {
    const before = previous.coordinators.find((other) => other.address === address)?.traffic;
    if (traffic && before) count += Math.max(0, (readCounter(traffic) ?? 0) - (readCounter(before) ?? 0));
  }
  return computeRate(count, previous);
}

/** Sums what `coordinators` served since the overview `previous`. A restart resets the counters. */
function measureTraffic(kind, coordinators, previous) {
  const countsAtMostMillis = {};
  let count = 0;
  for (const { address, activity } of coordinators) {
    const before = previous.coordinators.find((other) => other.address === address)?.activity?.[kind];
    if (!activity || !before || activity[kind].count < before.count) continue;
    count += activity[kind].count - before.count;
    for (const [bound, total] of Object.entries(activity[kind].countsAtMostMillis)) {
      countsAtMostMillis[bound] = (countsAtMostMillis[bound] ?? 0) + total - (before.countsAtMostMillis[bound] ?? 0);
    }
  }
  return { count, rate: computeRate(count, previous), buckets: Object.entries(countsAtMostMillis) };
}

function computeRate(count, previous) {
  return count > 0 ? (1000 * count) / (overview.timeMillis - previous.timeMillis) : 0;
}

/** Interpolates within a bucket, as Prometheus's histogram_quantile does. `count` includes slower requests. */
function formatQuantile(buckets, count, quantile) {
  const rank = quantile * count;
  if (rank === 0) return "–";
  const index = buckets.findIndex(([, bucketCount]) => bucketCount >= rank);
  if (index < 0) return `over ${formatMillis(Number(buckets.at(-1)[0]))}`;
  const [lowerBound, lowerCount] = buckets[index - 1] ?? [0, 0];
  const [upperBound, upperCount] = buckets[index];
  return formatMillis(Number(lowerBound) + ((upperBound - lowerBound) * (rank - lowerCount)) / (upperCount - lowerCount));
}

function renderTraffic(kind, previous) {
  const { count, rate, buckets } = measureTraffic(kind, overview.coordinators, previous);
  const history = [...rateHistories[kind], { rate, startMillis: previous.timeMillis }].slice(-CHART_POINT_COUNT);
  rateHistories[kind] = history;
  const rates = history.map((point) => point.rate);
  const peakRate = Math.max(...rates);
  const points = rates.map((value, index) => [
    (100 * index) / (rates.length - 1 || 1),
    100 - (100 * value) / (peakRate || 1),
  ]);
  find(`#${kind} polyline`).setAttribute("points", points.join(" "));
  setText(`#${kind} .rate`, formatNumber(rate));
  setText(`#${kind} .p50`, formatQuantile(buckets, count, 0.5));
  setText(`#${kind} .p99`, formatQuantile(buckets, count, 0.99));
  const failureRate = measureCounter((traffic) => (kind === "loads" ? traffic.failedLoads : traffic.failedQueries), previous);
  setText(`#${kind} .failures`, `${formatNumber(failureRate)} failures per second.`);
  find(`#${kind} .failures`).classList.toggle("failing", failureRate > 0);
  const seconds = Math.round((overview.timeMillis - history[0].startMillis) / 1000);
  setText(`#${kind} .caption`, `Rate over the last ${seconds} s, from 0 to ${formatNumber(peakRate)}`);
}

function describeRole(member) {
  if (!member.activity) return "unreachable";
  return member.role === "master" && !hasMaster() ? "former master" : member.role;
}

function appendZone(name, zone) {
  return zone ? `${name} in zone ${zone}` : name;
}

function renderCoordinators(previous) {
  renderRows("#coordinators", overview.coordinators.map((member) => [
    appendZone(member.name || member.address, member.zone),
    describeRole(member),
    ...["loads", "queries"].map((kind) =>
      (member.activity && previous !== overview ? formatNumber(measureTraffic(kind, [member], previous).rate) : "–")),
  ]));
}

function rankTables(previous) {
  const previousVersions = new Map(previous.tables.map((table) => [table.id, table.visibleVersions]));
  rankedTables = overview.tables
    .map((table) => {
      const [loads, rows, queries] = ["loads", "rows", "queries"]
        .map((name) => measureCounter((traffic) => traffic.tables[table.id]?.[name], previous));
      const versions = computeRate(table.visibleVersions - previousVersions.get(table.id), previous);
      return { ...table, loads, rows, queries, versions };
    })
    .sort((a, b) => isStalled(b) - isStalled(a) || b.loads + b.queries - (a.loads + a.queries) || b.versions - a.versions);
}

function listMatchingTables() {
  const filter = find("#table-filter").value.trim().toLowerCase();
  return rankedTables.filter((table) => table.name.toLowerCase().includes(filter));
}

function renderTables() {
  const tables = listMatchingTables();
  renderRows("#tables", tables.slice(0, MAX_TABLE_COUNT).map(({ id, name, loads, rows, queries, versions, unpublishedVersions }) =>
    [name, ...[loads, rows, queries, versions].map(formatNumber), unpublishedVersions, ...listTableCells(analysis, id)]));
  setText("#table-count", `${formatNumber(Math.min(tables.length, MAX_TABLE_COUNT))} of ${formatNumber(tables.length)} tables`);
}

function isStalled(table) {
  return table.unpublishedVersions > 0 && table.versions === 0;
}

function renderFailedLoads() {
  renderRows("#failed-loads", overview.failedLoads.map(({ reason, label, table, user, client, timeMillis }) =>
    [reason, label, table, `${user} at ${client}`, formatTime(timeMillis)]));
}

function renderRoutineLoads() {
  find("#routine-load-panel").hidden = overview.routineLoads.length === 0;
  renderRows("#routine-loads", overview.routineLoads.map(({ name, state, lagRecords, lagSeconds, rejectedRows, message }) =>
    [name, state, ...[lagRecords, lagSeconds, rejectedRows].map((value) => formatOptional(value, formatNumber)), message]));
}

function renderStatements() {
  const statements = overview.coordinators
    .flatMap((member) => member.activity?.statements ?? [])
    .sort((a, b) => b.elapsedMillis - a.elapsedMillis)
    .slice(0, MAX_ROW_COUNT);
  renderRows("#statements", statements.map(({ text, user, connectionId, elapsedMillis }) =>
    [text, user, connectionId, formatMillis(elapsedMillis)]));
}

function describeNode(node) {
  const name = appendZone(node.address, node.zone);
  const causeWithoutClassNames = node.error.replaceAll(/([\w$]+\.)+[\w$]*(Exception|Error):? ?|\w+\(\.\.\) failed[^:]*: /g, "");
  if (!node.alive) return `${name} is dead: ${causeWithoutClassNames || "it does not answer"}`;
  return `${name}: ${formatNumber(node.replicaCount)} replicas, ` +
    `highest rowset count ${node.highestRowsetCount}, disk ${NODE_METRICS.disk(node)}% full${describeNodeLatency(analysis, node.id)}`;
}

/** Updates the cells in place, so that focus and tooltips survive a refresh. */
function renderNodes() {
  const map = find("#nodes");
  if (map.children.length !== overview.nodes.length) {
    map.replaceChildren(...overview.nodes.map(() => document.createElement("button")));
  }
  const values = overview.nodes.map(NODE_METRICS[find("#node-metric").value]);
  const highestValue = Math.max(1, ...values);
  const slowNodes = groupSlowNodes(analysis);
  overview.nodes.forEach((node, index) => {
    const cell = map.children[index];
    cell.title = describeNode(node);
    cell.classList.toggle("dead", !node.alive);
    cell.classList.toggle("slow", node.alive && slowNodes.has(node.id));
    cell.style.setProperty("--shade", `${(100 * values[index]) / highestValue}%`);
  });
  setText("#node-scale", `from 0 to ${formatNumber(highestValue)}`);
  const selectedNode = overview.nodes[selectedNodeIndex];
  setText("#node-details", selectedNode ? describeNode(selectedNode) : "Select a node for its details.");
}

function describeDamage({ name, damage }) {
  const unreadableIds = damage.unreadableCount ? `, such as ${damage.firstUnreadableTabletIds.join(", ")}` : "";
  return `Tablets of ${name}: ${damage.degradedCount} lack a replica, ${damage.unwritableCount} refuse loads, ` +
    `${damage.unreadableCount} are unreadable${unreadableIds}.`;
}

function* listAlerts() {
  const { coordinators, journal, statusTimeMillis, tables, timeMillis } = overview;
  if (!hasMaster()) {
    const age = statusTimeMillis ? `${formatMillis(timeMillis - statusTimeMillis)} old` : "unknown";
    yield `No master has confirmed this page (${journal.state}): ${journal.detail || "an election is running, or a majority is unreachable"}. ` +
      `The state of nodes, tablets and repair is ${age}.`;
  }
  if (timeMillis - failover?.latestMillis < FAILOVER_NOTICE_MILLIS) {
    yield `A new master began epoch ${overview.epoch} between ${formatTime(failover.earliestMillis)} and ${formatTime(failover.latestMillis)}.`;
  }
  for (const member of coordinators.filter(({ activity }) => !activity)) {
    yield `${member.name || member.address} is unreachable, so its traffic and failed loads are missing.`;
  }
  if (analysisError) yield `Slow nodes, latencies and costly statements are unknown: ${analysisError}`;
  yield* listSlowNodeAlerts(analysis);
  const damaged = tables
    .filter(({ damage }) => damage.degradedCount > 0)
    .sort((a, b) => b.damage.unreadableCount - a.damage.unreadableCount || b.damage.unwritableCount - a.damage.unwritableCount);
  yield* damaged.slice(0, MAX_ROW_COUNT).map(describeDamage);
  if (damaged.length > MAX_ROW_COUNT) yield `${damaged.length - MAX_ROW_COUNT} more tables lack replicas.`;
  yield* overview.repair.alerts;
}

function renderSummary() {
  const { coordinators, epoch, nodes, repair } = overview;
  const master = coordinators.find((member) => member.role === "master" && member.activity);
  const aliveCount = nodes.filter((node) => node.alive).length;
  const slowCount = groupSlowNodes(analysis).size;
  setText("#summary", hasMaster()
    ? `Master ${master?.name ?? "unreachable"} · epoch ${epoch} · ${aliveCount} of ${nodes.length} nodes alive${slowCount ? `, ${slowCount} slow` : ""}`
    : "No master");
  find("#storage").classList.toggle("outdated", !hasMaster());
  setText("#repair", `Repair: ${formatNumber(repair.pendingTablets)} tablets pending, ` +
    `${repair.runningClones} clones running, ${formatNumber(repair.finishedClones)} finished in this epoch.`);
  updateChildren(find("#alerts"), "li", [...listAlerts()], updateText);
}

function renderOverview(latest) {
  const previous = overview ?? latest;
  overview = latest;
  if (previous.epoch !== latest.epoch) {
    failover = { earliestMillis: lastMasterTimeMillis ?? previous.timeMillis, latestMillis: latest.timeMillis };
  }
  if (hasMaster()) lastMasterTimeMillis = latest.timeMillis;
  renderSummary();
  renderNodes();
  renderStatements();
  renderFailedLoads();
  renderRoutineLoads();
  rankTables(previous);
  renderTables();
  renderCoordinators(previous);
  if (previous !== latest) {
    Object.keys(rateHistories).forEach((kind) => renderTraffic(kind, previous));
    setText("#precommits", `${formatNumber(measureCounter((traffic) => traffic.precommits, previous))} pre-commits per second.`);
  }
  setText("#error", "");
  find("main").classList.remove("outdated");
  showPage({ isSignedIn: true });
}

function renderLostConnection(reason) {
  if (!overview) return setText("#error", `No answer yet, and trying again: ${reason.message}`);
  const problem = reason.status ? `has refused to answer (${reason.message})` : "has not answered";
  const links = overview.coordinators
    .filter((member) => member.name && member.name !== overview.ownName)
    .map((member) => Object.assign(document.createElement("a"),
      { href: `${location.protocol}//${member.httpAddress}/`, textContent: member.name }));
  find("#error").replaceChildren(
    `${overview.ownName} ${problem} since ${formatTime(overview.timeMillis)}, the time of the figures below.`, ...links);
  setText("#summary", "Disconnected");
  find("main").classList.add("outdated");
}

function showPage({ isSignedIn }) {
  find("#sign-in").hidden = isSignedIn;
  find("#sign-out").hidden = find("main").hidden = !isSignedIn;
}

/** Also discards the reply to a request in flight, so that there is never a second loop. */
function stopPolling() {
  clearTimeout(pollTimer);
  pollGeneration++;
}

async function pollOverview() {
  stopPolling();
  const generation = pollGeneration;
  const [{ value, reason }] = await Promise.allSettled([fetchData("console/overview", OVERVIEW_TIMEOUT_MILLIS)]);
  if (generation !== pollGeneration) return;
  if (reason?.status === 401) return signOut(reason.message);
  pollTimer = setTimeout(pollOverview, REFRESH_MILLIS);
  if (reason) return renderLostConnection(reason);
  renderOverview(value);
  refreshLabel?.();
  refreshAnalysis();
}

/** Has its own request, so that a coordinator or node that answers late does not delay the overview. */
async function refreshAnalysis() {
  if (isFetchingAnalysis) return;
  isFetchingAnalysis = true;
  const usedAuthorization = authorization;
  const tableIds = listMatchingTables().slice(0, MAX_ANALYZED_TABLE_COUNT).map((table) => table.id);
  const [{ value, reason }] = await Promise.allSettled([fetchData(`console/analysis?tables=${tableIds}`, OVERVIEW_TIMEOUT_MILLIS)]);
  isFetchingAnalysis = false;
  if (!overview || authorization !== usedAuthorization || find("main").classList.contains("outdated")) return;
  analysis = value ?? EMPTY_ANALYSIS;
  analysisError = reason?.message;
  renderAnalysis(analysis, overview.timeMillis);
  renderSummary();
  renderNodes();
  renderTables();
}

function signIn({ user, password }) {
  authorization = `Basic ${btoa(String.fromCodePoint(...new TextEncoder().encode(`${user}:${password}`)))}`;
  pollOverview();
}

function signOut(message) {
  stopPolling();
  labelGeneration++;
  authorization = overview = failover = lastMasterTimeMillis = refreshLabel = analysisError = undefined;
  analysis = EMPTY_ANALYSIS;
  rankedTables = [];
  Object.keys(rateHistories).forEach((kind) => (rateHistories[kind] = []));
  document.querySelectorAll("#alerts, #nodes, tbody, #repair, #precommits, .failures, .caption, .hour, .hour-caption")
    .forEach((element) => element.replaceChildren());
  document.querySelectorAll(".figures b").forEach((figure) => updateText(figure, "–"));
  document.querySelectorAll("polyline").forEach((line) => line.removeAttribute("points"));
  find("#sign-in").elements.password.value = "";
  ["#summary", "#label-history"].forEach((selector) => setText(selector, ""));
  setText("#error", message);
  showPage({ isSignedIn: false });
}

function describeLabel({ state, rowState, txnId, table, partitionCount, timeMillis, abortReason, lastFailure }) {
  const transaction = txnId === 0 ? "" :
    ` Transaction ${txnId}, table ${table}, partitions: ${partitionCount}, ${formatTime(timeMillis)}. ${abortReason}`;
  const failure = !lastFailure ? "" :
    ` An attempt by ${lastFailure.user} at ${lastFailure.client} failed at ${formatTime(lastFailure.timeMillis)}: ${lastFailure.reason}`;
  return `${state}. ${ROW_STATE_MEANINGS[rowState] ?? LABEL_MEANINGS[state]}${transaction}${failure}`;
}

function lookUpLabel(fields) {
  setText("#label-history", `${fields.label.trim()}: looking it up…`);
  fetchLabel(fields, ++labelGeneration);
}

/** The next refresh repeats the lookup, once this one has ended. */
async function fetchLabel(fields, generation) {
  refreshLabel = undefined;
  const answer = await fetchData(`console/label?${new URLSearchParams(fields)}`, LABEL_TIMEOUT_MILLIS)
    .then(describeLabel, (error) => `no answer. ${error.message}`);
  if (generation !== labelGeneration) return;
  setText("#label-history", `${fields.label.trim()}: ${answer}`);
  refreshLabel = () => fetchLabel(fields, generation);
}

function handleForm(formSelector, action) {
  find(formSelector).addEventListener("submit", (event) => {
    event.preventDefault();
    action(Object.fromEntries(new FormData(event.target)));
  });
}

handleForm("#sign-in", signIn);
handleForm("#label-search", lookUpLabel);
find("#sign-out").addEventListener("click", () => signOut(""));
find("#node-metric").addEventListener("change", renderNodes);
find("#table-filter").addEventListener("input", renderTables);
find("#nodes").addEventListener("click", (event) => {
  selectedNodeIndex = [...event.currentTarget.children].indexOf(event.target);
  renderNodes();
});
