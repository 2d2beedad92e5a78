// Shared setup of the reproduction scripts. Requires Node 20, unshare and ip.
// Exit codes: 0 = correct behaviour, 1 = the defect shows, 2 = the setup failed.
import { execFile, execFileSync, spawn, spawnSync } from "node:child_process";
import { mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
export const isControl = process.argv.includes("--control");
const children = new Set();

// Runs test(network) in a new network namespace and temporary directory. test returns {isCorrect, summary}.
export async function runScript(test, timeoutMs = 300_000) {
  if (!process.env.COHORTNET_TEST_NAMESPACE) {
    const flags = process.getuid() === 0 ? "-n" : "-rn";
    const { status } = spawnSync("unshare", [flags, process.execPath, ...process.argv.slice(1)], {
      stdio: "inherit",
      env: { ...process.env, COHORTNET_TEST_NAMESPACE: "1" },
    });
    process.exit(status ?? 2);
  }
  const directory = mkdtempSync(join(tmpdir(), "cohortnet-test-"));
  const finishScript = (exitCode, summary) => {
    for (const child of children) child.kill("SIGKILL");
    if (process.env.KEEP_DIRECTORY) console.log(`directory=${directory}`);
    else rmSync(directory, { recursive: true, force: true, maxRetries: 10 });
    console.log(`${["PASS", "FAIL", "SETUP FAILED"][exitCode]}: ${summary}`);
    process.exit(exitCode);
  };
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => finishScript(2, `received ${signal}`));
  process.on("uncaughtException", (error) => finishScript(2, error.stack));
  setTimeout(() => finishScript(2, `timeoutMs=${timeoutMs} exceeded`), timeoutMs);
  try {
    if (!process.argv[2]) throw new Error("usage: SCRIPT BIN_DIRECTORY [--control]");
    execFileSync("ip", ["link", "set", "lo", "up"]);
    const { isCorrect, summary } = await test(new Network(resolve(process.argv[2], "cohortnet"), directory));
    finishScript(isCorrect ? 0 : 1, summary);
  } catch (error) {
    finishScript(2, error.message);
  }
}

// Throws if predicate is still false after timeoutMs.
export async function waitUntil(description, predicate, timeoutMs = 60_000) {
  for (const deadline = Date.now() + timeoutMs; !(await predicate()); await sleep(200)) {
    if (Date.now() > deadline) throw new Error(`${description}: not reached within timeoutMs=${timeoutMs}`);
  }
}

// Resolves to {code, headers, buffer, text, body, durationMs}, or to {code: 0, error} after a transport error.
export function sendRequest(url, { method = "GET", body, timeoutMs = 40_000, agent = false, ...options } = {}) {
  return new Promise((resolveReply) => {
    const startedAt = Date.now();
    const reportError = (error) =>
      resolveReply({ code: 0, error: error.code ?? error.message, body: {}, durationMs: Date.now() - startedAt });
    const request = http.request(
      url,
      { method, agent, signal: AbortSignal.timeout(timeoutMs), ...options },
      (response) => {
        const chunks = [];
        response
          .on("data", (chunk) => chunks.push(chunk))
          .on("error", reportError)
          .on("end", () => {
            const buffer = Buffer.concat(chunks);
            const reply = {
              code: response.statusCode,
              headers: response.headers,
              buffer,
              text: buffer.toString(),
              body: {},
              durationMs: Date.now() - startedAt,
            };
            try {
              reply.body = JSON.parse(reply.text);
            } catch {} // The body stays empty if the response is not JSON.
            resolveReply(reply);
          });
      },
    );
    request
      .on("error", reportError)
      .end(body === undefined || Buffer.isBuffer(body) || typeof body === "string" ? body : JSON.stringify(body));
  });
}

// Calls task(index) for each index below count, with at most concurrency calls in progress.
export async function runConcurrently(count, concurrency, task) {
  const results = [];
  let nextIndex = 0;
  await Promise.all(
    Array.from({ length: concurrency }, async () => {
      for (let index = nextIndex++; index < count; index = nextIndex++) results[index] = await task(index);
    }),
  );
  return results;
}

export function readMemoryMiB(member, field = "VmRSS") {
  return Math.round(
    readFileSync(`/proc/${member.child.pid}/status`, "utf8").match(new RegExp(`${field}:\\s+(\\d+)`))[1] / 1024,
  );
}

export class Network {
  authorities = [];
  servers = [];
  nodeCount = 0;

  constructor(binary, directory) {
    Object.assign(this, { binary, directory });
  }

  // Resolves to {exitCode, stdout, stderr}.
  runCommand(...commandArguments) {
    return new Promise((resolveResult) => {
      const options = { cwd: this.directory, timeout: 90_000, killSignal: "SIGKILL", maxBuffer: 1 << 28 };
      const child = execFile(this.binary, commandArguments, options, (error, stdout, stderr) => {
        children.delete(child);
        resolveResult({ exitCode: error ? (error.code ?? -1) : 0, stdout, stderr });
      });
      children.add(child);
    });
  }

  async runSetupCommand(...commandArguments) {
    const result = await this.runCommand(...commandArguments);
    if (result.exitCode !== 0) throw new Error(`cohortnet ${commandArguments.slice(0, 2).join(" ")}: ${result.stderr}`);
    return result.stdout;
  }

  // A public network gives each process its own address of 198.51.100.0/24 on the namespace's loopback interface.
  allocateAddress(hostIndex) {
    if (!this.isPublic) return "127.0.0.1";
    const ip = `198.51.100.${hostIndex}`,
      defaultSource = "198.51.100.250";
    for (const address of [defaultSource, ip]) execFileSync("ip", ["address", "replace", `${address}/32`, "dev", "lo"]);
    execFileSync("ip", ["route", "replace", "local", ip, "dev", "lo", "table", "local", "src", defaultSource]);
    return ip;
  }

  // Starts four authorities and serverCount serving nodes, which form one cohort.
  async startNetwork({ serverCount = 5, parameters = {}, isPublic = false, serverFlags = [] } = {}) {
    this.isPublic = isPublic;
    const settings = {
      cohort_size: serverCount,
      cohort_count: 1,
      min_roster_size: serverCount,
      puzzle_bits: 4,
      max_keys_per_address: 0,
      max_keys_per_subnet: 0,
      ...parameters,
    };
    const initArguments = Object.entries(settings).flatMap(([name, value]) => ["--set", `${name}=${value}`]);
    for (let index = 0; index < 4; index++) {
      await this.runSetupCommand(
        "authority",
        "keygen",
        "--dir",
        `authority-${index}`,
        "--address",
        `${this.allocateAddress(1 + index)}:${7000 + 2 * index}`,
      );
      initArguments.push("--authority", `authority-${index}/authority.json`);
    }
    this.networkId = (await this.runSetupCommand("init", "--name", "test", ...initArguments)).match(/[0-9a-f]{64}/)[0];
    for (let index = 0; index < 4; index++) {
      const name = `authority-${index}`;
      this.authorities.push(
        this.startProcess({ name, arguments: ["authority", "--genesis", "genesis.json", "--dir", name] }),
      );
    }
    this.servers = await Promise.all(Array.from({ length: serverCount }, () => this.startNode("serve", serverFlags)));
  }

  // Resolves once the node is ready. Its API listens on loopback unless flags has --api-listen.
  async startNode(mode, flags = [], { commandPrefix, waitsUntilReady = true } = {}) {
    const index = this.nodeCount++;
    const name = `node-${index}`,
      ip = this.allocateAddress(10 + index),
      port = 7100 + index,
      apiPort = 8100 + index;
    const apiFlags = flags.includes("--api-listen") ? [] : ["--api-listen", `127.0.0.1:${apiPort}`];
    const node = this.startProcess({
      name,
      ip,
      port,
      apiPort,
      commandPrefix,
      url: `http://127.0.0.1:${apiPort}`,
      arguments: [
        "node",
        "--genesis",
        "genesis.json",
        "--dir",
        name,
        "--mode",
        mode,
        "--listen",
        `${ip}:${port}`,
        "--no-port-mapping",
        ...apiFlags,
        ...flags,
      ],
    });
    if (waitsUntilReady) await this.waitUntilReady(node);
    return node;
  }

  waitUntilReady(node) {
    return waitUntil(
      `readiness of ${node.name}`,
      async () => {
        if (node.hasExited) throw new Error(`${node.name} exited: ${this.readLog(node).slice(-400)}`);
        return (await sendRequest(`${node.url}/healthz`)).code === 200;
      },
      90_000,
    );
  }

  startProcess(member) {
    const [command, ...commandArguments] = [...(member.commandPrefix ?? []), this.binary, ...member.arguments];
    const log = openSync(join(this.directory, `${member.name}.log`), "a");
    const child = spawn(command, commandArguments, { cwd: this.directory, stdio: ["ignore", log, log] });
    children.add(child);
    const exited = new Promise((resolveExit) =>
      child.on("exit", (exitCode) => {
        children.delete(child);
        member.hasExited = true;
        resolveExit(exitCode);
      }),
    );
    return Object.assign(member, { child, exited, hasExited: false });
  }

  stopProcess(member, signal = "SIGKILL") {
    member.child.kill(signal);
    return member.exited;
  }

  readLog(member) {
    return readFileSync(join(this.directory, `${member.name}.log`), "utf8");
  }

  // Registers count providers under topic, each with its own key and the longest default lease.
  async addProviders(topic, count, buildFlags = () => [], concurrency = 12) {
    await runConcurrently(count, concurrency, (index) =>
      this.runSetupCommand(
        "advertise",
        topic,
        "--genesis",
        "genesis.json",
        "--dir",
        `provider-${index}`,
        "--lease",
        "10m",
        ...buildFlags(index),
      ),
    );
  }
}

// Returns the advertise flags of a valid record of 1,519 bytes.
export function buildLargeRecordFlags(providerIndex) {
  const tags = Array.from({ length: 16 }, (_, tagIndex) => `${providerIndex}-${tagIndex}`.padEnd(64, "x"));
  return [
    ...tags.flatMap((tag) => ["--tag", tag]),
    "--payload",
    Buffer.alloc(256).toString("base64"),
    "--address",
    "/ip4/192.0.2.1/tcp/1",
  ];
}

// Limits the datagrams to UDP port to rate, such as "256kbit", with a queue of 250 ms.
export function limitDownlink(port, rate) {
  for (const command of [
    "qdisc add dev lo root handle 1: htb",
    "class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 60000",
    `qdisc add dev lo parent 1:1 tbf rate ${rate} burst 1600 latency 250ms`,
    `filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip dport ${port} 0xffff flowid 1:1`,
  ])
    execFileSync("tc", command.split(" "));
}
