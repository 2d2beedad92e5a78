// The observed shard mix of drawn samples beside the mix that the certified counts predict.

/** @import { Sample, Shard } from "./api.js" */
import { createElement, getElement, renderChildren } from "./dom.js";

/** @typedef {{prefix: string, observedShare: number, certifiedShare: number}} ShardMix */

/** Accumulates samples. Each is compared with the counts of its own snapshot. */
export class MixTally {
  sampleCount = 0;
  providerCount = 0;
  /** @type {Map<string, {observed: number, expected: number}>} */
  #countsByPrefix = new Map();

  #layout = "";

  /**
   * Discards the samples so far if their shards have split or merged since.
   * @param {Shard[]} shards
   */
  setShards(shards) {
    const layout = shards.map((shard) => shard.prefix).join();
    if (layout !== this.#layout) {
      this.#layout = layout;
      this.#countsByPrefix.clear();
      this.sampleCount = 0;
      this.providerCount = 0;
    }
  }

  /** @param {Sample} sample */
  addSample({ providers, shards, population }) {
    this.setShards(shards);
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
  renderChildren("mix-chart", ...shares.map((mix) => createColumn(mix, maxShare)));
  getElement("mix-summary").textContent =
    tally.sampleCount === 0
      ? "Draw samples to compare their mix with the certified counts."
      : `${tally.sampleCount} samples, ${tally.providerCount.toLocaleString()} verified records, ` +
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
