# The JavaScript package

## Problem

Nobody could check a sample without Go. Checking record signatures in JavaScript proves nothing about the selection: 50 chosen records pass too.
The whole peer compiles to WebAssembly, but took 7.0 MB compressed, against a limit of 4 MB.

## Options

A port to JavaScript would be smaller, but a second implementation of headers, certificates, clocks and the draw would have to follow every change.
TinyGo was not tried: the codecs rest on reflection. So the package is the Go seeker, and `api.Lookups` decodes its requests and encodes its results, as for HTTP.
Five sampling options that were added meanwhile needed only their types.

## Size

Each row adds to the one above. Sizes are of `gzip -9`. `-ldflags=-dumpdep` showed why each symbol was kept.

| Change | MB |
|---|---|
| `node.New` and `api.Local` | 7.04 |
| A constructor that starts only the seeker | 4.88 |
| `node.Reader` instead of `Peer`, an interface for the endpoint in `rpc.Client`, and `fetch` instead of `net/http` (not measured apart) | 4.16 |
| No import of `portmap` | 3.57 |
| `-ldflags=-s`, with the JavaScript and the licenses, as a tarball | 3.55 |

The wrong guess was that unused imports cost much. The linker drops nearly all of QUIC while `transport` stays imported. What costs is a *type*
that is reachable from an interface, since its methods then stay: one `*transport.Endpoint` field kept QUIC. The other cost is package initializers: one
`http.Transport` in `portmap` kept the TLS client. Splitting `transport` would remove the remaining initializers of TLS and QUIC, an estimated 0.3 MB, but touches most packages.
The test fails above 4 MB. Then look for a new field of `Reader` or `rpc.Client`, or a new initializer.

## Decisions

- **One instance per client, which `close` discards.** The Go program needs no shutdown path. A further client takes 57 to 100 ms.
- **No globals.** Go's runtime script defines `process` and `fs` on `globalThis`, by which other libraries detect Node. The build wraps it in a function that shadows
  `globalThis`. That also hides Node's file system from the module, and lets its timers be unreferenced, so a program exits without `close`.
- **No `Content-Type`.** A browser caches preflights per URL, and each destination has its own. Without that header a request needs none, unless it has a token.
- **CORS only on the relay.** It forwards only reads, within its budget. Any page can thus spend a quarter of that budget on a local node.
- **An undefined `digest` or `seed` is an error.** `{ digest: config.digets }` would otherwise switch the check off.
- **Vectors are stored, not generated by the test.** They then also catch a change that breaks stored proofs.

## Times

Median and worst of five new processes or browser contexts, in ms. Two cores also ran the 200 peers, on a busy machine with under 0.1% steal time.

| Step | Node | Chromium |
|---|---|---|
| Load | 308; 566 | 986; 1,327 |
| First sample of 50 | 627; 811 | 434; 593 |
| Later sample | 46; 111 | 57; 107 |
| Download a snapshot of 200 | 251; 668 | 263; 301 |
| Draw from it | 119; 282 | 169; 187 |
| Verify the draw, in a new client | 82; 198 | 70; 131 |
