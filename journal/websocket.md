# WebSocket: Netty's decoders on the environment's connections

## Transport

| Option | Consequence |
|---|---|
| A Netty server with its own threads | Two thread wake-ups per command, of about 40 µs each ([transport](transport.md)), and a queue to bound. |
| A Netty pipeline on the shard's socket | TLS, read limits and flushing per round are configured twice, and it cannot run in the simulator. |
| A frame parser of our own | No allocation, but a second parser of untrusted HTTP and fragments to maintain. |
| **Netty's codecs in an `EmbeddedChannel`, fed from a `CLIENT_STREAM` connection** | One copy of the input. |

With the last, the adapter runs on the shard's thread, TLS needs no code, and fuzzing runs against a whole simulated
cluster. Output bypasses the pipeline, because a server's frame is only a header of 2 to 10 bytes.

Each message gets a new Jackson parser. One non-blocking parser per thread would allocate less, but a truncated message
would leave state in it for the next connection's.

## Errors keep their turn

A command with an invalid field is submitted to the session without a pair. The session refuses it in submission order, and
the adapter substitutes the error that it stored. The session core and the binary path are unchanged. Only an error that
has no `request_id` to answer closes the connection.

## Verification

The history checker hashes all 116 bytes of each delivered outcome. Sending those bytes in an extra field would verify the
field and not the JSON that traders read. A report instead has every field of its outcome, except the recipient's own session
and account, and the load generator restores the bytes from it. This is why reports have `gateway_id`. The conversion sits
under `ClientSession`, so the generator's resume logic is that of the binary protocol.

## Cost

On one thread of the 32-core test VM, with JDK 17 and ZGC, decoding a 168-byte `new_order` frame and encoding its 504-byte
ack takes 2.1 to 2.6 µs of CPU and allocates 2.6 KB. It was about 3 µs and 3.3 KB while every decimal went through
`BigInteger` division. At 50,000 commands/s a gateway allocates about 125 MB/s; with binary sessions it allocates almost nothing.
