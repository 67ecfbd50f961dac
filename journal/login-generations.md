# Login generations and resume

## Problem

A client whose connection fails has commands of unknown status. Its old gateway may be dead, or only paused with those
commands still in memory. The new gateway may say "not sequenced" only if the old one can never get them sequenced
afterwards. That needs a number that orders the logins of a session, and that every pair enforces.

## Where the generation comes from

These options were compared by argument; only the last was built.

| Option | Why not |
|---|---|
| The client counts | A client that lost its state cannot know its last number. |
| The gateway's wall clock | Safety would depend on clocks. One login on a fast clock locks the session out. |
| A ZooKeeper counter | No login while ZooKeeper is down, and a restore from an old copy repeats numbers. |
| The highest generation on any pair, plus 1 | Two rounds to all 400 pairs per login, and two gateways can choose the same number. |
| **A log of its own (pair 0)** | Chosen. It is replicated, moved and recovered by the code that pairs already use. |

The generation is the upper part of the request sequence, so the one number per session that a pair keeps to filter
resends also fences old logins. The cost is that no login completes while pair 0 has no owner.

## Which pairs are fenced

Fencing every pair is simple, but 3,000 sessions and 400 pairs make 1.2 million journal entries per failed gateway, and
every login would wait for the slowest pair of the venue. A client that held generation g − 1 knows every pair that the
session has used, so only those are fenced. Any other client fences all pairs. A first login fences none.

Time until 3,000 sessions were logged in on one shard, in a cold JVM over loopback, with a partition that answers at once
and has no journal. The machine had 32 cores and a load average of 10 to 23 from other work.

| Login | Fences | Time |
|---|---|---|
| First | 0 | 0.67 to 1.06 s (7 runs) |
| Without state, 400 pairs | 1,200,000 | 1.27 to 2.36 s (5 runs) |

In three of the five larger runs, 103 to 1,342 connections were lost and reopened; the cause was not traced. A gateway has
four shards by default. Each limits its fences in flight, since each occupies 256 bytes.

## Replay

Reading all missed outcomes and then sorting them needs memory without bound. With a limit, a client that missed more
than the limit could never resume, and a client that was disconnected as a slow consumer is exactly such a client.

The replay therefore streams. Acks ascend within each pair's chain, so the gateway merges the chains, and refuses a
command once every chain has ended or continues with a later ack. Each chain has a bounded buffer; what does not fit is
discarded and requested again. That repeats feed traffic for a client that missed more than about 49,000 outcomes, but
needs no flow control between feed and gateway. Because a refusal rests on the absence of an ack, the gateway checks the
`previousSessionSequence` of each outcome that the feed sends.

## Cases that changed the design

- **An abandoned login arrives late.** A client gives up on a slow gateway and logs in elsewhere; the slow gateway then
  obtains a higher generation and ends the working login. The gateway does not resend the login of a closed connection,
  and the client logs in again once for each attempt that it abandoned. Making `SUPERSEDED` always retryable would let two
  processes with one key evict each other forever.
- **A cursor names a pair that the gateway does not know.** Refusing that pair's commands looks natural, but this
  gateway's catalog may be older than that of the gateway that forwarded them. The login fails, retryably.
- **Both logins are on one shard.** Reports for the old login carry the same gateway identifier. They are dropped until
  the new login's fence has its outcome, because the replay delivers them.

## Evidence

`RandomFaultTest` runs real clients against gateways that are killed, paused and disconnected while pairs move, and compares
what each client received with the pair's chain. It passed 1,000 seeds. Seven defects were introduced one at a time: no
resend, a fill before its held ack, a refusal before the feed has answered, no chain check, reports of the previous login,
frames of an old subscription, and cancels that overtake. Each failed at least one named test. Thirty random seeds caught
five of them, and missed the chain check and the old subscription.
