// One table of migrations, takeovers, outages and halts, newest first.
import { createBadge, createElement, createTable } from "./dom.js";
import { formatConstant, formatMillis } from "./format.js";
import { createRefusedCount, createResultBadge } from "./migrations.js";
import { createLatency, createPairLink, formatMessage, formatPartition, formatRoute, getEndMillis, getStartMillis } from "./model.js";

export function renderHistory(model) {
  const rows = [
    ...model.migrations.map((migration) => ({
      startMillis: getStartMillis(migration),
      pairs: createPairLink(migration),
      route: formatRoute(migration),
      result: createResultBadge(migration),
      duration: formatMillis(getEndMillis(migration, model) - getStartMillis(migration)),
      impact: migration.impact,
      reason: [createBadge("", formatConstant(migration.trigger)), " ", formatMessage(migration.explanation, model)],
    })),
    ...model.failovers.map((takeover) => ({
      startMillis: takeover.startMillis,
      pairs: takeover.subject,
      route: takeover.route,
      result: createBadge("warn", "takeover"),
      reason: `${formatPartition(takeover.formerPartitionId)} failed or stopped serving.`,
    })),
    ...model.outages.map((outage) => ({
      startMillis: outage.startMillis,
      startSuffix: outage.startSuffix,
      pairs: outage.subject,
      result: createBadge(outage.kind === "outage" ? "bad" : "warn", outage.ongoing ? `${outage.kind}, ongoing` : outage.kind),
      duration: outage.duration,
      reason: formatMessage(outage.reason, model),
    })),
  ].sort((first, second) => second.startMillis - first.startMillis);
  return [
    createElement("h2", {}, "History"),
    rows.length === 0 ? createElement("p", { class: "muted" }, model.status.leader ? "None yet." : "None that this follower knows.") : createTable([
      ["Start, UTC", "", (row) => formatDateTime(row.startMillis) + (row.startSuffix ?? "")],
      ["Pairs", "", (row) => row.pairs],
      ["Route", "", (row) => row.route ?? "–"],
      ["Result", "", (row) => row.result],
      ["Duration", "number", (row) => row.duration ?? "–"],
      ["Worst p99", "number", ({ impact }) => createLatency(impact?.pair_p99_micros)],
      ["Other pairs", "number", ({ impact }) => createLatency(impact?.other_pairs_p99_micros)],
      ["Refused", "number", ({ impact }) => createRefusedCount(impact)],
      ["Reason", "text", (row) => row.reason],
    ], rows),
    createElement("p", { class: "muted" },
      `Takeovers, outages and halts are known only since ${model.status.coordinator} started, at ${formatDateTime(model.historyStartMillis)} UTC.`),
  ];
}

function formatDateTime(epochMillis) {
  return new Date(epochMillis).toISOString().slice(5, 19).replace("T", " ");
}
