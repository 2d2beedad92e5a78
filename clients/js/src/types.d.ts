// Parameters and results have the names and the JSON forms of the HTTP API. Times are RFC 3339, and bytes are base64.

/** Starts a seeker. It trusts only `options.genesis`, and sends nothing before the first lookup. */
export function createClient(options: ClientOptions): Promise<Client>;

export interface ClientOptions {
  /** The network's genesis file, as its text, its bytes or parsed JSON. */
  genesis: string | Uint8Array | object;
  /**
   * The HTTP ports of nodes. Name several of different operators: a sole relay can make the samples of its choice fail.
   * A URL's password is that node's API token. Without relays, the client only draws and verifies.
   */
  relays?: readonly (string | URL)[];
  /** Replaces the location of `cohortnet/cohortnet.wasm`, for a bundler that does not copy it. */
  wasm?: string | URL | WebAssembly.Module;
}

/** Methods reject with a {@link CohortnetError}, or with the reason of their `signal`. */
export interface Client {
  /** Draws distinct providers at random, with a seed that no node learns before the snapshot is pinned. */
  sample(topic: string, options?: SampleOptions): Promise<Result>;
  /** Returns one page of all providers. The order is not random. */
  list(topic: string, options?: ListOptions): Promise<Result>;
  /** Returns one provider. A complete result without providers proves its absence. */
  findProvider(topic: string, providerID: string, options?: Abortable): Promise<Result>;
  /** Returns all records. Publish its `digest`, which commits to them and to `options`, before the seed of the draw exists. */
  downloadSnapshot(topic: string, options?: Selection & Abortable): Promise<Proof>;
  /** Selects providers from a snapshot with a public seed, offline. */
  createDraw(snapshot: Proof | string | Uint8Array, seed: string): Promise<Proof>;
  /** Checks a proof offline. The caller checks that the result's `topic`, `rules` and `snapshot_time` are the agreed ones. */
  verifyProof(proof: Proof | string | Uint8Array, commitment?: Commitment): Promise<Verification>;
  /** Rejects the running calls and releases the memory. An idle client does not keep Node from exiting. */
  close(): void;
}

export interface Abortable {
  signal?: AbortSignal;
}

export interface Filter {
  /** A provider needs all of these tags. */
  tag?: string | readonly string[];
  /** A provider needs at least one of these tags. */
  any_tag?: string | readonly string[];
  exclude_tag?: string | readonly string[];
  exclude_id?: string | readonly string[];
  /** A provider needs an endorsement by one of these keys. */
  issuer?: string | readonly string[];
  min_capacity?: number;
  reachable?: boolean;
}

export interface Selection extends Filter {
  /** The default is 50. */
  count?: number;
  /** Adds `reserves`: the next providers of the same random order. */
  reserve_count?: number;
  /** Draws with chances in proportion to `min(capacity, weight_cap)`. */
  weight_cap?: number;
  /** Requires `issuer`. */
  max_per_operator?: number;
}

export interface SampleOptions extends Selection, Abortable {
  /** Returns a result with the status "partial" where the lookup would be refused. */
  allow_partial?: boolean;
  proof?: boolean;
  trace?: boolean;
  /** The `resume_token` of a refused or partial sample. It continues on the same snapshot and ranks. */
  resume?: string;
}

export interface ListOptions extends Filter, Abortable {
  /** The `next_cursor` of the previous page. */
  cursor?: string;
  limit?: number;
  allow_partial?: boolean;
}

export interface Result {
  status: "complete" | "partial";
  providers: Provider[];
  reserves?: Provider[];
  population: number;
  snapshot_time: string;
  snapshot_age_ms: number;
  coverage: number;
  bounded: boolean;
  generation: number;
  shards: { prefix: string; count: number; count_bucket: number; age_ms: number; cohort: number }[];
  faults?: Fault[];
  warnings?: string[];
  next_cursor?: string;
  resume_token?: string;
  proof?: Proof;
  trace?: Trace;
}

export interface Provider {
  provider_id: string;
  addresses: string[];
  reachable: boolean;
  tags: string[];
  /** Rounded above 2^53. */
  capacity: number;
  payload?: string;
  expires_at: string;
  shard: string;
  public_key: string;
  signed_bytes: string;
  signature: string;
}

/** Why the providers under `prefix` may be missing. */
export interface Fault {
  prefix: string;
  reason: string;
  detail: string;
}

export interface Trace {
  phases: { name: string; duration_ms: number }[];
  call_count: number;
  byte_count: number;
}

/** The fields of a proof that its evidence establishes. */
export interface Claims {
  format: string;
  kind: "receipt" | "sample" | "snapshot" | "draw";
  network: string;
  topic: string;
  snapshot_time: string;
  rules?: Rules;
  digest?: string;
  seed?: string;
  checked_at?: string;
  providers?: string[];
  reserves?: string[];
}

export interface Rules {
  count: number;
  reserve_count?: number;
  weight_cap?: number;
  max_per_operator?: number;
  filter?: {
    required_tags?: string[];
    any_tags?: string[];
    excluded_tags?: string[];
    min_capacity?: number;
    excluded_ids?: string[];
    issuers?: string[];
    reachable?: boolean;
  };
}

export interface Proof extends Claims {
  evidence: string;
  tag_evidence?: string;
}

/** What the organizer of a draw published. An absent field is not checked, and an undefined one is an error. */
export interface Commitment {
  digest?: string;
  seed?: string;
}

export interface Verification extends Claims {
  valid: true;
  /** Set for a draw that matches both the digest and the seed of the commitment. Only such a draw is provably fair. */
  committed: boolean;
  meaning: string;
  signer_count: number;
  population?: number;
  /** The number of providers that are missing because no more matched. */
  shortfall?: number;
  lapsed_count?: number;
  expires_at?: string;
}

export interface Failure {
  /** Only "refused" can change when the same call is repeated. An invalid proof is "invalid". */
  status: "refused" | "invalid" | "failed";
  reason: string;
  faults?: Fault[];
  /** Pass it as `resume`. A new sample instead would let a relay choose among samples. */
  resume_token?: string;
  trace?: Trace;
}

export interface CohortnetError extends Error, Failure {}
export const CohortnetError: new (failure: Failure) => CohortnetError;
