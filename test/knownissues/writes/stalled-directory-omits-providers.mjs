// P27, P22 (W22, A2). All members and providers are off for longer than the longest lease, and restart together. Two of four authorities stop
// at that moment. Expected: no complete listing lacks a provider. Takes 2.5 minutes. --control: all four stop.
// VARIANT=restart: all authorities were off too, and two of them restart. AUTHORITY_COUNT sets how many run afterwards.
import {
  classifyListing,
  countOutcomes,
  isControl,
  log,
  Network,
  runScript,
  SetupError,
  sleep,
  startMonitor,
} from "./library.mjs";

const isRestart = process.env.VARIANT === "restart",
  AUTHORITY_COUNT = isControl ? 0 : Number(process.env.AUTHORITY_COUNT ?? 2);

runScript(async () => {
  const network = new Network({ parameters: { max_lease_ms: 60_000, default_lease_ms: 60_000 } }),
    seeker = network.createNode("seeker", "seek");
  const providers = [1, 2, 3, 4].map((index) => network.createNode(`provider${index}`, "provide"));
  await network.start(seeker, ...providers);
  await Promise.all(providers.map((provider) => provider.requireAdvertisement("topic")));
  await seeker.listProviders("topic");
  await sleep(4000);
  await Promise.all(providers.map((provider) => provider.stop("SIGTERM")));
  await Promise.all([...network.servers, ...(isRestart ? network.authorities : [])].map((program) => program.stop()));
  await sleep(65_000);
  if (!isRestart) await Promise.all(network.authorities.slice(AUTHORITY_COUNT).map((authority) => authority.stop()));
  for (const program of [
    ...network.servers,
    ...providers,
    ...(isRestart ? network.authorities.slice(0, AUTHORITY_COUNT) : []),
  ])
    program.start();
  log("restarted all nodes");
  const lookups = startMonitor("lookup", async () => {
    const reply = await seeker.listProviders("topic");
    return reply.body.status === "complete" ? `providerCount=${reply.body.providers.length}` : classifyListing(reply);
  });
  await sleep(45_000);
  const samples = await lookups.stop();
  if (!samples.some(({ outcome }) => outcome.startsWith("providerCount"))) throw new SetupError("no complete listing");
  return {
    isBugPresent: samples.some(({ outcome }) => /providerCount=[0-3]/.test(outcome)),
    summary: JSON.stringify(countOutcomes(samples)),
  };
});
