// Joins the parts of an overview, and ranks them for display.
import { createElement } from "./dom.js";
import { LATENCY_LIMIT_MILLIS, formatAge, formatCount, formatMillis, formatSentence } from "./format.js";

export const LATENCY_LIMIT_MICROS = LATENCY_LIMIT_MILLIS * 1000;
export const SESSION_REGISTRY_PAIR_ID = 0;
const MAX_NAMED_PAIR_COUNT = 3;
const JOURNAL_GROUP_SIZE = 3;
const RANK_CHANGE_FACTOR = 2;
export const CUTOVER_REASON = "in cutover";

/** Each rule is [a pattern of the server's reason for a halt, its kind]. The first match applies. */
const HALT_KINDS = [[/auction/, "auction"], [/cancels/, "cancel-only period"], [/reconciled/, "unreconciled period"], [/./, "halt"]];

/** previousModel is null at first. */
export function createModel(overview, previousModel) {
  const trafficByPairId = new Map(overview.pairs.map((traffic) => [traffic.pair_id, traffic]));
  const impactsById = new Map(overview.impacts.map((impact) => [impact.migration_id, impact]));
  const { status, running_gateway_count: runningGatewayCount } = overview;
  const pairs = status.pairs.map((pair) => ({
    ...pair,
    rankedRate: computeRankedRate(pair.commands_per_second, previousModel?.pairsById.get(pair.pair_id)?.rankedRate),
    traffic: trafficByPairId.get(pair.pair_id),
  }));
  pairs.sort((first, second) => second.hot - first.hot || second.rankedRate - first.rankedRate);
  const addImpact = (migration) => ({ ...migration, impact: impactsById.get(migration.migration_id) });
  const zookeepers = overview.zookeeper_names.map((name) => ({
    role: "zookeeper",
    zone: overview.zones_by_zookeeper_name?.[name],
    ready: !status.problems.some((problem) => problem.startsWith(`${name}:`)),
  }));
  return {
    status,
    runningGatewayCount,
    nowMillis: overview.epoch_millis,
    venue: overview.venue,
    takeovers: overview.takeovers,
    failovers: overview.failovers.map(convertFailover),
    zookeepers,
    zones: (status.zones ?? []).map((zone) => convertZone(zone, status.nodes, zookeepers)),
    recentMigrationCount: overview.recent_migration_count,
    outages: convertOutages(overview, overview.epoch_millis),
    historyStartMillis: overview.history_start_epoch_millis,
    commitStallMicros: overview.commit_stall_micros,
    pairs,
    tradingPairs: pairs.filter((pair) => pair.pair_id !== SESSION_REGISTRY_PAIR_ID),
    pairsById: new Map(pairs.map((pair) => [pair.pair_id, pair])),
    migrations: overview.migrations.map(addImpact),
    activeMigrations: status.active_migrations.map(addImpact),
  };
}

/** Follows only large changes of the rate, so that ordinary traffic does not reorder the rows. */
function computeRankedRate(rate, rankedRate = rate) {
  return Math.max(rate, rankedRate) > RANK_CHANGE_FACTOR * Math.min(rate, rankedRate) ? rate : rankedRate;
}

/** The server's zone omits ZooKeeper's members. A zone is down if none of its members is heard. */
function convertZone(zone, nodes, allZookeepers) {
  const zookeepers = allZookeepers.filter((zookeeper) => zookeeper.zone === zone.name);
  const memberCount = zone.members.length + zookeepers.length;
  const readyCount = zone.ready_member_count + zookeepers.filter((zookeeper) => zookeeper.ready).length;
  const isSilent = (node) => !node.connected || node.unavailable_reason?.startsWith("no heartbeat");
  const down = memberCount > 0 && readyCount === 0 && nodes.filter((node) => zone.members.includes(node.name)).every(isSilent);
  return { ...zone, memberCount, readyCount, down };
}

function convertFailover(failover) {
  return {
    pairCount: failover.pair_count,
    startMillis: failover.start_epoch_millis,
    formerPartitionId: failover.former_partition_id,
    subject: formatSymbols(failover.symbols, failover.pair_count),
    route: `${formatPartition(failover.former_partition_id)} → ${failover.partition_ids.join(", ")}`,
  };
}

/** The first argument is an overview, or a pair's traffic history. */
export function convertOutages({ outages = [], halts = [] }, nowMillis) {
  return [
    ...outages.map((outage) => convertOutage(outage, "outage", nowMillis)),
    ...halts.map((halt) => convertOutage(halt, HALT_KINDS.find(([pattern]) => pattern.test(halt.reason))[1], nowMillis)),
  ];
}

function convertOutage(outage, kind, nowMillis) {
  const endMillis = outage.end_epoch_millis || nowMillis;
  return {
    kind,
    startMillis: outage.start_epoch_millis,
    endMillis,
    durationMillis: endMillis - outage.start_epoch_millis,
    duration: `${outage.start_observed ? "" : "at least "}${formatAge(endMillis - outage.start_epoch_millis)}`,
    startSuffix: outage.start_observed ? "" : " or earlier",
    ongoing: outage.end_epoch_millis === 0,
    subject: formatSymbols(outage.symbols, outage.pair_count),
    reason: outage.reason,
  };
}

export function listJournalGroups({ status, commitStallMicros }) {
  return commitStallMicros.map((stallMicros, group) => {
    const replicas = status.nodes.filter((node) => node.role === "journal" && Math.floor(node.index / JOURNAL_GROUP_SIZE) === group);
    const hasQuorum = replicas.filter((node) => node.ready || node.degraded).length >= 2;
    return { group, stallMicros, replicas, hasQuorum, readyCount: replicas.filter((node) => node.ready).length };
  });
}

export function countTradingPairs(pairIds) {
  return pairIds.filter((pairId) => pairId !== SESSION_REGISTRY_PAIR_ID).length;
}

function formatSymbols(symbols, pairCount) {
  if (pairCount === 0) return "the session registry";
  const namedSymbols = symbols.slice(0, MAX_NAMED_PAIR_COUNT);
  return namedSymbols.join(", ") + (pairCount > namedSymbols.length ? ` and ${formatCount(pairCount - namedSymbols.length)} more` : "");
}

/** The session registry is named only if it is the only item. */
export function formatPairs(pairs) {
  const symbols = pairs.filter((pair) => pair.pair_id !== SESSION_REGISTRY_PAIR_ID).map((pair) => pair.symbol);
  return formatSymbols(symbols, symbols.length);
}

/** Converts a node's message to a sentence, with symbols for "pairId=7", "pair 7" and "pairIds=[7, 8]". */
export function formatMessage(message, { pairsById }) {
  const findSymbol = (pairId) => (pairsById.has(Number(pairId)) ? formatPairs([pairsById.get(Number(pairId))]) : `pair ${pairId}`);
  return formatSentence(
    message.replace(/\bpair(?:Ids?=|s? )(\d+|\[[\d, ]+\])/g, (match, pairIds) => pairIds.match(/\d+/g).map(findSymbol).join(", ")));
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
