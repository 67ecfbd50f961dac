// Joins the parts of an overview, and ranks them for display.
import { createElement } from "./dom.js";
import { LATENCY_LIMIT_MILLIS, formatMillis } from "./format.js";

export const LATENCY_LIMIT_MICROS = LATENCY_LIMIT_MILLIS * 1000;
export const SESSION_REGISTRY_PAIR_ID = 0;

export function createModel(overview) {
  const trafficByPairId = new Map(overview.pairs.map((traffic) => [traffic.pair_id, traffic]));
  const impactsById = new Map(overview.impacts.map((impact) => [impact.migration_id, impact]));
  const { status } = overview;
  const pairs = status.pairs.map((pair) => ({ ...pair, traffic: trafficByPairId.get(pair.pair_id) }));
  pairs.sort((first, second) => second.hot - first.hot
    || second.commands_per_second - first.commands_per_second
    || (first.pair_id === SESSION_REGISTRY_PAIR_ID) - (second.pair_id === SESSION_REGISTRY_PAIR_ID));
  const addImpact = (migration) => ({ ...migration, impact: impactsById.get(migration.migration_id) });
  return {
    status,
    nowMillis: overview.epoch_millis,
    venue: overview.venue,
    takeovers: overview.takeovers.toSorted((first, second) => second.epoch_millis - first.epoch_millis),
    commitStallMicros: overview.commit_stall_micros,
    pairs,
    tradingPairs: pairs.filter((pair) => pair.pair_id !== SESSION_REGISTRY_PAIR_ID),
    pairsById: new Map(pairs.map((pair) => [pair.pair_id, pair])),
    migrations: overview.migrations.map(addImpact),
    activeMigrations: status.active_migrations.map(addImpact),
  };
}

export function isDegraded({ traffic }) {
  return traffic.refused_count > 0 || Math.max(traffic.p99_micros, traffic.waiting_micros) > LATENCY_LIMIT_MICROS;
}

export function isFinished(migration) {
  return ["COMPLETED", "ABORTED"].includes(migration.progress.phase);
}

export function getStartMillis(migration) {
  return (migration.progress.prepare_epoch_nanos || migration.request_epoch_nanos || migration.progress.end_epoch_nanos) / 1e6;
}

export function getEndMillis(migration, model) {
  return Math.max(getStartMillis(migration), isFinished(migration) ? migration.progress.end_epoch_nanos / 1e6 : model.nowMillis);
}

export function formatPartition(partitionId) {
  return partitionId < 0 ? "no owner" : `partition-${partitionId}`;
}

export function formatRoute(migration) {
  return `${formatPartition(migration.source_partition_id)} → ${migration.target_partition_id}`;
}

/** micros is 0 or undefined without samples. */
export function createLatency(micros) {
  return createElement("span", { class: micros > LATENCY_LIMIT_MICROS && "bad-text" }, formatMillis(micros ? micros / 1000 : null));
}

export function createPairLink(pair) {
  return createElement("button", { class: "link", "data-action": "select-pair", "data-id": pair.pair_id }, pair.symbol);
}
