// Entry point: connects the API to the views. The topic is the page's ?topic= parameter.

import { fetchCohorts, fetchStatus, fetchTopic, isTopicID, storeToken } from "./api.js";
import { escapeText, getElement, renderAlerts } from "./dom.js";
import { AgingView } from "./freshness.js";
import { renderCohorts, renderStatus, renderStatusDelay, renderStatusError } from "./node.js";
import { SampleView } from "./sample.js";
import { renderTopic, renderTopicError } from "./topic.js";

const REFRESH_INTERVAL_MS = 2_000;
const COHORT_REFRESH_INTERVAL_MS = 3_000; // each refresh queries every cohort
const SLOW_RESPONSE_MS = 2_000;

/**
 * Calls refresh repeatedly while the page is visible. Calls never overlap.
 * @param {number} intervalMs
 * @param {() => Promise<void>} refresh
 * @param {(error: Error) => void} renderError
 */
async function pollWhileVisible(intervalMs, refresh, renderError) {
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, intervalMs));
    if (!document.hidden) {
      await refresh().catch(renderError);
    }
    await interval;
  }
}

async function refreshStatus() {
  const timer = setTimeout(renderStatusDelay, SLOW_RESPONSE_MS);
  renderStatus(await fetchStatus().finally(() => clearTimeout(timer)));
}

function watchCohorts() {
  const view = new AgingView();
  const refreshCohorts = async () => {
    const { cohorts } = await fetchCohorts();
    view.setRenderer((elapsedMs) => renderCohorts(cohorts, elapsedMs));
  };
  pollWhileVisible(COHORT_REFRESH_INTERVAL_MS, refreshCohorts, (error) =>
    view.setRenderer(() => renderCohorts([], 0, [error.message])),
  );
}

/** @param {string} topic */
function openTopic(topic) {
  document.title = `${escapeText(topic)} · cohortnet`;
  getElement("topic-name").textContent = escapeText(topic);
  getElement("topic-id-note").hidden = !isTopicID(topic);
  getElement("topic-list").hidden = true;
  getElement("topic-view").hidden = false;
  const samples = new SampleView(topic);
  const view = new AgingView();
  const refreshTopic = async () => {
    const described = await fetchTopic(topic);
    view.setRenderer((elapsedMs) => renderTopic(described, elapsedMs));
    samples.setTopic(described);
  };
  pollWhileVisible(REFRESH_INTERVAL_MS, refreshTopic, (error) => view.setRenderer(() => renderTopicError(error)));
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  if (storeToken(/** @type {HTMLInputElement} */ (getElement("token")).value)) {
    location.reload();
  } else {
    renderAlerts("token-alerts", ["An API token has only ASCII characters."]);
  }
});

pollWhileVisible(REFRESH_INTERVAL_MS, refreshStatus, renderStatusError);
watchCohorts();

const selectedTopic = new URLSearchParams(location.search).get("topic");
if (selectedTopic) {
  openTopic(selectedTopic);
}
