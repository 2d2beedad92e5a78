// The observed shard mix of drawn samples beside the mix that the certified counts predict.

/** @import { Provider, Sample } from "./api.js" */
import { createElement, createTable, formatTime, getElement } from "./dom.js";

/** @typedef {{prefix: string, observedShare: number, certifiedShare: number}} ShardMix */

/** Accumulates samples. Each is compared with the counts of its own snapshot. */
export class MixTally {
  sampleCount = 0;
  providerCount = 0;
  /** @type {Map<string, {observed: number, expected: number}>} */
  #countsByPrefix = new Map();

  /** @param {Sample} sample */
  addSample({ providers, shards, population }) {
    this.sampleCount += 1;
    this.providerCount += providers.length;
    for (const { prefix, count } of providers.length > 0 ? shards : []) {
      const counts = this.#countsByPrefix.get(prefix) ?? { observed: 0, expected: 0 };
      counts.observed += providers.filter((provider) => provider.shard === prefix).length;
      counts.expected += (providers.length * count) / population;
      this.#countsByPrefix.set(prefix, counts);
    }
  }

  /** @returns {ShardMix[]} in prefix order */
  computeShares() {
    return Array.from(this.#countsByPrefix, ([prefix, { observed, expected }]) => ({
      prefix,
      observedShare: observed / this.providerCount,
      certifiedShare: expected / this.providerCount,
    })).sort((left, right) => left.prefix.localeCompare(right.prefix));
  }
}

/** @param {MixTally} tally */
export function renderMix(tally) {
  const shares = tally.computeShares();
  const maxShare = Math.max(...shares.flatMap((mix) => [mix.observedShare, mix.certifiedShare]));
  const maxDeviation = Math.max(0, ...shares.map((mix) => Math.abs(mix.observedShare - mix.certifiedShare)));
  getElement("mix-chart").replaceChildren(...shares.map((mix) => createColumn(mix, maxShare)));
  getElement("mix-summary").textContent =
    `${tally.sampleCount} samples, ${tally.providerCount.toLocaleString()} verified records, ` +
    `largest deviation ${(100 * maxDeviation).toFixed(2)} percentage points`;
}

/**
 * @param {ShardMix} mix
 * @param {number} maxShare the share that fills the chart's height
 */
function createColumn({ prefix, observedShare, certifiedShare }, maxShare) {
  const bar = createElement("div.observed");
  bar.style.height = formatPercentage(observedShare / maxShare);
  const marker = createElement("div.certified");
  marker.style.bottom = formatPercentage(certifiedShare / maxShare);
  const column = createElement(
    "div.column",
    createElement("div.track", bar, marker),
    createElement("strong", formatPercentage(observedShare)),
    createElement("code.muted", `${prefix}*`),
  );
  column.title = `Certified share: ${formatPercentage(certifiedShare)}`;
  return column;
}

/** @param {number} fraction */
function formatPercentage(fraction) {
  return `${(100 * fraction).toFixed(1)}%`;
}

/** @param {Provider[]} providers */
export function renderProviders(providers) {
  const rows = providers.map((provider) => [
    createElement("code", provider.provider_id),
    createElement("code", `${provider.shard}*`),
    createElement("code", provider.addresses.join(" ")),
    createElement("span", ...provider.tags.map((tag) => createElement("span.tag", tag))),
    provider.capacity.toLocaleString(),
    formatTime(provider.expires_at),
  ]);
  const headings = ["Provider in the latest sample", "Shard", "Addresses", "Tags", "Capacity", "Lease ends"];
  getElement("sample-table").replaceChildren(createTable(headings, rows));
}
