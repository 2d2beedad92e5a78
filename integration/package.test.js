// Tests the installed JavaScript package, in Node and in Chromium.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath, pathToFileURL } from "node:url";
import { startBrowser } from "./browser.js";
import { startDevnet, waitUntil, writeRegistration } from "./devnet.js";
import { installPackage, runCommand, serveFiles, startLyingRelay, startServer } from "./package_fixture.js";

/** @import { TestContext } from "node:test" */
/** @import * as Package from "../clients/js/src/types.js" */
/**
 * A Caller calls a method of a new client in one environment. It resolves to {result} or {error}.
 * @typedef {{entry: string, options: Package.ClientOptions, calls: [keyof Package.Client, ...unknown[]][]}} Script
 * @typedef {{result?: any, error?: Package.Failure}} Outcome
 * @typedef {(options: Script["options"], ...calls: Script["calls"]) => Promise<Outcome[]>} Caller
 */

const TIMEOUT_MS = 180_000;
/** From this time after a registration was saved, every complete result has it. */
const VISIBILITY_DELAY_MS = 10_000;
const MAX_ARCHIVE_LENGTH = 4_000_000;
const [GENUINE_TAG, FORGED_TAG] = ["genuine-tag", "foreign-tag"];
const vectors = JSON.parse(await readFile(new URL("../spec/proof-vectors.json", import.meta.url), "utf8"));

/**
 * Also runs in the page, so it refers to nothing in this file.
 * @param {Script} script
 * @returns {Promise<Outcome[]>}
 */
async function runScript({ entry, options, calls }) {
  const client = await (await import(entry)).createClient(options);
  const outcomes = [];
  for (const [method, ...parameters] of calls) {
    try {
      outcomes.push({ result: await client[method](...parameters) });
    } catch (error) {
      outcomes.push({ error: { .../** @type {Package.Failure} */ (error) } });
    }
  }
  client.close();
  return outcomes;
}

/**
 * Repeats a lookup while it is refused, as it can be on a loaded machine.
 * @param {Caller} call
 * @param {Package.ClientOptions} options
 * @param {Script["calls"][number]} lookup
 */
async function waitForResult(call, options, lookup) {
  /** @type {Outcome} */
  let outcome = {};
  await waitUntil(`${JSON.stringify(lookup)} succeeds`, TIMEOUT_MS, async () => {
    [outcome] = (await call(options, lookup, lookup)).sort((a, b) => Number(!a.result) - Number(!b.result));
    assert.ok(outcome.result || outcome.error?.status === "refused", JSON.stringify(outcome));
    return Boolean(outcome.result);
  });
  return outcome.result;
}

/** @param {Package.Provider[]} providers */
const listIDs = (providers) => providers.map((provider) => provider.provider_id);
/** @param {string} topic */
const hashTopic = (topic) => createHash("sha256").update(topic).digest();

test("package", async (context) => {
  const [{ directory, archiveLength }, devnet, browser] = await Promise.all([
    installPackage(context),
    startDevnet(context, "--peers=16", "--peers-per-process=8", "--topic=workers=16", "--topic=attackers=4"),
    startBrowser(context),
  ]);
  context.diagnostic(`archiveLength=${archiveLength}`);
  assert.ok(archiveLength <= MAX_ARCHIVE_LENGTH, `archiveLength=${archiveLength}; see journal/javascript-package.md`);

  const [relayURL] = devnet.api_urls;
  let taggedID = "";
  await waitUntil("the tagged provider is saved", TIMEOUT_MS, async () => {
    taggedID = await writeRegistration(relayURL, "PUT", "tagged", { tags: [GENUINE_TAG] }).catch(() => "");
    return taggedID !== "";
  });
  const registrationsVisible = sleep(VISIBILITY_DELAY_MS);
  const workerIDs = listIDs(/** @type {Package.Provider[]} */ (devnet.topics.workers));
  const online = { genesis: await readFile(devnet.genesis, "utf8"), relays: devnet.api_urls };
  const entry = pathToFileURL(join(directory, "entry.js")).href;
  const pageURL = await serveFiles(context, directory);
  const page = await browser.newPage();
  await page.goto(pageURL, { timeout: TIMEOUT_MS });
  const pageEntry = `${pageURL}/node_modules/cohortnet/src/index.js`;
  /** @type {Record<string, Caller>} */
  const callers = {
    Node: (options, ...calls) => runScript({ entry, options, calls }),
    Chromium: (options, ...calls) => page.evaluate(runScript, { entry: pageEntry, options, calls }),
  };

  /** @param {Caller} call */
  async function testVectors(call) {
    /** @type {{name: string, valid: boolean, proof: any, commitment?: object}[]} */
    const cases = vectors.cases;
    /** @type {Script["calls"]} */
    const calls = cases.map(({ proof, commitment }) => ["verifyProof", proof, commitment]);
    const outcomes = await call({ genesis: vectors.genesis }, ...calls);
    for (const [index, { name, valid, proof }] of cases.entries()) {
      assert.equal(outcomes[index].error?.status, valid ? undefined : "invalid", name);
      assert.deepEqual(outcomes[index].result?.providers, valid ? proof.providers : undefined, name);
    }
  }

  /** @param {Caller} call */
  async function testSample(call) {
    const query = { count: 5, reserve_count: 2, exclude_id: workerIDs.slice(0, 8), proof: true };
    const sample = await waitForResult(call, online, ["sample", "workers", query]);
    const drawnIDs = new Set(listIDs([...sample.providers, ...sample.reserves]));
    assert.equal(workerIDs.slice(8).filter((id) => drawnIDs.has(id)).length, 7);
    assert.deepEqual([sample.status, sample.providers.length, drawnIDs.size], ["complete", 5, 7]);
    const [verified] = await call({ genesis: online.genesis }, ["verifyProof", sample.proof]);
    assert.deepEqual(verified.result.providers, listIDs(sample.providers));
  }

  /** @param {Caller} call */
  async function testDraw(call) {
    const snapshot = await waitForResult(call, online, ["downloadSnapshot", "workers", { count: 4 }]);
    const [{ result: draw }] = await call(online, ["createDraw", snapshot, "round 1"]);
    const byNode = await fetch(`${relayURL}/v1/draws?seed=round+1`, { method: "POST", body: JSON.stringify(snapshot) });
    assert.deepEqual(draw, await byNode.json());
    const [verified] = await call(online, ["verifyProof", draw, { digest: snapshot.digest, seed: "round 1" }]);
    assert.equal(verified.result.committed, true);
  }

  /**
   * @param {TestContext} context
   * @param {Caller} call
   */
  async function testLyingRelays(context, call) {
    const liars = await Promise.all([
      startLyingRelay(context, relayURL, "response", Buffer.from(GENUINE_TAG), Buffer.from(FORGED_TAG)),
      startLyingRelay(context, relayURL, "request", hashTopic("tagged"), hashTopic("attackers")),
    ]);
    const rejections = liars.map((liar) =>
      waitUntil("the relay has lied", TIMEOUT_MS, async () => {
        const [outcome] = await call({ ...online, relays: [liar.url] }, ["sample", "tagged"]);
        assert.equal(outcome.error?.status, "refused", JSON.stringify(outcome));
        return liar.forgeryCount > 0;
      }),
    );
    await Promise.all(rejections);
    const relays = [...liars.map((liar) => liar.url), ...online.relays];
    const { providers } = await waitForResult(call, { ...online, relays }, ["sample", "tagged"]);
    assert.deepEqual([listIDs(providers), providers[0].tags], [[taggedID], [GENUINE_TAG]]);
  }

  for (const [name, call] of Object.entries(callers)) {
    await context.test(`${name} agrees with the test vectors`, () => testVectors(call));
  }
  await registrationsVisible;
  for (const [name, call] of Object.entries(callers)) {
    await context.test(`${name} draws a sample with a valid proof`, () => testSample(call));
    await context.test(`${name} makes the same public draw as a node`, () => testDraw(call));
    await context.test(`${name} rejects lying relays`, (context) => testLyingRelays(context, call));
  }

  await context.test("a page of another origin can use only the relay", async () => {
    const isReadable = await page.evaluate(async (url) => {
      const preflighted = { method: "POST", headers: { Authorization: "Bearer 1" } };
      const responses = await Promise.allSettled([
        fetch(`${url}/v1/relay/127.0.0.1:1`, preflighted),
        fetch(`${url}/v1/status`),
        fetch(`${url}/v1/topics/workers/sample`),
        fetch(`${url}/v1/identity/proofs`, { method: "POST" }),
        fetch(`${url}/v1/topics/tagged/registration`, { method: "DELETE" }),
      ]);
      return responses.map(({ status }) => status === "fulfilled");
    }, relayURL);
    assert.deepEqual(isReadable, [true, false, false, false, false]);
    assert.deepEqual(await page.evaluate(() => ["Go", "fs", "process"].filter((name) => name in globalThis)), []);
  });

  /** @type {typeof Package} */
  const { createClient, CohortnetError } = await import(entry);

  await context.test("bad input is invalid", async () => {
    await assert.rejects(createClient({ genesis: "{}" }), { status: "invalid" });
    await assert.rejects(createClient({ ...online, relays: ["node.example"] }), { status: "invalid" });
    await assert.rejects((await createClient({ genesis: online.genesis })).sample("workers"), /relays/);
    const draw = vectors.cases.find((/** @type {any} */ { proof }) => proof.kind === "draw").proof;
    const outcomes = await callers.Node(
      { genesis: vectors.genesis, relays: [relayURL] },
      ["sample", "workers", { tags: ["gpu"] }],
      ["sample", "workers", { count: 1.5 }],
      ["sample", "workers", { tag: null }],
      ["sample", "workers", 5],
      ["sample", "\ud800"],
      ["sample"],
      ["findProvider", "workers", "nobody"],
      ["verifyProof", draw, { digest: undefined }],
      ["verifyProof", null],
    );
    assert.deepEqual(
      outcomes.map(({ error }) => error?.status),
      outcomes.map(() => "invalid"),
    );
  });

  await context.test("a signal or close ends a lookup and its requests", async (context) => {
    const responses = new Set();
    let requestCount = 0;
    const silentURL = await startServer(context, async (_, response) => {
      requestCount++;
      responses.add(response.on("close", () => responses.delete(response)));
    });
    const client = await createClient({ ...online, relays: [silentURL] });
    const controller = new AbortController();
    const aborted = client.sample("workers", { signal: controller.signal });
    controller.abort();
    await assert.rejects(aborted, { name: "AbortError" });
    const closed = assert.rejects(client.sample("workers"), CohortnetError);
    await waitUntil("a request has arrived", TIMEOUT_MS, () => requestCount > 0);
    client.close();
    await closed;
    await waitUntil("no request is pending", TIMEOUT_MS, () => responses.size === 0);
    await assert.rejects(client.list("workers"), /closed/);
  });

  await context.test("a program exits without close", async () => {
    const program = `import { createClient } from "cohortnet";
      const client = await createClient(${JSON.stringify(online)});
      console.log((await client.sample("workers").catch((error) => error)).status);`;
    const options = { cwd: directory, timeout: TIMEOUT_MS };
    const { stdout } = await runCommand(process.execPath, ["--input-type=module", "--eval", program], options);
    assert.match(stdout, /^(complete|refused)\n$/);
  });

  await context.test("the installed types describe the results", async () => {
    const sample = await waitForResult(callers.Node, online, ["sample", "workers", { proof: true, trace: true }]);
    const listing = await waitForResult(callers.Node, online, ["list", "workers", { limit: 2 }]);
    const found = await waitForResult(callers.Node, online, ["findProvider", "workers", workerIDs[0]]);
    assert.deepEqual([listing.providers.length, listIDs(found.providers)], [2, [workerIDs[0]]]);
    const [verified] = await callers.Node(online, ["verifyProof", sample.proof]);
    const program = `import { createClient, type Result, type Verification } from "cohortnet";
      declare function accept<const R extends Result[], const V extends Verification>(results: R, verification: V): void;
      accept(${JSON.stringify([sample, listing, found])}, ${JSON.stringify(verified.result)});
      // @ts-expect-error
      (await createClient({ genesis: "" })).sample("workers", { count: "5" });`;
    await writeFile(join(directory, "program.ts"), program);
    const compiler = fileURLToPath(new URL("node_modules/.bin/tsc", import.meta.url));
    const flags = ["--noEmit", "--strict", "--module", "nodenext", "--target", "es2024", "program.ts"];
    await runCommand(compiler, flags, { cwd: directory }).catch(({ stdout }) => assert.fail(stdout));
  });
});
