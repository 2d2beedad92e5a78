# Test networks

## One network in virtual time

`memnet` called handlers directly, after a fixed delay. It now connects real transport endpoints through `netem`, so `readnet` lost its
second code path. Three tests then failed, because the direct calls had hidden what the product does:

| test | hidden behaviour | change |
|---|---|---|
| a first resolution takes two round trips | an unpadded request for a header or a descriptor also needs an address validation | it allows four |
| a direct sweep takes two round trips | a stream to a new member needs a handshake | it uses datagrams, the default |
| 200 refused lookups make at most 500 fetches | a seeker asks two idle, distant servers at once: 613 to 631 | it uses near servers: 411 |

`readnet` and `virtualnet` populate that network with read servers and with whole peers. `callnet` remains beside the simulation's event
queue, because the simulation imports the packages whose internal tests use it.

## The race detector in virtual time

The race detector crashed at random, inside `__tsan::SlotLock`. In Go 1.26, a goroutine runs an expired timer of
a `synctest` bubble itself, in one race context that the whole bubble shares. Sixteen goroutines that receive from `time.After(0)` crashed it in 3 of 3
runs on eight threads, and in none of 3 on one. CI therefore runs those tests with `-cpu 1`. Tests over real sockets keep all threads, because they have real timeouts.
