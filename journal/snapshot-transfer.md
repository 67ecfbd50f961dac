# Snapshot transfer

## Problem

A migration sends a 150 MB book while the source trades. Unpaced TCP fills the slowest link's buffer, and orders on other
connections wait behind it. A fixed rate is too slow for loopback or too fast for a 50 MB/s link. The sender's thread may
have no idle time. The aim was 200 ms on loopback with event loop rounds of about 0.1 ms.

## Options

- **A fixed window.** Not built: 1 MB is 20 ms of queue at 50 MB/s, and 64 KiB is 21 MB/s at a 3 ms round trip.
- **Shrink the window when the round trip rises.** Not built: a busy thread at either end raises the round trip too, and a
  smaller window does not cure that.
- **Window = peak delivery rate x (shortest round trip + allowance + the sender's round time).** Chosen. The peak rate
  expires after two periods of at least 50 ms. At the smallest window the shortest round trip is measured again, so a
  path whose delay rises recovers.

`CongestionWindowTest` runs the window against a model link from 10 to 1,000 MB/s. It has not run on a real slow link.

| Fragment rule | Model result |
|---|---|
| A quarter of the window, may overshoot | 3.6 ms of queue at 10 MB/s and 3 ms; the limit was 3 ms |
| Never overshoot, wait until an eighth is free | 13% utilization after 2 s at 50 MB/s and 30 ms: the unused part cancels most of the window's growth |
| An eighth of the window, may overshoot (chosen) | Over 95% utilization, and within the queue limit, in every case |

## Measurements

`SnapshotTransferBenchmark`, warm runs, on a 32-core VM with a load average of 40 to 60, so tails include descheduling.
The two variants ran minutes apart and the second used ZGC, so the comparison is rough.

| Acks | Transfer | Receiver round, median |
|---|---|---|
| Flushed at once | 154 to 205 ms | 1.3 to 2.6 ms |
| Sent after the round (chosen) | 109 to 163 ms | 0.4 to 1.4 ms |

The guess that an early ack keeps the pipeline full was wrong in effect: the sender refilled the socket while the receiver
was still reading, so the receiver stayed in its read loop. With 1 ms of other work per sender round, a transfer takes
307 to 323 ms.

The receiver misses the 0.1 ms aim, because it loads a whole window in one round. The next step is to queue fragments
there and load one chunk per poll. It matters when a target already owns pairs.

## Checkpoints

A snapshot can be encoded only once, so both copies are sent from one read-ahead buffer, at the pace of the slower server.
Two copies on three servers let a load start at the second list, without a timeout for a silent third. The first two
servers to answer get the copies. A server with a full disk could always be among them, so a failed server is left out of
later stores.
