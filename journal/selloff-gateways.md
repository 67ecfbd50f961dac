# The gateways' CPU time in a sell-off

## Problem

In `selloff`, most fills go to thousands of WebSocket sessions over TLS, and [the worst second](../docs/scenarios.md#latencies) was 184 ms on a quiet host.
The question was how much of a gateway shard's time that protocol takes.

## Where the time goes

A reduced `selloff` had one gateway with two shards, 3,000 WebSocket sessions, 15 binary makers, and 32,000 to 43,000 commands/s. The machine had a load
average of 90 to 170, so latencies mean nothing, and batching moved the CPU time per command by more than any change did. Shares of a `perf` profile are
steadier. They are percent of the shards' and the collector's samples, one figure for each run.

| Part | Before | After |
|---|---|---|
| Kernel | 31.8, 32.5 | 38.7, 40.1, 29.6 |
| Sessions and routing | 14.1, 15.0 | 16.9, 14.6, 17.9 |
| TLS, three quarters of it inside BoringSSL | 11.3, 11.1 | 13.5, 11.4, 12.5 |
| Event loop and connections | 9.3, 7.7 | 8.7, 9.4, 8.9 |
| **WebSocket frames** | 8.7, 8.6 | 2.5, 3.0, 5.5 |
| **Writing JSON** | 7.4, 7.2 | 5.8, 4.6, 8.7 |
| Parsing JSON | 5.6, 4.7 | 5.7, 3.9, 7.4 |
| Garbage collection | 5.2, 6.2 | 0.7, 5.5, 0.9 |
| The shards' µs per command | 15.6, 14.5 | 14.7, 16.6, 10.9 |

So the profile is flat, and **the change in CPU time per command is within the noise of these runs**. The shares suggest a gain of about 8%.
Two further runs of the old code starved during logins and carried almost no load. One of them ended with 17,143 errors, whose kind was not recorded.

## The errors of the starved run

The same scenario and seed (576526293, scale 0.12) ran again with a warm-up of 8 s. The generator and all nodes shared one core from the warm-up until about
36 s after the load's scheduled end, and then had eight cores. Each row is one run, with the generator of 1d5227e0.

| Nodes | Drain timeout | Violations | Unresolved commands | Connection losses |
|---|---|---|---|---|
| 1d5227e0 | 30 s | 0 | 9,099 | 0 |
| 1d5227e0 | 100 s | 0 | 0 | 188 |
| 0.5.0 | 30 s | 0 | 233,292 | 2,498 |
| 0.5.0 | 100 s | 0 | 0 | 1,563 |

With the longer timeout, both versions drained and were verified within 13 s of regaining the cores. So the commands were queued, and no session or subscription
was permanently stuck. A further run of 1d5227e0, starved for only 12 s, passed too. The original report is lost, but its summary fits unresolved commands:
they count as never accepted, and it had 20,391 of those and an infinite worst second.

## Changes

A loop on one thread measured each change by itself, with 3,000 streams in random order, a request of 168 bytes and an ack of 22 fields. Figures are ns of CPU time
per command, in three alternating runs.

| Change | Before | After |
|---|---|---|
| A whole ASCII text message bypasses Netty's pipeline, and streams share their output header | 884, 1,085, 987 | 54, 75, 57 |
| The bytes that this allocates | 528 | 184 |
| `JsonOutput` appends bytes instead of calling Jackson's generator | 373, 440, 426 | 324, 302, 240 |

The first cost was cache misses on a dozen objects of each connection, and a UTF-8 check of single bytes. In the load generator, whose messages are longer, frames fell
from 15% of a load thread to 3%.

[An earlier note](websocket.md#transport) rejected a frame parser of our own. The bypass accepts only one form and rejects nothing, so Netty still judges every fragment,
control frame and error. `FrameBypassTest` compares the two on random input.

## Not done

- **TLS.** Its cost is BoringSSL's work on each connection's cold state. Netty's engine has no cheaper public entry than the `wrap` and `unwrap` that `DirectSocket` already calls.
- **The send thread for TLS.** A shard makes all `send` calls of TLS connections itself, which [plain connections avoid](send-thread.md). Handing over encrypted records would save no CPU
  time, but would take that work off the shard. It must keep a record in order with those that Netty writes at a close or a key update.
- **Decimals without `BigDecimal`** would gain about 1%.
