# Transport: node logic on the event loop, with pooled buffers

## Problem

An order crosses six sockets (client, gateway, partition, journal and back) and one worker thread before its ack. On the
32-core test VM a blocking TCP round trip takes about 95 µs and a spinning one 17 µs, so a thread wake-up costs about
40 µs and dominates a hop. The transport should add no wake-up of its own, no allocation per frame, and must hold
thousands of mostly idle client connections per thread.

## Design

- Node logic runs on the thread that reads the sockets (`EventLoop`, on Netty's `ManualIoEventLoop`). One iteration is:
  ready sockets, timers and completions, pollers, one flush per connection with output. Batches grow with load and need
  no timer.
- Reads go into one buffer per thread, and handlers get views of it. Only a frame that spans two reads is copied.
- `send` copies once, into a pooled direct buffer that the socket writes from. An idle connection holds none.
- Without TLS, an established epoll connection bypasses Netty's pipeline; see [latency](latency.md#second-round).

## Measurements

`TransportBenchmark`, in the tests of `beacon-runtime`: 76-byte frames between two event loops on loopback, JDK 17, on
the 32-core VM while builds ran on it (load average 10 to 23). Ranges are over three runs; NIO had one.

| | epoll, blocking | epoll, spinning 100 µs | NIO, blocking |
|---|---|---|---|
| Round trip, p50 | 21, 73 and 83 µs | 17 to 18 µs | 85 µs |
| Round trip, p99 | 65 to 532 µs | 28 to 50 µs | 732 µs |
| Round trips per second, 1,000 in flight | 3.8M to 8.8M | 11.2M to 11.9M | 3.3M |
| CPU per frame sent and received, 1,000 in flight | 58 to 114 ns | 84 to 87 ns | 129 ns |
| Bytes allocated per frame | 0 | 0 | 0 |
| Worker task and completion, p50 | 9, 69 and 78 µs | 25 to 29 µs | 83 µs |
| A 200 µs timer fires after, p50 | 284 to 305 µs | 283 to 300 µs | 1,160 µs |

Both round trips are at the raw socket's figures, so the remaining cost is the kernel's. One blocking run was much
faster than the other two; the likely cause, not confirmed, is that both threads shared a core. A worker task allocates
64 bytes and a timer 104; both occur per batch, not per command.

## Choices

| Question | Choice | Reason |
|---|---|---|
| epoll or NIO | epoll, NIO where it does not load | Equal round trips, but NIO rounds timers up to a millisecond. The contract tests run on both. |
| Block or spin | Block; `spin_micros` turns spinning on | Spinning saves about 30 µs per hop, which is small beside an fdatasync of 300 µs, and 20 to 100 processes share the cores. |
| Netty's allocator or own pools | Own pools of 1, 8 and 64 KiB buffers | Not timed against each other. Netty's pool grows by chunks of megabytes, and first touch costs 0.6 to 2.7 ms per MiB here, on the event loop. |
| `SO_REUSEPORT` for gateway shards | One acceptor that assigns connections in turn | With `SO_REUSEPORT`, a second process on the port silently takes part of the clients. |
| Keepalive timeout | Count six silent 500 ms timer calls | With elapsed time, a process that wakes from a pause closes every connection before it reads them. |

## What failed

The first version read each connection once per iteration, for fairness. A gateway shard with 3,000 busy clients then
had 40 ms iterations, in which its one partition link could deliver only 256 KiB. Offered 80,000 commands/s, it
acknowledged 36,000 to 55,000 and refused the rest. Allowing 16 reads on internal connections fixed that rate, but not
160,000/s (26,000 to 39,000 acks/s in five of six runs): Netty stops at a read that does not fill its buffer, and the
socket's receive buffer was smaller than that. Reading on after any read of 16 KiB or more gave 158,000 to 159,000
acks/s and no refusal. Client connections keep one read.
