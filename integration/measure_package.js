// Prints the JavaScript package's median and worst times in Node and Chromium. Run it with "node --test".

import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { startBrowser } from "./browser.js";
import { startDevnet } from "./devnet.js";
import { installPackage, runCommand, serveFiles } from "./package_fixture.js";

const RUN_COUNT = 5;

/**
 * Runs in a new process or browser context, and returns each step's duration in milliseconds.
 * @param {{entry: string, options: import("../clients/js/src/types.js").ClientOptions}} script
 */
async function measureSteps({ entry, options }) {
  /** @type {[string, number][]} */
  const durations = [];
  /** @type {(name: string, runStep: () => Promise<any>) => Promise<any>} */
  const measureStep = async (name, runStep) => {
    const startedAt = performance.now();
    const result = await runStep();
    durations.push([name, performance.now() - startedAt]);
    return result;
  };
  const client = await measureStep("load", async () => (await import(entry)).createClient(options));
  await measureStep("first sample", () => client.sample("workers"));
  for (let index = 0; index < 4; index++) {
    await new Promise((resolve) => setTimeout(resolve, 1000));
    await measureStep("later sample", () => client.sample("workers"));
  }
  const snapshot = await measureStep("snapshot", () => client.downloadSnapshot("workers"));
  const draw = await measureStep("draw", () => client.createDraw(snapshot, "round 1"));
  const verifier = await measureStep("second client", async () => (await import(entry)).createClient(options));
  await measureStep("verification", () => verifier.verifyProof(draw));
  return durations;
}

test("50 of 200 providers", async (context) => {
  const { directory } = await installPackage(context);
  const devnet = await startDevnet(context, "--peers=200", "--peers-per-process=50", "--topic=workers=200");
  const options = { genesis: await readFile(devnet.genesis, "utf8"), relays: devnet.api_urls };
  const [browser, pageURL] = [await startBrowser(context), await serveFiles(context, directory)];
  /** @type {Record<string, number[]>} */
  const durationsByStep = {};
  for (let run = 0; run < RUN_COUNT; run++) {
    const script = JSON.stringify({ entry: pathToFileURL(join(directory, "entry.js")), options });
    const program = `console.log(JSON.stringify(await (${measureSteps})(${script})))`;
    const inNode = JSON.parse((await runCommand(process.execPath, ["--input-type=module", "--eval", program])).stdout);
    const page = await browser.newPage();
    await page.goto(pageURL);
    const entry = `${pageURL}/node_modules/cohortnet/src/index.js`;
    const inChromium = await page.evaluate(measureSteps, { entry, options });
    await page.close();
    for (const [environment, durations] of Object.entries({ inNode, inChromium })) {
      for (const [step, duration] of durations) {
        const name = `${step} ${environment}`;
        durationsByStep[name] = [...(durationsByStep[name] ?? []), Math.round(duration)].sort((a, b) => a - b);
      }
    }
  }
  for (const [name, sorted] of Object.entries(durationsByStep)) {
    context.diagnostic(`${name}: median=${sorted[sorted.length >> 1]} ms, worst=${sorted.at(-1)} ms`);
  }
});
