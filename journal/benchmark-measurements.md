# Measuring on one machine what separate ones do

## Problem

[The full-size runs](full-size.md) cost 241 core-hours, and their causes did not show on one machine: loopback has no write budget, shared link or round trip, and no
machine is slower than its peers. The report also had one CPU figure for each role, and a p99 that hid quiet pairs and single gateways.

## Separate machines on loopback

`link_round_trip_millis` gives each member its own loopback address, which turns on shared links, and calls `treatLoopbackAsRemote`. The delay had three options:

| Option | Consequence |
|---|---|
| `tc netem` | Needs privileges, and delays the clients too. Not tried. |
| A relay process | Keeps the nodes' CPU time exact. But it accepts connections for a dead node, which changes failure detection. Not built. |
| **A handler on the connecting side, as for network cuts** | The fault `slow_link` needs the same code. |

The handler delays only the output, by the whole round trip. The accepting node then runs unchanged code, so a partition's links to its gateways cost what they do in a
deployment. The connecting node pays for a timer and for Netty's pipeline, which was not measured. Delayed bytes must not count as queued, because a link with queued bytes ignores its write budget.

Each node still sees all cores, and no tunnel takes CPU time or limits packets. The setting therefore shows counts and CPU time, and not a deployment's tail.

## Recorded stalls

The simulator's slow machines paused whole processes for random times. Real hosts stall single cores, so a partition's probe thread can answer while its event loop does not run.
`StallReplay` applies seven excerpts of the recording, 7,378 stalls in all, with each thread on one core. It lacks the stalls under 3 ms, and a real kernel can move a waiting thread to another core.

## The load generator's CPU time

A load thread needs 17.7 µs per command in `slice`, and a C client 11. With 2,500 sessions and 16,000 commands/s on each of two threads, it took 18 to 22 µs on a busy machine.
The kernel had 58% of that. The rest was spread over a dozen methods that each first touch one of a session's objects, with none above 5%.

Runs on that machine differ by more than the expected gains, so the measure is the ratio of samples in compiled code to those in the kernel.

| Attempt | Ratio without | Ratio with | Adopted |
|---|---|---|---|
| Draw 32 arrivals ahead, and read their sessions' state in one loop so that the cache misses overlap. One thread had it and the other did not, in two runs | 0.66, 0.68 | 0.72, 0.67 | no |
| A heap below 32 GiB, for compressed pointers | 0.67, 0.71 | 0.68, 0.66 | no |
| [Whole WebSocket messages bypass Netty](selloff-gateways.md) | | 13% less for WebSocket sessions | yes |

**Binary sessions are therefore no cheaper than in 0.5.0.** The guess that prefetching would gain 8% was wrong, or other processes evicted the lines before their use.
Two options remain, and neither was built. Fewer objects for each connection in the client library and the runtime would remove misses. Longer rounds save wake-ups, as
[measured before](latency.md#attempts), but they change the offered load and count as latency; a scenario can choose them with `pacing_micros`.
