// Polls /console/overview and renders it. Text from the cluster enters the page only as textContent.
const REFRESH_MILLIS = 2000;
const CHART_POINT_COUNT = 60;
const MAX_ROW_COUNT = 8;

const NODE_METRICS = {
  rowsets: (node) => node.highestRowsetCount,
  replicas: (node) => node.replicaCount,
  disk: (node) => Math.round(100 - (100 * node.diskAvailableBytes) / node.diskTotalBytes) || 0,
};

const LABEL_MEANINGS = {
  UNKNOWN: "No load with this label has committed. It is safe to send it again.",
  PRECOMMITTED: "Its rows are stored, and wait for the sender's commit or abort.",
  COMMITTED: "Its rows are durable, and will become visible without a retry.",
  VISIBLE: "Its rows are visible. Sending it again changes nothing.",
  ABORTED: "It had no effect, and the label can be used again.",
};

const rateHistories = { loads: [], queries: [] };
let authorization;
let overview;
let selectedNodeIndex;

const find = (selector) => document.querySelector(selector);
const setText = (selector, text) => (find(selector).textContent = text);
const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });

function formatMillis(millis) {
  if (millis === undefined) return "–";
  return millis < 1000 ? `${formatNumber(millis)} ms` : `${formatNumber(millis / 1000)} s`;
}

async function fetchData(path) {
  const response = await fetch(path, { headers: { authorization }, signal: AbortSignal.timeout(15000) });
  const envelope = await response.json();
  if (envelope.code !== 0) throw new Error(envelope.data ?? envelope.msg);
  return envelope.data;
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
  return { rate: computeRate(count, previous), buckets: Object.entries(countsAtMostMillis) };
}

function computeRate(count, previous) {
  return count > 0 ? (1000 * count) / (overview.timeMillis - previous.timeMillis) : 0;
}

/** Interpolates within a bucket, as Prometheus's histogram_quantile does. */
function estimateQuantile(buckets, quantile) {
  const rank = quantile * (buckets.at(-1)?.[1] ?? 0);
  if (rank === 0) return undefined;
  const index = buckets.findIndex(([, count]) => count >= rank);
  const [lowerBound, lowerCount] = buckets[index - 1] ?? [0, 0];
  const [upperBound, upperCount] = buckets[index];
  return Number(lowerBound) + ((upperBound - lowerBound) * (rank - lowerCount)) / (upperCount - lowerCount);
}

function renderRows(selector, rows) {
  const body = find(selector);
  body.replaceChildren();
  for (const cells of rows) {
    const row = body.insertRow();
    for (const text of cells) row.insertCell().textContent = text;
  }
}

function renderTraffic(kind, previous) {
  const { rate, buckets } = measureTraffic(kind, overview.coordinators, previous);
  const rates = (rateHistories[kind] = [...rateHistories[kind], rate].slice(-CHART_POINT_COUNT));
  const peakRate = Math.max(...rates);
  const points = rates.map((value, index) => [
    (100 * index) / (rates.length - 1 || 1),
    100 - (100 * value) / (peakRate || 1),
  ]);
  find(`#${kind} polyline`).setAttribute("points", points.join(" "));
  setText(`#${kind} .rate`, formatNumber(rate));
  setText(`#${kind} .p50`, formatMillis(estimateQuantile(buckets, 0.5)));
  setText(`#${kind} .p99`, formatMillis(estimateQuantile(buckets, 0.99)));
  const seconds = (rates.length * REFRESH_MILLIS) / 1000;
  setText(`#${kind} .caption`, `Rate over the last ${seconds} s, from 0 to ${formatNumber(peakRate)}`);
}

function renderCoordinators(previous) {
  renderRows("#coordinators", overview.coordinators.map((member) => [
    member.name || member.address,
    member.activity ? member.role : "unreachable",
    formatNumber(measureTraffic("loads", [member], previous).rate),
    formatNumber(measureTraffic("queries", [member], previous).rate),
  ]));
}

function renderTables(previous) {
  const previousVersions = new Map(previous.tables.map((table) => [table.id, table.visibleVersions]));
  const tables = overview.tables
    .map((table) => ({ ...table, rate: computeRate(table.visibleVersions - previousVersions.get(table.id), previous) }))
    .sort((a, b) => b.rate + b.unpublishedVersions - (a.rate + a.unpublishedVersions))
    .slice(0, MAX_ROW_COUNT);
  renderRows("#tables", tables.map((table) => [table.name, formatNumber(table.rate), table.unpublishedVersions]));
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
  if (!node.alive) return `${node.address} is dead: ${node.error}`;
  return `${node.address}: ${formatNumber(node.replicaCount)} replicas, ` +
    `highest rowset count ${node.highestRowsetCount}, disk ${NODE_METRICS.disk(node)}% full`;
}

/** Updates the cells in place, so that focus and tooltips survive a refresh. */
function renderNodes() {
  const map = find("#nodes");
  if (map.children.length !== overview.nodes.length) {
    map.replaceChildren(...overview.nodes.map(() => document.createElement("button")));
  }
  const values = overview.nodes.map(NODE_METRICS[find("#node-metric").value]);
  const highestValue = Math.max(1, ...values);
  overview.nodes.forEach((node, index) => {
    const cell = map.children[index];
    cell.title = describeNode(node);
    cell.classList.toggle("dead", !node.alive);
    cell.style.setProperty("--shade", `${(100 * values[index]) / highestValue}%`);
  });
  setText("#node-scale", `from 0 to ${formatNumber(highestValue)}`);
  const selectedNode = overview.nodes[selectedNodeIndex];
  setText("#node-details", selectedNode ? describeNode(selectedNode) : "Select a node for its details.");
}

function renderSummary() {
  const { coordinators, epoch, nodes, repair } = overview;
  const master = coordinators.find((member) => member.role === "master" && member.activity);
  const aliveCount = nodes.filter((node) => node.alive).length;
  setText("#summary", `Master ${master?.name ?? "unreachable"} · epoch ${epoch} · ${aliveCount} of ${nodes.length} nodes alive`);
  setText("#repair", `Repair: ${formatNumber(repair.pendingTablets)} tablets pending, ` +
    `${repair.runningClones} clones running, ${formatNumber(repair.finishedClones)} finished in this epoch.`);
  find("#alerts").replaceChildren(...repair.alerts.map((textContent) =>
    Object.assign(document.createElement("li"), { textContent })));
}

async function refreshOverview() {
  const latest = await fetchData("console/overview");
  const previous = overview ?? latest;
  overview = latest;
  renderSummary();
  renderNodes();
  renderStatements();
  renderTables(previous);
  renderCoordinators(previous);
  if (previous !== latest) Object.keys(rateHistories).forEach((kind) => renderTraffic(kind, previous));
  setText("#error", "");
}

async function pollOverview() {
  await refreshOverview().catch((error) => setText("#error", `The figures below are outdated: ${error.message}`));
  setTimeout(pollOverview, REFRESH_MILLIS);
}

async function signIn({ user, password }) {
  authorization = `Basic ${btoa(String.fromCodePoint(...new TextEncoder().encode(`${user}:${password}`)))}`;
  await refreshOverview();
  find("#sign-in").hidden = true;
  find("main").hidden = false;
  setTimeout(pollOverview, REFRESH_MILLIS);
}

async function lookUpLabel(fields) {
  const history = await fetchData(`console/label?${new URLSearchParams(fields)}`);
  const details = history.txnId === 0 ? "" :
    `Transaction ${history.txnId}, table ${history.table}, partitions: ${history.partitionCount}, ` +
    `${new Date(history.timeMillis).toISOString()}. ${history.abortReason}`;
  setText("#label-history", `${history.state}. ${LABEL_MEANINGS[history.state]} ${details}`);
}

function handleForm(formSelector, action, errorSelector) {
  find(formSelector).addEventListener("submit", (event) => {
    event.preventDefault();
    action(Object.fromEntries(new FormData(event.target))).catch((error) => setText(errorSelector, error.message));
  });
}

handleForm("#sign-in", signIn, "#error");
handleForm("#label-search", lookUpLabel, "#label-history");
find("#node-metric").addEventListener("change", renderNodes);
find("#nodes").addEventListener("click", (event) => {
  selectedNodeIndex = [...event.currentTarget.children].indexOf(event.target);
  renderNodes();
});
