# One admission controller

This replaces the mechanisms of [overload](overload.md), [gateway-admission](gateway-admission.md) and
[catch-up-throttle](catch-up-throttle.md).

## Problem

An order could wait 50 ms in the gateway and then behind 4,096 credits per shard, and a cancel got reserved credits only
after 50 ms. So the first response at a choked pair's cutover took 81 ms. Thirteen rules each covered one scenario.

## Options

Only the last was built; the others were rejected by argument.

| Option | Why not |
|---|---|
| A delay-based window in each gateway, as in TCP Vegas | It cannot tell a slow network or a busy gateway from a saturated owner, and would refuse orders of idle pairs. |
| Credits from a measured rate at all times | An idle pair does not show its capacity, so every pause of its owner would refuse orders. |
| Refusal on arrival from the first moment of an overload | A prediction knows nothing of the migration that ends the overload 30 ms later. The refusal would also be no earlier, since results are ordered. |
| **Credits from the drain rate while saturated; a deadline for each order; refusal on arrival after 250 ms** | Chosen. |

The rate is in entries, not work units: it is measured over time, so it includes the cost of the current mix. The catch-up
throttle paces the sequencer, and needs no message of its own.

## Results

`ResponseBoundTest`, simulated, seed 1: the longest time to a first response, in ms. The old mechanisms ran on the partition
before its stages, at about a fifth more capacity.

| Commands per ms; cancels; share of one session | Old | New |
|---|---|---|
| 80; 0; even | 84 | 46 |
| 60; 40%; even | 106 | 41 |
| 60; 40%; 80% | 66 | 37 |
| 200; 10%; 95% | 114 | 40 |

`ThrottleTest` with a target at 75%: 11,236 refusals in 5.8 s, against 12,454 in 6.6 s.

`slow-catch-up`, the throttled migration, one run each on two 32-core machines:

| Run | First response | Cutover p99 | `colocated` worst window |
|---|---|---|---|
| bc50484 | 22 | 43 | 69 (`other` 34) |
| 5f24b5f | 118 | 139 | 68 |

The cause of the second row was not found. `colocated` had 24 with the old throttle, which queued nothing. In the first run a
refusal took 24 ms at the median and 58 at p99, so the deadline now also shortens in a sustained overload.

## What failed

- **Detection by whole periods** took up to 10 ms, in which five times the capacity put 40 ms of work into the owner's queue.
  The test passed with seed 1, and gave 49 to 55 ms with seeds 2 to 6. Limiting 3 ms after the backlog begins gives 36 to 39.
  The test now runs six seeds.
- **A tenth of the credits for orders** left too little when cancels needed 88% of the capacity: one of six seeds gave 50.5 ms.
  With 5%, the worst of 20 seeds is 43 ms in that case, and 47 ms over all five cases.
- **Any fully busy event loop** first counted as saturated. With short rounds it has no queue, and fewer credits only shrink its
  batches. It now also needs rounds of 2 ms. This is reasoned from a `choke` run that refused 3.4%, not established by a comparison.
- **Exempting a session's fresh burst** from refusal on arrival barely helped light sessions (114 refusals against 129), and
  lengthened a flooding session's queue. It was removed.

## The gateway link and TLS

Commands use the journal's `EntryCodec` instead of a second codec. Single TLS records now bypass Netty's
pipeline (`DirectTlsHandler`), which an [earlier profile](latency.md#tls) put at 14% of a shard's time. Neither change was timed
by itself.

## One controller for the partition, in work

The controller above ran once per pair and counted entries. Reading it against `slow-catch-up` and the deep saturations of
[relief](relief.md) showed four faults:

| Fault | Change |
|---|---|
| A new owner began with all credits, although it was still the slow target | The partition measures the drain rate, replays included |
| On a saturated event loop, each small pair took its own throughput for a capacity | The pairs share the partition's work max-min |
| The minimum of 256 commands could be any amount of work | The minimum is in work: matcher steps plus outcomes |
| Cancels that waited behind orders counted as demand, and took 95% of the orders' credits | Only cancels that can leave count |

The target delay rose from 8 to 12 ms, because a loaded gateway's own round trip is 3 to 8 ms. That was not timed by itself.

| Option | Result |
|---|---|
| Refusal on arrival from the first saturated period | Rejected. In `choke` (seed 959798144) a pause of the source refused 30% of the orders at 200,000/s, although their 99th percentile wait was 35 ms. |
| The same from the first expired order, with a fixed deadline | `ResponseBoundTest` reached 51 ms: cancels waited for orders to expire, and then for each other. |
| **The same, and the deadline falls by 1 ms in 4** | 40 to 44 ms in all 30 cases. Chosen. |
| The short deadline also while the owner is silent | In `weak-source` it refused 3% of the small pairs' orders (seed 862660265). With the next row too, none (298925092). |
| A busy period with one long round as a saturation | A source that was stopped for 20 ms at a time fell to the minimum credits, and first responses took 0.5 to 1.2 s. A round now counts as at most 2 ms of the 4 ms. |

With these, `choke` with `cpu_fraction` 0.8 and `--no-migration` (seed 203232126) served 1.65M of 1.68M commands/s. It refused 6% of
`hot` once, and nothing of `colocated`, whose worst window was 40 ms.

The credits do not see a journal whose throughput is the limit. In the simulator that once gave 120 ms after a cutover. Counting
commit delay as a queue was rejected by argument: a 30 ms stall of fdatasync, which `slice` has every few seconds, would refuse orders.

### The throttled cutover

`slow-catch-up`, shortened to its throttled migration, one run each on 32 cores:

| Variant | Seed | First response | Cutover p99 |
|---|---|---|---|
| The controller of the partition | 756998143 | 40 | 67 |
| Also a paced queue of 3 ms instead of 12, and a limit that rises to 85% as the lag ends | 290235464 | 21 | 35 |

In the first run, pending retries raised the new owner's load to 1.2M/s for 70 ms. In the second, the retries saturated a thread of
the generator for a second (send lag over 120 ms), which gave `colocated` a worst window of 207.
