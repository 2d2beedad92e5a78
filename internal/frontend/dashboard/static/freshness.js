// Lets the certificates in a response age on the page, until the next response replaces them.

/** Lookups refuse an older certificate. */
const MAX_CERTIFICATE_AGE_MS = 8_000;
const RENDER_INTERVAL_MS = 250;

/** @param {{age_ms: number}} certified */
export function isStale(certified) {
  return certified.age_ms > MAX_CERTIFICATE_AGE_MS;
}

/**
 * @template {{age_ms: number}} Certified
 * @param {Certified[]} items
 * @param {number} elapsedMs
 * @returns {Certified[]}
 */
export function advanceAges(items, elapsedMs) {
  return items.map((item) => ({ ...item, age_ms: item.age_ms + elapsedMs }));
}

/** Repeats the rendering of the latest response. */
export class AgingView {
  #timer = 0;
  #renderPending;

  /** @param {() => void} renderPending shows that no current response exists, although nothing has failed */
  constructor(renderPending) {
    this.#renderPending = renderPending;
    renderPending();
    // A hidden page does not poll, so its last response would appear stale.
    document.addEventListener("visibilitychange", () => document.hidden && this.setRenderer(renderPending));
  }

  /** @param {(elapsedMs: number) => void} render receives the time since this call */
  setRenderer(render) {
    // Unlike performance.now(), this clock continues while the computer sleeps.
    const receivedAt = Date.now();
    const renderCurrent = document.hidden ? this.#renderPending : render;
    window.clearInterval(this.#timer);
    this.#timer = window.setInterval(() => renderCurrent(Math.abs(Date.now() - receivedAt)), RENDER_INTERVAL_MS);
    renderCurrent(0);
  }
}
