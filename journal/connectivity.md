# Hosts that could not join

## Problem

A home host got a seat only after a manual port forwarding. A host with only IPv6, or without UDP, could not look up at
all, except by trusting a node's `/sample`. Liars are always reachable: with 20% liars and half of the honest hosts
unreachable, liars hold 33% of the seats.

## Port mapping

| Option | Result |
|---|---|
| libp2p/go-nat | Not tried: v0.2.0 ignores the port that a NAT-PMP router assigns. |
| goupnp's own discovery | Rejected after reading it: it fetches the URL that any device names. |
| go-nat-pmp, and goupnp's SSDP client on one link, both only with the route's gateway | Chosen. |

The trigger is the authorities' signed observation of a public address that they cannot reach. So mapping is on by
default, and still no test network on loopback sends a packet to a router.

The first run of the namespace test timed out. Its router refused all ports below 20000, and miniupnpd searches upward
from the requested 7400 with one debug line per port, which outlasted the client's 1 s timeout. The router now refuses
ten ports, which still forces a port other than the requested one.

## IPv6-only hosts

Only the last option was built. The others failed on paper.

| Option | Result |
|---|---|
| Two addresses per seat | An escalation needs over two thirds of a cohort. With 20% silent liars, over 83% of honest members would need IPv6. |
| Seats of both versions | Members could not reach each other. |
| Authorities as the only relays | Their load would grow with the network, and lookups would depend on them. Kept as the entry, at 1/16 of a member's weight. |
| Plain relays among peers | An escalation's acknowledgement is an empty response. A relay could forge all of them, and the provider would be missing from complete snapshots. |
| Relays among members, with signed answers to writes | Chosen. One Ed25519 signature per relayed submit. |

A member charges 100 ms for a forged record to the account that also pays for the sender's votes. About five forged
submits per second through a relay would have silenced that relay's seat, so a relay verifies records and tickets first.

## Choosing a relay

The relay layer repeats nothing. Callers already hedge across destinations under one retry budget, and a second layer of
retries would multiply them. Each call draws a relay with weight 1/(1+penalty)². Always taking the best relay was
rejected: one that returns well-formed but invalid responses looks perfect until the caller's verdict is fed back.
With one honest relay beside a silent, a refusing and a corrupting one, 73 of 10,000 calls failed in one run of
`TestCallsAvoidLyingRelays`. A uniform choice would fail 7,500 in expectation.

## Not solved

- A sole relay can fail the samples that it dislikes. The seeker never substitutes ranks, but an application can.
- Relayed requests are padded as if the seeker had no address token, which wastes upload.
- Nothing here was measured with full-size cohorts, or against a commercial router.
