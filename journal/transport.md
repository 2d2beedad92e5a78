# Transport: datagrams with parity for calls, QUIC for bulk

[load-control.md](load-control.md) has since replaced the quotas and the pacing described here.

## Problem

A lookup has a budget of two round trips and 2.4 to 4 ms of CPU time. The average seeker asks once in 40 s and
talks to different peers each time, so its connections are cold. A QUIC handshake takes a round trip and, as
measured below, 1.4 ms of CPU time per peer. A 25 kB response is 21 datagrams, so at 0.5% loss one in ten misses
at least one, which would decide the 99th percentile.

## CPU time

`go test -run '^$' -bench . -cpu 1 ./internal/network/transport`: both ends of one loopback call with a 200-byte request,
in microseconds. One run on an AMD EPYC virtual machine that was shared but lightly loaded. "New endpoint"
includes opening and closing a socket, about 38 µs.

| Option | 100 B response | 3.5 kB | 25 kB |
|---|---|---|---|
| QUIC, new endpoint and connection | 1,448 | 1,471 | 1,765 |
| QUIC, cached connection | 76 | 131 | 375 |
| Datagrams with parity, one system call each | 26 | 52 | 195 |
| Datagrams with GSO and GRO, no parity | 26 | 30 | 42 |
| **Datagrams with GSO, GRO and parity** | 28 | 32 | 51 |
| The same, new endpoint without a token | 65 | 72 | 135 |

At 25 kB, segmentation offload by itself saves 144 µs and parity costs 8 µs. Two biases favor datagrams here.
Loopback hands a segmented buffer to the receiver whole, while a network card merges only the datagrams that
arrive together. And quic-go runs behind our demultiplexer, where it cannot use its own offload.

In a profile of the 100-byte call, system calls take 59% of the time and `sendto` alone 42%. The largest item in
our own code is the token hash, 5%. We stopped there: a large call is now about 2% of a lookup's budget. An
endpoint that has served a call holds 7 kB, because it borrows its 71 kB receive buffer only while the socket is
readable and starts QUIC only on first use.

## Wakeups

The benchmark above keeps one core busy, but most peers are idle between two datagrams. There a request costs 170 µs, mostly
for waking threads. The figures are CPU time per call, in µs, of one process with 100 servers and one with 200 clients: four threads each, a
call per millisecond, both variants side by side, three runs on a saturated Xeon virtual machine.

| System calls | Server, 100 B | Server, 16 kB | Client, 100 B | Client, 16 kB |
|---|---|---|---|---|
| Through the runtime, which wakes its monitor thread | 161, 174, 176 | 213, 230, 292 | 251, 258, 261 | 271, 310, 438 |
| **Raw** | 126, 145, 150 | 180, 181, 236 | 240, 241, 248 | 263, 274, 343 |

The gain in a whole scenario was not measured, and is smaller, because pairings wake the monitor too.

Starting the handler's goroutine wakes a second thread: with one thread the server took 72 and 97 µs instead of 108 and 146. The reader could run
lookups itself, but a handler that waits for a lock would then hold up the rounds in the socket. For an estimated 0.13 ms per lookup, we did not build it.

The transport cannot close the gap to the CPU targets. In `compare-saturation.json` at 1,000 lookups/s, it took about 16% of the peers' and of the
seekers' time, a third of that in system calls, and the rest spread over many functions. In `meshwork-20k.json` with 5,000 peers, the emulator
took about 2.5% of the peers' time besides the system calls, so we left it.

## Latency under loss

`go test -v -run 'Redundancy|StreamsAreReleased' ./internal/network/transport`: sequential calls with a 25 kB response at
80 ms and 0.5% independent loss, production code in virtual time. 4,000 calls, 300 for QUIC.

| Option | Slower than one round trip | p50 | p99 | p99.9 | Bytes per call |
|---|---|---|---|---|---|
| QUIC, cached connection | 100% | 160 ms | 267 ms | | 27,163 |
| Selective retransmission only | 11.05% | 80 ms | 170 ms | 275 ms | 26,921 |
| Two parity fragments | 0.43% | 80 ms | 80 ms | 185 ms | 28,962 |
| Parity and a duplicated request | 0.08% | 80 ms | 80 ms | 80 ms | 29,786 |

Parity is always on; commit d8e7626 has the alternative. What remains with parity is the loss of the
one-datagram request. Duplicating it is an option per call, since a raced call or a vote gains nothing from it.
The emulator's loss is independent, and we did not measure burst loss, against which parity does less.

## Wrong guesses

- We expected a cached QUIC connection to deliver 25 kB in one round trip, since its initial window is 32
  packets. On a connection that had carried 300 small canceled calls over the lossy link, none of the next 300
  responses did. quic-go v0.67 uses NewReno, whose window shrinks on each random loss.
- We expected QUIC to win for bulk data. 2 MiB took 0.70 s without loss but 5.6 s at 0.5% loss, against 2.56 s
  either way for sequential 64 KiB datagram calls (`-run Bulk`). QUIC stays for large messages because it has
  congestion control, and latency-critical callers use pages.
- Our benchmark's handler did nothing, so a goroutine per request looked free. In a profile of real peers, growing
  those goroutines' stacks inside the CBOR decoder took 4.8% of all CPU time. Growing the stack once, before the handler
  starts, cut `BenchmarkDecodingHandler` from 36.3, 37.8 and 36.1 µs of CPU time per call to 27.3, 30.2 and 28.4 µs
  (alternating runs on a heavily shared machine). A worker pool would also avoid it, but idle peers would keep the stacks.
- We assumed that few scratch buffers are in use at a time. During a mass restart, thousands of calls each held one while
  they waited for the socket's write lock: 466 MB per process in a heap profile. They now wait before they borrow.
- We let streams and datagrams share one set of request quotas, with a quarter of the total per host so that hundreds
  of test peers can share an address. A review showed that four hosts could then hold every slot for a minute with
  one-byte streams, and so block votes too. Streams now have their own quotas and a read deadline that follows their
  progress. Rather than lower the host quota, which packed hosts need, we shrink it when half of the total is in use.

## Decided by reasoning, not measured

- **A timeout elicits one fragment, not the response.** Under CPU overload most timeouts are spurious, and repeating
  25 kB for each would add load when there is least room. A response that is lost entirely costs an extra round trip.
- **No final acknowledgment.** It would add a third datagram to each small call. The server keeps responses for 2 to 4 s instead.
- **A checksum of the whole message in each header.** A server that lost its state may compute another response of
  the same size. Mixed fragments would look like a forged proof and get an honest peer banned.
- **Tokens cover the IP address, not the port,** because a NAT often assigns a new port after 40 s of silence.
- **Padding only without a token,** and not with `CallOptions.SmallResponse`. A coordinator's first round would
  otherwise send up to 160 times 1.2 kB of zeros.
- **A constant stateless-reset key.** After a peer restarts, a cached connection recovers in three round trips instead
  of a timeout. Forging a reset takes a position on the path. The key now derives from the peer's own, which prevents that too.
- **`MaxFlowCount` is off by default,** because a fixed bound would stop authorities and coordinators.
