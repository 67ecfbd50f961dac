// Polls the admin API, renders the page and handles the operator's actions.
import * as api from "./api.js";
import { createElement, updateChildren } from "./dom.js";
import { formatQuantity, formatTime } from "./format.js";
import { renderHistory } from "./history.js";
import { renderCharts, renderMigrations, selectMigrations } from "./migrations.js";
import { countTradingPairs, createModel, formatMessage, formatPartition, formatRoute } from "./model.js";
import { refreshOverview } from "./overview.js";
import { listProblems, renderProblems, renderWarnings } from "./problems.js";
import { formatProblemSummary, renderClusterState, renderSummary } from "./summary.js";
import { renderNodes, renderPairs, renderPartitions, selectPairs } from "./topology.js";

const IDLE_POLL_MILLIS = 500;
const MIGRATION_POLL_MILLIS = 200;
const NOTICE_MILLIS = 15000;
const CHART_PADDING = 28;

const getElement = (id) => document.getElementById(id);
const mainElement = document.querySelector("main");

const state = {
  model: null,
  histories: null,
  chartPairId: null,
  /** The operator's choice, or null to follow the migrating or busiest pair. */
  selectedPairId: null,
  rangeSeconds: 600,
  pairSelection: null,
  shownMigrations: [],
  /** The pair of the open migrate dialog. */
  dialogPairId: null,
  dialogSourcePartitionId: null,
  noticeTimer: 0,
};

const ACTIONS = {
  "toggle-sign-in": () => (api.hasToken() ? api.signOut() : openSignInDialog()),
  "close-dialog": () => document.querySelector("dialog[open]").close(),
  "dismiss-notice": () => { getElement("notice").hidden = true; },
  "select-pair": (pairId) => {
    state.selectedPairId = pairId;
    getElement("charts").scrollIntoView({ block: "nearest" });
  },
  "select-range": (seconds) => { state.rangeSeconds = seconds; },
  "list-partition": (partitionId) => {
    getElement("pair-filter").value = formatPartition(partitionId);
    getElement("pair-filter").focus();
  },
  "list-more": () => { state.pairSelection = selectPairs(state.model, state.pairSelection.filter, state.pairSelection.pageCount + 1); },
  migrate: (pairId) => (api.hasToken() ? openMigrateDialog(pairId) : openSignInDialog()),
  abort: (pairId) => (api.hasToken()
    ? runOperation(api.abortMigration(pairId), (migration) => `Requested the abort of the migration of ${migration.symbol}.`)
    : openSignInDialog()),
};

async function pollOverview() {
  const hadToken = api.hasToken();
  let failureText = "No coordinator answers";
  try {
    const overview = await refreshOverview();
    failureText = "This page cannot show the coordinator's answer";
    const model = createModel(overview, state.model);
    model.problems = listProblems(model);
    const chartPairId = chooseChartPair(model);
    failureText = "No coordinator answers";
    const [pair, venue] = await Promise.all([api.fetchTraffic(chartPairId), api.fetchTraffic(null)]);
    Object.assign(state, { model, chartPairId, histories: { pair, venue } });
    showConnectionError(null);
  } catch (error) {
    if (error.status === 401) {
      // A request from before a sign-in says nothing about the new token.
      if (hadToken) api.signOut();
      showConnectionError("Sign in to see this cluster.");
    } else {
      const age = state.model ? ` This page shows the state at ${formatTime(state.model.nowMillis)} UTC.` : "";
      showConnectionError(`${failureText} (${error.message}).${age} Retrying.`);
    }
  }
  setTimeout(pollOverview, state.model?.activeMigrations.length ? MIGRATION_POLL_MILLIS : IDLE_POLL_MILLIS);
  renderPage();
}

/** Among pairs that are not hot the choice stays, because their order by rate changes all the time. */
function chooseChartPair(model) {
  const busiest = model.tradingPairs[0] ?? model.pairs[0];
  if (!busiest) return null;
  const candidates = [
    state.selectedPairId,
    model.activeMigrations[0]?.pair_id,
    model.pairsById.get(state.chartPairId)?.hot ? state.chartPairId : null,
    busiest.hot ? busiest.pair_id : state.chartPairId,
    model.migrations[0]?.pair_id,
  ];
  return candidates.find((pairId) => model.pairsById.has(pairId)) ?? busiest.pair_id;
}

function renderPage() {
  updateChildren(getElement("sign-in"), [api.hasToken() ? "Sign out" : "Sign in"]);
  const { model, histories } = state;
  if (!model) return;
  mainElement.hidden = false;
  getElement("problems").hidden = model.problems.length === 0;
  getElement("warnings").hidden = model.status.warnings.length === 0;
  mainElement.classList.toggle("stopped", model.problems.some((problem) => problem.isStop));
  // Rows keep their positions under the pointer and the keyboard focus, so that a click reaches the intended pair.
  const filter = getElement("pair-filter").value;
  if (filter !== state.pairSelection?.filter) state.pairSelection = selectPairs(model, filter, 1);
  else if (!hasPointerOrFocus("pairs")) state.pairSelection = selectPairs(model, filter, state.pairSelection.pageCount);
  state.shownMigrations = selectMigrations(model, hasPointerOrFocus("migration") ? state.shownMigrations : []);
  const stale = mainElement.classList.contains("stale");
  document.title = ["Beacon", stale ? "no data" : formatProblemSummary(model)].filter(Boolean).join(": ");
  const chartWidth = getElement("charts").clientWidth - CHART_PADDING;
  const contentById = {
    "cluster-state": stale ? [] : renderClusterState(model),
    summary: renderSummary(model, histories.venue),
    problems: renderProblems(model),
    warnings: renderWarnings(model),
    migration: renderMigrations(model, state.shownMigrations),
    charts: state.chartPairId === null ? [] : renderCharts(model, model.pairsById.get(state.chartPairId), histories, state.rangeSeconds, chartWidth),
    pairs: renderPairs(model, state.pairSelection),
    nodes: renderNodes(model),
    partitions: renderPartitions(model),
    history: renderHistory(model),
  };
  Object.entries(contentById).forEach(([id, content]) => updateChildren(getElement(id), content));
}

function hasPointerOrFocus(id) {
  return getElement(id).matches(":hover, :has(:focus-visible)");
}

function showConnectionError(message) {
  getElement("connection").hidden = message === null;
  updateChildren(getElement("connection"), [message]);
  mainElement.classList.toggle("stale", message !== null);
}

function showNotice(message, failed) {
  const notice = getElement("notice");
  notice.textContent = message;
  notice.classList.toggle("bad", failed);
  notice.hidden = false;
  clearTimeout(state.noticeTimer);
  state.noticeTimer = setTimeout(ACTIONS["dismiss-notice"], NOTICE_MILLIS);
}

async function runOperation(request, formatResult) {
  try {
    showNotice(formatResult(await request), false);
  } catch (error) {
    if (error.status === 401) showNotice("Refused: this operation needs the admin token.", true);
    else if (error.status < 504 && error.status !== 500) showNotice(`Refused. ${formatMessage(error.message, state.model)}`, true);
    else showNotice(`The result is unknown; check the migration history. ${formatMessage(error.message, state.model)}`, true);
  }
}

function openSignInDialog() {
  getElement("sign-in-error").textContent = "";
  getElement("sign-in-dialog").showModal();
}

function openMigrateDialog(pairId) {
  const pair = state.model.pairsById.get(pairId);
  state.dialogPairId = pairId;
  state.dialogSourcePartitionId = pair.owner_partition_id;
  const targets = state.model.status.partitions
    .filter((partition) => partition.ready && !partition.draining && partition.partition_id !== pair.owner_partition_id)
    .sort((first, second) => first.utilization - second.utilization);
  getElement("migrate-title").textContent = `Migrate ${pair.symbol} from ${formatPartition(pair.owner_partition_id)}`;
  getElement("migrate-target").replaceChildren(
    createElement("option", { value: "" }, "A free spare, else the least loaded partition"),
    ...targets.map((partition) => createElement("option", { value: partition.partition_id },
      `${formatPartition(partition.partition_id)}${partition.spare ? ", spare" : ""}: `
        + `${formatQuantity(countTradingPairs(partition.owned_pair_ids), "pair")}, ${Math.round(100 * partition.utilization)}%`)));
  getElement("migrate-dialog").showModal();
}

document.addEventListener("click", (event) => {
  // The page changes between the clicks of a double click, so the second could reach another migration, or confirm a dialog.
  if (event.detail > 1 && event.target.closest("[data-action=abort], [data-action=toggle-sign-in], dialog button")) {
    event.preventDefault();
    return;
  }
  const control = event.target.closest("[data-action]");
  if (control) {
    ACTIONS[control.dataset.action](Number(control.dataset.id));
    renderPage();
  }
});
window.addEventListener("resize", renderPage);
getElement("pair-filter").addEventListener("input", renderPage);
getElement("sign-in-dialog").addEventListener("close", () => { getElement("token").value = ""; });
getElement("sign-in-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  try {
    await api.signIn(getElement("token").value.trim());
    getElement("sign-in-dialog").close();
    renderPage();
  } catch (error) {
    getElement("sign-in-error").textContent = error.message;
  }
});
getElement("migrate-form").addEventListener("submit", () => {
  const target = getElement("migrate-target").value;
  runOperation(api.migratePair(state.dialogPairId, state.dialogSourcePartitionId, target === "" ? null : Number(target)),
    (migration) => `Started the migration of ${migration.symbol}: ${formatRoute(migration)}.`);
});
pollOverview();
