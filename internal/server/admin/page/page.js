// The status page asks its node for the cluster's status each second, and plots
// the differences.

import { bytes, element, fill, rounded, whole } from "./show.js";
import { draw, windowSeconds } from "./plot.js";

const intervalMs = 1000, timeoutMs = 3000;

const short = n => n.toLocaleString("en", { notation: "compact", maximumFractionDigits: 1 });
const duration = s => s < 1 ? `${rounded(s * 1000)} ms` : `${rounded(s)} s`;
const sum = (list, of) => list.reduce((total, item) => total + of(item), 0);
const reportsOf = cluster => cluster.nodes.map(node => node.report).filter(Boolean);

function ago(time, cluster) {
  const s = Math.max(0, (new Date(cluster.at) - new Date(time)) / 1000);
  return s < 120 ? `${whole(s)} s ago` : s < 7200 ? `${whole(s / 60)} min ago` : `${whole(s / 3600)} h ago`;
}

const plots = [
  { title: "Writes a second", format: short, series: [{ key: "writes", name: "committed", tone: "good" }] },
  { title: "Write latency", format: duration, log: true, series: [{ key: "p99", name: "p99", tone: "warn" }, { key: "p50", name: "p50", tone: "good" }] },
  { title: "Watchers", format: short, series: [{ key: "watchers", name: "all", tone: "plain" }, { key: "lagging", name: "lagging", tone: "warn" }] },
  { title: "Committed, not yet flushed", format: short, series: [{ key: "trail", name: "revisions", tone: "plain" }] },
  { title: "Bucket, a second", format: short, series: [{ key: "requests", name: "requests", tone: "plain" }, { key: "errors", name: "errors", tone: "bad" }] },
  { title: "Slowest follower", format: short, series: [{ key: "lag", name: "entries behind", tone: "plain" }] },
];

// quantile takes cumulative bins, and assumes that each is evenly filled.
function quantile(q, bins) {
  const rank = q * (bins.at(-1)?.count ?? 0);
  if (rank === 0) return undefined;
  const i = bins.findIndex(bin => bin.count >= rank), below = bins[i - 1] ?? { seconds: 0, count: 0 };
  return below.seconds + (bins[i].seconds - below.seconds) * (rank - below.count) / (bins[i].count - below.count);
}

// measure returns what happened between two statuses.
function measure(before, after) {
  const seconds = (new Date(after.at) - new Date(before.at)) / 1000, reports = reportsOf(after);
  // A node that has restarted counts from zero again.
  const pairs = reports
    .map(report => [reportsOf(before).find(old => old.name === report.name), report])
    .filter(([old, report]) => old && old.bucket_requests <= report.bucket_requests && old.writes.at(-1).count <= report.writes.at(-1).count);
  const growth = of => sum(pairs, ([old, report]) => of(report) - of(old));
  const bins = reports[0].writes.map((bin, i) => ({ seconds: bin.seconds, count: growth(r => r.writes[i]?.count ?? 0) }));
  return {
    writes: Math.max(0, after.committed - before.committed) / seconds,
    p50: quantile(0.5, bins), p99: quantile(0.99, bins),
    watchers: sum(reports, r => r.watchers), lagging: sum(reports, r => r.lagging_watchers),
    trail: after.committed - after.flushed,
    requests: growth(r => r.bucket_requests) / seconds, errors: growth(r => r.bucket_errors) / seconds,
    lag: after.leader ? Math.max(...after.nodes.map(node => node.lag ?? 0)) : undefined,
    takeover: after.epoch > before.epoch ? `${after.holder}, epoch ${after.epoch}` : undefined,
  };
}

function showHealth(tone, textContent) {
  Object.assign(document.getElementById("health"), { className: `pill ${tone}`, textContent });
}

function health(c) {
  if (c.released) return ["warn", "no leader: the lease is released"];
  if (!c.leader) return ["bad", "no leader answers"];
  if (c.lapsed) return ["bad", "the leader cannot reach the bucket"];
  if (c.bucket_failing) return ["warn", "the leader's puts to the bucket fail or hang"];
  if (c.importing) return ["warn", "follows an etcd, and takes no writes until the switch"];
  if (reportsOf(c).some(r => r.trouble)) return ["warn", "trouble: see the nodes' states"];
  if (c.voters.length === 0) return [c.replicas > 1 ? "warn" : "good", "writes confirm through the bucket"];
  if (c.zone_warning) return ["warn", c.zone_warning];
  if (c.voters.length < c.replicas) return ["warn", `${c.voters.length} of ${c.replicas} voters`];
  return ["good", "healthy"];
}

function facts(c) {
  const newest = reportsOf(c).reduce((a, b) => b.committed > a.committed ? b : a), snapshot = c.snapshots.at(-1);
  return [
    ["Leader", c.leader || "none", `epoch ${c.epoch}, renewed ${ago(c.renewed, c)}`],
    ["Voters", `${c.voters.length} of ${c.replicas}`, c.voters.length ? `${c.quorum} confirm a write` : "the bucket confirms writes"],
    ["Committed", whole(c.committed), "the newest revision"],
    ["Flushed to the bucket", whole(c.flushed), `${whole(c.committed - c.flushed)} behind, ${bytes(newest.backlog_bytes)}`],
    ["Keys", whole(newest.keys), bytes(newest.bytes)],
    ["History from", whole(Math.max(c.oldest, c.compacted)), snapshot ? `last snapshot ${ago(snapshot.at, c)}` : "no snapshot yet"],
  ].map(([name, figure, note]) => element("div", "card", element("dt", "", name), element("dd", "figure", figure), element("dd", "quiet", note)));
}

const roleTones = { leader: "good", voter: "plain", joining: "warn", "no answer": "bad" };

function row({ name, zone, client_url, stopped, unasked, lag, report }) {
  const role = report?.role ?? (stopped ? "stopped" : unasked ? "not asked" : "no answer");
  const wrong = report?.not_ready ?? report?.trouble?.join("; ");
  const number = n => element("td", "number", typeof n === "number" ? whole(n) : "–");
  return element("tr", "",
    element("td", "", name, element("span", "quiet", zone ? ` in ${zone}` : "")),
    element("td", "", element("span", `pill ${roleTones[role] ?? "quiet"}`, role)),
    element("td", "quiet", client_url),
    number(report?.committed), number(lag), number(report?.watchers),
    element("td", "quiet", report?.version ?? "–"),
    element("td", wrong ? "warn" : "", report ? wrong ?? "ready" : "–"));
}

function figure(plot, samples) {
  const legend = plot.series.map(({ key, name, tone }) => {
    const value = samples.at(-1)[key];
    return element("span", `legend ${tone}`, `${name} ${value === undefined ? "–" : plot.format(value)}`);
  });
  return element("figure", "card", element("figcaption", "", element("b", "", plot.title), ...legend), draw(plot, samples));
}

let previous, samples = [];

async function refresh() {
  let cluster;
  try {
    cluster = await (await fetch("status", { signal: AbortSignal.timeout(timeoutMs) })).json();
  } catch {
    showHealth("bad", "this node does not answer");
  }
  if (cluster?.id === "0") {
    showHealth("warn", `this node has not started: ${reportsOf(cluster)[0].not_ready}`);
    cluster = undefined;
  }
  const time = Date.now() / 1000;
  samples = samples.filter(sample => sample.time >= time - windowSeconds);
  samples.push({ time, ...(cluster && previous && measure(previous, cluster)) });
  fill("plots", plots.map(plot => figure(plot, samples)));
  document.querySelector("main").classList.toggle("stale", !cluster);
  if (!cluster) return;
  previous = cluster;
  showHealth(...health(cluster));
  fill("cluster", [`cluster ${cluster.id}`]);
  fill("facts", facts(cluster));
  fill("nodes", cluster.nodes.map(row));
}

for (;;) await Promise.all([refresh(), new Promise(resolve => setTimeout(resolve, intervalMs))]);
