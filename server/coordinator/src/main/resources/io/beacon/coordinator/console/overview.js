// Keeps the overview current. With many pairs, it fetches one page of them at a time.
import { fetchOverview } from "./api.js";
import { isDegraded } from "./model.js";

const PAGE_PAIR_COUNT = 512;

let overview = null;
let pageNumber = 0;

export async function refreshOverview() {
  const page = overview?.pairs.length > PAGE_PAIR_COUNT ? await fetchOverview(`v1/overview/${pageNumber++}`) : null;
  overview = page && isPageSufficient(page) ? mergePage(page) : await fetchOverview("v1/overview");
  return overview;
}

/** A page has every pair that needs attention now, but may omit one that has just recovered or moved. */
function isPageSufficient(page) {
  const pairIds = new Set(page.pairs.map((traffic) => traffic.pair_id));
  const formerProblems = [
    ...overview.status.pairs.filter((pair) => pair.hot || !pair.available || pair.migration_id !== 0 || pair.trading_status !== "OPEN"),
    ...overview.pairs.filter((traffic) => isDegraded({ traffic })),
  ];
  return formatPlacement(page) === formatPlacement(overview) && formerProblems.every((row) => pairIds.has(row.pair_id));
}

function formatPlacement({ status }) {
  return JSON.stringify([status.coordinator, status.partitions.map((partition) => partition.owned_pair_ids)]);
}

function mergePage(page) {
  const mergeRows = (rows, pageRows) => [...new Map([...rows, ...pageRows].map((row) => [row.pair_id, row])).values()];
  return {
    ...page,
    pairs: mergeRows(overview.pairs, page.pairs),
    status: { ...page.status, pairs: mergeRows(overview.status.pairs, page.status.pairs) },
  };
}
