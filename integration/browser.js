// Starts headless Chromium. $CHROMIUM is its path; the default is "chromium" on PATH.

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

/**
 * Returns a browser that reaches only 127.0.0.1, and closes when the test ends.
 * @param {import("node:test").TestContext} context
 */
export async function startBrowser(context) {
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
  });
  context.after(() => browser.close());
  return browser;
}
