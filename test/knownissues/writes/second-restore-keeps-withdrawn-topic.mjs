// A backup from before a withdrawal is restored after the longest lease, while the authorities are down. The node publishes it, as documented.
// The operator restores the same backup again. The authorities return. Expected: the node withdraws again. Takes 2.5 minutes. --control: a plain second restart.
import {
  createBackup,
  describeListing,
  getFinalOutcome,
  isControl,
  Network,
  requireCode,
  restoreBackup,
  runScript,
  SetupError,
  sleep,
} from "./library.mjs";

runScript(async () => {
  const network = new Network({ parameters: { max_lease_ms: 30_000, default_lease_ms: 30_000 } }),
    provider = network.createNode("provider", "provide");
  const getOutcome = () => describeListing(network.servers[0], "topic", provider.providerId);
  await network.start(provider);
  await provider.requireAdvertisement("topic", { capacity: 1 });
  await sleep(3000);
  createBackup(provider);
  requireCode("DELETE", await provider.withdraw("topic"), 200);
  await sleep(42_000);
  for (const authority of network.authorities) authority.sendSignal("SIGSTOP");
  await restoreBackup(provider);
  if ((await getFinalOutcome(getOutcome, 38_000)) === "absent")
    throw new SetupError("the restored node has not published");
  if (isControl) await provider.stop("SIGTERM").then(() => provider.start());
  else await restoreBackup(provider);
  await sleep(5000);
  for (const authority of network.authorities) authority.sendSignal("SIGCONT");
  const outcome = await getFinalOutcome(getOutcome, 35_000);
  return {
    isBugPresent: outcome !== "absent",
    summary: `35 s after the authorities' return: ${outcome}, expected absent`,
  };
});
