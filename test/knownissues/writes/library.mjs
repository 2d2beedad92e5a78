// Shared setup. Usage of a script: SCRIPT BIN_DIRECTORY [--control].
// Exit code: 0 product is right, 1 bug shows, 2 setup failed. Needs Node 20, Linux, iproute2, nftables and, for clock faults, an x86-64 C compiler.
// A script runs in private network, mount and PID namespaces, so all its processes end with it.
// KEEP_DIRECTORY=1 keeps the temporary directory with the logs.
import { execFile, execFileSync, spawn, spawnSync } from "node:child_process";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
export const isControl = process.argv.includes("--control");
const startTime = Date.now();
let binary;

export class SetupError extends Error {}
export const log = (...values) =>
  console.log(`[${((Date.now() - startTime) / 1000).toFixed(1).padStart(6)} s]`, ...values);
export const runCommand = (file, ...commandArguments) =>
  execFileSync(file, commandArguments, { encoding: "utf8", stdio: ["ignore", "pipe", "pipe"] });
export const runCohortnet = (...commandArguments) => runCommand(binary, ...commandArguments);
// Resolves to {code, output}, where output holds both streams.
export const runCohortnetAsync = (...commandArguments) =>
  new Promise((resolve) =>
    execFile(binary, commandArguments, (error, stdout, stderr) =>
      resolve({ code: error?.code ?? 0, output: (stdout + stderr).trim() }),
    ),
  );

// Calls test in new namespaces. test returns {isBugPresent, summary}.
export async function runScript(test) {
  if (!process.argv[2] || !fs.existsSync(path.join(process.argv[2], "cohortnet"))) {
    console.log("SETUP FAILED: usage: SCRIPT BIN_DIRECTORY [--control]");
    process.exit(2);
  }
  binary = path.resolve(process.argv[2], "cohortnet");
  if (!process.env.TEST_DIRECTORY) {
    const directory = fs.mkdtempSync(path.join(os.tmpdir(), "cohortnet-"));
    const flags = [...(process.getuid() === 0 ? [] : ["-Ur"]), "-nmpf", "--mount-proc", "--kill-child"];
    const { status } = spawnSync("unshare", [...flags, process.execPath, ...process.argv.slice(1)], {
      stdio: "inherit",
      env: { ...process.env, TEST_DIRECTORY: directory },
    });
    const isFinished = fs.existsSync(path.join(directory, "finished"));
    if (!process.env.KEEP_DIRECTORY) fs.rmSync(directory, { recursive: true, force: true });
    if (!isFinished) console.log(`SETUP FAILED: the script ended early with status=${status}`);
    process.exit(isFinished ? status : 2);
  }
  process.chdir(process.env.TEST_DIRECTORY);
  if (process.env.KEEP_DIRECTORY) log(`directory=${process.cwd()}`);
  let exitCode = 2;
  try {
    runCommand("ip", "link", "set", "lo", "up");
    const { isBugPresent, summary } = await test();
    console.log(`${isBugPresent ? "FAIL" : "PASS"}: ${summary}`);
    exitCode = isBugPresent ? 1 : 0;
  } catch (error) {
    console.log(`SETUP FAILED: ${error instanceof SetupError ? error.message : error.stack}`);
  }
  fs.writeFileSync("finished", "");
  process.exit(exitCode);
}

// Returns the first truthy result of predicate, or undefined after timeoutMs.
export async function waitUntil(predicate, timeoutMs, intervalMs = 250) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(intervalMs)) {
    const result = await predicate();
    if (result) return result;
  }
}

export async function requireWithin(description, timeoutMs, predicate) {
  const result = await waitUntil(predicate, timeoutMs);
  if (!result) throw new SetupError(`timeout after ${timeoutMs} ms: ${description}`);
  return result;
}

// Resolves to {start, end, code, body}. code is 0 after a transport error.
export function sendRequest(url, method = "GET", body, timeoutMs = 40_000) {
  return new Promise((resolve) => {
    const start = Date.now();
    const reportError = (error) =>
      resolve({ start, end: Date.now(), code: 0, body: { reason: error.code ?? error.message } });
    const request = http.request(url, { method, agent: false, signal: AbortSignal.timeout(timeoutMs) }, (response) => {
      let text = "";
      response
        .setEncoding("utf8")
        .on("data", (chunk) => (text += chunk))
        .on("error", reportError)
        .on("end", () => {
          let parsed;
          try {
            parsed = JSON.parse(text);
          } catch {
            parsed = { text };
          }
          resolve({ start, end: Date.now(), code: response.statusCode, body: parsed });
        });
    });
    request.on("error", reportError).end(body && JSON.stringify(body));
  });
}

// Go reads the vDSO, so the preloaded library gives one process a replacement vDSO. No other clock changes.
const CLOCK_SHIM_SOURCE = `
#include <elf.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
/* wall offset, monotonic offset, slew start and slew duration (all in ns), slew rate in ppm */
#define SETTINGS ((volatile long *)0x100000000000)
#ifdef VDSO
static long read_clock(long id) {
  long result, time[2];
  __asm__ volatile("syscall" : "=a"(result) : "a"(228L), "D"(id), "S"(time) : "rcx", "r11", "memory");
  return time[0] * 1000000000 + time[1];
}
long __vdso_clock_gettime(int id, long *time) {
  long now = read_clock(id) + SETTINGS[id & 1];
  if (SETTINGS[4]) {
    long elapsed = read_clock(0) - SETTINGS[2];
    now += (elapsed < 0 ? 0 : elapsed > SETTINGS[3] ? SETTINGS[3] : elapsed) * SETTINGS[4] / 1000000;
  }
  time[0] = now / 1000000000;
  time[1] = now % 1000000000;
  return 0;
}
#else
__attribute__((constructor)) static void replace_vdso(int argc, char **argv, char **environment) {
  mmap((void *)SETTINGS, 40, PROT_READ, MAP_SHARED | MAP_FIXED, open(getenv("CLOCK_FILE"), O_RDONLY), 0);
  /* The kernel's receive timestamps are not shifted, so setsockopt (54) with SO_TIMESTAMP_NEW (63) fails with ENOPROTOOPT (92). */
  struct sock_filter filter[] = {
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, 54, 0, 3),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 32), BPF_JUMP(BPF_JMP | BPF_JEQ, 63, 0, 1),
    BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | 92), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, filter})) abort();
  /* With HIDE_RAW_CLOCK, clock_gettime (228) of CLOCK_MONOTONIC_RAW (4) fails, so the node uses the shifted monotonic clock. */
  struct sock_filter raw_filter[] = {
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, 228, 0, 3),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16), BPF_JUMP(BPF_JMP | BPF_JEQ, 4, 0, 1),
    BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | 22), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  if (getenv("HIDE_RAW_CLOCK") && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, raw_filter})) abort();
  while (*environment++) {}
  for (Elf64_auxv_t *entry = (void *)environment; entry->a_type; entry++)
    if (entry->a_type == AT_SYSINFO_EHDR)
      entry->a_un.a_val = (long)mmap(0, 65536, PROT_READ | PROT_EXEC, MAP_PRIVATE, open("vdso.so", O_RDONLY), 0);
}
#endif
`;

function buildClockShim() {
  if (fs.existsSync("shim.so")) return;
  fs.writeFileSync("shim.c", CLOCK_SHIM_SOURCE);
  runCommand("cc", "-shared", "-fPIC", "-O1", "shim.c", "-o", "shim.so");
  runCommand(
    "cc",
    "-shared",
    "-fPIC",
    "-O1",
    "-fno-stack-protector",
    "-nostdlib",
    "-DVDSO",
    "-Wl,-soname,LINUX_2.6,--default-symver",
    "shim.c",
    "-o",
    "vdso.so",
  );
}

class Program {
  constructor(name, ip, commandArguments) {
    Object.assign(this, { name, ip, commandArguments });
  }

  start() {
    const logFile = fs.openSync(`${this.name}.log`, "a");
    const clockEnvironment = this.hasOwnClock
      ? {
          LD_PRELOAD: path.resolve("shim.so"),
          CLOCK_FILE: `${this.name}.clock`,
          ...(this.isVirtualMachine && { HIDE_RAW_CLOCK: "1" }),
        }
      : {};
    // A separate session prevents the SIGHUP that a stopped process receives when its process group is orphaned.
    const child = spawn(this.binary ?? binary, this.commandArguments, {
      detached: true,
      stdio: ["ignore", logFile, logFile],
      env: { ...process.env, HOME: process.cwd(), ...clockEnvironment },
    });
    fs.closeSync(logFile);
    this.child = child;
    this.isExitExpected = false;
    this.exited = new Promise((resolve) =>
      child.on("exit", (code, signal) => {
        if (!this.isExitExpected) log(`${this.name} exited unexpectedly: code=${code}, signal=${signal}`);
        this.child = undefined;
        resolve(code);
      }),
    );
    return this;
  }

  sendSignal(signal) {
    this.child?.kill(signal);
  }
  stop(signal = "SIGKILL") {
    this.isExitExpected = true;
    this.sendSignal(signal);
    return this.exited;
  }
  readLog() {
    return fs.readFileSync(`${this.name}.log`, "utf8");
  }

  // The first call must precede start. A slew changes the rate of both clocks, as adjtimex does.
  setClock({ wallOffsetMs = 0, monotonicOffsetMs = 0, slewStartTime = 0, slewDurationMs = 0, slewPpm = 0 } = {}) {
    buildClockShim();
    const values = [wallOffsetMs, monotonicOffsetMs, slewStartTime, slewDurationMs].map(
      (ms) => BigInt(Math.round(ms)) * 1_000_000n,
    );
    fs.writeFileSync(`${this.name}.clock`, Buffer.from(new BigInt64Array([...values, BigInt(slewPpm)]).buffer), {
      flag: this.hasOwnClock ? "r+" : "w",
    });
    this.hasOwnClock = true;
    return this;
  }
}

class Node extends Program {
  call(method, route, body, timeoutMs) {
    return sendRequest(`${this.url}${route}`, method, body, timeoutMs);
  }
  advertise(topic, body = {}) {
    return this.call("PUT", `/v1/topics/${topic}/registration`, body);
  }
  withdraw(topic) {
    return this.call("DELETE", `/v1/topics/${topic}/registration`);
  }
  getRegistration(topic) {
    return this.call("GET", `/v1/topics/${topic}/registration`);
  }
  listProviders(topic) {
    return this.call("GET", `/v1/topics/${topic}/providers`);
  }
  async getStatus() {
    return (await this.call("GET", "/v1/status")).body;
  }
  waitForApi() {
    return requireWithin(
      `the API of ${this.name}`,
      30_000,
      async () => (await this.call("GET", "/v1/openapi.yaml")).code === 200,
    );
  }
  waitForReadiness(timeoutMs = 120_000) {
    return requireWithin(
      `readiness of ${this.name}`,
      timeoutMs,
      async () => (await this.call("GET", "/healthz")).code === 200,
    );
  }

  async requireAdvertisement(topic, body) {
    const reply = await this.advertise(topic, body);
    if (reply.code !== 200)
      throw new SetupError(`PUT topic=${topic} on ${this.name}: code=${reply.code}, reason=${reply.body.reason}`);
    this.providerId = reply.body.provider_id;
    return reply;
  }
}

// Four authorities and serverCount serving nodes, each with its own address on the namespace's loopback interface.
export class Network {
  authorities = [];
  servers = [];
  nodeCount = 0;

  // release, if set, is the program that creates the network and runs its authorities and servers.
  constructor({ serverCount = 4, parameters = {}, release } = {}) {
    const runCohortnet = (...commandArguments) => runCommand(release ?? binary, ...commandArguments);
    const settings = { cohort_size: serverCount, cohort_count: 1, puzzle_bits: 8, ...parameters };
    const initArguments = Object.entries(settings).flatMap(([name, value]) => ["--set", `${name}=${value}`]);
    for (let index = 1; index <= 4; index++) {
      const name = `authority${index}`,
        ip = `203.0.113.${index}`;
      runCommand("ip", "address", "add", `${ip}/32`, "dev", "lo");
      runCohortnet("authority", "keygen", "--dir", name, "--address", `${ip}:24000`);
      initArguments.push("--authority", `${name}/authority.json`);
      this.authorities.push(new Program(name, ip, ["authority", "--genesis", "genesis.json", "--dir", name]));
    }
    // A command with --genesis binds no address, so it gets one source address for all authorities.
    runCommand("ip", "address", "add", "203.0.113.200/32", "dev", "lo");
    for (const { ip } of this.authorities)
      runCommand("ip", "route", "replace", "local", ip, "dev", "lo", "table", "local", "src", "203.0.113.200");
    runCohortnet("init", ...initArguments);
    for (let index = 1; index <= serverCount; index++) this.servers.push(this.createNode(`server${index}`, "serve"));
    for (const program of [...this.authorities, ...this.servers]) program.binary = release;
  }

  createNode(name, mode, flags = []) {
    const index = 10 + ++this.nodeCount,
      ip = `203.0.113.${index}`,
      apiAddress = `127.0.0.1:${24100 + index}`;
    runCommand("ip", "address", "add", `${ip}/32`, "dev", "lo");
    const node = new Node(name, ip, [
      "node",
      "--genesis",
      "genesis.json",
      "--dir",
      name,
      "--mode",
      mode,
      "--no-port-mapping",
      "--listen",
      `${ip}:24010`,
      "--api-listen",
      apiAddress,
      "--log-level",
      process.env.LOG_LEVEL ?? "info",
      ...flags,
    ]);
    node.url = `http://${apiAddress}`;
    return node;
  }

  async start(...otherNodes) {
    for (const program of [...this.authorities, ...this.servers, ...otherNodes]) program.start();
    for (const node of [...this.servers, ...otherNodes]) await node.waitForReadiness();
    log("the network is ready");
  }
}

// Returns "listed", "absent" (a complete result without providerId), or the status and the reasons of a failure.
export function classifyListing(reply, providerId) {
  if (reply.code === 200 && reply.body.status === "complete")
    return reply.body.providers.some((provider) => provider.provider_id === providerId) ? "listed" : "absent";
  return `${reply.body.status ?? "error"}:${[...new Set(reply.body.faults?.map((fault) => fault.reason) ?? [reply.body.reason])]}`;
}

// Calls getOutcome every intervalMs and logs each change. stop resolves to all {time, outcome} samples.
export function startMonitor(label, getOutcome, intervalMs = 500) {
  const samples = [];
  let isRunning = true;
  const finished = (async () => {
    for (; isRunning; await sleep(intervalMs)) {
      const time = Date.now(),
        outcome = await getOutcome();
      if (outcome !== samples.at(-1)?.outcome) log(`${label}: ${outcome}`);
      samples.push({ time, outcome });
    }
  })();
  return {
    samples,
    stop: async () => {
      isRunning = false;
      await finished;
      return samples;
    },
  };
}

export function countOutcomes(samples) {
  const counts = {};
  for (const { outcome } of samples) counts[outcome] = (counts[outcome] ?? 0) + 1;
  return counts;
}

// Drops all datagrams from and to the given nodes until the returned function is called.
export function disconnectNodes(...nodes) {
  const addresses = nodes.map(({ ip }) => ip).join(", ");
  runCommand(
    "nft",
    `add table ip partition; add chain ip partition input { type filter hook input priority 0; }; add rule ip partition input meta l4proto udp ip saddr { ${addresses} } drop; add rule ip partition input meta l4proto udp ip daddr { ${addresses} } drop`,
  );
  return () => runCommand("nft", "delete table ip partition");
}

// Copies the data directory while the process is paused, as a file system snapshot would.
export function createBackup(node) {
  node.sendSignal("SIGSTOP");
  runCommand("cp", "-a", node.name, `${node.name}.backup`);
  node.sendSignal("SIGCONT");
}

export async function restoreBackup(node) {
  await node.stop("SIGTERM");
  fs.rmSync(node.name, { recursive: true });
  runCommand("cp", "-a", `${node.name}.backup`, node.name);
  await node.start().waitForApi();
  log(`restored ${node.name}`);
}

// Returns "capacity=N" for a listed provider, and otherwise the result of classifyListing.
export async function describeListing(seeker, topic, providerId) {
  const reply = await seeker.listProviders(topic),
    outcome = classifyListing(reply, providerId);
  return outcome === "listed"
    ? `capacity=${reply.body.providers.find((provider) => provider.provider_id === providerId).capacity}`
    : outcome;
}

// Samples getOutcome for durationMs, and returns the last outcome that came from a complete result.
export async function getFinalOutcome(getOutcome, durationMs) {
  const monitor = startMonitor("lookup", getOutcome);
  await sleep(durationMs);
  const sample = (await monitor.stop()).findLast(({ outcome }) => !outcome.includes(":"));
  if (!sample || sample.time < Date.now() - 10_000) throw new SetupError("no complete result in the last 10 s");
  return sample.outcome;
}

export function requireCode(description, reply, expectedCode) {
  log(`${description}: code=${reply.code}${reply.body.reason ? `, reason=${reply.body.reason}` : ""}`);
  if (reply.code !== expectedCode) throw new SetupError(`${description}: code=${reply.code}, expected ${expectedCode}`);
  return reply;
}
