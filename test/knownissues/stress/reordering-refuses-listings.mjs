// On a link without loss or rate limit that reorders datagrams by up to 3 ms, a listing of 300 providers is refused.
// A proxy delays each datagram to the seeker by 150 to 153 ms. --control has the same delays, but preserves the order.
import { execFileSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { isControl, runScript, sendRequest } from "./library.mjs";

const PROXY_PORT = 6999,
  DELAY_MS = 150,
  JITTER_MS = 3,
  ATTEMPT_COUNT = 8;

function startDelayProxy(port) {
  const socket = createSocket({ type: "udp4", recvBufferSize: 4 << 20 });
  const queue = [];
  socket.bind(PROXY_PORT, "127.0.0.1").on("message", (datagram) => {
    queue.push({ datagram, dueAt: performance.now() + DELAY_MS + Math.random() * JITTER_MS });
    if (!isControl) queue.sort((first, second) => first.dueAt - second.dueAt);
  });
  setInterval(() => {
    while (queue[0]?.dueAt <= performance.now()) socket.send(queue.shift().datagram, port, "127.0.0.1");
  }, 1);
  execFileSync("nft", [
    `table ip link { chain output { type filter hook output priority raw; udp dport ${port} udp sport != ${PROXY_PORT} udp dport set ${PROXY_PORT}; }; }`,
  ]);
}

runScript(async (network) => {
  await network.startNetwork();
  await network.addProviders("jobs", 300, () => ["--payload", Buffer.alloc(256).toString("base64")], 40);
  const seeker = await network.startNode("seek", [], { waitsUntilReady: false });
  await network.stopProcess(seeker);
  startDelayProxy(seeker.port);
  await network.waitUntilReady(network.startProcess(seeker));
  const replies = [];
  for (let index = 0; index < ATTEMPT_COUNT; index++)
    replies.push(await sendRequest(`${seeker.url}/v1/topics/jobs/providers`));
  const refusedCount = replies.filter((reply) => reply.code !== 200).length;
  return {
    isCorrect: refusedCount === 0,
    summary: `${refusedCount} of ${ATTEMPT_COUNT} listings are refused; durationsMs=${replies.map((reply) => reply.durationMs)}`,
  };
});
