// What cannot trade, why, and what to do: the problems of an overview as sentences, worst first.
import { createElement } from "./dom.js";
import { CUTOVER_REASON, SESSION_REGISTRY_PAIR_ID, formatMessage, formatPairs, listJournalGroups } from "./model.js";

/** Each rule is [a pattern of the server's reason, the operator's action]. The first match applies. */
const PAIR_ACTIONS = [
  [/lost committed entries/, "Restore newer journal disks, or accept the loss; see the runbook “Lost entries”."],
  [/quarantined|its copy on/, "Remove the cause that the partition's log names, and start the stopped partitions."],
  [/enough memory/, "Start the stopped partition, or add one with more memory."],
  [/cannot commit/, "Check the journal replicas' disks, and the network between them and the partition."],
  [/taking over/, "Wait for the takeover."],
  [/./, "Start the stopped partitions; a ready partition takes over automatically."],
];
const RESTRICTIONS = { HALTED: "halted", CANCEL_ONLY: "restricted to cancels", AUCTION: "in an auction" };
const ROLES_BY_SEVERITY = ["journal", "gateway", "partition", "feed", "coordinator"];

/** Returns [{isStop, isRestriction, pairs, headline, text}]. A stop prevents trading in its pairs, or logins. A restriction is an operator's stop. */
export function listProblems(model) {
  const stops = [...listGatewayStops(model), ...listPairStops(model), ...listUnreconciledStops(model)].sort((first, second) => second.pairs.length - first.pairs.length);
  const restrictions = listRestrictions(model).map((stop) => ({ ...stop, isRestriction: true }));
  return [...stops, ...listLostZones(model, stops, restrictions), ...restrictions, ...listOtherProblems(model)];
}

export function renderProblems({ problems }) {
  return [
    createElement("h2", {}, "Problems"),
    problems.filter((problem) => problem.headline).map(({ headline, text }) =>
      [createElement("p", { class: "headline" }, headline), createElement("p", {}, text)]),
    createElement("ul", {}, problems.filter((problem) => !problem.headline).map(({ text }) => createElement("li", {}, text))),
  ];
}

export function renderWarnings(model) {
  return [
    createElement("h2", {}, "Warnings"),
    createElement("ul", {}, model.status.warnings.map((warning) => createElement("li", {}, formatMessage(warning, model)))),
  ];
}

function createStop(model, pairs, reason, action) {
  const tradingPairs = pairs.filter((pair) => pair.pair_id !== SESSION_REGISTRY_PAIR_ID);
  const effects = [
    tradingPairs.length > 0 && (tradingPairs.length === model.tradingPairs.filter(isListed).length ? "No pair can trade" : `${formatPairs(tradingPairs)} cannot trade`),
    tradingPairs.length < pairs.length && "Nobody can log in",
  ];
  return { isStop: true, pairs: tradingPairs, headline: effects.filter(Boolean).join(". "), text: `${formatMessage(reason, model)} ${action}` };
}

function isListed(pair) {
  return pair.trading_status !== "DELISTED";
}

function formatNames(items, type = "conjunction") {
  return new Intl.ListFormat("en-US", { type }).format(items.map((item) => item.name));
}

function formatStartAction(nodes) {
  return `Start ${formatNames(nodes)}`;
}

function listGatewayStops(model) {
  if (model.runningGatewayCount > 0 || model.pairs.length === 0) return [];
  const gateways = model.status.nodes.filter((node) => node.role === "gateway");
  return [createStop(model, model.pairs.filter(isListed), "no gateway is running", `${gateways.length === 1 ? formatStartAction(gateways) : "Start the gateways"}.`)];
}

/** A cutover takes milliseconds and needs no action, so it is omitted. */
function listPairStops(model) {
  const groups = listJournalGroups(model);
  const stoppedPairs = model.status.pairs.filter((pair) => !pair.available && pair.unavailable_reason !== CUTOVER_REASON && isListed(pair));
  return [...Map.groupBy(stoppedPairs, (pair) => pair.unavailable_reason)].map(([reason, pairs]) => {
    const { hasQuorum, replicas } = groups[pairs[0].journal_group];
    const stoppedReplicas = replicas.filter((node) => !node.connected);
    return createStop(model, pairs, reason, hasQuorum
      ? PAIR_ACTIONS.find(([pattern]) => pattern.test(reason))[1]
      : `${stoppedReplicas.length === 0 ? "Check the replicas' problems below" : `${formatStartAction(stoppedReplicas)} with their data`}; see the runbook “Quorum loss”.`);
  });
}

function listUnreconciledStops(model) {
  const pairs = model.status.pairs.filter((pair) => pair.unreconciled && isListed(pair));
  return pairs.length === 0 ? [] : [createStop(model, pairs, "funds are not reconciled after a restore or an accepted loss",
    `Run “beacon funds show ${pairs.length === 1 ? pairs[0].symbol : "PAIR"}”; see the runbook “Unreconciled funds”.`)];
}

function listLostZones({ status, zones }, stops, restrictions) {
  const lostZones = zones.filter((zone) => zone.down);
  if (lostZones.length === 0) return [];
  const criticalZones = zones.filter((zone) => !zone.down && !zone.survivable);
  const sentences = [
    status.trading && stops.length === 0 && (restrictions.length === 0 ? "Every pair can trade." : "That stops no pair."),
    status.trading && criticalZones.length > 0 && `The cluster would not survive the loss of zone ${formatNames(criticalZones, "disjunction")} as well.`,
    "See the runbook “Zone loss”.",
  ];
  const subject = lostZones.length === 1 ? `Zone ${lostZones[0].name} is` : `Zones ${formatNames(lostZones)} are`;
  return [{ pairs: [], headline: `${subject} down or unreachable`, text: sentences.filter(Boolean).join(" ") }];
}

function listRestrictions(model) {
  return Object.entries(RESTRICTIONS).flatMap(([tradingStatus, description]) => {
    const pairs = model.status.pairs.filter((pair) => pair.trading_status === tradingStatus);
    return [...Map.groupBy(pairs, (pair) => pair.auction_end_epoch_nanos).values()]
      .map((group) => createStop(model, group, `trading is ${description}`, formatResumeAction(group)));
  });
}

/** pairs have the same trading status and auction end time. */
function formatResumeAction(pairs) {
  const [{ symbol, trading_status: tradingStatus, auction_end_epoch_nanos: endNanos }] = pairs;
  const command = `“beacon pair resume ${pairs.length === 1 ? symbol : "PAIR"}”`;
  if (tradingStatus !== "AUCTION") return `To reopen it, run ${command}.`;
  if (endNanos === undefined) return `Its owner does not report whether it has an end time. ${command} would end it at once.`;
  if (endNanos === 0) return `It has no end time. To end it, run ${command}.`;
  return `It ends by itself at ${new Date(Math.round(endNanos / 1e6)).toISOString().slice(0, 19).replace("T", " ")} UTC.`;
}

/** The server's lines about nodes and pairs are rebuilt from their fields. The remaining lines concern the whole cluster. */
function listOtherProblems(model) {
  const { problems, nodes, pairs } = model.status;
  const failedNodes = nodes.filter((node) => !node.ready)
    .sort((first, second) => ROLES_BY_SEVERITY.indexOf(first.role) - ROLES_BY_SEVERITY.indexOf(second.role));
  const reasons = [...new Set([...failedNodes, ...pairs].map((item) => item.unavailable_reason))];
  return [
    ...problems.filter((line) => !reasons.some((reason) => line.endsWith(`: ${reason}`))),
    ...failedNodes.map((node) => (node.connected
      ? `${node.name} is ${node.degraded ? "degraded" : "not ready"}: ${node.unavailable_reason}`
      : `${node.name} is down or unreachable. Start it, or check its network`)),
  ].map((line) => ({ pairs: [], text: formatMessage(line, model) }));
}
