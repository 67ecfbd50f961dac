// The tables of pairs, partitions, journal groups and other nodes.
import { createBadge, createElement, createTable } from "./dom.js";
import { formatCompactCount, formatConstant, formatCount, formatEpoch, formatQuantity, formatSentence } from "./format.js";
import { CUTOVER_REASON, countTradingPairs, createLatency, createPairLink, formatPartition, isDegraded, listJournalGroups } from "./model.js";

const LISTED_PAIR_COUNT = 8;
const MATCH_COUNT_PER_PAGE = 50;
const TILE_PAIR_COUNT = 2;
const HIGH_UTILIZATION = 0.7;

/** Returns the pairs that match filter, which is a part of a symbol, a partition's name or a trading status, in display order. */
export function selectPairs(model, filter, pageCount) {
  const text = filter.trim().toLowerCase();
  const getRank = (pair) => (pair.hot ? 3 : !pair.available && pair.migration_id === 0 ? 2 : Number(isDegraded(pair)));
  const matches = model.tradingPairs
    .filter((pair) => pair.symbol.toLowerCase().includes(text) || [formatPartition(pair.owner_partition_id), formatConstant(pair.trading_status)].includes(text))
    .sort((first, second) => getRank(second) - getRank(first));
  const pairIds = matches.slice(0, text ? pageCount * MATCH_COUNT_PER_PAGE : LISTED_PAIR_COUNT).map((pair) => pair.pair_id);
  return { filter, pageCount, pairIds, matchCount: matches.length };
}

/** selection is a result of selectPairs, possibly for an earlier model. */
export function renderPairs(model, selection) {
  const rows = selection.pairIds.flatMap((pairId) => model.pairsById.get(pairId) ?? []);
  const stopsByPairId = new Map(model.problems.filter((problem) => !problem.isRestriction)
    .flatMap((problem) => problem.pairs.map((pair) => [pair.pair_id, problem])));
  return [
    createTable([
      ["Pair", "", createPairLink],
      ["State", "", (pair) => createPairBadges(pair, stopsByPairId.get(pair.pair_id))],
      ["Owner", "", (pair) => formatPartition(pair.owner_partition_id)],
      ["Epoch", "number", (pair) => formatEpoch(pair.epoch)],
      ["Commands/s", "number", (pair) => formatCount(pair.commands_per_second)],
      ["p50", "number", ({ traffic }) => createLatency(traffic.p50_micros)],
      ["p99", "number", ({ traffic }) => createLatency(traffic.p99_micros)],
      ["Worst p99", "number", ({ traffic }) => createLatency(traffic.worst_p99_micros)],
      ["Refused", "number", ({ traffic }) => formatCount(traffic.recent_refused_count)],
      ["Resting", "number", (pair) => (pair.trading_status === "UNKNOWN" ? "–" : formatCount(pair.resting_order_count))],
      ["", "number", (pair) => createElement("button", {
        "data-action": "migrate", "data-id": pair.pair_id, disabled: !pair.available || pair.migration_id !== 0,
      }, "Migrate")],
    ], rows),
    createElement("p", { class: "muted" }, `${formatCount(rows.length)} of ${formatCount(selection.matchCount)}. Worst p99 and Refused cover 10 min.`),
    selection.filter.trim() !== "" && rows.length < selection.matchCount && createElement("button", { "data-action": "list-more" }, "Show more"),
  ];
}

export function renderPartitions(model) {
  const pairsByPartitionId = new Map(model.status.partitions.map((partition) => [partition.partition_id, []]));
  model.tradingPairs.forEach((pair) => pairsByPartitionId.get(pair.owner_partition_id)?.push(pair));
  return [
    createElement("h2", {}, "Partitions"),
    createElement("div", { class: "tiles" }, model.status.partitions.map((partition) =>
      createPartitionTile(partition, pairsByPartitionId.get(partition.partition_id)))),
  ];
}

export function renderNodes(model) {
  const listNodes = (role) => [...model.status.nodes, ...model.zookeepers].filter((node) => node.role === role);
  const groups = listJournalGroups(model).sort((first, second) => first.readyCount - second.readyCount);
  return [
    createElement("h2", {}, "Journal"),
    createElement("div", { class: "journal-groups" }, groups.map(({ group, stallMicros, replicas, hasQuorum, readyCount }) =>
      createElement("div", { class: "node-row" },
        createElement("span", {}, `Group ${group}`),
        createElement("span", { class: "muted" }, "commit wait ", createLatency(stallMicros)),
        hasQuorum ? createBadge(readyCount === 3 ? "good" : "warn", `${readyCount} of 3`) : createBadge("bad", "no quorum"),
        replicas.filter((node) => !node.ready).map((node) =>
          createBadge(node.connected ? "warn" : "bad", node.connected ? node.name : `${node.name} down`, node.unavailable_reason))))),
    model.zones.length > 0 && [createElement("h2", {}, "Zones"), model.zones.map(createZoneRow)],
    createElement("h2", {}, "Nodes ready"),
    ["gateway", "partition", "feed", "coordinator", "zookeeper"].map((role) => {
      const nodes = listNodes(role);
      const readyCount = nodes.filter((node) => node.ready).length;
      const drainingCount = role === "partition"
        ? model.status.partitions.filter((partition) => partition.draining).length
        : nodes.filter((node) => model.status.warnings.some((warning) => warning.startsWith(`${node.name} is draining`))).length;
      return nodes.length > 0 && createElement("div", { class: "node-row" },
        createElement("span", {}, `${role}s`),
        drainingCount > 0 && createBadge("warn", `${drainingCount} draining`),
        createBadge(readyCount === nodes.length ? "good" : "bad", `${readyCount} of ${nodes.length}`));
    }),
  ];
}

function createZoneRow(zone) {
  return createElement("div", { class: "node-row" },
    createElement("span", {}, zone.name),
    zone.draining && createBadge("warn", "draining"),
    zone.down ? createBadge("bad", "down") : createBadge(zone.survivable ? "good" : "warn", zone.survivable ? "loss survivable" : "loss not survivable"),
    createBadge(zone.readyCount === zone.memberCount ? "good" : "bad", `${zone.readyCount} of ${zone.memberCount}`),
    !zone.survivable && createElement("span", { class: "muted" }, formatSentence(zone.shortages.join("; "))));
}

/** stop is the problem, other than its trading status, that prevents trading in the pair, if any. */
function createPairBadges(pair, stop) {
  const inCutover = pair.unavailable_reason === CUTOVER_REASON;
  const unavailable = stop !== undefined || (!pair.available && !inCutover);
  const open = pair.trading_status === "OPEN";
  return [
    pair.hot && createBadge("warn", "hot"),
    (pair.migration_id !== 0 || inCutover) && createBadge("active", "moving"),
    unavailable && createBadge("bad", "unavailable", stop?.text ?? pair.unavailable_reason),
    pair.available && isDegraded(pair) && createBadge("bad", pair.traffic.refused_count > 0 ? "refusing" : "slow"),
    pair.available && !(open && unavailable) && createBadge(open ? "good" : "warn", formatConstant(pair.trading_status)),
    pair.funds?.funds_check && createBadge("", "funds check", `Fees: maker ${pair.funds.maker_fee_ppm} ppm, taker ${pair.funds.taker_fee_ppm} ppm`),
    pair.standby_partition_id >= 0 && createBadge("", "has standby", formatPartition(pair.standby_partition_id)),
  ];
}

function createPartitionTile(partition, pairs) {
  const name = formatPartition(partition.partition_id);
  const busy = partition.utilization >= HIGH_UTILIZATION || pairs.some((pair) => pair.hot);
  const omittedCount = pairs.length - TILE_PAIR_COUNT;
  const standbyCount = countTradingPairs(partition.standby_pair_ids);
  const state = !partition.ready ? createBadge("bad", "not ready")
    : partition.draining ? createBadge("warn", "draining")
      : partition.spare && createBadge("active", "spare");
  return createElement("div", { class: `tile ${!partition.ready ? "bad" : busy ? "warn" : ""}` },
    createElement("div", { class: "heading" }, createElement("strong", {}, name), state),
    createElement("div", { class: "heading" },
      createElement("meter", { value: partition.utilization.toFixed(2), low: HIGH_UTILIZATION, high: 0.9, optimum: 0, "aria-label": `${name} utilization` }),
      createElement("span", {}, `${Math.round(100 * partition.utilization)}%`),
      createElement("span", { class: "muted" }, `${formatCompactCount(partition.commands_per_second)}/s`)),
    createElement("div", { class: "pair-names" },
      pairs.slice(0, TILE_PAIR_COUNT).map(createPairLink),
      omittedCount > 0 && createElement("button",
        { class: "link", "data-action": "list-partition", "data-id": partition.partition_id, title: `List the pairs of ${name}` }, `+${formatCount(omittedCount)}`),
      pairs.length === 0 && createElement("span", { class: "muted" }, "no pairs"),
      standbyCount > 0 && createElement("span", { class: "muted" }, formatQuantity(standbyCount, "standby"))));
}
