// Renders report.json. ReportHtml inlines it after the console's dom.js, format.js and chart.js.

const SERIES_COLOR_COUNT = 5;
const PHASE_BAR_WIDTH = 320;
const report = JSON.parse(document.getElementById("report-data").textContent);
const mainElement = document.querySelector("main");
// A population of one name has one color in every chart.
const populationNames = Object.keys(report.populations).filter((name) => report.populations[name].command_count > 0);

const formatSeconds = (seconds) => (seconds === null ? "–" : `${Number(seconds.toFixed(1))} s`);
const listPoints = (getValue) => report.time_series.map((second) => [second.second + 0.5, getValue(second) ?? null]);

function listPhaseBands(migration) {
  const starts = Object.entries(migration.phase_start_ms);
  return starts.flatMap(([phase, startMillis], index) => {
    if (phase === "end") return [];
    const endMillis = starts[index + 1]?.[1] ?? (report.duration_seconds - migration.start_seconds) * 1000;
    return [{
      name: formatConstant(phase),
      className: `phase-${phase}`,
      startTime: migration.start_seconds + startMillis / 1000,
      endTime: migration.start_seconds + endMillis / 1000,
      description: `${migration.pair}, ${formatConstant(phase)}: ${formatMillis(endMillis - startMillis)}`,
    }];
  });
}

function listWorstWindowBands({ worst_window_start_seconds: startTime, worst_window_p99_ms: p99Millis }) {
  return startTime === null ? [] : [{
    name: "worst second", className: "phase-worst", startTime, endTime: startTime + 1,
    description: `p99 ${formatMillis(p99Millis)} at ${formatSeconds(startTime)}`,
  }];
}

/** The worst window of latencies is marked. */
function createRunChart(chart, latencies = report.overall) {
  return createChart({
    width: Math.max(400, mainElement.clientWidth - 62),
    height: 180,
    startTime: 0,
    endTime: report.duration_seconds,
    formatTime: (time) => `${Math.floor(time)} s`,
    bands: [...listWorstWindowBands(latencies), ...report.migrations.flatMap(listPhaseBands)],
    markers: report.faults.map((fault) => ({ time: fault.at_seconds, label: `${formatConstant(fault.action)} ${fault.node}` })),
    ...chart,
  });
}

function createLatencyChart(title, series, latencies) {
  return createRunChart({ title, series, logarithmic: true, formatValue: formatMillis }, latencies);
}

function createSection(title, ...content) {
  return createElement("section", { class: "scrollable" }, createElement("h2", {}, title), content);
}

function createCutoverCard(bound) {
  const title = `Cutover bound of ${formatMillis(bound.bound_ms)}`;
  if (bound.met === null) return createCard(title, "", "Not measured", "No command was sent during a cutover.");
  return createCard(title, bound.met ? "good" : "bad", bound.met ? "Met" : `Missed in ${bound.missed_count} of ${bound.measured_count}`,
    `Worst p99: ${formatMillis(bound.worst_cutover_answer_p99_ms)} to the first response, ${formatMillis(bound.worst_cutover_p99_ms)} with retries.`);
}

function createWorstWindowCard() {
  const { generator, overall, surge_start_seconds: surgeSeconds } = report;
  const [earlier] = report.time_series.filter(({ second }) => second < surgeSeconds)
    .flatMap(({ second, populations }) => populationNames.map((name) => ({ second, p99Millis: populations[name].p99_ms })))
    .filter(({ p99Millis }) => p99Millis > 0)
    .sort((first, second) => second.p99Millis - first.p99Millis);
  return createCard("Worst one-second p99", generator.bottleneck ? "warn" : "", formatMillis(overall.worst_window_p99_ms),
    `At ${formatSeconds(overall.worst_window_start_seconds)}, of all commands `
      + (surgeSeconds > 0 ? `from the surge at ${formatSeconds(surgeSeconds)} to the end.` : "of the run."),
    earlier && `Before the surge: ${formatMillis(earlier.p99Millis)}, at ${formatSeconds(earlier.second)}.`,
    `The generator's own send lag had a worst p99 of ${formatMillis(generator.send_lag_worst_window_p99_ms)}.`
      + (generator.bottleneck ? " The generator was the limit." : ""));
}

function createSummary() {
  const { topology, machine } = report;
  const passed = report.violation_count === 0 && report.unresolved_command_count === 0 && !report.skipped_fault_count;
  const incomplete = report.verification?.complete === false;
  const completedCount = report.migrations.filter((migration) => migration.completed).length;
  return createElement("div", { class: "cards" },
    createCard("Verification", passed ? "good" : "bad", passed ? "Passed" : incomplete ? "Incomplete" : "Failed",
      (incomplete ? "The recording is incomplete, so the promises are not verified. " : "")
        + `${formatQuantity(report.violation_count, "violation")}, ${formatQuantity(report.unresolved_command_count, "unresolved command")}.`
        + (report.verification?.counts.journal_only_outcome_count ? " The feeds were behind, so the journal was read." : "")
        + (report.skipped_fault_count ? ` ${formatQuantity(report.skipped_fault_count, "fault")} not injected.` : "")),
    createCutoverCard(report.cutover_bound),
    createCard("Throughput", "", `${formatCount(report.accepted_per_second)} commands/s`,
      `${formatCount(report.accepted_command_count)} accepted, of which the matcher rejected ${formatCount(report.rejected_command_count)}; `
        + `${formatCount(report.never_accepted_command_count)} never accepted.`),
    createWorstWindowCard(),
    createCard("Migrations", "", `${completedCount} of ${report.migrations.length} completed`,
      `${formatQuantity(report.faults.length, "fault")} injected.${report.migration_enabled ? "" : " Migration was disabled."}`),
    createCard("Setup", report.reduced ? "warn" : "", `${formatQuantity(topology.pair_count, "pair")}${report.reduced ? ", reduced" : ""}`,
      `${topology.partition_count} + ${topology.spare_count} partitions, ${formatQuantity(topology.gateway_count, "gateway")}, `
        + `${formatQuantity(report.connection_count, "connection")}; ${machine.core_count} cores, Java ${machine.java_version}.`
        + (machine.steal_fraction === null ? "" : ` Steal time ${(100 * machine.steal_fraction).toFixed(1)}%.`)));
}

function createOverview() {
  const listPopulationSeries = (key) => populationNames.map((name, index) => ({
    name, className: `series-${index % SERIES_COLOR_COUNT}`, points: listPoints((second) => second.populations[name][key]),
  }));
  return createSection("All populations",
    createRunChart({ title: "Commands per second", formatValue: formatCompactCount, series: [
      { name: "accepted in total", className: "series-4", points: listPoints((second) => second.accepted_count) },
      ...listPopulationSeries("command_count").map((series) => ({ ...series, name: `${series.name}, offered` })),
      { name: "refused", className: "series-bad", points: listPoints((second) => second.refusals?.command_count || null) },
    ] }),
    createLatencyChart("p99 of each second, from the intended send time", [
      ...listPopulationSeries("p99_ms"),
      { name: "generator's send lag", className: "series-4 dashed", points: listPoints((second) => second.send_lag_p99_ms) },
    ]),
    createTable([
      ["Population", "", ([name]) => name],
      ["Commands", "number", ([, latencies]) => formatCount(latencies.command_count)],
      ...[["Baseline p50", "baseline_p50_ms"], ["Baseline p99", "baseline_p99_ms"], ["Worst-window p99", "worst_window_p99_ms"],
        ["Settled p50", "settled_p50_ms"], ["Settled p99", "settled_p99_ms"], ["Maximum", "max_ms"]]
        .map(([heading, key]) => [heading, "number", ([, latencies]) => formatMillis(latencies[key])]),
      ["Worst window at", "number", ([, latencies]) => formatSeconds(latencies.worst_window_start_seconds)],
      ["Refused at least once", "number", ([, latencies]) => `${Number((100 * latencies.refused_fraction).toPrecision(2))}%`],
    ], [...populationNames.map((name) => [name, report.populations[name]]), ["all", report.overall]]));
}

function createPopulationSection(name, index) {
  const colorClassName = `series-${index % SERIES_COLOR_COUNT}`;
  return createSection(`Population: ${name}`, createLatencyChart("Latency of each second",
    [["p99", "p99_ms", colorClassName], ["p50", "p50_ms", "series-4"], ["maximum", "max_ms", "series-4 dashed"]].map(([label, key, className]) =>
      ({ name: label, className, points: listPoints((second) => second.populations[name][key]) })), report.populations[name]));
}

/** The phases are too short to tell apart on the scale of a whole run, so each migration also has a bar of its own. */
function createPhaseBar(migration) {
  const bands = listPhaseBands(migration);
  const getWidth = (seconds) => PHASE_BAR_WIDTH * seconds / (bands.at(-1).endTime - bands[0].startTime || 1);
  return [
    createElement("svg", { class: "chart phase-bar", width: PHASE_BAR_WIDTH, height: 10, viewBox: `0 0 ${PHASE_BAR_WIDTH} 10` }, bands.map((band) => createElement("rect", {
      class: band.className, x: getWidth(band.startTime - bands[0].startTime), width: getWidth(band.endTime - band.startTime), height: 10,
    }))),
    createElement("div", { class: "legend" }, bands.map((band) =>
      createElement("span", { class: `key ${band.className}` }, `${band.name} ${formatMillis((band.endTime - band.startTime) * 1000)}`))),
  ];
}

function createTables() {
  return [
    report.migrations.length > 0 && createSection("Migrations", createTable([
      ["Start", "number", (migration) => formatSeconds(migration.start_seconds)],
      ["Pair", "", (migration) => migration.pair],
      ["Partitions", "", (migration) => `${migration.source_partition} → ${migration.target_partition}`],
      ["Result", "", (migration) => (migration.completed
        ? createBadge("good", migration.throttled ? "completed, throttled" : "completed")
        : createBadge("bad", migration.abort_reason === "NONE" ? "unfinished" : `aborted: ${formatConstant(migration.abort_reason)}`))],
      ["Since the surge", "number", (migration) => formatMillis(migration.surge_to_migration_ms)],
      ["Detection", "number", (migration) => formatMillis(migration.detection_ms)],
      ["Duration", "number", (migration) => formatMillis(migration.duration_ms)],
      ["Cutover p99", "number", (migration) => formatMillis(migration.cutover_p99_ms)],
      ["First response p99", "number", (migration) => formatMillis(migration.cutover_answer_p99_ms)],
      ["Phases", "text", createPhaseBar],
      ["Reason", "text", (migration) => migration.explanation],
    ], report.migrations)),
    report.faults.length > 0 && createSection("Faults", createTable([
      ["Time", "number", (fault) => formatSeconds(fault.at_seconds)],
      ["Action", "", (fault) => formatConstant(fault.action)],
      ["Node", "", (fault) => `${fault.node} (${formatConstant(fault.role)})`],
      ["Migration phase", "", (fault) => `${formatConstant(fault.phase)}${fault.after_seal ? ", after the seal" : ""}`],
      ["Recovery", "number", (fault) => formatMillis(fault.recovery_ms)],
      ["Maximum latency", "number", (fault) => formatMillis(fault.max_latency_ms)],
    ], report.faults)),
    report.events.length > 0 && createSection("Events", createTable([
      ["Time", "number", (event) => formatSeconds(event.at_seconds)],
      ["Action", "", (event) => formatConstant(event.action)],
      ["Subject", "text", (event) => event.subject],
      ["Result", "text", (event) => (event.error === null ? "done" : createElement("span", { class: "bad-text" }, event.error))],
    ], report.events)),
  ];
}

function renderReport() {
  updateChildren(mainElement, [createSummary(), createOverview(), populationNames.map(createPopulationSection), createTables()]);
}

document.title = `Beacon: ${report.scenario}`;
document.querySelector("header").append(createElement("span", {},
  `${report.scenario}, seed ${report.seed}, ${formatSeconds(report.duration_seconds)}${report.scale === 1 ? "" : `, load scaled by ${report.scale}`}`));
renderReport();
// The first pass may add a scroll bar, which changes the width.
new ResizeObserver(() => requestAnimationFrame(renderReport)).observe(mainElement);
