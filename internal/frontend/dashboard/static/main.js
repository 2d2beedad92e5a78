// Entry point: connects the API to the views. The topic is the page's ?topic= parameter.

import { fetchCohorts, fetchStatus, fetchTopic, isTopicID, RefusedError, storeToken } from "./api.js";
import { escapeText, getElement, renderAlerts } from "./dom.js";
import { AgingView } from "./freshness.js";
import { renderCohorts, renderPendingCohorts, renderStatus, renderStatusDelay, renderStatusError } from "./node.js";
import { SampleView } from "./sample.js";
import { renderPendingTopic, renderTopic, renderTopicError } from "./topic.js";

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
    const waiting = new AbortController();
    const interval = new Promise((resolve) => {
      setTimeout(resolve, intervalMs);
      document.addEventListener("visibilitychange", resolve, { signal: waiting.signal });
    });
    if (!document.hidden) {
      await refresh().catch(renderError);
    }
    await interval;
    waiting.abort();
  }
}

async function refreshStatus() {
  const timer = setTimeout(renderStatusDelay, SLOW_RESPONSE_MS);
  renderStatus(await fetchStatus().finally(() => clearTimeout(timer)));
}

function watchCohorts() {
  const view = new AgingView(renderPendingCohorts);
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
  const view = new AgingView(renderPendingTopic);
  /** @type {(error: Error) => void} */
  let renderRefusal = renderTopicError;
  const refreshTopic = async () => {
    const described = await fetchTopic(topic);
    const receivedAt = Date.now();
    // In an outage, refusals alternate with old snapshots. Both get one layout.
    renderRefusal = (error) => renderTopic(described, Math.abs(Date.now() - receivedAt), error);
    view.setRenderer((elapsedMs) => renderTopic(described, elapsedMs));
    samples.setTopic(described);
  };
  pollWhileVisible(REFRESH_INTERVAL_MS, refreshTopic, (error) =>
    view.setRenderer(() => (error instanceof RefusedError ? renderRefusal(error) : renderTopicError(error))),
  );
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
