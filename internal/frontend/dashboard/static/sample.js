// Draws samples of a topic and shows the latest one.

/** @import { Provider, Topic } from "./api.js" */
import { fetchSample } from "./api.js";
import {
  createElement,
  createTable,
  formatTime,
  getElement,
  renderAlerts,
  renderBadge,
  renderChildren,
} from "./dom.js";
import { MixTally, renderMix } from "./mix.js";

const SAMPLES_PER_CLICK = 20;
/** The time after which a withdrawal is in no new sample. */
const MAX_SAMPLE_AGE_MS = 10_000;
const MIN_ERROR_DURATION_MS = 5_000;

export class SampleView {
  #topic;
  #tally = new MixTally();
  /** @type {Provider[]} */
  #providers = [];
  #ageTimer = 0;
  #failedAt = 0;

  /** @param {string} topic */
  constructor(topic) {
    this.#topic = topic;
    const button = getElement("draw");
    getElement("sample-form").addEventListener("submit", async (event) => {
      event.preventDefault();
      // The disabled attribute would take the keyboard focus from the button.
      if (!button.ariaDisabled) {
        button.ariaDisabled = "true";
        await this.#drawSamples().catch((error) => this.#showError(error.message));
        button.ariaDisabled = null;
      }
    });
    getElement("copy").addEventListener("click", () =>
      this.#copyProviders().catch(() => this.#showError("The browser refused to copy. It needs localhost or HTTPS.")),
    );
  }

  /** @param {string} message */
  #showError(message) {
    this.#failedAt = performance.now();
    renderAlerts("sample-alerts", [message]);
  }

  /** @param {Topic} topic its latest description */
  setTopic({ shards, status }) {
    if (status === "complete" && performance.now() - this.#failedAt >= MIN_ERROR_DURATION_MS) {
      renderAlerts("sample-alerts", []);
    }
    this.#tally.setShards(shards);
    renderMix(this.#tally);
  }

  /** Stops at the first refusal: skipping refused samples would let withholding peers bias the tally. */
  async #drawSamples() {
    const sampleSize = /** @type {HTMLInputElement} */ (getElement("sample-size")).valueAsNumber;
    renderAlerts("sample-alerts", []);
    for (let index = 0; index < SAMPLES_PER_CLICK; index += 1) {
      const sample = await fetchSample(this.#topic, sampleSize);
      this.#tally.addSample(sample);
      this.#providers = sample.providers;
      renderMix(this.#tally);
      renderProviders(sample.providers);
      window.clearTimeout(this.#ageTimer);
      this.#ageTimer = window.setTimeout(() => renderBadge("sample-state", "outdated"), MAX_SAMPLE_AGE_MS);
    }
  }

  async #copyProviders() {
    await navigator.clipboard.writeText(JSON.stringify(this.#providers, null, 2));
    getElement("copy").textContent = "Copied";
  }
}

/** @param {Provider[]} providers */
function renderProviders(providers) {
  const rows = providers.map((provider) => [
    createElement("code", provider.provider_id),
    createElement("code", `${provider.shard}*`),
    createElement("code", provider.addresses.join(" ")),
    createElement("span", ...provider.tags.map((tag) => createElement("span.tag", tag))),
    provider.capacity.toLocaleString(),
    formatTime(provider.expires_at),
  ]);
  renderChildren(
    "sample-table",
    createTable(["Provider", "Shard", "Addresses", "Tags", "Capacity", "Lease ends"], rows),
  );
  renderBadge("sample-state", "fresh");
  getElement("sample-time").textContent = `drawn at ${new Date().toLocaleTimeString()}`;
  getElement("copy").textContent = "Copy as JSON";
  getElement("latest-sample").hidden = false;
}
