// Runs a local network for a test file. $COHORTNET is the binary; the default is "cohortnet" on PATH.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

/** @import { TestContext } from "node:test" */
/**
 * @typedef {{genesis: string, api_urls: string[], processes: {pid: number, role: string}[],
 *   topics: Record<string, {provider_id: string}[]>}} Devnet
 */

const STARTUP_TIMEOUT_MS = 180_000;

/**
 * @param {string} description
 * @param {number} timeoutMs
 * @param {() => Promise<boolean> | boolean} condition
 */
export async function waitUntil(description, timeoutMs, condition) {
  const deadline = Date.now() + timeoutMs;
  while (!(await condition())) {
    assert.ok(Date.now() < deadline, `timed out after ${timeoutMs} ms waiting until ${description}`);
    await sleep(200);
  }
}

/**
 * Runs a subcommand in a new --dir until the test ends, and returns the file that it writes there.
 * @param {TestContext} context
 * @param {string[]} commandLine
 * @param {string} fileName
 * @param {Record<string, string>} environment
 */
export async function startProcess(context, commandLine, fileName, environment = {}) {
  const directory = await mkdtemp(join(tmpdir(), "cohortnet-"));
  const child = spawn(process.env.COHORTNET ?? "cohortnet", [...commandLine, "--dir", directory], {
    env: { ...process.env, ...environment },
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(child, "exit");
  context.after(async () => {
    child.kill();
    await exit;
    await rm(directory, { recursive: true });
  });
  const path = join(directory, fileName);
  await waitUntil(`${fileName} exists`, STARTUP_TIMEOUT_MS, () => existsSync(path) || child.exitCode !== null);
  return readFile(path, "utf8");
}

/**
 * @param {TestContext} context
 * @param {string[]} flags
 * @returns {Promise<Devnet>}
 */
export async function startDevnet(context, ...flags) {
  const commandLine = [
    "devnet",
    "--peers=32",
    "--peers-per-process=32",
    "--cohort-size=7",
    "--cohort-count=2",
    ...flags,
  ];
  return JSON.parse(await startProcess(context, commandLine, "devnet.json"));
}

/**
 * Advertises or withdraws the node at apiURL, and returns its provider ID.
 * @param {string} apiURL
 * @param {"PUT" | "DELETE"} method
 * @param {string} topic
 * @param {object} [advertisement]
 * @returns {Promise<string>}
 */
export async function writeRegistration(apiURL, method, topic, advertisement) {
  const response = await fetch(`${apiURL}/v1/topics/${encodeURIComponent(topic)}/registration`, {
    method,
    body: JSON.stringify(advertisement),
  });
  const confirmation = await response.json();
  assert.equal(confirmation.status, "saved", confirmation.reason);
  return confirmation.provider_id;
}
