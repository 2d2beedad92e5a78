/** @import { ClientOptions } from "./types.js" */

/** @type {Promise<WebAssembly.Module> | undefined} */
let bundledModule;

/**
 * Compiles source. The default is the package's own file, which all clients share.
 * @param {ClientOptions["wasm"]} source
 */
export async function loadModule(source) {
  if (source !== undefined) {
    return source instanceof WebAssembly.Module ? source : compileURL(source);
  }
  bundledModule ??= compileURL(new URL("../dist/cohortnet.wasm", import.meta.url)).catch((error) => {
    bundledModule = undefined;
    throw error;
  });
  return bundledModule;
}

/** @param {string | URL} url */
async function compileURL(url) {
  if (String(url).startsWith("file:")) {
    const specifier = "node:fs/promises"; // a variable, so that bundlers for browsers do not resolve it
    const { readFile } = await import(/* webpackIgnore: true */ /* @vite-ignore */ specifier);
    return WebAssembly.compile(await readFile(new URL(url)));
  }
  const response = await fetch(url);
  if (!response.ok) {
    throw new Error(`load WebAssembly module: url=${url}, status=${response.status}`);
  }
  // Streaming enables the browser's code cache, but requires this media type, which not every static host sends.
  return WebAssembly.compileStreaming(
    response.headers.get("Content-Type") === "application/wasm"
      ? response
      : new Response(response.body, { headers: { "Content-Type": "application/wasm" } }),
  );
}
