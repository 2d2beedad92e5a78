// The state of this node and of the network's cohorts.

/** @import { Cohort, NodeStatus, Registration } from "./api.js" */
import { UnauthorizedError } from "./api.js";
import { createElement, createTable, formatAge, formatTime, getElement, renderAlerts, renderBadge } from "./dom.js";

/** @param {NodeStatus} status */
export function renderStatus(status) {
  getElement("token-form").hidden = true;
  getElement("node-summary").textContent =
    `${status.network_name} · epoch ${status.epoch} · ${status.roster_size.toLocaleString()} serving peers`;
  renderBadge("node-state", status.ready ? "ready" : "joining");
  renderAlerts("node-alerts", status.warnings);
  renderRegistrations(status.registrations);
  renderKnownTopics([...status.registrations.map(({ topic }) => topic), ...status.split_topics]);
}

/** @param {Error} error */
export function renderStatusError(error) {
  const isUnauthorized = error instanceof UnauthorizedError;
  getElement("token-form").hidden = !isUnauthorized;
  renderBadge("node-state", isUnauthorized ? "unauthorized" : "unreachable");
  renderAlerts("node-alerts", [error.message]);
}

/**
 * Updates the suggestions only when they differ, because an update closes the open list.
 * @param {string[]} topics
 */
function renderKnownTopics(topics) {
  const list = getElement("known-topics");
  if (list.textContent !== topics.join("")) {
    list.replaceChildren(...topics.map((topic) => new Option(topic, topic)));
  }
}

/** @param {Registration[]} registrations */
function renderRegistrations(registrations) {
  const rows = registrations.map(({ topic, state, expires_at: expiresAt, last_error: lastError }) => {
    const link = createElement("a", topic);
    link.setAttribute("href", `?topic=${encodeURIComponent(topic)}`);
    return [link, state, expiresAt ? formatTime(expiresAt) : "", lastError ?? ""];
  });
  getElement("registration-view").hidden = rows.length === 0;
  getElement("registrations").replaceChildren(createTable(["Topic", "State", "Lease ends", "Last error"], rows));
}

/**
 * @param {Cohort[]} cohorts
 * @param {string[]} alerts
 */
export function renderCohorts(cohorts, alerts = []) {
  renderAlerts("cohort-alerts", alerts);
  getElement("cohorts").replaceChildren(...cohorts.map(createCohortTile));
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
