// Shared setup of the reproduction scripts. Needs Node 20, unshare and iproute2; some scripts need nftables or Go.
// A script runs in private network and PID namespaces, so all its processes end with it.
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { copyFileSync, mkdirSync, mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import http from "node:http";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
export const isControl = process.argv.includes("--control");
export const binary = join(resolve(process.argv[2] ?? "."), "cohortnet");
export const checkoutDirectory = process.cwd();
export const directory = process.env.SCENARIO_DIRECTORY ?? mkdtempSync(join(tmpdir(), "cohortnet-"));
export const genesisPath = join(directory, "genesis.json");

// Builds goPrograms ({name: source}), then calls scenario inside the namespaces. scenario returns {isFaulty, summary}.
export async function runScenario(scenario, goPrograms = {}) {
  let exitCode = 2;
  try {
    if (!process.argv[2] || process.argv[2].startsWith("--"))
      throw new Error("usage: SCRIPT BIN_DIRECTORY [--control]");
    if (process.env.SCENARIO_DIRECTORY) {
      execFileSync("ip", ["link", "set", "lo", "up"]);
      const { isFaulty, summary } = await scenario();
      console.log(`${isFaulty ? "FAIL" : "PASS"}: ${summary}`);
      process.exit(isFaulty ? 1 : 0);
    }
    for (const [name, source] of Object.entries(goPrograms)) buildGoProgram(name, source);
    const flags = [process.getuid() === 0 ? "-npf" : "-Urnpf", "--kill-child"];
    const child = spawnSync("unshare", [...flags, process.execPath, ...process.argv.slice(1)], {
      stdio: "inherit",
      env: { ...process.env, SCENARIO_DIRECTORY: directory },
    });
    if (child.error || ![0, 1, 2].includes(child.status))
      throw new Error(`unshare ended with status=${child.status}: ${child.error ?? child.signal}`);
    exitCode = child.status;
  } catch (error) {
    console.log(`SETUP FAILED: ${error.message}`);
  }
  if (!process.env.SCENARIO_DIRECTORY && !process.env.KEEP_DIRECTORY)
    rmSync(directory, { recursive: true, force: true });
  process.exit(exitCode);
}

process.on("uncaughtException", (error) => {
  console.log(`SETUP FAILED: ${error.stack}`);
  process.exit(2);
});

// Builds source as a module of its own that uses the checkout in the current directory.
function buildGoProgram(name, source) {
  const moduleDirectory = join(directory, `${name}-module`);
  mkdirSync(moduleDirectory);
  const requirements = readFileSync(join(checkoutDirectory, "libp2p/go.mod"), "utf8").replace(
    /^(module|replace) .*$/gm,
    "",
  );
  writeFileSync(
    join(moduleDirectory, "go.mod"),
    `module reproduction\n${requirements}
require example.com/cohortnet/libp2p v0.0.0
replace example.com/cohortnet => ${checkoutDirectory}
replace example.com/cohortnet/libp2p => ${checkoutDirectory}/libp2p\n`,
  );
  copyFileSync(join(checkoutDirectory, "libp2p/go.sum"), join(moduleDirectory, "go.sum"));
  writeFileSync(join(moduleDirectory, "main.go"), source);
  execFileSync("go", ["build", "-mod=mod", "-o", join(directory, name), "."], {
    cwd: moduleDirectory,
    stdio: ["ignore", "inherit", "inherit"],
  });
}

export async function waitUntil(description, predicate, timeoutMs = 60_000, intervalMs = 250) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(intervalMs)) {
    const result = await predicate();
    if (result) return result;
  }
  throw new Error(`timeout of ${timeoutMs} ms while waiting until ${description}`);
}

// Starts a process whose standard error goes to NAME.log.
export function startProcess(name, command, commandArguments, options = {}) {
  return spawn(command, commandArguments, {
    cwd: directory,
    stdio: ["pipe", "pipe", openSync(join(directory, `${name}.log`), "a")],
    ...options,
  });
}

export function readJSONLines(stream, handleValue) {
  createInterface({ input: stream }).on("line", (line) => line.trim() && handleValue(JSON.parse(line)));
}

// Runs cohortnet and resolves to {code, stdout, stderr, durationMs}. code is null if timeoutMs has passed.
export function runCommand(commandArguments, { timeoutMs = 60_000, command = binary, env } = {}) {
  return new Promise((resolveResult) => {
    const result = { stdout: "", stderr: "" },
      startedAt = Date.now();
    const child = spawn(command, commandArguments, {
      cwd: directory,
      timeout: timeoutMs,
      killSignal: "SIGKILL",
      env: { ...process.env, ...env },
    });
    child.stdout.on("data", (text) => (result.stdout += text));
    child.stderr.on("data", (text) => (result.stderr += text));
    child.on("close", (code) => resolveResult({ ...result, code, durationMs: Date.now() - startedAt }));
  });
}

export async function requireCommand(commandArguments, options) {
  const result = await runCommand(commandArguments, options);
  if (result.code !== 0)
    throw new Error(`cohortnet ${commandArguments.join(" ")} exited with code=${result.code}: ${result.stderr}`);
  return result.stdout.trim();
}

// Resolves to {code, body}. code is 0 after a transport error.
export function sendRequest(url, { method = "GET", body, headers } = {}) {
  return new Promise((resolveReply) => {
    const reportError = (error) => resolveReply({ code: 0, body: { reason: error.message } });
    http
      .request(url, { method, headers, agent: false }, (response) => {
        const chunks = [];
        response
          .on("data", (chunk) => chunks.push(chunk))
          .on("error", reportError)
          .on("end", () => {
            const text = Buffer.concat(chunks).toString();
            try {
              resolveReply({ code: response.statusCode, body: JSON.parse(text) });
            } catch {
              resolveReply({ code: response.statusCode, body: { text } });
            }
          });
      })
      .on("error", reportError)
      .end(body === undefined || typeof body === "string" ? body : JSON.stringify(body));
  });
}

let nodeCount = 0;

// Starts "cohortnet node". Its UDP port and its API port are both node.port.
export function startNode(mode, flags = [], environment = {}) {
  const port = 25000 + nodeCount++,
    name = `${mode}-${port}`,
    address = `127.0.0.1:${port}`;
  const node = { name, port, url: `http://${address}` };
  node.start = () =>
    (node.process = startProcess(
      name,
      binary,
      [
        "node",
        "--genesis",
        genesisPath,
        "--dir",
        name,
        "--mode",
        mode,
        "--listen",
        address,
        "--api-listen",
        address,
        "--no-port-mapping",
        ...flags,
      ],
      { env: { ...process.env, ...environment } },
    ));
  node.start();
  return node;
}

export const waitUntilReady = (nodes) =>
  waitUntil(
    "the nodes are ready",
    async () =>
      (await Promise.all(nodes.map((node) => sendRequest(`${node.url}/healthz`)))).every((reply) => reply.code === 200),
    120_000,
  );

// Starts four authorities and serverCount serving nodes. parameters override those of the genesis.
export async function startNetwork(parameters = {}, serverCount = 4) {
  const settings = {
    cohort_size: 4,
    cohort_count: 1,
    min_roster_size: serverCount,
    puzzle_bits: 4,
    allow_private_addresses: true,
    max_keys_per_address: 0,
    max_keys_per_subnet: 0,
    ...parameters,
  };
  const initArguments = ["init", ...Object.entries(settings).flatMap(([name, value]) => ["--set", `${name}=${value}`])];
  const authorities = [0, 1, 2, 3].map((index) => ({ name: `authority-${index}`, port: 24000 + index }));
  for (const { name, port } of authorities) {
    await requireCommand(["authority", "keygen", "--dir", name, "--address", `127.0.0.1:${port}`]);
    initArguments.push("--authority", `${name}/authority.json`);
  }
  await requireCommand(initArguments);
  for (const authority of authorities) {
    authority.start = () =>
      (authority.process = startProcess(authority.name, binary, [
        "authority",
        "--genesis",
        genesisPath,
        "--dir",
        authority.name,
      ]));
    authority.start();
  }
  const servers = Array.from({ length: serverCount }, () => startNode("serve"));
  await waitUntilReady(servers);
  return { authorities, servers };
}

// A Go program that embeds one node per provider. Each input line is a write, and each output line its result.
export const providersSource = `package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"example.com/cohortnet"
)

type write struct {
	Serial, Index int
	Topic         string
	Advertisement *cohortnet.Advertisement // nil for a withdrawal
}

func main() {
	genesis, err := cohortnet.LoadGenesis(os.Args[1])
	if err != nil {
		panic(err)
	}
	var mutex sync.Mutex
	nodes, encoder := map[int]*cohortnet.Node{}, json.NewEncoder(os.Stdout)
	for decoder := json.NewDecoder(os.Stdin); ; {
		var request write
		if decoder.Decode(&request) != nil {
			return
		}
		node := nodes[request.Index]
		if node == nil {
			node, err = cohortnet.New(cohortnet.Config{
				Genesis: genesis, Mode: cohortnet.ModeProvide, DataDirectory: fmt.Sprintf("providers/%d", request.Index),
				ListenAddress: fmt.Sprintf("127.1.%d.%d:26000", request.Index%250, 1+request.Index/250), DisablePortMapping: true,
			})
			if err != nil {
				panic(err)
			}
			nodes[request.Index] = node
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
			defer cancel()
			var err error
			if request.Advertisement == nil {
				_, err = node.Withdraw(ctx, request.Topic)
			} else {
				_, err = node.Advertise(ctx, request.Topic, *request.Advertisement)
			}
			result := map[string]any{"serial": request.Serial, "id": node.ID()}
			if err != nil {
				result["error"] = err.Error()
			}
			mutex.Lock()
			defer mutex.Unlock()
			_ = encoder.Encode(result)
		}()
	}
}
`;

// Starts the program that was built from providersSource under the name "providers-program".
// sendWrite(index, topic, advertisement) resolves to {id, error}. A null advertisement withdraws.
export function startProviders(path = join(directory, "providers-program")) {
  const child = startProcess("providers", path, [genesisPath]),
    callbacks = [];
  readJSONLines(child.stdout, (result) => callbacks[result.serial](result));
  const sendWrite = (index, topic, advertisement) =>
    new Promise((resolveResult) => {
      child.stdin.write(
        `${JSON.stringify({ serial: callbacks.push(resolveResult) - 1, index, topic, advertisement })}\n`,
      );
    });
  // Resolves to the IDs of providers 0 to count-1 once all are saved.
  const advertiseAll = (count, topic, getAdvertisement) =>
    Promise.all(
      Array.from({ length: count }, async (_, index) => {
        const { id, error } = await sendWrite(index, topic, getAdvertisement(index));
        if (error) throw new Error(`provider index=${index}: ${error}`);
        return id;
      }),
    );
  return { process: child, sendWrite, advertiseAll };
}

export const waitForPopulation = (node, topic, population) =>
  waitUntil(`topic=${topic} has population=${population}`, async () => {
    const { body } = await sendRequest(`${node.url}/v1/topics/${topic}`);
    return body.status === "complete" && body.population === population && body;
  });

// Drops all UDP datagrams from and to node. Returns the function that removes the rule.
export function disconnectNode(node) {
  const table = `ip partition_${node.port}`;
  execFileSync("nft", ["-f", "-"], {
    input: `table ${table} {\n chain input { type filter hook input priority 0; udp dport ${node.port} drop; udp sport ${node.port} drop; }\n}\n`,
  });
  return () => execFileSync("nft", [`delete table ${table}`]);
}

// Go reads the time from the vDSO, so the preloaded library replaces the vDSO with one that adds the offset in clock.offset.
const shimSource = `#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#define OFFSET_SECONDS ((volatile long *)0x100000000000) /* indexed by clock ID: 0 wall, 1 monotonic */
#ifdef VDSO
long __vdso_clock_gettime(int id, long *time) {
  long result;
  __asm__ volatile("syscall" : "=a"(result) : "a"(228L), "D"((long)id), "S"(time) : "rcx", "r11", "memory");
  time[0] += OFFSET_SECONDS[id & 1];
  return result;
}
#else
__attribute__((constructor)) static void replace_vdso(int argc, char **argv, char **environment) {
  mmap((void *)OFFSET_SECONDS, 16, PROT_READ, MAP_SHARED | MAP_FIXED, open("clock.offset", O_RDONLY), 0);
  while (*environment++) {}
  for (Elf64_auxv_t *entry = (void *)environment; entry->a_type; entry++)
    if (entry->a_type == AT_SYSINFO_EHDR)
      entry->a_un.a_val = (long)mmap(0, 65536, PROT_READ | PROT_EXEC, MAP_PRIVATE, open("vdso.so", O_RDONLY), 0);
}
#endif
`;

// Returns the environment variables that make the wall clock of a process follow setClockOffset. Needs an x86-64 C compiler.
export function buildClockShim() {
  writeFileSync(join(directory, "shim.c"), shimSource);
  for (const flags of ["-o shim.so", "-nostdlib -DVDSO -Wl,-soname,LINUX_2.6,--default-symver -o vdso.so"]) {
    execFileSync("cc", `-shared -fPIC -O1 shim.c ${flags}`.split(" "), { cwd: directory });
  }
  writeFileSync(join(directory, "clock.offset"), Buffer.alloc(16));
  return { LD_PRELOAD: join(directory, "shim.so") };
}

export function setClockOffset(seconds) {
  writeFileSync(join(directory, "clock.offset"), Buffer.from(new BigInt64Array([BigInt(seconds)]).buffer), {
    flag: "r+",
  });
}
