// The live migration view, the history, and the charts on which migrations are marked.
import { createChart } from "./chart.js";
import { createBadge, createElement, createTable } from "./dom.js";
import {
  LATENCY_LIMIT_MILLIS, formatAge, formatCompactCount, formatConstant, formatCount, formatEpoch, formatMillis, formatQuantity, formatTime,
} from "./format.js";
import { convertOutages, createLatency, formatMessage, formatRoute, getEndMillis, getStartMillis, isFinished } from "./model.js";

const PHASES = ["prepare", "snapshot", "catch_up", "cutover"];
const MAX_SHOWN_MIGRATION_COUNT = 16;
const CHART_RANGES_SECONDS = [60, 600];
const MIN_CHART_RANGE_SECONDS = 20;

/** Returns the migrations to show. Those of pinnedMigrations keep their positions, also once they have ended. */
export function selectMigrations(model, pinnedMigrations) {
  const knownMigrations = [...model.activeMigrations, ...model.migrations, ...pinnedMigrations];
  const migrations = [...pinnedMigrations, ...(model.activeMigrations.length > 0 ? model.activeMigrations : model.migrations.slice(0, 1))];
  return [...new Set(migrations.map((migration) => migration.migration_id))].slice(0, MAX_SHOWN_MIGRATION_COUNT)
    .map((migrationId) => knownMigrations.find((migration) => migration.migration_id === migrationId));
}

/** migrations is a result of selectMigrations. */
export function renderMigrations(model, migrations) {
  const activeCount = model.activeMigrations.length;
  return [
    createElement("h2", {}, activeCount > 0 ? `Migrations in progress: ${activeCount}` : "Last migration"),
    migrations.length === 0 && createElement("p", { class: "muted" }, model.status.leader ? "None yet." : "Unknown. Only the leader has the history of migrations."),
    migrations.map((migration) => createMigrationView(migration, model)),
  ];
}

/** histories has the TrafficHistory of the pair and of the venue. */
export function renderCharts(model, pair, histories, rangeSeconds, width) {
  const endTime = model.nowMillis / 1000;
  const firstTime = (histories.venue.epoch_millis[0] ?? model.nowMillis) / 1000;
  const listPoints = (history, key, convert = (value) => value) =>
    history[key].map((value, index) => [history.epoch_millis[index] / 1000, convert(value)]);
  const convertMicros = (micros) => (micros ? micros / 1000 : null);
  const common = {
    width,
    height: 118,
    startTime: Math.max(endTime - rangeSeconds, Math.min(firstTime, endTime - MIN_CHART_RANGE_SECONDS)),
    endTime,
    formatTime: (time) => formatTime(time * 1000),
    bands: model.migrations.filter((migration) => migration.pair_id === pair.pair_id).map((migration) => ({
      name: "migration",
      className: "phase-migration",
      startTime: getStartMillis(migration) / 1000,
      endTime: getEndMillis(migration, model) / 1000,
      description: `${formatRoute(migration)}: ${formatMessage(migration.explanation, model)}`,
    })).concat(convertOutages(histories.pair, model.nowMillis).map((outage) => ({
      name: outage.kind,
      className: "phase-outage",
      startTime: outage.startMillis / 1000,
      endTime: outage.endMillis / 1000,
      description: `${outage.subject}: ${outage.duration}. ${formatMessage(outage.reason, model)}`,
    }))),
    markers: model.takeovers.filter((takeover) => takeover.pair_id === pair.pair_id)
      .map((takeover) => ({ time: takeover.epoch_millis / 1000, label: "takeover" })),
  };
  return [
    createElement("div", { class: "heading" },
      createElement("h2", {}, `Traffic: ${pair.symbol}`),
      createElement("span", {}, CHART_RANGES_SECONDS.map((seconds) => [" ", createElement("button",
        { "data-action": "select-range", "data-id": seconds, "aria-pressed": String(seconds === rangeSeconds) }, `${seconds / 60} min`)]))),
    createChart({ ...common, title: "Commands per second", formatValue: formatCompactCount, series: [
      { name: pair.symbol, className: "series-0", points: listPoints(histories.pair, "commands_per_second") },
      { name: "refused", className: "series-bad", points: listPoints(histories.pair, "refused_counts", (count) => count || null) },
    ] }),
    createChart({ ...common, title: "p99 at the gateways", formatValue: formatMillis, logarithmic: true, limit: LATENCY_LIMIT_MILLIS, series: [
      { name: pair.symbol, className: "series-0", points: listPoints(histories.pair, "p99_micros", convertMicros) },
      { name: "all pairs", className: "series-1", points: listPoints(histories.venue, "p99_micros", convertMicros) },
    ] }),
  ];
}

export function createResultBadge({ progress }) {
  if (progress.phase === "COMPLETED") return createBadge("good", progress.throttled ? "completed, throttled" : "completed");
  if (progress.phase === "ABORTED") return createBadge("bad", `aborted: ${formatConstant(progress.abort_reason)}`);
  return createBadge("active", progress.phase === "NONE" ? "requested" : formatConstant(progress.phase));
}

export function createRefusedCount(impact) {
  return createElement("span", { class: impact?.refused_count > 0 && "bad-text" }, impact ? formatCount(impact.refused_count) : "–");
}

function createMigrationView(migration, model) {
  const { progress, impact } = migration;
  const finished = isFinished(migration);
  const traffic = model.pairsById.get(migration.pair_id)?.traffic;
  const sourceEpoch = formatEpoch(migration.source_epoch);
  const throttle = progress.throttle_per_second;
  const figures = [
    ["Epoch", progress.phase === "ABORTED" ? sourceEpoch : `${sourceEpoch} → ${formatEpoch(migration.source_epoch + 1)}`],
    ["Replay lag", formatQuantity(progress.lag_entry_count, "entry", "entries")],
    ["Intake / replay", `${formatCompactCount(progress.intake_per_second)} / ${progress.replay_per_second ? formatCompactCount(progress.replay_per_second) : "–"}`],
    ["Throttle", createElement("span", { class: progress.throttled && "warn-text" },
      throttle ? `${formatCount(throttle)}/s` : progress.throttled ? "was on" : "off")],
    finished ? ["Worst p99", createLatency(impact?.pair_p99_micros)] : ["p99 now", createLatency(traffic?.p99_micros)],
    ["Other pairs' p99", createLatency(impact?.other_pairs_p99_micros)],
    ["Refused", createRefusedCount(impact)],
    ["Resting orders", formatCount(progress.resting_order_count)],
  ];
  return createElement("div", { class: "migration" },
    createElement("div", { class: "heading" },
      createElement("p", { class: "headline" }, migration.symbol, " ", createElement("span", { class: "muted" }, formatRoute(migration))),
      finished ? createResultBadge(migration) : createElement("button",
        { class: "danger", "data-action": "abort", "data-id": migration.pair_id, disabled: progress.phase === "CUTOVER" }, "Abort")),
    createElement("ol", { class: "phases" }, createPhases(migration, model)),
    createElement("dl", { class: "figures" }, figures.map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)))),
    createElement("p", {}, createBadge("", formatConstant(migration.trigger)), " ", formatMessage(migration.explanation, model)),
    createElement("p", { class: "muted" },
      `Started at ${formatTime(getStartMillis(migration))} UTC, ${formatAge(model.nowMillis - getStartMillis(migration))} ago.`));
}

function createPhases(migration, model) {
  const startsMillis = PHASES.map((phase) => migration.progress[`${phase}_epoch_nanos`] / 1e6);
  const lastClassName = { COMPLETED: "done", ABORTED: "failed" }[migration.progress.phase] ?? "current";
  return PHASES.map((phase, index) => {
    const startMillis = startsMillis[index];
    const nextMillis = startsMillis.slice(index + 1).find((millis) => millis > 0);
    const durationMillis = startMillis ? Math.max(0, (nextMillis ?? getEndMillis(migration, model)) - startMillis) : null;
    return createElement("li", { class: startMillis > 0 && (nextMillis ? "done" : lastClassName) },
      formatConstant(phase), createElement("br", {}), formatMillis(durationMillis));
  });
}
