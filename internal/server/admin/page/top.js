// The busiest callers and keys, as `cairn top` shows them. Asking turns on the nodes' meters, so the page asks only while they are in view.

import { bytes, element, fill, rounded, whole } from "./show.js";

const intervalMs = 1000, timeoutMs = 10000;

const rate = n => n < 10 ? String(rounded(n)) : whole(n);
const columns = [
  ["writes", "Writes/s", rate], ["bytes_written", "Written/s", bytes], ["reads", "Reads/s", rate],
  ["bytes_read", "Read/s", bytes], ["events", "Events/s", rate], ["lag", "Lag", whole],
];

function section(title, rows) {
  if (rows.length === 0) return [];
  const head = element("tr", "", element("th", "", title), ...columns.map(([, name]) => element("th", "number", name)));
  const line = row => element("tr", "",
    element("td", "name", row.name), ...columns.map(([key, , format]) => element("td", row[key] ? "number" : "number quiet", format(row[key]))));
  return [element("tbody", "", head, ...rows.map(line))];
}

async function refresh() {
  let sections = [], note;
  try {
    const response = await fetch("top", { signal: AbortSignal.timeout(timeoutMs) });
    if (response.ok) {
      const top = await response.json();
      sections = [section("User", top.users), section("Address", top.addresses), section("Prefix", top.prefixes), section("Key", top.keys)].flat();
      note = sections.length ? `The means of the last ${top.seconds} s. Lag is in revisions.` : `No client has done anything in the last ${top.seconds} s.`;
      if (top.missing_nodes) note += ` These nodes did not answer, so their clients are left out: ${top.missing_nodes.join(", ")}.`;
    } else {
      note = await response.text();
    }
  } catch {
    note = "This node does not answer.";
  }
  fill("top-note", [note]);
  fill("top", [element("table", "", ...sections)]);
}

for (fill("top-note", ["Measuring…"]); ;) {
  const wanted = document.getElementById("busiest").open && !document.hidden;
  await Promise.all([wanted && refresh(), new Promise(resolve => setTimeout(resolve, intervalMs))]);
}
