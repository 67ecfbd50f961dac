// Calls the admin API. The token travels only in the Authorization header.

const TOKEN_KEY = "beacon-token";
const READ_TIMEOUT_MILLIS = 2500;
const OPERATION_TIMEOUT_MILLIS = 12000;
const HTTP_PORT_OFFSET = 2;
const OWN_BASE_URL = new URL(".", location.href).href;

let baseUrl = OWN_BASE_URL;
let coordinatorUrls = [];

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** Throws ApiError, and stores nothing, if the coordinator refuses the token. */
export async function signIn(token) {
  if (!/^[0-9a-f]+$/.test(token)) throw new ApiError(401, "A token has only lower-case hexadecimal digits. Paste it without quotes or other text.");
  await sendRequest(baseUrl, "v1/traffic", { token }).catch((error) => {
    throw error.status === 401 ? new ApiError(401, "This token is mistyped or incomplete, or it belongs to another cluster.") : error;
  });
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Returns the leader's overview, or else that of any coordinator that answers. Later requests go to the same one. */
export async function fetchOverview(path) {
  const current = fetchOverviewFrom(baseUrl, path);
  let answer = await current.catch(() => null);
  if (!answer?.overview.status.leader) {
    const attempts = [current, ...coordinatorUrls.filter((url) => url !== baseUrl).map((url) => fetchOverviewFrom(url, path))];
    answer = await Promise.any(attempts.map(requireLeader)).catch(() => Promise.any(attempts)).catch(() => current);
  }
  baseUrl = answer.url;
  return answer.overview;
}

/** Returns the venue's history if pairId is null. */
export function fetchTraffic(pairId) {
  return sendRequest(baseUrl, pairId === null ? "v1/traffic" : `v1/pairs/${pairId}/traffic`);
}

export function migratePair(pairId, sourcePartitionId, targetPartitionId) {
  const body = { source_partition_id: sourcePartitionId, target_partition_id: targetPartitionId };
  return sendRequest(baseUrl, `v1/pairs/${pairId}/migrate`, { body });
}

export function abortMigration(pairId) {
  return sendRequest(baseUrl, `v1/pairs/${pairId}/abort`, { body: {} });
}

async function fetchOverviewFrom(url, path) {
  const overview = await sendRequest(url, path);
  const urls = overview.status.nodes.filter((node) => node.role === "coordinator").map((node) =>
    `${location.protocol}//${node.address.toLowerCase().replace(/\d+$/, (port) => Number(port) + HTTP_PORT_OFFSET)}/`);
  // Behind a tunnel or a proxy the members' addresses may name other servers, which must not receive the token.
  coordinatorUrls = urls.includes(OWN_BASE_URL) ? urls : [];
  return { url, overview };
}

async function requireLeader(attempt) {
  const answer = await attempt;
  if (!answer.overview.status.leader) throw new Error(`not the leader: url=${answer.url}`);
  return answer;
}

async function sendRequest(url, path, { body, token = sessionStorage.getItem(TOKEN_KEY) } = {}) {
  const response = await fetch(url + path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: token === null ? {} : { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(body ? OPERATION_TIMEOUT_MILLIS : READ_TIMEOUT_MILLIS),
  });
  const content = await response.json();
  if (!response.ok) throw new ApiError(response.status, content.message);
  return content;
}
