// A dual-stack node that gets its IPv4 address 3 s after its start stays in relay mode for 60 s.
// All members lose power and boot with IPv6 first, as with SLAAC before DHCP. --control delays the IPv6 address too.
import { advertiseTopic, isControl, runScript, sleep } from "./library.mjs";

runScript(async (network) => {
  await network.startNetwork();
  const provider = await network.startNode("provide"),
    seeker = await network.startNode("seek");
  await advertiseTopic(provider, "jobs");
  await advertiseTopic(network.servers[0], "default-address", {});
  await sleep(5000);
  await Promise.all(network.servers.map((server) => network.stopProcess(server, "SIGKILL")));
  const changeAddresses = (operation) =>
    network.servers.forEach(({ host }) => {
      host.runIP(`address ${operation} ${host.ipv4}/24 dev eth0`);
      if (isControl) host.runIP(`address ${operation} ${host.ipv6}/32 dev eth0${operation === "add" ? " nodad" : ""}`);
    });
  changeAddresses("del");
  for (const server of network.servers) network.startProcess(server);
  await sleep(3000);
  changeAddresses("add");
  let lastRefusalMs = 0,
    lastIPv6RecordMs = 0;
  for (const restoredAt = Date.now(); Date.now() - restoredAt < 75_000; await sleep(1000)) {
    const { code, body } = await seeker.sendRequest("/v1/topics/default-address/sample");
    if (code !== 200) lastRefusalMs = Date.now() - restoredAt;
    else if (body.providers[0]?.addresses[0].startsWith("/ip6/")) lastIPv6RecordMs = Date.now() - restoredAt;
  }
  const { body: status } = await seeker.sendRequest("/v1/status");
  return {
    isCorrect: lastRefusalMs < 30_000 && lastIPv6RecordMs < 30_000 && status.cohort_size === 4,
    summary: `after IPv4 arrived: lastRefusalMs=${lastRefusalMs}, lastIPv6RecordMs=${lastIPv6RecordMs}; at the end cohort_size=${status.cohort_size} of 4`,
  };
});
