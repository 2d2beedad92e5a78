// Client of the node's /v1 API. The types name the fields that the dashboard reads.

/**
 * @typedef {{prefix: string, count: number, count_bucket: number, age_ms: number, cohort: number}} Shard
 * @typedef {{prefix: string, reason: string, detail: string}} Fault
 * @typedef {{status: string, population: number, generation: number, shards: Shard[], faults?: Fault[],
 *   warnings?: string[]}} Topic
 * @typedef {{provider_id: string, addresses: string[], tags: string[], capacity: number, shard: string,
 *   expires_at: string}} Provider
 * @typedef {Topic & {providers: Provider[]}} Sample
 * @typedef {{index: number, status: string, reason?: string, size: number, signer_count: number,
 *   record_count: number, age_ms: number}} Cohort
 * @typedef {{topic: string, state: string, expires_at?: string, last_error?: string}} Registration
 * @typedef {{network_name: string, ready: boolean, problem?: string, epoch: number, roster_size: number,
 *   cohort_size: number, topics: string[], registrations: Registration[], warnings: string[]}} NodeStatus
 */

const TOKEN_STORAGE_KEY = "cohortnet-api-token";
const TOKEN_PATTERN = /^[ -~]+$/;
const REQUEST_TIMEOUT_MS = 12_000;

/** The IDs of the topic names that a URL path cannot carry. */
const IDS_BY_TOPIC = new Map([
  ["/", "sha256:8a5edab282632443219e051e4ade2d1d5bbc671c781051bf1437897cbdfea0f1"],
  [".", "sha256:cdb4ee2aea69cc6a83331bbe96dc2caa9a299d21329efb0336fc02a82e1839a8"],
  ["..", "sha256:5ec1f7e700f37c3d0b2981d04855fc34b94aaa15457b05ca571817442d228f81"],
]);

const EXPLANATIONS_BY_REASON = new Map([
  ["no_header", "The node does not know the current cohorts"],
  ["clock", "The node cannot verify its clock"],
  ["no_snapshot", "No member of the cohort answers"],
  ["stale", "The cohort has supplied no recent certificate"],
  ["incomplete", "The cohort is recovering from an outage"],
  ["unavailable", "No server supplied the drawn records"],
  ["overloaded", "The servers are overloaded"],
  ["invalid", "The cohort certified a forged record"],
]);

/** The node requires an API token, and none or a wrong one is stored. */
export class UnauthorizedError extends Error {}

/** The node answers, but its lookup was refused. */
export class RefusedError extends Error {}

/**
 * Stores text without the whitespace and typographic quotes around it, unless a header cannot carry it.
 * @param {string} text
 * @returns {boolean} whether the token was stored
 */
export function storeToken(text) {
  const token = text.replace(/^[\s\p{Pi}\p{Pf}„]+|[\s\p{Pi}\p{Pf}]+$/gu, "");
  const isValid = TOKEN_PATTERN.test(token);
  if (isValid) {
    sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  }
  return isValid;
}

/** @param {string} topic */
export function isTopicID(topic) {
  return topic.startsWith("sha256:");
}

/** @param {Fault} fault */
export function explainFault({ prefix, reason, detail }) {
  return `${EXPLANATIONS_BY_REASON.get(reason) ?? detail}${prefix ? ` (shard ${prefix}*)` : ""}.`;
}

/**
 * @template Body
 * @param {string} path
 * @param {Record<string, string>} headers
 * @returns {Promise<Body>}
 */
async function fetchJSON(path, headers = {}) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(`v1/${path}`, {
    headers: token ? { ...headers, Authorization: `Bearer ${token}` } : headers,
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch((cause) => {
    throw new Error("The node does not answer. Check that it is running.", { cause });
  });
  if (response.status === 401) {
    throw new UnauthorizedError(token ? "The node does not accept this API token." : "Sign in to see this node.");
  }
  const body = await response.json().catch((cause) => {
    throw new Error(`The node or a proxy sent an unreadable response with HTTP status ${response.status}.`, { cause });
  });
  if (!response.ok && body.faults) {
    const recovery = body.complete_by
      ? ` Complete results are expected by ${new Date(body.complete_by).toLocaleTimeString()} at the latest.`
      : "";
    throw new RefusedError(explainFault(body.faults[0]) + recovery);
  }
  if (!response.ok) {
    throw new Error(body.reason);
  }
  return body;
}

/**
 * The header lets the node refuse a path that a proxy has changed.
 * @template Body
 * @param {string} topic
 * @param {string} suffix
 * @returns {Promise<Body>}
 */
function fetchTopicJSON(topic, suffix) {
  const path = `topics/${encodeURIComponent(IDS_BY_TOPIC.get(topic) ?? topic)}${suffix}`;
  return fetchJSON(path, { "Cohortnet-Topic": encodeURIComponent(topic) });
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
  return fetchTopicJSON(topic, "");
}

/**
 * @param {string} topic
 * @param {number} count
 * @returns {Promise<Sample>}
 */
export function fetchSample(topic, count) {
  return fetchTopicJSON(topic, `/sample?count=${count}`);
}
