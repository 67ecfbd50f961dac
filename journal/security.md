# Security: one secret, a handshake below the frames, and the JDK's TLS

## Problem

Any process that could reach a port could append to a journal or rewrite ZooKeeper. The fix had to be on by default, need
no set-up on one machine, and cost nothing per frame.

## Links

| Option | Set-up | Cost per frame | Protects against |
|---|---|---|---|
| Mutual TLS always | A CA, also on a laptop | About 2.7 µs per write | Interception too |
| A MAC on each frame | None | One HMAC at each end | Alteration too |
| Challenge and response, with optional TLS | None | None | Anyone who can only connect |

The third was chosen. Two nonces alone would let a process that binds a stopped node's port relay the exchange to a running
node and keep the connection, so the proof includes the listener's address. It is the configured `HOST:PORT` and not the
socket's, so that address translation does not break it.

The exchange is part of `NettyConnection` and not a pipeline handler, because the fault injector delivers stalled input
directly to the connection. Both ends send first; otherwise a plaintext connector and a TLS listener would wait for each
other and report only a timeout.

## TLS provider

CPU time to encrypt and decrypt one TLS 1.3 record (AES-128-GCM) through two Netty `SslHandler`s on `EmbeddedChannel`s,
including their overhead. JDK 17.0.15, the best of 6 passes, on a 32-core AMD EPYC with a load average of 45.

| Provider | 128 bytes | Heap per record | 16 KiB | Heap per record |
|---|---|---|---|---|
| JDK | 2.68 µs | 3.1 KB | 11.5 µs | 5.9 KB |
| netty-tcnative (BoringSSL) | 1.90 µs | 0.6 KB | 4.2 µs | 0.6 KB |

The first choice was the JDK, because 0.8 µs is little beside the 22 µs of a command's socket read and write. That
benchmark had one warm connection. With 6,000, the JDK's engine is dozens of cold objects per record, and in `slice-tls` its
garbage made each gateway collect every 2.3 s and the generator 4 times in 14 s. Channels now use BoringSSL where
netty-tcnative loads, which the `beacon` command includes and the client archive does not.
[Latency](latency.md#second-round) has the runs.

A full handshake costs the server 1.7 ms and the client 3.4 ms with the JDK, and 0.3 ms and 0.7 ms with BoringSSL. All but
the client's first 1 ms runs off the event loop. With 6,000 sessions on one load thread, that millisecond made rounds so long
that heartbeats were late, the gateways closed idle sessions, and the reconnections kept the thread busy: logging in took
122 s, with 16,167 idle timeouts on one gateway. `ClientContext` now catches up on late ticks: 29 s and none. Both figures are
single runs of `slice-tls` with `--scale 0.05`, at nice 19 under a load average of about 60.

A client abandoned a connection attempt after 800 ms. With TLS, the attempt includes a handshake that may wait behind
thousands of others after a gateway failure, and abandoning it wastes the server's work. That timeout now doubles with each
consecutive expiry.

## Stored catalog

Gateways and feeds write the catalog from their role classes, not from `CoordinatorClient`, so the simulated journal disks
and their fault points are unchanged. The other roles make no access decision from it, and a restarted partition gets no
pair without a coordinator.

Session identifiers are reserved in the catalog in blocks of 1,000. One catalog version per key would send the whole catalog
to every node for each key. A new leader skips the rest of its predecessor's block.
