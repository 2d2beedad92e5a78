import { CohortnetError } from "./error.js";
import { loadModule } from "./module.js";
import { Runtime } from "./runtime.js";

/** @import * as api from "./types.js" */

export { CohortnetError };

/** @type {typeof api.createClient} */
export async function createClient({ genesis, relays = [], wasm }) {
  const genesisJSON = encodeJSON("genesis", genesis);
  if (!Array.isArray(relays)) {
    throw createInvalidError("relays", "an array of URLs");
  }
  const runtime = new Runtime();
  await runtime.start(await loadModule(wasm));
  const close = () => runtime.stop("the client is closed");
  await runtime.runOperation("start", genesisJSON, JSON.stringify(relays.map(String))).catch((error) => {
    close();
    throw error;
  });

  /**
   * @param {string} name
   * @param {string} topic
   * @param {string} parameters
   * @param {AbortSignal} [signal]
   */
  function runLookup(name, topic, parameters, signal) {
    if (relays.length === 0) {
      throw createInvalidError("relays", "at least one URL for a lookup");
    }
    return runtime.runOperation(name, checkText("topic", topic), parameters, signal);
  }

  /**
   * @param {string} name
   * @param {string} topic
   * @param {api.Abortable} options
   */
  async function runQuery(name, topic, options = {}) {
    const { signal, ...query } = checkObject("options", options);
    return runLookup(name, topic, encodeQuery(query), signal);
  }

  return {
    sample: (topic, options) => runQuery("sample", topic, options),
    list: (topic, options) => runQuery("list", topic, options),
    findProvider: async (topic, providerID, { signal } = {}) =>
      runLookup("findProvider", topic, checkText("providerID", providerID), signal),
    downloadSnapshot: (topic, options) => runQuery("downloadSnapshot", topic, options),
    createDraw: async (snapshot, seed) =>
      runtime.runOperation("createDraw", encodeJSON("snapshot", snapshot), encodeQuery({ seed })),
    verifyProof: async (proof, commitment = {}) =>
      runtime.runOperation("verifyProof", encodeJSON("proof", proof), encodeCommitment(commitment)),
    close,
  };
}

/**
 * @param {string} name
 * @param {string} expected
 */
function createInvalidError(name, expected) {
  return new CohortnetError({ status: "invalid", reason: `parameter=${name}: expected ${expected}` });
}

/**
 * @template Value
 * @param {string} name
 * @param {Value} value
 */
function checkObject(name, value) {
  if (Object.prototype.toString.call(value) !== "[object Object]") {
    throw createInvalidError(name, "a plain object");
  }
  return value;
}

/**
 * Refuses a lone surrogate, which UTF-8 would replace silently.
 * @param {string} name
 * @param {unknown} value
 */
function checkText(name, value) {
  if (typeof value !== "string" || !value.isWellFormed()) {
    throw createInvalidError(name, "a well-formed string");
  }
  return value;
}

/**
 * @param {string} name
 * @param {unknown} value
 */
function encodeJSON(name, value) {
  if (value instanceof Uint8Array) {
    return new TextDecoder().decode(value);
  }
  return checkText(name, typeof value === "object" && value ? JSON.stringify(value) : value);
}

/**
 * Refuses an undefined field, with which a caller's missing value would switch its check off.
 * @param {api.Commitment} commitment
 */
function encodeCommitment(commitment) {
  const fields = Object.entries(checkObject("commitment", commitment));
  return encodeQuery(Object.fromEntries(fields.map(([name, text]) => [name, checkText(name, text)])));
}

/**
 * Returns the HTTP API's query string. The Go program checks its names and values.
 * @param {object} query
 */
function encodeQuery(query) {
  const parameters = new URLSearchParams();
  for (const [name, values] of Object.entries(query)) {
    for (const value of values === undefined ? [] : [values].flat()) {
      const isScalar = typeof value === "number" || typeof value === "boolean";
      parameters.append(name, isScalar ? String(value) : checkText(name, value));
    }
  }
  return parameters.toString();
}
