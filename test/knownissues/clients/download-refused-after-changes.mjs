// All 420 providers change their record once, 11 s into a 21 s "snapshot" download at 256 kbit/s.
// Usage: SCRIPT BIN_DIRECTORY [--control], in the checkout. --control changes nothing. Needs tc. Takes about 170 s.
import { execFileSync } from "node:child_process";
import {
  isControl,
  providersSource,
  requireCommand,
  runCommand,
  runScenario,
  sleep,
  startNetwork,
  startNode,
  startProviders,
  waitForPopulation,
  waitUntilReady,
} from "./library.mjs";

const PROVIDER_COUNT = 420,
  ATTEMPT_COUNT = 2,
  QUEUE_BYTES = process.env.QUEUE_BYTES ?? 64000;
const runTc = (text) => execFileSync("tc", text.split(" ")).toString();
const getLinkCounters = () =>
  runTc("-s qdisc show dev lo")
    .match(/tbf[\s\S]*?Sent (\d+) bytes \d+ pkt \(dropped (\d+)/)
    .slice(1)
    .map(Number);

await runScenario(
  async () => {
    const { servers } = await startNetwork(),
      seeker = startNode("seek");
    const tags = Array.from({ length: 14 }, (_, index) => `${index}`.padEnd(64, "x"));
    const providers = startProviders();
    const advertiseCapacity = (capacity) =>
      providers.advertiseAll(PROVIDER_COUNT, "workers", () => ({
        Capacity: capacity,
        Tags: tags,
        Payload: Buffer.alloc(256).toString("base64"),
        Lease: 600e9,
      }));
    await advertiseCapacity(1);
    await waitForPopulation(servers[0], "workers", PROVIDER_COUNT);
    await waitUntilReady([seeker]);
    runTc("qdisc add dev lo root handle 1: htb");
    runTc(`class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 60000`);
    // Unlike htb, tbf splits the batches of UDP segmentation offload into datagrams, as a real link does.
    runTc(`qdisc add dev lo parent 1:1 handle 2: tbf rate 256kbit burst 1600 limit ${QUEUE_BYTES}`);
    runTc(
      `filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip dport ${seeker.port} 0xffff flowid 1:1`,
    );
    await sleep(2000);
    await requireCommand(["sample", "workers", "--count", "10", "--api", seeker.url]);
    let failureCount = 0;
    for (let index = 0; index < ATTEMPT_COUNT; index++, await sleep(4000)) {
      if (!isControl) sleep(11_000).then(() => advertiseCapacity(index + 2));
      const before = getLinkCounters();
      const { code, durationMs, stderr } = await runCommand(
        ["snapshot", "workers", "--output", `${index}.json`, "--api", seeker.url],
        { timeoutMs: 180_000 },
      );
      const [receivedBytes, droppedCount] = getLinkCounters().map(
        (value, counterIndex) => value - before[counterIndex],
      );
      console.log(
        `code=${code} durationMs=${durationMs} receivedBytes=${receivedBytes} droppedCount=${droppedCount} ${stderr.replace(/^\[.*\n/gm, "").trim()}`,
      );
      failureCount += code !== 0;
    }
    return { isFaulty: failureCount > 0, summary: `${failureCount} of ${ATTEMPT_COUNT} downloads failed` };
  },
  { "providers-program": providersSource },
);
