// The state of this node and of the network's cohorts.

/** @import { Cohort, NodeStatus, Registration } from "./api.js" */
import { UnauthorizedError } from "./api.js";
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
    ...(status.problem ? [status.problem] : []),
    ...status.warnings,
  ]);
  renderRegistrations(status.registrations);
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
 * @param {string[]} alerts
 */
function renderNodeState(state, alerts) {
  document.body.dataset.nodeState = state;
  renderBadge("node-state", state);
  renderAlerts("node-alerts", alerts);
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
    state,
    expiresAt ? formatTime(expiresAt) : "",
    lastError ?? "",
  ]);
  getElement("registration-view").hidden = rows.length === 0;
  renderChildren("registrations", createTable(["Topic", "State", "Lease ends", "Last error"], rows));
}

/**
 * @param {Cohort[]} cohorts
 * @param {string[]} alerts
 */
export function renderCohorts(cohorts, alerts = []) {
  renderAlerts("cohort-alerts", alerts);
  renderChildren("cohorts", ...cohorts.map(createCohortTile));
}

/** @param {Cohort} cohort */
function createCohortTile(cohort) {
  const details =
    cohort.signer_count > 0
      ? [
          `${cohort.signer_count} of ${cohort.size} signed`,
          `${cohort.record_count.toLocaleString()} records · ${formatAge(cohort.age_ms)}`,
        ]
      : ["No certificate"];
  if (cohort.status !== "complete") {
    details.push(cohort.status);
  }
  const tile = createElement(
    "div.cohort",
    createElement("strong", `Cohort ${cohort.index}`),
    ...details.map((detail) => createElement("small", detail)),
  );
  tile.dataset.state = cohort.status;
  tile.title = cohort.reason ?? "";
  return tile;
}
