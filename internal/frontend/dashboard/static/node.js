// The state of this node and of the network's cohorts.

/** @import { Cohort, NodeStatus, Registration } from "./api.js" */
import { isTopicID, UnauthorizedError } from "./api.js";
import {
  createElement,
  createTable,
  formatAge,
  formatTime,
  getElement,
  renderAlerts,
  renderBadge,
  renderChildren,
} from "./dom.js";
import { advanceAges, isStale } from "./freshness.js";

const EXPLANATIONS_BY_PROBLEM = new Map([
  ["lookups fail", "Its lookups fail: too few members of a cohort answer, or the node cannot reach them."],
  ["the node is not admitted", "The authorities have not admitted it."],
  ["no active header is known", "It has not learned the current cohorts yet."],
]);

/** @param {string} problem an error chain, which starts with a key of EXPLANATIONS_BY_PROBLEM */
function explainProblem(problem) {
  const explanation = EXPLANATIONS_BY_PROBLEM.get(problem.split(":")[0]) ?? "";
  return createElement(
    "details",
    createElement("summary", `The node is not ready. ${explanation} Run cohortnet doctor for advice.`),
    createElement("code", problem),
  );
}

/** @param {NodeStatus} status */
export function renderStatus(status) {
  getElement("token-form").hidden = true;
  getElement("node-summary").textContent = [
    status.network_name,
    `epoch ${status.epoch}`,
    `${status.roster_size.toLocaleString()} reachable hosts`,
    `cohorts of ${status.cohort_size}`,
  ].join(" · ");
  const failedState = status.epoch === 0 ? "joining" : "not ready";
  renderNodeState(status.ready ? "ready" : failedState, [
    ...(status.problem ? [explainProblem(status.problem)] : []),
    ...status.warnings,
  ]);
  renderRegistrations(status.registrations);
  getElement("topic-ids-note").hidden = !status.topics.some(isTopicID);
  renderChildren("known-topics", ...status.topics.map((topic) => new Option(topic, topic)));
  renderChildren("topic-links", ...status.topics.map((topic) => createElement("li", createTopicLink(topic))));
}

/** @param {Error} error */
export function renderStatusError(error) {
  const isUnauthorized = error instanceof UnauthorizedError;
  getElement("token-form").hidden = !isUnauthorized;
  renderNodeState(isUnauthorized ? "unauthorized" : "unreachable", [error.message]);
}

export function renderStatusDelay() {
  if (document.body.dataset.nodeState === "ready") {
    renderNodeState("not responding", ["The node is slow to answer, so this page may be outdated."]);
  }
}

/**
 * @param {string} state
 * @param {(Node | string)[]} alerts
 */
function renderNodeState(state, alerts) {
  document.body.dataset.nodeState = state;
  renderNodeBadge();
  renderAlerts("node-alerts", alerts);
}

/** The node's own verdict can be 10 s old, so the badge also follows the cohort tiles. */
function renderNodeBadge() {
  const state = document.body.dataset.nodeState ?? "";
  const isDegraded = document.querySelector('.cohort:not([data-state="complete"]), #cohort-alerts li') !== null;
  renderBadge("node-state", state === "ready" && isDegraded ? "degraded" : state);
}

/** @param {string} topic */
function createTopicLink(topic) {
  const link = createElement("a", topic);
  link.setAttribute("href", `?topic=${encodeURIComponent(topic)}`);
  return link;
}

/** @param {Registration[]} registrations */
function renderRegistrations(registrations) {
  const rows = registrations.map(({ topic, state, expires_at: expiresAt, last_error: lastError }) => [
    createTopicLink(topic),
    state === "lagging" && expiresAt && Date.parse(expiresAt) <= Date.now() ? "expired" : state,
    expiresAt ? formatTime(expiresAt) : "",
    lastError
      ? createElement(
          "details",
          createElement("summary", "The last attempt failed. Run cohortnet doctor for advice."),
          createElement("code", lastError),
        )
      : "",
  ]);
  getElement("registration-view").hidden = rows.length === 0;
  renderChildren("registrations", createTable(["Topic", "State", "Lease ends", "Last error"], rows));
}

/**
 * @param {Cohort[]} cohorts
 * @param {number} elapsedMs the time since the response
 * @param {string[]} alerts
 */
export function renderCohorts(cohorts, elapsedMs, alerts = []) {
  renderAlerts("cohort-alerts", alerts);
  renderChildren("cohorts", ...advanceAges(cohorts, elapsedMs).map(createCohortTile));
  renderNodeBadge();
}

export function renderPendingCohorts() {
  renderAlerts("cohort-alerts", []);
  renderChildren("cohorts", createElement("small", "Checking the cohorts…"));
  renderNodeBadge();
}

/** @param {Cohort} cohort */
function createCohortTile(cohort) {
  const details =
    cohort.signer_count > 0
      ? [
          `${cohort.signer_count} of ${cohort.size} signed`,
          `${cohort.record_count.toLocaleString()} records · ${formatAge(cohort.age_ms)}`,
        ]
      : [cohort.status !== "refused" ? `Shards of split topics · ${formatAge(cohort.age_ms)}` : "No certificate"];
  const state = cohort.status !== "refused" && isStale(cohort) ? "stale" : cohort.status;
  if (state !== "complete") {
    details.push(state);
  }
  const tile = createElement(
    "div.cohort",
    createElement("strong", `Cohort ${cohort.index}`),
    ...details.map((detail) => createElement("small", detail)),
  );
  tile.dataset.state = state;
  tile.title = cohort.reason ?? "";
  return tile;
}
