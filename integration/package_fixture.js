// Installs the JavaScript package as a user would, and provides the servers of its tests.

import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, stat, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { extname, join } from "node:path";
import { buffer } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

/** @import { TestContext } from "node:test" */

export const runCommand = promisify(execFile);

/**
 * Packs clients/js, and installs it in a new project outside the checkout.
 * @param {TestContext} context
 */
export async function installPackage(context) {
  const directory = await mkdtemp(join(tmpdir(), "cohortnet-package-"));
  context.after(() => rm(directory, { recursive: true }));
  const source = fileURLToPath(new URL("../clients/js", import.meta.url));
  const { stdout } = await runCommand("npm", ["pack", "--silent", "--pack-destination", directory], { cwd: source });
  const archive = join(directory, stdout.trim());
  await writeFile(join(directory, "package.json"), JSON.stringify({ type: "module" }));
  await runCommand("npm", ["install", "--offline", "--no-audit", "--no-fund", archive], { cwd: directory });
  await writeFile(join(directory, "entry.js"), `export * from "cohortnet";`);
  return { directory, archiveLength: (await stat(archive)).size };
}

/**
 * Returns the URL of a server that runs until the test ends.
 * @param {TestContext} context
 * @param {(...parameters: Parameters<import("node:http").RequestListener>) => Promise<unknown>} handleRequest
 */
export async function startServer(context, handleRequest) {
  const server = createServer((request, response) => {
    response.setHeader("Access-Control-Allow-Origin", "*");
    handleRequest(request, response).catch(() => response.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

/**
 * Serves an empty page, and the files in directory. Like some static hosts, it knows no media type for WebAssembly.
 * @param {TestContext} context
 * @param {string} directory
 */
export function serveFiles(context, directory) {
  return startServer(context, async ({ url = "/" }, response) => {
    response.setHeader("Content-Type", extname(url) === ".js" ? "text/javascript" : "text/html");
    response.end(url === "/" ? "<!doctype html>" : await readFile(join(directory, url)));
  });
}

/**
 * Starts a relay that forwards to honestURL, and replaces original with forgery in each message of one direction.
 * @param {TestContext} context
 * @param {string} honestURL
 * @param {"request" | "response"} direction
 * @param {Buffer} original
 * @param {Buffer} forgery
 */
export async function startLyingRelay(context, honestURL, direction, original, forgery) {
  const relay = { url: "", forgeryCount: 0 };
  /** @param {Buffer<ArrayBuffer>} frame */
  function forgeFrame(frame) {
    for (let offset = frame.indexOf(original); offset >= 0; offset = frame.indexOf(original)) {
      forgery.copy(frame, offset);
      relay.forgeryCount++;
    }
    return frame;
  }
  relay.url = await startServer(context, async (request, response) => {
    const frame = await buffer(request);
    const body = direction === "request" ? forgeFrame(frame) : frame;
    const honest = Buffer.from(await (await fetch(honestURL + request.url, { method: "POST", body })).arrayBuffer());
    response.end(direction === "response" ? forgeFrame(honest) : honest);
  });
  return relay;
}
