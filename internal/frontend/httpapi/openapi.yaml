openapi: 3.0.3
info:
  title: cohortnet node API
  version: "1"
  description: >-
    Advertise a node as a provider and draw fair samples of providers. The node verifies every
    certificate, proof, signature and lease before it answers. Times are RFC 3339.
servers:
  - url: /
security:
  - {}
  - token: []

paths:
  /v1/topics/{topic}:
    get:
      operationId: describeTopic
      summary: Get the leaf shards of a topic with their certified counts and ages
      parameters:
        - $ref: "#/components/parameters/topic"
      responses:
        "200":
          description: The pinned snapshot. A stale shard makes it partial.
          content: { application/json: { schema: { $ref: "#/components/schemas/Topic" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/topics/{topic}/registration:
    parameters:
      - $ref: "#/components/parameters/topic"
    get:
      operationId: getRegistration
      summary: Get what this node advertises under a topic
      responses:
        "200":
          description: The latest requested content, and whether it is saved.
          content: { application/json: { schema: { $ref: "#/components/schemas/RegistrationDetails" } } }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: updateRegistration
      summary: Change some fields of this node's registration
      requestBody:
        content: { application/merge-patch+json: { schema: { $ref: "#/components/schemas/AdvertisementPatch" } } }
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: advertise
      summary: Register this node as a provider, or replace its record
      description: The node renews the lease until the withdrawal, across restarts.
      requestBody:
        content: { application/json: { schema: { $ref: "#/components/schemas/Advertisement" } } }
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: withdraw
      summary: Withdraw this node's registration
      responses:
        "200": { $ref: "#/components/responses/Confirmation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/topics/{topic}/sample:
    get:
      operationId: sample
      summary: Draw matching providers without replacement
      description: It is uniform without `weight_cap` and `max_per_operator`. A complete sample has fewer than `count` providers only if no more match.
      parameters:
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/count"
        - $ref: "#/components/parameters/reserve_count"
        - $ref: "#/components/parameters/weight_cap"
        - $ref: "#/components/parameters/max_per_operator"
        - $ref: "#/components/parameters/allow_partial"
        - name: proof
          in: query
          description: Add a `proof` to a complete result.
          schema: { type: boolean, default: false }
        - name: trace
          in: query
          description: Add a `trace` to a complete, partial or refused result.
          schema: { type: boolean, default: false }
        - name: resume
          in: query
          description: >-
            The `resume_token` of a refused or partial sample. The lookup continues with its
            original snapshot, ranks and parameters. A filter, an option, a `count` or `proof=true` that differs from the
            original is an error, and `allow_partial=false` refuses a partial result.
          schema: { type: string }
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/exclude_tag"
        - $ref: "#/components/parameters/any_tag"
        - $ref: "#/components/parameters/reachable"
        - $ref: "#/components/parameters/min_capacity"
        - $ref: "#/components/parameters/exclude_id"
        - $ref: "#/components/parameters/issuer"
      responses:
        "200": { $ref: "#/components/responses/Result" }
        default: { $ref: "#/components/responses/Error" }

  /v1/topics/{topic}/providers:
    get:
      operationId: list
      summary: Get one page of all matching providers
      description: Continue while `next_cursor` is present. A filter can leave a page empty.
      parameters:
        - $ref: "#/components/parameters/topic"
        - { name: cursor, in: query, description: The `next_cursor` of the previous page., schema: { type: string } }
        - { name: limit, in: query, description: The page size., schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/allow_partial"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/exclude_tag"
        - $ref: "#/components/parameters/any_tag"
        - $ref: "#/components/parameters/reachable"
        - $ref: "#/components/parameters/min_capacity"
        - $ref: "#/components/parameters/exclude_id"
        - $ref: "#/components/parameters/issuer"
      responses:
        "200": { $ref: "#/components/responses/Result" }
        default: { $ref: "#/components/responses/Error" }

  /v1/topics/{topic}/providers/{provider_id}:
    get:
      operationId: findProvider
      summary: Look up one provider
      description: A complete result without providers proves that it is not registered.
      parameters:
        - $ref: "#/components/parameters/topic"
        - { name: provider_id, in: path, required: true, schema: { $ref: "#/components/schemas/PeerID" } }
      responses:
        "200": { $ref: "#/components/responses/Result" }
        default: { $ref: "#/components/responses/Error" }

  /v1/topics/{topic}/snapshot:
    get:
      operationId: downloadSnapshot
      summary: Download all records, committed to the rules of a later draw
      parameters:
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/count"
        - $ref: "#/components/parameters/reserve_count"
        - $ref: "#/components/parameters/weight_cap"
        - $ref: "#/components/parameters/max_per_operator"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/exclude_tag"
        - $ref: "#/components/parameters/any_tag"
        - $ref: "#/components/parameters/reachable"
        - $ref: "#/components/parameters/min_capacity"
        - $ref: "#/components/parameters/exclude_id"
        - $ref: "#/components/parameters/issuer"
      responses:
        "200":
          description: The input of `cohortnet draw`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Document" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/topics/{topic}/events:
    get:
      operationId: watch
      summary: Stream the matching providers and then each change
      parameters:
        - $ref: "#/components/parameters/topic"
        - $ref: "#/components/parameters/tag"
        - $ref: "#/components/parameters/exclude_tag"
        - $ref: "#/components/parameters/any_tag"
        - $ref: "#/components/parameters/reachable"
        - $ref: "#/components/parameters/min_capacity"
        - $ref: "#/components/parameters/exclude_id"
        - $ref: "#/components/parameters/issuer"
        - name: Cohortnet-Confirm-Snapshots
          in: header
          description: Repeat `synchronized` after every snapshot, with `checked_at` and `fresh_until`.
          schema: { type: boolean }
      responses:
        "200":
          description: One event per line, until the client disconnects. Spaces before a line are heartbeats.
          content: { application/x-ndjson: { schema: { $ref: "#/components/schemas/Event" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/draws:
    post:
      operationId: createDraw
      summary: Select providers from a snapshot with a public seed
      parameters:
        - { name: seed, in: query, required: true, description: Used exactly as written., schema: { type: string, minLength: 1 } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Document" } } }
      responses:
        "200":
          description: The proof of the draw. Its `providers` are the selected ones.
          content: { application/json: { schema: { $ref: "#/components/schemas/Document" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/verifications:
    post:
      operationId: verifyDocument
      summary: Check a draw, snapshot, sample proof or receipt
      description: A document that fails a check is a 400 error.
      parameters:
        - { name: digest, in: query, description: Require the digest that the organizer published., schema: { type: string } }
        - { name: seed, in: query, description: Require this exact seed., schema: { type: string } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Document" } } }
      responses:
        "200":
          description: The document is valid.
          content: { application/json: { schema: { $ref: "#/components/schemas/Verification" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/identity/proofs:
    post:
      operationId: proveIdentity
      summary: Answer a seeker's challenge with this node's identity key
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/IdentityStatement" } } }
      responses:
        "200":
          description: A signature that is valid for no other purpose.
          content: { application/json: { schema: { $ref: "#/components/schemas/IdentityProof" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/identity/verifications:
    post:
      operationId: verifyIdentity
      summary: Check a provider's answer to a challenge
      description: A wrong signature is a 400 error.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf: [{ $ref: "#/components/schemas/IdentityStatement" }, { $ref: "#/components/schemas/IdentityProof" }]
      responses:
        "200":
          description: The provider signed the statement.
          content: { application/json: { schema: { type: object, required: [valid], properties: { valid: { type: boolean, enum: [true] } } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/cohorts:
    get:
      operationId: listCohorts
      summary: Fetch the latest certificate of every cohort
      responses:
        "200":
          description: The cohorts in index order.
          content:
            application/json:
              schema:
                type: object
                required: [cohorts]
                properties:
                  cohorts: { type: array, items: { $ref: "#/components/schemas/Cohort" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/status:
    get:
      operationId: getStatus
      summary: Get this node's state
      responses:
        "200":
          description: The state. Lookups of the last 10 s decide `ready`, so the response can take as long as a lookup.
          content: { application/json: { schema: { $ref: "#/components/schemas/NodeStatus" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/relay/{destination}:
    post:
      operationId: relayRead
      summary: Pass a read request of the peer protocol to an authority, a member or a replica
      description: For seekers without UDP. It needs a token only in a network that allows private addresses.
      parameters:
        - { name: destination, in: path, required: true, description: "ip:port", schema: { type: string } }
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: { type: string, format: binary }
      responses:
        "200":
          description: The destination's response frame, unverified, or an error frame of the relay.
          content:
            application/octet-stream:
              schema: { type: string, format: binary }
        default: { $ref: "#/components/responses/Error" }
  /v1/checks:
    get:
      operationId: runChecks
      summary: Run the checks of `cohortnet doctor`
      responses:
        "200":
          description: One entry per check, whatever its outcome.
          content:
            application/json:
              schema:
                type: object
                required: [checks]
                properties:
                  checks: { type: array, items: { $ref: "#/components/schemas/Check" } }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: Required if the node has an API token, which it must have off loopback.

  parameters:
    topic:
      name: topic
      in: path
      required: true
      description: >-
        A case-sensitive name of 1 to 255 bytes without control characters, or `sha256:` and a topic ID in hexadecimal.
        The optional header `Cohortnet-Topic` has the percent-encoded name of the same topic.
      schema: { type: string, minLength: 1 }
    count:
      { name: count, in: query, description: The number of providers., schema: { type: integer, minimum: 1, default: 50 } }
    reserve_count:
      name: reserve_count
      in: query
      description: Add `reserves`, the next providers of the same random order. It does not change `providers`.
      schema: { type: integer, minimum: 0, default: 0 }
    weight_cap:
      name: weight_cap
      in: query
      description: Draw in turn, with probabilities in proportion to min(capacity, `weight_cap`). A capacity of 0 is never drawn.
      schema: { type: integer, minimum: 1 }
    max_per_operator:
      name: max_per_operator
      in: query
      description: With `issuer`, the most providers and reserves for each operator name. An issuer's unnamed endorsements are one operator.
      schema: { type: integer, minimum: 1 }
    allow_partial:
      name: allow_partial
      in: query
      description: Return a partial result instead of a refusal. It may be biased unless it is `bounded`.
      schema: { type: boolean, default: false }
    tag:
      { name: tag, in: query, description: Require all of these tags., schema: { $ref: "#/components/schemas/Strings" } }
    exclude_tag:
      { name: exclude_tag, in: query, description: Require none of these tags., schema: { $ref: "#/components/schemas/Strings" } }
    any_tag:
      name: any_tag
      in: query
      description: Require at least one of these tags.
      schema: { type: array, maxItems: 32, items: { type: string, minLength: 1, maxLength: 64 } }
    reachable:
      { name: reachable, in: query, description: "If true, require a `reachable` provider.", schema: { type: boolean, default: false } }
    min_capacity:
      { name: min_capacity, in: query, description: Require at least this capacity., schema: { type: integer, minimum: 0 } }
    exclude_id:
      { name: exclude_id, in: query, description: Omit these providers., schema: { $ref: "#/components/schemas/PeerIDs" } }
    issuer:
      name: issuer
      in: query
      description: Require an unexpired endorsement by one of these issuers.
      schema: { $ref: "#/components/schemas/PeerIDs" }

  responses:
    Result:
      description: A complete result, or a partial one if that was allowed.
      content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
    Confirmation:
      description: More than two thirds of the cohort have stored the record durably.
      content: { application/json: { schema: { $ref: "#/components/schemas/Confirmation" } } }
    Error:
      description: >-
        400 `invalid`; 401 or 403 `denied`; 404 `not_found`; 409 `conflict`; 500 `failed`; 503 `refused` for a lookup,
        or `not_saved` for a write, which the node keeps trying.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }

  schemas:
    Strings: { type: array, items: { type: string } }
    Time: { type: string, format: date-time }
    PeerID: { type: string, description: "The libp2p peer ID of an Ed25519 key: base58 in responses, and in requests also a libp2p-key CID." }
    Warnings: { type: array, items: { type: string }, description: "Doubtful spellings of the topic or the tags, such as a trailing space." }
    PeerIDs: { type: array, items: { $ref: "#/components/schemas/PeerID" } }
    Prefix: { type: string, description: A path in the four-way shard tree. The root is empty., pattern: "^[0-3]*$" }

    Advertisement:
      type: object
      description: Addresses, tags, payload and endorsements take at most 1,334 bytes together. Each address and tag takes one more than its length, and each endorsement 104.
      additionalProperties: false
      properties:
        addresses: { type: array, maxItems: 8, items: { type: string }, description: Multiaddrs. The default is the node's public address. }
        lease_seconds: { type: integer, minimum: 1, description: The genesis file sets the range and the default. }
        tags: { type: array, maxItems: 16, items: { type: string, minLength: 1, maxLength: 64 } }
        capacity: { type: integer, minimum: 0 }
        payload: { type: string, format: byte, description: Up to 256 bytes of application data. }
        endorsements: { type: array, items: { type: string }, description: Output of `cohortnet issuer endorse`. }

    AdvertisementPatch:
      type: object
      description: The fields of an Advertisement. An absent one is kept, and null selects the default.
      additionalProperties: false
      properties:
        addresses: { type: array, nullable: true, items: { type: string } }
        lease_seconds: { type: integer, nullable: true, minimum: 1 }
        tags: { type: array, nullable: true, items: { type: string } }
        capacity: { type: integer, nullable: true, minimum: 0 }
        payload: { type: string, nullable: true, format: byte }
        endorsements: { type: array, nullable: true, items: { type: string } }

    Registration:
      type: object
      required: [topic, state]
      properties:
        topic: { type: string }
        state: { type: string, enum: [pending, saved, lagging, withdrawing] }
        expires_at: { $ref: "#/components/schemas/Time" }
        last_error: { type: string }

    RegistrationDetails:
      allOf:
        - $ref: "#/components/schemas/Registration"
        - type: object
          description: Empty fields are omitted. Without `addresses`, the record carries the node's public address.
          required: [provider_id, lease_seconds]
          properties:
            provider_id: { $ref: "#/components/schemas/PeerID" }
            addresses: { $ref: "#/components/schemas/Strings" }
            lease_seconds: { type: integer }
            tags: { $ref: "#/components/schemas/Strings" }
            capacity: { type: integer }
            payload: { type: string, format: byte }
            endorsements: { $ref: "#/components/schemas/Strings" }

    IdentityStatement:
      type: object
      required: [challenge, binding]
      properties:
        challenge: { type: string, format: byte, description: 16 to 64 random bytes that the seeker uses once. }
        binding: { type: string, minLength: 1, maxLength: 512, description: "Names the connection. Each side derives it by itself, so that nobody can relay the proof." }

    IdentityProof:
      type: object
      required: [provider_id, signature]
      properties:
        provider_id: { $ref: "#/components/schemas/PeerID" }
        signature: { type: string, format: byte }

    Verification:
      type: object
      description: Repeats the fields of the Document, without its evidence.
      required: [valid, kind, topic, signer_count, committed, meaning]
      properties:
        valid: { type: boolean, enum: [true] }
        format: { type: string, enum: [cohortnet/proof/1] }
        kind: { type: string, enum: [receipt, sample, snapshot, draw] }
        network: { type: string }
        topic: { type: string }
        snapshot_time: { $ref: "#/components/schemas/Time" }
        rules: { type: object, additionalProperties: true }
        digest: { type: string }
        seed: { type: string }
        checked_at: { $ref: "#/components/schemas/Time" }
        providers: { $ref: "#/components/schemas/PeerIDs" }
        reserves: { $ref: "#/components/schemas/PeerIDs" }
        population: { type: integer }
        signer_count: { type: integer }
        expires_at: { $ref: "#/components/schemas/Time" }
        shortfall: { type: integer, description: The providers that a sample or a draw lacks because no more matched. }
        lapsed_count: { type: integer, description: The records that a sample skipped because they expired after the snapshot. }
        committed: { type: boolean, description: The draw matches both a given digest and a given seed. }
        meaning: { type: string }

    Confirmation:
      type: object
      required: [status, provider_id, ack_count, quorum_size, cohort_size, receipt]
      properties:
        status: { type: string, enum: [saved] }
        provider_id: { $ref: "#/components/schemas/PeerID" }
        ack_count: { type: integer }
        quorum_size: { type: integer }
        cohort_size: { type: integer }
        expires_at: { $ref: "#/components/schemas/Time" }
        receipt: { $ref: "#/components/schemas/Document" }
        warnings: { $ref: "#/components/schemas/Warnings" }

    Topic:
      type: object
      required: [status, population, snapshot_time, snapshot_age_ms, coverage, bounded, generation, shards]
      properties:
        status: { type: string, enum: [complete, partial] }
        population: { type: integer, description: The certified number of providers before filtering. }
        snapshot_time: { $ref: "#/components/schemas/Time" }
        snapshot_age_ms: { type: integer, description: The age of the oldest shard. }
        coverage: { type: number, minimum: 0, maximum: 1, description: "The share of the topic for which the snapshot has shards. A sample draws that share of `count`." }
        bounded:
          type: boolean
          description: >-
            No lease length, shard or choice of a liar can raise the expected number of attackers in a sample of
            this snapshot. Their share of a partial sample can still be high, so measure a quorum against `count`.
        generation: { type: integer }
        shards: { type: array, items: { $ref: "#/components/schemas/Shard" } }
        faults: { type: array, items: { $ref: "#/components/schemas/Fault" } }
        warnings: { $ref: "#/components/schemas/Warnings" }

    Result:
      allOf:
        - $ref: "#/components/schemas/Topic"
        - type: object
          required: [providers]
          properties:
            providers: { type: array, items: { $ref: "#/components/schemas/Provider" } }
            reserves: { type: array, items: { $ref: "#/components/schemas/Provider" }, description: "With `reserve_count`, in the order of use." }
            next_cursor: { type: string }
            resume_token: { type: string }
            proof: { $ref: "#/components/schemas/Document" }
            trace: { $ref: "#/components/schemas/Trace" }

    Trace:
      type: object
      description: Where a sample spent its time. Each phase occurs once, and their durations add up to that of the lookup.
      required: [phases, call_count, byte_count]
      properties:
        phases:
          type: array
          items:
            type: object
            required: [name, duration_ms]
            properties:
              name: { type: string }
              duration_ms: { type: number }
        call_count: { type: integer }
        byte_count: { type: integer, description: "Requests and responses, without packet headers and retransmissions." }

    Provider:
      type: object
      description: Ed25519 verifies `signature` over `signed_bytes` with `public_key`.
      required: [provider_id, addresses, reachable, tags, capacity, expires_at, shard, public_key, signed_bytes, signature]
      properties:
        provider_id: { $ref: "#/components/schemas/PeerID" }
        addresses: { $ref: "#/components/schemas/Strings" }
        reachable: { type: boolean, description: "The provider gave addresses, or its node found its default address reachable." }
        tags: { $ref: "#/components/schemas/Strings" }
        capacity: { type: integer, minimum: 0 }
        payload: { type: string, format: byte }
        expires_at: { $ref: "#/components/schemas/Time" }
        shard: { $ref: "#/components/schemas/Prefix" }
        public_key: { type: string, format: byte }
        signed_bytes: { type: string, format: byte }
        signature: { type: string, format: byte }

    Shard:
      type: object
      required: [prefix, count, count_bucket, age_ms, cohort]
      properties:
        prefix: { $ref: "#/components/schemas/Prefix" }
        count: { type: integer, description: The exact number of providers in the shard. }
        count_bucket: { type: integer, description: The count rounded down to three significant bits. }
        age_ms: { type: integer, description: "The age of the shard's certificate, or 0 without one." }
        cohort: { type: integer }

    Fault:
      type: object
      required: [prefix, reason, detail]
      properties:
        prefix: { $ref: "#/components/schemas/Prefix" }
        reason: { type: string, example: unavailable }
        detail: { type: string }

    Event:
      type: object
      required: [event, population]
      properties:
        event: { type: string, enum: [added, updated, removed, synchronized, stale] }
        provider: { $ref: "#/components/schemas/Provider" }
        population: { type: integer, description: The number of matching providers after the event. }
        reason: { type: string }
        checked_at: { $ref: "#/components/schemas/Time" }
        fresh_until: { $ref: "#/components/schemas/Time" }
        warnings: { $ref: "#/components/schemas/Warnings" }

    Document:
      type: object
      description: Save this object as a file, and `cohortnet verify` checks every field offline.
      required: [format, kind, network, topic, evidence]
      properties:
        format: { type: string, enum: [cohortnet/proof/1] }
        kind: { type: string, enum: [receipt, sample, snapshot, draw] }
        network: { type: string }
        topic: { type: string }
        snapshot_time: { $ref: "#/components/schemas/Time" }
        rules: { type: object, additionalProperties: true, description: "The count, the options and the filter." }
        digest: { type: string, description: Commits to the snapshot and the rules. }
        seed: { type: string }
        checked_at: { $ref: "#/components/schemas/Time" }
        providers: { $ref: "#/components/schemas/PeerIDs" }
        reserves: { $ref: "#/components/schemas/PeerIDs" }
        evidence: { type: string, format: byte }
        tag_evidence: { type: string, format: byte, description: "In a sample with a tag condition, the certified ranks of each tag." }

    Cohort:
      type: object
      required: [index, status, size, signer_count, record_count, age_ms]
      properties:
        index: { type: integer }
        status: { type: string, enum: [complete, partial, refused] }
        reason: { type: string }
        size: { type: integer }
        signer_count: { type: integer, description: "0 if no lookup returned this cohort's own certificate, as for one that holds only leaves of split topics." }
        record_count: { type: integer }
        age_ms: { type: integer }

    NodeStatus:
      type: object
      required: [network_id, network_name, mode, ready, listen_address, epoch, generation, registrations, warnings]
      properties:
        network_id: { type: string }
        network_name: { type: string }
        provider_id: { $ref: "#/components/schemas/PeerID" }
        mode: { type: string, enum: [seek, provide, serve] }
        ready: { type: boolean }
        problem: { type: string, description: Why the node is not ready. }
        listen_address: { type: string }
        public_address: { type: string }
        relay_count: { type: integer, description: "Relays in use, or 0 if the node calls directly." }
        epoch: { type: integer }
        generation: { type: integer }
        roster_size: { type: integer, description: The number of reachable hosts. }
        cohort_size: { type: integer, description: The seats of the smallest cohort. }
        target_cohort_size: { type: integer, description: The parameter `cohort_size` in force. }
        seat_count: { type: integer }
        copy_detection: { type: string, enum: [birth_time, file_id], description: The evidence by which the node recognizes a restored backup. }
        clock_offset_ms: { type: integer, description: Network time minus system time. }
        split_topics: { $ref: "#/components/schemas/Strings" }
        topics: { type: array, items: { type: string }, description: "The split topics, and those that the node advertises, replicates or has found providers of." }
        warnings: { $ref: "#/components/schemas/Strings" }
        registrations: { type: array, items: { $ref: "#/components/schemas/Registration" } }

    Check:
      type: object
      required: [name, outcome, detail]
      properties:
        name: { type: string }
        outcome: { type: string, enum: [passed, failed, skipped] }
        detail: { type: string }
        fix: { type: string }

    Error:
      type: object
      required: [status, reason]
      properties:
        status: { type: string, enum: [refused, not_saved, invalid, not_found, conflict, denied, failed] }
        reason: { type: string }
        faults: { type: array, items: { $ref: "#/components/schemas/Fault" } }
        complete_by: { type: string, format: date-time, description: "In an outage, when complete results are expected at the latest." }
        resume_token: { type: string }
        trace: { $ref: "#/components/schemas/Trace" }
        ack_count: { type: integer }
        quorum_size: { type: integer }
