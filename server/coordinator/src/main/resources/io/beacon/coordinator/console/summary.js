// The top of the page: the cluster's state, and the three questions of an operator who has just been paged.
import { createBadge, createCard, createElement } from "./dom.js";
import { LATENCY_LIMIT_MILLIS, formatAge, formatConstant, formatCount, formatMillis, formatQuantity, formatTime } from "./format.js";
import {
  LATENCY_LIMIT_MICROS, countTradingPairs, createLatency, formatPairs, formatPartition, formatRoute, getEndMillis, getStartMillis, isDegraded,
} from "./model.js";

const RECENT_MILLIS = 600_000;

/** Returns null if there is no problem. */
export function formatProblemSummary(model) {
  const stoppedCount = listStoppedPairs(model).length;
  if (stoppedCount > 0) return `${stoppedCount} of ${formatQuantity(model.tradingPairs.length, "pair")} cannot trade`;
  return model.problems.length > 0 ? formatQuantity(model.problems.length, "problem") : null;
}

export function renderClusterState(model) {
  const { status, tradingPairs, nowMillis } = model;
  const problemSummary = formatProblemSummary(model);
  return [
    problemSummary ? createBadge("bad", problemSummary) : createBadge("good", "Ready"),
    createElement("span", {}, `${formatCount(sumRates(tradingPairs))} commands/s on ${formatQuantity(tradingPairs.length, "pair")}`),
    status.leader
      ? createElement("span", { class: "muted" }, `Leader: ${status.coordinator}`)
      : createBadge("bad", `View of the follower ${status.coordinator}`),
    status.leader && (status.policy_enabled
      ? createElement("span", { class: "muted" }, "Automatic migration is on")
      : createBadge("warn", "Automatic migration is off")),
    createElement("span", { class: "muted" }, `${formatTime(nowMillis)} UTC`),
  ];
}

export function renderSummary(model, venueHistory) {
  return [createHotCard(model), createActionCard(model), createImpactCard(model, venueHistory)];
}

function sumRates(pairs) {
  return pairs.reduce((sum, pair) => sum + pair.commands_per_second, 0);
}

function listStoppedPairs({ problems }) {
  return [...new Map(problems.flatMap((problem) => problem.pairs).map((pair) => [pair.pair_id, pair])).values()];
}

function createHotCard({ status, tradingPairs }) {
  const title = "What is hot";
  const [busiest] = tradingPairs.toSorted((first, second) => second.hot - first.hot || second.commands_per_second - first.commands_per_second);
  const totalRate = sumRates(tradingPairs);
  if (totalRate === 0) return createCard(title, "good", "Nothing", "No pair receives commands.");
  const hotPairs = tradingPairs.filter((pair) => pair.hot);
  const owner = status.partitions.find((partition) => partition.partition_id === busiest.owner_partition_id);
  const otherCount = owner ? countTradingPairs(owner.owned_pair_ids) - 1 : 0;
  return createCard(title, busiest.hot ? "warn" : "good",
    busiest.hot ? formatPairs(hotPairs) : "Nothing",
    `${hotPairs.length === 1 ? "" : `The busiest, ${busiest.symbol}, has `}${formatCount(busiest.commands_per_second)} commands/s, `
      + `${Math.round(100 * busiest.commands_per_second / totalRate)}% of the venue.`,
    owner && `It is on ${formatPartition(owner.partition_id)} ${otherCount ? `with ${formatQuantity(otherCount, "other pair")}` : "alone"}, `
      + `at ${Math.round(100 * owner.utilization)}% of capacity.`);
}

function createActionCard(model) {
  const title = "What Beacon did";
  const migration = model.activeMigrations[0] ?? model.migrations[0];
  const takeover = model.failovers.find(({ startMillis }) => model.nowMillis - startMillis < RECENT_MILLIS);
  const takeoverHeadline = takeover && `Took over ${takeover.subject} ${formatAge(model.nowMillis - takeover.startMillis)} ago`;
  const takeoverLine = takeover && `${takeoverHeadline}.`;
  if (takeover && (!migration || takeover.startMillis > getEndMillis(migration, model))) {
    return createCard(title, "warn", takeoverHeadline, `${takeover.route}, after the owner failed.`);
  }
  if (!migration && !model.status.leader) return createCard(title, "", "Unknown", "Only the leader has the history of migrations.");
  if (!migration) return createCard(title, "good", "No migration", "The history is empty.");
  const { phase, abort_reason: abortReason, throttle_per_second: throttle } = migration.progress;
  const cause = `Trigger: ${formatConstant(migration.trigger)}. ${formatQuantity(model.recentMigrationCount, "migration")} in 10 min.`;
  if (model.activeMigrations.length > 0) {
    return createCard(title, "active", `Moving ${formatPairs(model.activeMigrations)}`,
      `${formatRoute(migration)}, in ${phase === "NONE" ? "request" : formatConstant(phase)}`
        + `${throttle ? `, throttled to ${formatCount(throttle)}/s` : ""}.`, cause, takeoverLine);
  }
  const endMillis = getEndMillis(migration, model);
  const age = `${formatAge(model.nowMillis - endMillis)} ago`;
  return phase === "COMPLETED"
    ? createCard(title, "good", `Moved ${migration.symbol} ${age}`,
      `${formatRoute(migration)} in ${formatMillis(endMillis - getStartMillis(migration))}.`, cause, takeoverLine)
    : createCard(title, "warn", `Aborted moving ${migration.symbol} ${age}`,
      `${formatRoute(migration)}. Reason: ${formatConstant(abortReason)}.`, cause, takeoverLine);
}

function createImpactCard(model, venueHistory) {
  const { status, pairs, tradingPairs, venue, nowMillis } = model;
  const title = "Did traders notice";
  if (pairs.length === 0) return createCard(title, "warn", "Unknown", `${status.coordinator} has not read the list of pairs yet.`);
  const period = formatAge(nowMillis - (venueHistory.epoch_millis[0] ?? nowMillis));
  const worst = pairs.reduce((first, second) => (second.traffic.worst_p99_micros > first.traffic.worst_p99_micros ? second : first));
  const worstMicros = worst.traffic.worst_p99_micros;
  const [outage] = model.outages.filter(({ endMillis }) => nowMillis - endMillis < RECENT_MILLIS)
    .sort((first, second) => second.ongoing - first.ongoing || (first.kind === "halt") - (second.kind === "halt")
      || second.durationMillis - first.durationMillis);
  const refusingPairs = pairs.filter(({ traffic }) => traffic.recent_refused_count > 0)
    .sort((first, second) => second.traffic.recent_refused_count - first.traffic.recent_refused_count);
  const lines = [
    outage && `${outage.subject} could not trade for ${formatAge(outage.durationMillis)}`
      + `${outage.ongoing ? " so far" : ""}, from ${formatTime(outage.startMillis)} UTC.`,
    ["Now, all pairs: p99 ", createLatency(venue.p99_micros), `, ${formatCount(venue.refused_count)} refused`,
      venue.waiting_micros > LATENCY_LIMIT_MICROS && [", a command waiting for ", createLatency(venue.waiting_micros)], "."],
    worstMicros + venue.recent_refused_count > 0 && [`Last ${period}: worst p99 `, createLatency(worstMicros),
      `${worstMicros ? ` on ${worst.symbol}` : ""}; ${formatCount(venue.recent_refused_count)} refused`,
      refusingPairs.length > 0 && ` on ${formatPairs(refusingPairs)}`, "."],
  ];
  const stoppedPairs = listStoppedPairs(model);
  const degradedPairs = tradingPairs.filter(isDegraded);
  const missingCount = status.nodes.filter((node) => node.role === "gateway" && !node.connected).length;
  if (stoppedPairs.length > 0) return createCard(title, "bad", `Yes: ${formatPairs(stoppedPairs)} cannot trade`, ...lines);
  if (model.problems[0]?.headline) return createCard(title, "bad", "Yes: nobody can log in", ...lines);
  if (degradedPairs.length > 0) return createCard(title, "bad", `Yes, now: ${formatPairs(degradedPairs)}`, ...lines);
  if (outage) {
    return createCard(title, "warn", `Earlier: ${outage.kind === "halt" ? "a halt" : "an outage"} of ${formatAge(outage.durationMillis)}`, ...lines);
  }
  if (missingCount > 0) return createCard(title, "warn", `Possibly: ${formatQuantity(missingCount, "gateway")} down`, ...lines);
  if (worstMicros > LATENCY_LIMIT_MICROS || venue.recent_refused_count > 0) return createCard(title, "warn", "Earlier, not now", ...lines);
  if (nowMillis - model.historyStartMillis < RECENT_MILLIS) {
    return createCard(title, "", `Not since ${formatTime(model.historyStartMillis)} UTC`,
      `${status.coordinator} started then, and has no earlier data.`, ...lines);
  }
  return createCard(title, "good", worstMicros ? `No: every p99 under ${LATENCY_LIMIT_MILLIS} ms` : "No recent traffic", ...lines);
}
