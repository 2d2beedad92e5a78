// Shared setup: one network namespace per host on a private bridge, and a mock DNS resolver.
// Requires root, Node 20, unshare and iproute2. All processes end with the script's PID namespace.
// Exit codes: 0 = correct behaviour, 1 = the defect shows, 2 = the setup failed.
import { execFile, execFileSync, spawn, spawnSync } from "node:child_process";
import dgram from "node:dgram";
import { mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { runConcurrently, sendRequest, sleep, waitUntil } from "./library.mjs";

export { runConcurrently, sendRequest, sleep, waitUntil };
export const isControl = process.argv.includes("--control");
export const token = "0123456789abcdef";
const resolverAddress = "2001:db8:ffff::53";
const runIP = (command) => execFileSync("ip", command.split(" "));

// Runs test(network) in new network, mount and PID namespaces. test returns {isCorrect, summary}.
export async function runScript(test, timeoutMs = 420_000) {
  if (!process.env.COHORTNET_TEST_NAMESPACE) {
    const { status } = spawnSync(
      "unshare",
      ["-nmpf", "--kill-child", "--mount-proc", process.execPath, ...process.argv.slice(1)],
      {
        stdio: "inherit",
        env: { ...process.env, COHORTNET_TEST_NAMESPACE: "1" },
      },
    );
    process.exit([0, 1].includes(status) ? status : 2);
  }
  const directory = mkdtempSync(join(tmpdir(), "cohortnet-connectors-"));
  const finishScript = (exitCode, summary) => {
    try {
      if (process.env.KEEP_DIRECTORY) console.log(`directory=${directory}`);
      else rmSync(directory, { recursive: true, force: true, maxRetries: 10 });
    } catch {} // A running process can have created another file.
    console.log(`${["PASS", "FAIL", "SETUP FAILED"][exitCode]}: ${summary}`);
    process.exit(exitCode);
  };
  process.on("uncaughtException", (error) => finishScript(2, error.stack));
  setTimeout(() => finishScript(2, `timeoutMs=${timeoutMs} exceeded`), timeoutMs);
  try {
    if (!process.argv[2]) throw new Error("usage: SCRIPT BIN_DIRECTORY [--control]");
    const { isCorrect, summary } = await test(new Network(resolve(process.argv[2], "cohortnet"), directory));
    finishScript(isCorrect ? 0 : 1, summary);
  } catch (error) {
    finishScript(2, error.stack);
  }
}

function encodeAddress(address) {
  if (!address.includes(":")) return Buffer.from(address.split(".").map(Number));
  const [head, tail] = address.split("::").map((part) => part.split(":"));
  return Buffer.from(
    [...head, ...Array(8 - head.length - tail.length).fill("0"), ...tail]
      .map((group) => group.padStart(4, "0"))
      .join(""),
    "hex",
  );
}

// recordsByName maps a name to its addresses. failuresByName maps a name to "timeout" or "servfail".
class MockResolver {
  recordsByName = new Map();
  failuresByName = new Map();

  constructor() {
    const socket = dgram.createSocket("udp6");
    socket
      .on("message", (query, sender) => {
        const response = this.buildResponse(query);
        if (response) socket.send(response, sender.port, sender.address);
      })
      .bind(53, resolverAddress);
  }

  buildResponse(query) {
    const labels = [];
    let offset = 12;
    for (; query[offset]; offset += query[offset] + 1)
      labels.push(query.toString("latin1", offset + 1, offset + 1 + query[offset]));
    const name = labels.join(".").toLowerCase(),
      type = query.readUInt16BE(offset + 1),
      failure = this.failuresByName.get(name);
    if (failure === "timeout") return undefined;
    const addresses = failure
      ? []
      : (this.recordsByName.get(name) ?? [])
          .map(encodeAddress)
          .filter((bytes) => bytes.length === { 1: 4, 28: 16 }[type]);
    const responseCode = failure ? 2 : this.recordsByName.has(name) ? 0 : 3;
    return Buffer.concat([
      query.subarray(0, 2),
      Buffer.from([0x85, 0x80 | responseCode, 0, 1, 0, addresses.length, 0, 0, 0, 0]),
      query.subarray(12, offset + 5),
      ...addresses.flatMap((bytes) => [Buffer.from([0xc0, 12, 0, type, 0, 1, 0, 0, 0, 1, 0, bytes.length]), bytes]),
    ]);
  }
}

export class Network {
  authorities = [];
  servers = [];
  hostCount = 0;

  constructor(binary, directory) {
    Object.assign(this, { binary, directory });
    writeFileSync(join(directory, "resolv.conf"), `nameserver ${resolverAddress}\n`);
    writeFileSync(join(directory, "token"), token);
    // Both mounts are private to the script's mount namespace.
    execFileSync("mount", ["--bind", join(directory, "resolv.conf"), "/etc/resolv.conf"]);
    execFileSync("mount", ["-t", "tmpfs", "tmpfs", "/run"]);
    [
      "link set lo up",
      "link add bridge0 type bridge mcast_snooping 0",
      "address add 198.51.100.254/24 dev bridge0",
      `address add ${resolverAddress}/32 dev bridge0 nodad`,
      "link set bridge0 up",
    ].forEach(runIP);
    this.resolver = new MockResolver();
  }

  // Each host has its own /64, and unless isIPv6Only is set an IPv4 address.
  createHost({ isIPv6Only = false } = {}) {
    const index = ++this.hostCount,
      name = `host-${index}`;
    const host = {
      name,
      ipv4: `198.51.100.${index}`,
      ipv6: `2001:db8:${index}::1`,
      runIP: (command) => runIP(`-n ${name} ${command}`),
    };
    [
      `netns add ${name}`,
      `link add veth${index} type veth peer name eth0 netns ${name}`,
      `link set veth${index} master bridge0 up`,
    ].forEach(runIP);
    ["link set lo up", `address add ${host.ipv6}/32 dev eth0 nodad`, "link set eth0 up"].forEach(host.runIP);
    if (!isIPv6Only) host.runIP(`address add ${host.ipv4}/24 dev eth0`);
    return host;
  }

  // Resolves to {exitCode, stdout, stderr, durationMs}. Without host, the command runs beside the resolver.
  runCommand(commandArguments, { host, env, timeoutMs = 90_000, binary = this.binary } = {}) {
    const [command, ...rest] = [...(host ? ["ip", "netns", "exec", host.name] : []), binary, ...commandArguments],
      startedAt = Date.now();
    const options = {
      cwd: this.directory,
      timeout: timeoutMs,
      killSignal: "SIGKILL",
      maxBuffer: 1 << 28,
      env: { ...process.env, ...env },
    };
    return new Promise((resolveResult) =>
      execFile(command, rest, options, (error, stdout, stderr) =>
        resolveResult({ exitCode: error ? (error.code ?? -1) : 0, stdout, stderr, durationMs: Date.now() - startedAt }),
      ),
    );
  }

  async runSetupCommand(commandArguments, options) {
    const result = await this.runCommand(commandArguments, options);
    if (result.exitCode !== 0) throw new Error(`cohortnet ${commandArguments.slice(0, 2).join(" ")}: ${result.stderr}`);
    return result.stdout;
  }

  // Starts four dual-stack authorities with DNS names, and serverCount serving nodes.
  async startNetwork({ serverCount = 4, parameters = {}, serverFlags = [], beforeStart = () => {} } = {}) {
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
      const host = this.createHost(),
        name = `authority-${index}`,
        dnsName = `${name}.cohortnet.test`;
      this.resolver.recordsByName.set(dnsName, [host.ipv4, host.ipv6]);
      await this.runSetupCommand(["authority", "keygen", "--dir", name, "--address", `${dnsName}:7400`]);
      initArguments.push("--authority", `${name}/authority.json`);
      this.authorities.push({
        name,
        dnsName,
        host,
        arguments: ["authority", "--genesis", "genesis.json", "--dir", name],
      });
    }
    await this.runSetupCommand(["init", "--name", "test", ...initArguments]);
    await beforeStart();
    for (const authority of this.authorities) this.startProcess(authority);
    this.servers = await Promise.all(
      Array.from({ length: serverCount }, () => this.startNode("serve", { flags: serverFlags })),
    );
  }

  async startNode(mode, { flags = [], isIPv6Only = false, waitsUntilReady = true, binary } = {}) {
    const host = this.createHost({ isIPv6Only }),
      name = `node-${this.hostCount}`,
      url = `http://[${host.ipv6}]:7480`;
    const node = this.startProcess({
      name,
      host,
      url,
      binary,
      sendRequest: (path, options) =>
        sendRequest(url + path, { headers: { Authorization: `Bearer ${token}` }, ...options }),
      arguments: [
        "node",
        "--genesis",
        "genesis.json",
        "--dir",
        name,
        "--mode",
        mode,
        "--listen",
        ":7410",
        "--no-port-mapping",
        "--api-listen",
        ":7480",
        "--api-token-file",
        "token",
        ...flags,
      ],
    });
    if (waitsUntilReady) await this.waitUntilReady(node);
    return node;
  }

  waitUntilReady(node, timeoutMs = 90_000) {
    return waitUntil(
      `readiness of ${node.name}`,
      async () => {
        if (node.hasExited) throw new Error(`${node.name} exited: ${this.readLog(node).slice(-400)}`);
        return (await node.sendRequest("/healthz")).code === 200;
      },
      timeoutMs,
    );
  }

  startProcess(member) {
    const log = openSync(join(this.directory, `${member.name}.log`), "a");
    const child = spawn("ip", ["netns", "exec", member.host.name, member.binary ?? this.binary, ...member.arguments], {
      cwd: this.directory,
      stdio: ["ignore", log, log],
    });
    const exited = new Promise((resolveExit) =>
      child.on("exit", () => {
        member.hasExited = true;
        resolveExit(true);
      }),
    );
    return Object.assign(member, { child, exited, hasExited: false });
  }

  stopProcess(member, signal = "SIGTERM") {
    member.child.kill(signal);
    return member.exited;
  }

  readLog(member) {
    return readFileSync(join(this.directory, `${member.name}.log`), "utf8");
  }

  // Registers count providers under topic, each with its own key and the longest default lease.
  addProviders(topic, count, buildFlags = () => [], concurrency = 20) {
    return runConcurrently(count, concurrency, (index) =>
      this.runSetupCommand([
        "advertise",
        topic,
        "--genesis",
        "genesis.json",
        "--dir",
        `provider-${index}`,
        "--lease",
        "10m",
        ...buildFlags(index),
      ]),
    );
  }
}

// Resolves to the provider ID once the registration is saved.
export async function advertiseTopic(node, topic, body = { lease_seconds: 30 }) {
  const reply = await node.sendRequest(`/v1/topics/${topic}/registration`, { method: "PUT", body });
  if (reply.code !== 200) throw new Error(`advertise topic=${topic}: code=${reply.code}: ${reply.text ?? reply.error}`);
  return reply.body.provider_id;
}

// Looks providerId up once per second. Resolves to the counts of complete results with and without it, and of failures.
export async function observeProvider(observer, topic, providerId, durationMs) {
  const counts = { present: 0, absent: 0, failed: 0 };
  for (const deadline = Date.now() + durationMs; Date.now() < deadline; await sleep(1000)) {
    const { body } = await observer.sendRequest(`/v1/topics/${topic}/providers/${providerId}`);
    counts[body.status !== "complete" ? "failed" : body.providers.length ? "present" : "absent"]++;
  }
  return counts;
}
