# HTTP API, command line and adapters

## One service behind `--api` and `--genesis`

Every command has to work through a node and standalone. Both implement `api.Service`, so a command is written
once and `--json` prints the HTTP object. The server decodes and the client encodes query parameters through one
table; a fuzz test checks the round trip.

- **Unknown parameters are errors.** Ignoring `tags=gpu`, a misspelling of `tag`, would return an unfiltered
  quorum marked complete.
- **Resume tokens.** HTTP clients retry a 503, and a retry draws new ranks, which rewards selective withholding.
  The node keeps the failed lookup for the 20 s in which servers retain its snapshot.
- **Standalone `advertise` exits once saved,** so that scripts do not hang. `--renew` keeps it running.
- **Profiling is off** unless `--profiling` is set, and is limited to loopback clients. Its cost was not measured.

Wrong guess: percent-encoding makes every topic name a valid path segment. A test with the topic `/` got 404,
because Go's router takes the segment `%2F` for a trailing slash. The client sends that topic by its hash.

## libp2p

go-libp2p has no withdrawal: a caller ends an advertisement by not repeating it. A cohortnet node renews forever,
across restarts. A direct mapping would leave every pubsub topic ever joined advertised for good. The adapter
instead compares the node's registrations with the callers' deadlines once a second. The same loop covers
restarts and address changes, which a timer per topic would not.

`Provide` and Delegated Routing know a topic only by its hash. The name form `sha256:HEX` lets every interface
keep taking names, instead of doubling each method.

Delegated Routing is implemented directly. boxo's server would add go-libp2p to the main module for one route.
boxo's client is used in the tests. Helia's client needs `Promise.withResolvers`, which Node.js 20 lacks, so its
test loads a polyfill. Its source also shows a 5-minute browser cache that is on by default; the manual says to
turn it off.

## Release builds

blst needs cgo. With zig 0.15.2 as the C compiler, Linux and Windows linked at once. macOS failed with "unable to
find dynamic system library 'resolv'": Go's standard library links libraries that zig does not ship. The release
script generates linker stubs from the `cgo_import_dynamic` lines of the Go sources, and declares the one
function that Prometheus's collector takes from a missing header. No macOS, Windows or arm64
machine was available, so those binaries have never run.

## The operator guide, tried

The guide was followed from a release archive on five network namespaces, each with its own `/etc` and
`/var/lib`, under the service user: four authorities, five nodes, a restart, a token-protected API from another
host, and a wrong public address, which `doctor` reported. After one authority was replaced and a second was
stopped, a new node still joined and its receipt verified with the original genesis file. No systemd was running,
so the unit's command was started by hand and the unit only checked with `systemd-analyze verify`; its sandbox
settings are untested. The trial found one defect: the 401 message did not name `--api-token-file`.

## Timing each interface

`BenchmarkOperations` imports 30,000 signed records through real cohorts instead of running 30,000 peers. All runs
were on a shared machine at a load average of 50 or more. With 16-seat cohorts it completed twice. With 160 seats
and 2,000 submissions in flight, one record stayed unsaved for 90 s and the run failed; the cause was not
diagnosed, so the published figures are for 16 seats. On the 10-provider topic, both sizes gave similar times
(sample: 0.9 and 1.2 ms through Go).

The first Go figure for `watch`, 44 µs, was wrong: successive iterations reused a local replica that had not yet
been released. Reading the event channel to its end gives 3.5 ms.
