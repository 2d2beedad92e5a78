// Two members' system clocks are 0.9 s fast and two are 0.9 s slow. The authorities stop, and the members restart.
// Expected: lookups are complete again within 50 s. --control: the errors are 0.3 s.
// VARIANT=hairpin: all clocks are right, one member stays down, and no member can reach its own public address. Its control has no such filter.
import {
  classifyListing,
  countOutcomes,
  isControl,
  log,
  Network,
  runCommand,
  runScript,
  sleep,
  startMonitor,
} from "./library.mjs";

const isHairpin = process.env.VARIANT === "hairpin",
  CLOCK_ERROR_MS = isControl ? 300 : 900;

runScript(async () => {
  const network = new Network(),
    provider = network.createNode("provider", "provide"),
    seeker = network.createNode("seeker", "seek");
  if (!isHairpin)
    for (const [index, server] of network.servers.entries())
      server.setClock({ wallOffsetMs: index % 2 ? CLOCK_ERROR_MS : -CLOCK_ERROR_MS });
  else if (!isControl)
    runCommand(
      "nft",
      `add table ip hairpin; add chain ip hairpin input { type filter hook input priority 0; }; ${network.servers.map(({ ip }) => `add rule ip hairpin input meta l4proto udp ip saddr ${ip} ip daddr ${ip} drop`).join("; ")}`,
    );
  await network.start(provider, seeker);
  await provider.requireAdvertisement("topic");
  const lookups = startMonitor("lookup", async () =>
    classifyListing(await seeker.listProviders("topic"), provider.providerId),
  );
  await sleep(8000);
  await Promise.all([
    ...network.authorities.map((authority) => authority.stop()),
    ...network.servers.map((server) => server.stop("SIGTERM")),
  ]);
  for (const server of network.servers.slice(isHairpin ? 1 : 0)) server.start();
  log("restarted the members");
  await sleep(60_000);
  const samples = await lookups.stop();
  log(JSON.stringify(await network.servers[1].getStatus()).slice(0, 900));
  return {
    isBugPresent: !samples.some(({ time, outcome }) => time > Date.now() - 15_000 && outcome === "listed"),
    summary: JSON.stringify(countOutcomes(samples)),
  };
});
