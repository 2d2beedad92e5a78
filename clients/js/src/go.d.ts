// build.js generates go.js from the Go toolchain.

/** Returns the runtime class of Go programs that see `scope` as their global object, and use the given timers. */
export function loadGoClass<Timer>(
  scope: object,
  setTimer: (callback: () => void, delayMs: number) => Timer,
  clearTimer: (timer: Timer | undefined) => void,
): new () => { importObject: WebAssembly.Imports; run(instance: WebAssembly.Instance): Promise<void> };
