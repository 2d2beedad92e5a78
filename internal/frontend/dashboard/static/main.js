// Entry point: connects the API to the views. The topic is the page's ?topic= parameter.

import { fetchCohorts, fetchSample, fetchStatus, fetchTopic, storeToken } from "./api.js";
import { getElement, renderAlerts } from "./dom.js";
import { MixTally, renderMix, renderProviders } from "./mix.js";
import { renderCohorts, renderStatus, renderStatusError } from "./node.js";
import { renderTopic, renderTopicError } from "./topic.js";

const REFRESH_INTERVAL_MS = 2_000;
const COHORT_REFRESH_INTERVAL_MS = 5_000; // each refresh queries every cohort
const SAMPLES_PER_CLICK = 20;
const SAMPLE_SIZE = 50;

/**
 * Calls refresh repeatedly while the page is visible. Calls never overlap.
 * @param {number} intervalMs
 * @param {() => Promise<void>} refresh
 * @param {(error: Error) => void} renderError
 */
async function pollWhileVisible(intervalMs, refresh, renderError) {
  for (;;) {
    if (!document.hidden) {
      await refresh().catch(renderError);
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

/**
 * Stops at the first refusal: skipping refused samples would let withholding peers bias the tally.
 * @param {string} topic
 * @param {MixTally} tally
 */
async function drawSamples(topic, tally) {
  renderAlerts("sample-alerts", []);
  for (let index = 0; index < SAMPLES_PER_CLICK; index += 1) {
    const sample = await fetchSample(topic, SAMPLE_SIZE);
    tally.addSample(sample);
    renderMix(tally);
    renderProviders(sample.providers);
  }
}

/** @param {string} topic */
function openTopic(topic) {
  document.title = `${topic} · cohortnet`;
  getElement("topic-name").textContent = topic;
  getElement("topic-hint").hidden = true;
  getElement("topic-view").hidden = false;
  pollWhileVisible(REFRESH_INTERVAL_MS, () => fetchTopic(topic).then(renderTopic), renderTopicError);

  const tally = new MixTally();
  const button = /** @type {HTMLButtonElement} */ (getElement("draw"));
  button.addEventListener("click", async () => {
    button.disabled = true;
    await drawSamples(topic, tally).catch((error) => renderAlerts("sample-alerts", [error.message]));
    button.disabled = false;
  });
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(/** @type {HTMLInputElement} */ (getElement("token")).value.trim());
  location.reload();
});

pollWhileVisible(REFRESH_INTERVAL_MS, () => fetchStatus().then(renderStatus), renderStatusError);
pollWhileVisible(
  COHORT_REFRESH_INTERVAL_MS,
  async () => renderCohorts((await fetchCohorts()).cohorts),
  (error) => renderCohorts([], [error.message]),
);

const selectedTopic = new URLSearchParams(location.search).get("topic");
if (selectedTopic) {
  openTopic(selectedTopic);
}
