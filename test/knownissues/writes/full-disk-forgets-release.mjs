// A provider at its topic limit withdraws on a full disk while the authorities are down, and restarts. Both faults end.
// Expected: the slot is free. Takes 60 s. --control: the disk has space.
import fs from "node:fs";
import { isControl, Network, requireCode, runCommand, runScript, sleep } from "./library.mjs";

runScript(async () => {
  const network = new Network({ parameters: { topic_slot_count: 1 } }),
    provider = network.createNode("provider", "provide");
  fs.mkdirSync("provider/registrations", { recursive: true, mode: 0o700 });
  runCommand("mount", "-t", "tmpfs", "-o", "size=1m,mode=700", "tmpfs", "provider/registrations");
  await network.start(provider);
  await provider.requireAdvertisement("first");
  await sleep(3000);
  await Promise.all(network.authorities.map((authority) => authority.stop()));
  try {
    fs.writeFileSync("provider/registrations/filler", Buffer.alloc(isControl ? 1 : 2 << 20));
  } catch (error) {
    if (error.code !== "ENOSPC") throw error;
  }
  const withdrawal = provider.withdraw("first");
  // Another program takes the space that the removal of the topic's files frees.
  const filler = isControl
    ? undefined
    : setInterval(() => {
        try {
          fs.appendFileSync("provider/registrations/filler", Buffer.alloc(65536));
        } catch {}
      }, 1);
  requireCode("DELETE", await withdrawal, 200);
  await provider.stop("SIGTERM");
  clearInterval(filler);
  fs.rmSync("provider/registrations/filler");
  for (const program of [provider, ...network.authorities]) program.start();
  await sleep(25_000);
  const reply = await provider.advertise("second");
  return {
    isBugPresent: reply.code !== 200,
    summary: `PUT of another topic: code=${reply.code}, reason=${reply.body.reason}`,
  };
});
