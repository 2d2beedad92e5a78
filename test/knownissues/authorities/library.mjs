// Runs authorities and nodes as separate processes in private network and PID namespaces.
// A script passes its scenario to runScenario. Exit codes: 0 correct, 1 bug present, 2 setup failed.
import { execFile, execFileSync, spawn, spawnSync } from "node:child_process";
import { closeSync, mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
export class SetupError extends Error {}
const startTime = Date.now();

export function logLine(...values) {
  console.log(`[${((Date.now() - startTime) / 1000).toFixed(1).padStart(6)} s]`, ...values);
}

// Returns the first truthy result of predicate, or false after timeoutMs.
export async function waitUntil(predicate, timeoutMs, intervalMs = 500) {
  for (const deadline = Date.now() + timeoutMs; ; await sleep(intervalMs)) {
    const result = await predicate();
    if (result) return result;
    if (Date.now() >= deadline) return false;
  }
}

export async function requireCondition(description, predicate, timeoutMs, intervalMs) {
  const result = await waitUntil(predicate, timeoutMs, intervalMs);
  if (!result) throw new SetupError(`timeout after ${timeoutMs} ms: ${description}`);
  return result;
}

// Resolves to {start, end, code, body}. code is 0 after a transport error.
export function sendRequest(url, method = "GET", body = undefined) {
  return new Promise((resolveReply) => {
    const start = Date.now();
    const reportError = (error) =>
      resolveReply({ start, end: Date.now(), code: 0, body: { reason: error.code ?? error.message } });
    const request = http.request(url, { method, agent: false, timeout: 40_000 }, (response) => {
      const chunks = [];
      response
        .on("data", (chunk) => chunks.push(chunk))
        .on("error", reportError)
        .on("end", () => {
          const text = Buffer.concat(chunks).toString();
          let parsed = { text };
          try {
            parsed = JSON.parse(text);
          } catch {}
          resolveReply({ start, end: Date.now(), code: response.statusCode, body: parsed });
        });
    });
    request
      .on("timeout", () => request.destroy(new Error("timeout")))
      .on("error", reportError)
      .end(body && JSON.stringify(body));
  });
}

class Process {
  constructor(network, name, host) {
    Object.assign(this, {
      network,
      name,
      host,
      directory: join(network.directory, name),
      genesis: "genesis.json",
      flags: [],
    });
  }

  start() {
    const log = openSync(`${this.directory}.log`, "a");
    const child = spawn(this.network.binary, this.listArguments(), {
      cwd: this.network.directory,
      stdio: ["ignore", log, log],
    });
    closeSync(log);
    this.child = child;
    this.exited = new Promise((resolveExit) =>
      child.on("exit", (code, signal) => {
        if (this.child === child) this.child = undefined;
        if (!child.isExitExpected)
          logLine(
            `${this.name} exited unexpectedly: code=${code} signal=${signal}: ${this.readLog().trim().split("\n").at(-1)}`,
          );
        resolveExit(code);
      }),
    );
    return this;
  }

  async stop(signal = "SIGTERM") {
    if (!this.child) return undefined;
    this.child.isExitExpected = true;
    this.child.kill(signal);
    return this.exited;
  }

  sendSignal(signal) {
    this.child?.kill(signal);
  }
  readLog() {
    return readFileSync(`${this.directory}.log`, "utf8");
  }
}

class Authority extends Process {
  get descriptionPath() {
    return join(this.directory, "authority.json");
  }
  listArguments() {
    return [
      "authority",
      "--genesis",
      this.genesis,
      "--dir",
      this.directory,
      "--metrics-listen",
      `${this.host}:7481`,
      ...this.flags,
    ];
  }
  runCommand(...commandArguments) {
    return this.network.runCommand("authority", ...commandArguments, "--dir", this.directory);
  }
  getHealth() {
    return sendRequest(`http://${this.host}:7481/healthz`);
  }

  async getStatus() {
    const { stdout } = await this.runCommand("status", "--json");
    try {
      return JSON.parse(stdout.slice(0, stdout.lastIndexOf("}") + 1));
    } catch {
      return {};
    }
  }
}

class Node extends Process {
  port = 7410;
  get url() {
    return `http://127.0.0.1:${this.apiPort}`;
  }

  listArguments() {
    return [
      "node",
      "--genesis",
      this.genesis,
      "--dir",
      this.directory,
      "--mode",
      this.mode,
      "--listen",
      `${this.host}:${this.port}`,
      "--api-listen",
      `127.0.0.1:${this.apiPort}`,
      "--no-port-mapping",
      ...this.flags,
    ];
  }

  async getStatus() {
    return (await sendRequest(`${this.url}/v1/status`)).body;
  }
  sendRegistration(method, topic, body) {
    return sendRequest(`${this.url}/v1/topics/${topic}/registration`, method, body);
  }
  listProviders(topic) {
    return sendRequest(`${this.url}/v1/topics/${topic}/providers`);
  }

  async waitReady(timeoutMs = 120_000) {
    const status = await requireCondition(
      `${this.name} is ready`,
      async () => {
        const s = await this.getStatus();
        return s.ready && s;
      },
      timeoutMs,
    );
    this.id = status.provider_id;
  }

  async saveRegistration(method, topic, body) {
    return requireCondition(
      `${method} of topic=${topic} on ${this.name} is saved`,
      async () => {
        const reply = await this.sendRegistration(method, topic, body);
        return reply.code === 200 && reply;
      },
      90_000,
    );
  }

  // Resolves to the provider's entry, or undefined, in the next complete listing.
  async findProvider(topic, providerId) {
    const reply = await requireCondition(
      `a complete listing of topic=${topic}`,
      async () => {
        const listing = await this.listProviders(topic);
        return listing.body.status === "complete" && listing;
      },
      90_000,
    );
    return reply.body.providers.find((provider) => provider.provider_id === providerId);
  }
}

export class Network {
  authorities = [];
  nodes = [];

  constructor(binary, directory) {
    Object.assign(this, { binary, directory });
  }

  runCommand(...commandArguments) {
    // An empty home directory makes each command with --genesis a first-time seeker.
    const env = { PATH: process.env.PATH, HOME: mkdtempSync(join(this.directory, "home-")) };
    return new Promise((resolveResult) =>
      execFile(this.binary, commandArguments, { cwd: this.directory, timeout: 60_000, env }, (error, stdout, stderr) =>
        resolveResult({ code: error ? (error.code ?? -1) : 0, stdout, stderr }),
      ),
    );
  }

  async requireCommand(...commandArguments) {
    const result = await this.runCommand(...commandArguments);
    if (result.code !== 0)
      throw new SetupError(`cohortnet ${commandArguments.join(" ")}: code=${result.code}: ${result.stderr}`);
    return result;
  }

  // The documentation ranges exist only on the loopback interface of the private namespace.
  addAddress(host) {
    execFileSync("ip", ["address", "replace", `${host}/32`, "dev", "lo"]);
    return host;
  }

  async createAuthority(host = `192.0.2.${this.authorities.length + 1}`) {
    const authority = new Authority(this, `authority-${this.authorities.length}`, this.addAddress(host));
    this.authorities.push(authority);
    await this.requireCommand("authority", "keygen", "--dir", authority.directory, "--address", `${host}:7400`);
    authority.key = JSON.parse(readFileSync(authority.descriptionPath)).key;
    return authority;
  }

  createNode(mode, host = `203.0.113.${this.nodes.length + 1}`) {
    const node = new Node(this, `node-${this.nodes.length}`, this.addAddress(host));
    this.nodes.push(Object.assign(node, { mode, apiPort: 8000 + this.nodes.length }));
    return node;
  }

  async createGenesis(parameters, authorityCount = 4) {
    for (let index = 0; index < authorityCount; index++) await this.createAuthority();
    await this.requireCommand(
      "init",
      ...this.authorities.flatMap((authority) => ["--authority", authority.descriptionPath]),
      ...Object.entries(parameters).flatMap(([name, value]) => ["--set", `${name}=${value}`]),
    );
  }

  // Starts the authorities, serverCount serving nodes, providerCount providing nodes and one seeker.
  async startNetwork({ serverCount = 4, providerCount = 1, authorityCount = 4, parameters = {} } = {}) {
    await this.createGenesis(
      { cohort_size: serverCount, min_roster_size: serverCount, cohort_count: 1, puzzle_bits: 8, ...parameters },
      authorityCount,
    );
    for (const authority of this.authorities) authority.start();
    this.servers = Array.from({ length: serverCount }, () => this.createNode("serve").start());
    this.providers = Array.from({ length: providerCount }, () => this.createNode("provide").start());
    this.seeker = this.createNode("seek").start();
    await Promise.all(this.nodes.map((node) => node.waitReady()));
    logLine(
      `network is ready: authorityCount=${authorityCount} serverCount=${serverCount} providerCount=${providerCount}`,
    );
  }

  // Drops the packets that match an nftables expression, in the private network namespace.
  dropPackets(...expressions) {
    const rules = expressions.map((expression) => `add rule inet faults input ${expression} counter drop`);
    execFileSync("nft", ["-f", "-"], {
      input: [
        "add table inet faults",
        "add chain inet faults input { type filter hook input priority 0; }",
        ...rules,
        "",
      ].join("\n"),
    });
  }

  restorePackets() {
    execFileSync("nft", ["-f", "-"], { input: "add table inet faults\ndelete table inet faults\n" });
  }

  // Resolves to the command's result with its parsed standard output in body.
  async runJsonCommand(...commandArguments) {
    const result = await this.runCommand(...commandArguments, "--json");
    try {
      return { ...result, body: JSON.parse(result.stdout) };
    } catch {
      return { ...result, body: {} };
    }
  }

  async getMaxHeight() {
    const statuses = await Promise.all(this.listRunningAuthorities().map((authority) => authority.getHealth()));
    return Math.max(...statuses.map(({ body }) => body.height ?? 0));
  }

  listRunningAuthorities() {
    return this.authorities.filter((authority) => authority.child);
  }

  async approveChange(commandArguments, approvers = this.listRunningAuthorities()) {
    for (const authority of approvers)
      await this.requireCommand("authority", ...commandArguments, "--dir", authority.directory);
  }

  async stopNetwork() {
    await Promise.all([...this.nodes, ...this.authorities].map((member) => member.stop("SIGKILL")));
  }
}

// scenario(network, isControl) resolves to {isCorrect, summary}.
export async function runScenario(scenario) {
  const [scriptPath, binaryDirectory, ...options] = process.argv.slice(1);
  if (!binaryDirectory) {
    console.log(`SETUP FAILED: usage: ${scriptPath} BIN_DIRECTORY [--control]`);
    process.exit(2);
  }
  if (!process.env.IS_ISOLATED) {
    const namespaceFlags = [...(process.getuid() === 0 ? [] : ["-Ur"]), "-n", "--pid", "--fork", "--kill-child"];
    if (spawnSync("unshare", [...namespaceFlags, "true"]).status !== 0) {
      console.log("SETUP FAILED: namespaces are unavailable");
      process.exit(2);
    }
    const { status } = spawnSync("unshare", [...namespaceFlags, process.execPath, ...process.argv.slice(1)], {
      stdio: "inherit",
      env: { ...process.env, IS_ISOLATED: "1" },
    });
    process.exit(status ?? 2);
  }
  const directory = mkdtempSync(join(tmpdir(), "cohortnet-"));
  const network = new Network(resolve(binaryDirectory, "cohortnet"), directory);
  let exitCode = 2,
    resultLine;
  try {
    execFileSync("ip", ["link", "set", "lo", "up"]);
    const { isCorrect, summary } = await scenario(network, options.includes("--control"));
    [exitCode, resultLine] = isCorrect ? [0, `PASS: ${summary}`] : [1, `FAIL: ${summary}`];
  } catch (error) {
    resultLine = `SETUP FAILED: ${error instanceof SetupError ? error.message : error.stack}`;
  }
  await network.stopNetwork();
  if (process.env.KEEP_DIRECTORY) console.log(`logs: ${directory}`);
  else rmSync(directory, { recursive: true, force: true });
  console.log(resultLine);
  process.exit(exitCode);
}
