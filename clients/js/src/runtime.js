import { CohortnetError } from "./error.js";
import { loadGoClass } from "./go.js";
import { postFrame } from "./relay.js";

/** @typedef {(json: string, isError: boolean) => void} ResultHandler */
/** @typedef {(name: string, subject: string, parameters: string, onResult: ResultHandler) => () => void} Starter */

/** One instance of the Go program in wasm/. It sees no global object, and keeps Node running only during an operation. */
export class Runtime {
  /** @type {Set<() => void>} cancels each pending timer, request and operation */
  #cancellers = new Set();
  /** @type {CohortnetError | undefined} */
  #stopReason;
  #host = {
    postFrame: this.#postFrame.bind(this),
    /** @type {Starter | undefined} set by the program */
    startOperation: undefined,
  };

  /** @param {WebAssembly.Module} module */
  async start(module) {
    const scope = { Object, Array, Uint8Array, Date, crypto, performance, TextEncoder, TextDecoder, host: this.#host };
    const Go = loadGoClass(scope, this.#setTimer.bind(this), (cancel) => cancel?.());
    const go = new Go();
    const instance = await WebAssembly.instantiate(module, go.importObject);
    // run returns once main blocks. Its promise settles only after a crash.
    const reportCrash = () => this.stop("the WebAssembly module has crashed; create a new client");
    go.run(instance).then(reportCrash, reportCrash);
  }

  /**
   * Rejects all operations. The program never runs again, so its memory can be collected.
   * @param {string} reason
   */
  stop(reason) {
    this.#stopReason ??= new CohortnetError({ status: "failed", reason });
    this.#host.startOperation = undefined;
    for (const cancel of this.#cancellers) {
      cancel();
    }
  }

  /**
   * Resolves to the result of runOperation in wasm/main.go.
   * @param {string} name
   * @param {string} subject
   * @param {string} parameters
   * @param {AbortSignal} [signal]
   */
  async runOperation(name, subject, parameters, signal) {
    signal?.throwIfAborted();
    const { startOperation } = this.#host;
    if (!startOperation) {
      throw this.#stopReason ?? new CohortnetError({ status: "failed", reason: "the module is not cohortnet.wasm" });
    }
    const keepAlive = setInterval(() => {}, 60_000);
    let interrupt = () => {};
    try {
      return await new Promise((resolve, reject) => {
        let isRunning = true;
        const cancelOperation = startOperation(name, subject, parameters, (json, isError) => {
          isRunning = false;
          isError ? reject(new CohortnetError(JSON.parse(json))) : resolve(JSON.parse(json));
        });
        interrupt = () => {
          reject(this.#stopReason ?? signal?.reason);
          if (isRunning && !this.#stopReason) {
            cancelOperation();
          }
        };
        this.#cancellers.add(interrupt);
        signal?.addEventListener("abort", interrupt);
      });
    } finally {
      clearInterval(keepAlive);
      this.#cancellers.delete(interrupt);
      signal?.removeEventListener("abort", interrupt);
    }
  }

  /**
   * Returns a function that cancels the timer.
   * @param {() => void} callback
   * @param {number} delayMs
   */
  #setTimer(callback, delayMs) {
    const timer = setTimeout(() => {
      cancel();
      callback();
    }, delayMs);
    timer.unref?.();
    const cancel = () => {
      clearTimeout(timer);
      this.#cancellers.delete(cancel);
    };
    this.#cancellers.add(cancel);
    return cancel;
  }

  /**
   * Returns a function that aborts the request.
   * @param {string} url
   * @param {string} token
   * @param {Uint8Array<ArrayBuffer>} frame
   * @param {number} maxLength
   * @param {(statusCode: number, bodyOrMessage: Uint8Array | string) => void} onOutcome
   */
  #postFrame(url, token, frame, maxLength, onOutcome) {
    const controller = new AbortController();
    const abort = () => controller.abort();
    this.#cancellers.add(abort);
    postFrame(url, token, frame, maxLength, controller.signal).then((outcome) => {
      this.#cancellers.delete(abort);
      if (!this.#stopReason) {
        onOutcome(...outcome);
      }
    });
    return abort;
  }
}
