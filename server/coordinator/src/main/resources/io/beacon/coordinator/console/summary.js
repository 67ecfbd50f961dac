// The top of the page: the cluster's state, and the three questions of an operator who has just been paged.
import { createBadge, createCard, createElement } from "./dom.js";
import { LATENCY_LIMIT_MILLIS, formatAge, formatConstant, formatCount, formatMillis, formatQuantity, formatTime } from "./format.js";
import {
  LATENCY_LIMIT_MICROS, countTradingPairs, createLatency, formatPairs, formatPartition, formatRoute, getEndMillis, getStartMillis, isDegraded,
} from "./model.js";

const RECENT_MILLIS = 600_000;

/** Failovers that start within this time of the newest one are shown together, as after the loss of a zone. */
const INCIDENT_MILLIS = 10_000;

/** Returns null if there is no problem. */
export function formatProblemSummary(model) {
  const stoppedCount = listStoppedPairs(model).length;
  if (stoppedCount > 0) return `${formatCount(stoppedCount)} of ${formatQuantity(model.tradingPairs.length, "pair")} cannot trade`;
  return model.problems.length > 0 ? formatQuantity(model.problems.length, "problem") : null;
}

export function renderClusterState(model) {
  const { status, tradingPairs, nowMillis } = model;
  const problemSummary = formatProblemSummary(model);
  return [
    problemSummary ? createBadge("bad", problemSummary) : createBadge("good", "Ready"),
    status.warnings.length > 0 && createBadge("warn", formatQuantity(status.warnings.length, "warning")),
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
  if (totalRate === 0) return createCard(title, "good", "Nothing", "Every pair is at 0 commands/s.");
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

/** Returns null without a recent failover. */
function summarizeFailovers({ failovers, nowMillis }) {
  const recent = failovers.filter(({ startMillis }) => nowMillis - startMillis < RECENT_MILLIS);
  if (recent.length === 0) return null;
  const startMillis = Math.max(...recent.map((failover) => failover.startMillis));
  const newest = recent.filter((failover) => startMillis - failover.startMillis < INCIDENT_MILLIS);
  const earlier = recent.filter((failover) => !newest.includes(failover));
  // A pair can leave two partitions, so a sum over several failovers counts takeovers, not pairs.
  const sumPairCounts = (items) => items.reduce((sum, failover) => sum + failover.pairCount, 0);
  const age = `${formatAge(nowMillis - startMillis)} ago`;
  return {
    startMillis,
    headline: newest.length === 1 || sumPairCounts(newest) === 0
      ? `Took over ${newest[0].subject} ${age}`
      : `Took over the pairs of ${formatQuantity(new Set(newest.map((failover) => failover.formerPartitionId)).size, "partition")} ${age}`,
    routes: newest.length === 1
      ? `${newest[0].route}, after the owner failed.`
      : `${formatQuantity(sumPairCounts(newest), "takeover")}: ${newest.map((failover) => failover.route).join("; ")}.`,
    earlierLine: sumPairCounts(earlier) > 0 && `Before that: ${formatQuantity(sumPairCounts(earlier), "takeover")} in the last 10 min.`,
  };
}

function createActionCard(model) {
  const title = "What Beacon did";
  const migration = model.activeMigrations[0] ?? model.migrations[0];
  const takeover = summarizeFailovers(model);
  const takeoverLine = takeover && [`${takeover.headline}. ${takeover.routes} `, takeover.earlierLine];
  if (takeover && (!migration || takeover.startMillis > getEndMillis(migration, model))) {
    return createCard(title, "warn", takeover.headline, takeover.routes, takeover.earlierLine);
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
    .sort((first, second) => second.ongoing - first.ongoing || (second.kind === "outage") - (first.kind === "outage")
      || second.durationMillis - first.durationMillis);
  const refusingPairs = pairs.filter(({ traffic }) => traffic.recent_refused_count > 0)
    .sort((first, second) => second.traffic.recent_refused_count - first.traffic.recent_refused_count);
  const lines = [
    outage && `${outage.subject} could not trade for ${outage.duration}`
      + `${outage.ongoing ? " so far" : ""}, from ${formatTime(outage.startMillis)} UTC${outage.startSuffix}.`,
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
  if (model.problems.some((problem) => problem.isStop)) return createCard(title, "bad", "Yes: nobody can log in", ...lines);
  if (degradedPairs.length > 0) return createCard(title, "bad", `Yes, now: ${formatPairs(degradedPairs)}`, ...lines);
  if (outage) {
    return createCard(title, "warn", `Earlier: ${/^[aeiou]/.test(outage.kind) ? "an" : "a"} ${outage.kind} of ${outage.duration}`, ...lines);
  }
  if (missingCount > 0) return createCard(title, "warn", `Possibly: ${formatQuantity(missingCount, "gateway")} down`, ...lines);
  if (worstMicros > LATENCY_LIMIT_MICROS || venue.recent_refused_count > 0) return createCard(title, "warn", "Earlier, not now", ...lines);
  if (nowMillis - model.historyStartMillis < RECENT_MILLIS) {
    return createCard(title, "", `Not since ${formatTime(model.historyStartMillis)} UTC`,
      `${status.coordinator} started then, and has no earlier data.`, ...lines);
  }
  return createCard(title, "good", worstMicros ? `No: every p99 under ${LATENCY_LIMIT_MILLIS} ms` : "No recent traffic", ...lines);
}
