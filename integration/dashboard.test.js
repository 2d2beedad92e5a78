// Drives the dashboard in headless Chromium.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startBrowser } from "./browser.js";
import { startDevnet, startProcess, writeRegistration } from "./devnet.js";

const MARKUP_TOPIC = `</title><img src=x onerror="alert(1)"> & 'a/b?c#d'`;
const MARKUP_TAGS = ["<script>alert(2)</script>", `"><svg onload=alert(3)>`, "&lt;b&gt;"];

test("dashboard", async (context) => {
  const devnet = await startDevnet(context, "--topic=workers=32", "--split-threshold=20");
  const [apiURL] = devnet.api_urls;
  const browser = await startBrowser(context);
  const page = await browser.newPage({ permissions: ["clipboard-read", "clipboard-write"] });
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

  /** @param {string} state */
  async function waitForNodeState(state) {
    await page.locator(`#node-state[data-state="${state}"]`).waitFor();
  }

  /** @param {NodeJS.Signals} signal */
  function signalPeers(signal) {
    for (const { pid } of devnet.processes.filter(({ role }) => role === "peer")) {
      process.kill(pid, signal);
    }
  }

  async function drawSamples() {
    await page.getByRole("button", { name: "Draw" }).click();
    await page.getByText("20 samples,").waitFor();
  }

  await context.test("lists the topic, and shows its shard tree, cohort health and the sample mix", async () => {
    await page.goto(apiURL);
    await page.locator("#topic-list").getByRole("link", { name: "workers" }).click();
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

  await context.test("discards the mix after a split", async () => {
    await page.route("**/v1/topics/workers", async (route) => {
      const topic = await (await route.fetch()).json();
      const [parent, ...others] = topic.shards;
      const children = [..."0123"].map((digit) => ({ ...parent, prefix: parent.prefix + digit }));
      await route.fulfill({ json: { ...topic, shards: [...children, ...others] } });
    });
    await page.getByText("Draw samples to compare").waitFor();
    assert.equal(await page.locator(".column").count(), 0);
    await page.unrouteAll({ behavior: "wait" });
  });

  await context.test("draws the chosen sample size, copies the sample and marks it when it is old", async () => {
    await page.reload();
    await page.getByLabel("Sample size").fill("3");
    await drawSamples();
    await page.getByRole("button", { name: "Copy" }).click();
    await page.getByRole("button", { name: "Copied" }).waitFor();
    /** @type {{provider_id: string}[]} */
    const copied = JSON.parse(await page.evaluate(() => navigator.clipboard.readText()));
    assert.equal(copied.length, 3);
    assert.deepEqual(
      await page.locator("#sample-table td:first-child").allTextContents(),
      copied.map((provider) => provider.provider_id),
    );
    await page.locator('#sample-state[data-state="outdated"]').waitFor();
  });

  await context.test("shows markup in topic names and tags as text", async () => {
    await writeRegistration(apiURL, "PUT", MARKUP_TOPIC, { tags: [...MARKUP_TAGS, "a\u202eupg"] });
    await page.getByRole("link", { name: MARKUP_TOPIC }).click();
    await page.locator(".figures dd").first().getByText("1", { exact: true }).waitFor();
    await drawSamples();
    assert.equal(await page.locator("h1").textContent(), MARKUP_TOPIC);
    assert.deepEqual(await page.locator(".tag").allTextContents(), [...MARKUP_TAGS, "a\\u202eupg"]);
    assert.equal(await page.locator("main :is(img, svg, script)").count(), 0);
  });

  await context.test("keeps the focus and a click in progress across refreshes", async () => {
    const link = page.getByRole("link", { name: MARKUP_TOPIC });
    await link.hover();
    await page.mouse.down();
    await page.waitForResponse("**/v1/status");
    await page.waitForResponse("**/v1/status");
    assert.ok(await link.evaluate((element) => element === document.activeElement));
    await Promise.all([page.waitForEvent("load"), page.mouse.up()]);
  });

  await context.test("fits a phone", async () => {
    await drawSamples();
    await page.setViewportSize({ width: 375, height: 700 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
  });

  await context.test("explains an invalid topic", async () => {
    await openTopic("x".repeat(256));
    await page.locator("#topic-alerts").getByText("256 bytes").waitFor();
  });

  await context.test("marks a topic without providers, and names a doubtful spelling", async () => {
    await openTopic("workers ");
    await page.locator('#topic-state[data-state="empty"]').waitFor();
    assert.match(await page.locator("#topic-alerts").innerText(), /Nobody provides.*trailing whitespace/s);
  });

  await context.test("opens topics whose names are path segments", async () => {
    const topics = ["/", ".", ".."];
    await Promise.all(
      topics.map((topic) =>
        writeRegistration(apiURL, "PUT", `sha256:${createHash("sha256").update(topic).digest("hex")}`),
      ),
    );
    for (const topic of topics) {
      await page.goto(`${apiURL}/?topic=${encodeURIComponent(topic)}`);
      await page.locator('#topic-state[data-state="complete"]').waitFor();
    }
  });

  await context.test("marks a hung node before the request times out", async () => {
    await waitForNodeState("ready");
    await page.route("**/v1/status", () => {});
    await waitForNodeState("not responding");
    await waitForNodeState("unreachable");
    await page.getByText("The node does not answer").waitFor();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await waitForNodeState("ready");
  });

  await context.test("explains the error page of a proxy", async () => {
    await page.route("**/v1/status", (route) => route.fulfill({ status: 502, body: "<h1>Bad Gateway</h1>" }));
    await page.getByText("HTTP status 502").waitFor();
    await page.unrouteAll({ behavior: "wait" });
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
    for (const [text, expected] of [
      ["tökén", "only ASCII"],
      ["wrong", "does not accept"],
      [` “${token}” `, "reachable hosts"],
    ]) {
      await page.getByLabel("API token").fill(text);
      await page.getByRole("button", { name: "Sign in" }).click();
      await page.getByText(expected).first().waitFor();
    }
    await waitForNodeState("ready");

    // This node has not seen the name of the split topic.
    await page.locator("#topic-list").getByText("hash of a topic's name").waitFor();
    await page.getByRole("link", { name: "sha256:" }).click();
    await page.getByText("hash of the topic's name").waitFor();
  });

  await context.test("keeps the keyboard focus on Draw", async () => {
    await page.goto(`${apiURL}/?topic=workers`);
    const button = page.getByRole("button", { name: "Draw" });
    await button.press("Enter");
    await page.getByText("20 samples,").waitFor();
    assert.ok(await button.evaluate((element) => element === document.activeElement));
  });

  await context.test("marks an old certificate as stale, and the node as degraded", async () => {
    const cohort = { index: 0, status: "complete", size: 7, signer_count: 7, record_count: 0, age_ms: 8_001 };
    await page.route("**/v1/cohorts", (route) => route.fulfill({ json: { cohorts: [cohort] } }));
    try {
      await page.locator('.cohort[data-state="stale"]').first().waitFor();
      await waitForNodeState("degraded");
    } finally {
      await page.unrouteAll({ behavior: "wait" });
    }
  });

  await context.test("shows an ended lease as expired, and its error on request", async () => {
    const status = await (await fetch(`${apiURL}/v1/status`)).json();
    const registrations = ["2001", "2999"].map((year) => {
      return { topic: year, state: "lagging", expires_at: `${year}-01-01T00:00:00Z`, last_error: "ackCount=0" };
    });
    await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, registrations } }));
    try {
      await page.locator("#registrations").getByText("expired").waitFor();
      assert.deepEqual(await page.locator("#registrations td:nth-child(2)").allTextContents(), ["expired", "lagging"]);
      assert.equal(await page.getByText("ackCount=0").first().isVisible(), false);
    } finally {
      await page.unrouteAll({ behavior: "wait" });
    }
  });

  await context.test("shows no outage after the page was hidden", async () => {
    /** @param {boolean} isHidden */
    const setHidden = (isHidden) =>
      page.evaluate((value) => {
        Object.defineProperty(document, "hidden", { value, configurable: true });
        document.dispatchEvent(new Event("visibilitychange"));
      }, isHidden);
    await waitForNodeState("ready");
    await setHidden(true);
    await sleep(10_000);
    await page.route("**/v1/{cohorts,topics/workers}", () => {});
    await setHidden(false);
    assert.equal(await page.locator("#topic-state").textContent(), "checking");
    assert.equal(await page.locator('[data-state="stale"], #topic-alerts li').count(), 0);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.reload();
  });

  await context.test("keeps one layout when refusals follow an old snapshot", async () => {
    const shard = { prefix: "", count: 5, count_bucket: 4, age_ms: 60_000, cohort: 0 };
    const faults = [{ prefix: "", reason: "no_snapshot", detail: "" }];
    const topic = { status: "partial", population: 5, generation: 1, shards: [shard] };
    const cohort = { index: 0, status: "partial", size: 7, signer_count: 7, record_count: 0, age_ms: 60_000 };
    try {
      await page.route("**/v1/cohorts", (route) => route.fulfill({ json: { cohorts: [cohort] } }));
      await page.route("**/v1/topics/workers", (route) => route.fulfill({ json: topic }));
      await page.getByText("Providers last certified").waitFor();
      await page.locator('.cohort[data-state="stale"]').waitFor();
      const refusal = { status: "refused", reason: "", faults, complete_by: "2030-01-01T00:00:00Z" };
      await page.route("**/v1/topics/workers", (route) => route.fulfill({ status: 503, json: refusal }));
      await page.locator("#topic-alerts").getByText("Complete results are expected by").waitFor();
      assert.equal(await page.locator("#topic-state").textContent(), "stale");
      assert.equal(await page.locator(".figures dd").first().textContent(), "5");
    } finally {
      await page.unrouteAll({ behavior: "wait" });
    }
    await page.locator('#topic-state[data-state="complete"]').waitFor();
  });

  await context.test(
    "shows nothing as healthy while the peers are paused, and clears the errors afterwards",
    async () => {
      const [maxCertificateAgeMs, renderAllowanceMs, observedMs] = [8_000, 1_500, 25_000];
      const healthy = page.locator('[data-state="complete"], #node-state[data-state="ready"]');
      await waitForNodeState("ready");
      signalPeers("SIGSTOP");
      try {
        const pausedAt = Date.now();
        const ages = new Set();
        while (Date.now() - pausedAt < maxCertificateAgeMs + renderAllowanceMs) {
          ages.add((await page.locator(".leaf small").allTextContents()).join());
          await sleep(100);
        }
        assert.ok(
          ages.size > 10,
          `the page showed ${ages.size} distinct ages, expected them to advance between responses`,
        );
        await page.getByRole("button", { name: "Draw" }).click();
        while (Date.now() - pausedAt < observedMs) {
          assert.deepEqual(await healthy.allTextContents(), [], `after ${Date.now() - pausedAt} ms`);
          await sleep(100);
        }
        await page.locator("#sample-alerts li").waitFor();
        await waitForNodeState("not ready");
        assert.match(
          await page.locator("#node-alerts li").first().innerText(),
          /^The node is not ready\.[^=]*advice\.\s*$/,
        );
      } finally {
        signalPeers("SIGCONT");
      }
      await waitForNodeState("ready");
      await page.locator("#sample-alerts li").waitFor({ state: "detached" });
    },
  );

  await context.test("shows an outage", async () => {
    await page.goto(`${apiURL}/?topic=workers`);
    await waitForNodeState("ready");
    signalPeers("SIGKILL");
    await waitForNodeState("not ready");
    await page.locator("#node-alerts summary").getByText("lookups fail").waitFor();
    await page.locator("#topic-alerts").getByText("No member of the cohort answers.").waitFor();
  });

  assert.deepEqual(problems, []);
});
