// Drives the dashboard in headless Chromium. $CHROMIUM is its path; the default is "chromium" on PATH.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { startDevnet, startProcess, writeRegistration } from "./devnet.js";

const MARKUP_TOPIC = `</title><img src=x onerror="alert(1)"> & 'a/b?c#d'`;
const MARKUP_TAGS = ["<script>alert(2)</script>", `"><svg onload=alert(3)>`, "&lt;b&gt;"];

test("dashboard", async (context) => {
  const devnet = await startDevnet(context, "--topic=workers=32", "--split-threshold=20");
  const [apiURL] = devnet.api_urls;
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
  });
  context.after(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(90_000);
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("dialog", (dialog) => problems.push(dialog.message()) && dialog.dismiss());

  /** @param {string} topic */
  async function openTopic(topic) {
    await page.getByLabel("Topic name").fill(topic);
    await page.getByRole("button", { name: "Open" }).click();
  }

  async function drawSamples() {
    await page.getByRole("button", { name: "Draw" }).click();
    await page.getByText("20 samples,").waitFor();
  }

  await context.test("shows the shard tree, cohort health and the sample mix", async () => {
    await page.goto(apiURL);
    await openTopic("workers");
    await page.locator('.leaf[data-state="complete"]').nth(3).waitFor();
    await page.locator('.cohort[data-state="complete"]').nth(1).waitFor();
    const counts = (await page.locator(".leaf strong").allTextContents()).map(Number);
    assert.equal(
      counts.reduce((sum, count) => sum + count),
      32,
    );

    // A sample of 50 holds all 32 providers, so the observed mix equals the certified one.
    await drawSamples();
    assert.deepEqual(
      await page.locator(".column strong").allTextContents(),
      counts.map((count) => `${((100 * count) / 32).toFixed(1)}%`),
    );
    assert.match(await page.locator("#mix-summary").innerText(), /640 verified records, largest deviation 0\.00/);
  });

  await context.test("shows markup in topic names and tags as text", async () => {
    await writeRegistration(apiURL, "PUT", MARKUP_TOPIC, { tags: MARKUP_TAGS });
    await page.getByRole("link", { name: MARKUP_TOPIC }).click();
    await page.locator(".figures dd").first().getByText("1", { exact: true }).waitFor();
    await drawSamples();
    assert.equal(await page.locator("h1").textContent(), MARKUP_TOPIC);
    assert.deepEqual(await page.locator(".tag").allTextContents(), MARKUP_TAGS);
    assert.equal(await page.locator("main :is(img, svg, script)").count(), 0);
  });

  await context.test("fits a phone", async () => {
    await page.setViewportSize({ width: 375, height: 700 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
  });

  await context.test("explains an invalid topic", async () => {
    await openTopic("x".repeat(256));
    await page.locator("#topic-alerts").getByText("256 bytes").waitFor();
  });

  await context.test("asks for the API token", async (subtest) => {
    const token = "0123456789abcdef";
    const commandLine = [
      "node",
      "--genesis",
      devnet.genesis,
      "--mode=seek",
      "--listen=127.0.0.1:0",
      "--api-listen=127.0.0.1:0",
    ];
    await page.goto(await startProcess(subtest, commandLine, "api.url", { COHORTNET_API_TOKEN: token }));
    await page.getByLabel("API token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.locator('#node-state[data-state="ready"]').waitFor();
  });

  assert.deepEqual(problems, []);
});
