# Running one scenario on one machine or on a thousand

## Problem

The same workload has to run in CI on 2 cores, with 20,000 peers on one machine, and on hundreds of machines that lose
power or get partitioned during the run. Whatever coordinates the run must survive the faults that it injects, and
must not flatter the measurements.

## Decisions

The alternatives in this section were rejected by reasoning, and not built.

**A schedule instead of a controller.** A controller's connections fail in the same partitions as the peers', and it
would have to replay commands to a restarted host. Instead, peers, keys, liars, churn, registrations, arrivals and
fault targets are a pure function of the scenario. Every process computes all of it and keeps its share. A
restarted process needs only the clock. The price is fixed setup phases: a run cannot notice that the network is
ready early or late. `devnet`, which must report readiness, counts lines from its children instead.

**Faults that depend on the shuffle** (a cohort's coordinators, the next handover) cannot be in the schedule. Each
process reads the signed headers as an ordinary seeker. Headers appear at least 3 s before they activate, so all
processes find the same instant. In `faults-short.json` a power loss aimed 200 ms after a handover began 15 ms late.

**Peers, seekers and authorities in separate processes.** SIGSTOP on a process with seekers could fall between a
lookup's lease check and its timestamp, which the checker would report as an expired record. The separation also
gives CPU and memory per role.

**A loopback subnet per run.** Regions and partition sides must follow from an address, because the emulator acts at
the sender. 20,000 peers and 20,000 seekers exceed the 28,232 ephemeral ports, and fixed ports on 127.0.0.1 allow one
run at a time. Each run therefore takes a random 127.x.y.0/24 and treats its addresses as hosts. A local run and a
multi-host run execute the same code.

**Stationary churn.** With heavy-tailed lifetimes, young peers leave fastest. Drawing fresh Pareto lifetimes of
shape 2 for the initial peers would start at twice the nominal rate. They draw from the residual distribution
instead, whose shape is lower by one; a test holds the rate to 15% in each of three hours.

**The demo cannot draw a bad cohort.** With 20% liars, a cohort of 16 exceeds f with probability 8%. The demo has 30
serving peers of which 6 lie, and cohorts of 19, for which f is 6. Its other 170 providers hold no seat. It took 25 s
when pinned to 2 cores of a machine with a load average of 60.

## Wrong guesses

- Resource sampling walked the data directories on the sampling goroutine. In the first run with 20,000 peers most
  peer processes wrote no sample for tens of seconds, at a load average of 420. The walk now has its own goroutine.
- That run also produced no report: one worker missed the shutdown timeout after the last lookup, and its kill
  counted as a crash. Ignoring such exits then hid a run whose peer processes all hung. Now the report is
  written and the exit code is nonzero.
