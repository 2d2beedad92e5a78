// Client of the node's /v1 API. The types name the fields that the dashboard reads.

/**
 * @typedef {{prefix: string, count: number, count_bucket: number, age_ms: number, cohort: number}} Shard
 * @typedef {{prefix: string, reason: string, detail: string}} Fault
 * @typedef {{status: string, population: number, generation: number, shards: Shard[], faults?: Fault[]}} Topic
 * @typedef {{provider_id: string, addresses: string[], tags: string[], capacity: number, shard: string,
 *   expires_at: string}} Provider
 * @typedef {Topic & {providers: Provider[]}} Sample
 * @typedef {{index: number, status: string, reason?: string, size: number, signer_count: number,
 *   record_count: number, age_ms: number}} Cohort
 * @typedef {{topic: string, state: string, expires_at?: string, last_error?: string}} Registration
 * @typedef {{network_name: string, ready: boolean, epoch: number, roster_size: number, split_topics: string[],
 *   registrations: Registration[], warnings: string[]}} NodeStatus
 */

const TOKEN_STORAGE_KEY = "cohortnet-api-token";
const REQUEST_TIMEOUT_MS = 20_000;

/** The node requires an API token, and none or a wrong one is stored. */
export class UnauthorizedError extends Error {}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

/**
 * @template Body
 * @param {string} path
 * @returns {Promise<Body>}
 */
async function fetchJSON(path) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(`v1/${path}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) {
    throw response.status === 401 ? new UnauthorizedError(body.reason) : new Error(body.reason);
  }
  return body;
}

/** @returns {Promise<NodeStatus>} */
export function fetchStatus() {
  return fetchJSON("status");
}

/** @returns {Promise<{cohorts: Cohort[]}>} */
export function fetchCohorts() {
  return fetchJSON("cohorts");
}

/**
 * @param {string} topic
 * @returns {Promise<Topic>}
 */
export function fetchTopic(topic) {
  return fetchJSON(`topics/${encodeURIComponent(topic)}`);
}

/**
 * @param {string} topic
 * @param {number} count
 * @returns {Promise<Sample>}
 */
export function fetchSample(topic, count) {
  return fetchJSON(`topics/${encodeURIComponent(topic)}/sample?count=${count}`);
}
