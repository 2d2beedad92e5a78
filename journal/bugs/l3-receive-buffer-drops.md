# Row 3: receive-buffer drops counted only on Linux

Found by an earlier audit. On other systems, a member whose receive buffer dropped escalations did not flag its snapshots.

**Cause.** Only Linux reports the drops of one socket.

**Fix.** Elsewhere, a socket with traffic sends itself a datagram every 100 ms. If most of those stay unread for 1 s, over another second, that counts as shed writes.

**Cost.** Ten loopback datagrams per second while there is traffic. Linux is unchanged.

**Test.** `TestProbesShowOnlyASustainedOverflow`, on a simulated socket. Once, on a real Linux socket with the portable code, 5 s of flood counted 29 overflows and
5 s of light traffic none.

**Verdict.** Fixed, but compiled only and never run on macOS or Windows. A firewall that drops loopback traffic disables the probes.
