import "core-js/actual/promise/with-resolvers.js"; // Helia requires it, and Node.js 20 lacks it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { delegatedRoutingV1HttpApiClient } from "@helia/delegated-routing-v1-http-api-client";
import { defaultLogger } from "@libp2p/logger";
import { base58btc } from "multiformats/bases/base58";
import { CID } from "multiformats/cid";
import * as raw from "multiformats/codecs/raw";
import { sha256 } from "multiformats/hashes/sha2";
import { startDevnet, waitUntil, writeRegistration } from "./devnet.js";

const LEASE_SECONDS = 30;

test("Helia's client lists providers until they withdraw", async (context) => {
  const devnet = await startDevnet(context, "--topic=workers=3");
  const [routerURL, providerURL] = devnet.api_urls;
  const client = delegatedRoutingV1HttpApiClient({ url: routerURL })({ logger: defaultLogger() });
  await client.start();
  context.after(() => client.stop());

  /** @param {string} topic */
  async function fetchAddressesByID(topic) {
    const addressesByID = new Map();
    for await (const record of client.getProviders(CID.createV1(raw.code, await sha256.digest(Buffer.from(topic))))) {
      addressesByID.set(base58btc.baseEncode(record.ID.multihash.bytes), record.Addrs.map(String));
    }
    return addressesByID;
  }

  const addresses = ["/ip4/192.0.2.1/tcp/4001"];
  const providerID = await writeRegistration(providerURL, "PUT", "workers", {
    addresses,
    lease_seconds: LEASE_SECONDS,
  });
  let listed = new Map();
  async function isListed() {
    listed = await fetchAddressesByID("workers");
    return listed.has(providerID);
  }
  await waitUntil("the provider is listed", 1000 * LEASE_SECONDS, isListed);
  assert.deepEqual(listed.get(providerID), addresses);

  await writeRegistration(providerURL, "DELETE", "workers");
  await waitUntil("the provider is absent", 1000 * LEASE_SECONDS, async () => !(await isListed()));
  assert.deepEqual(new Set(listed.keys()), new Set(devnet.topics.workers.map((provider) => provider.provider_id)));
  assert.equal((await fetchAddressesByID("unused")).size, 0);
});
