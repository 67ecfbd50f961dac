# Fencing only the pairs that a session uses

## Problem

Only a pair knew whether a session had used it, so a login without state fenced every pair. With 4,000 pairs, 2,000 such logins wrote 8 million entries and added 918 MB of
session records. Each also waited for every pair without an owner.

## Design

Before a session's first command on a pair, the gateway commits `SESSION_USE` in the registry, which refuses an old generation. Either the next login learns of the pair, or the
command is never sent. That needs no trust in the client's cursors, so released clients gain too.

| Question | Decision |
|---|---|
| The unit | A bitmap of 256 pairs, which fits an entry, an outcome and a record. The new pairs of one round share an entry for each block. |
| When a pair is recorded | When its first command has a credit. On arrival, an order that an unavailable pair refuses would make later logins wait for that pair. |
| How long an order waits for the registry | As long as the registry commits. The pair's queue delay starts afterwards, or a slow network would refuse every first order. |
| When a set is complete | From a key's first login, or once a login that fenced every pair has recorded its chains. A login at feature level 1 clears the mark. |
| How a restore voids the sets | The mark is an identifier that gateways derive from the catalog's restores. I had planned a disk generation in `EPOCH_START`. The catalog needs no new field, and also shows a late import of a pair. |
| Cursors that declare pairs in advance | Dropped. One `ListOrders` does the same. |

Two defects appeared while building it. Fences pass through the same queue as commands, so a fence of every pair recorded every pair. And the completion mark has the counter of
`SESSION_END`, so a closed session's mark was resent to a new owner without its bitmaps. `UsedPairsTest` showed both.

## Cost

A session's first command on a pair takes two commits, and needs the registry. The registry stores 64 bytes for each session and block.

## Scans of sessions

Each shard visited every session ten times a second, twice for each catalog version, and once for each pair with a gap. A timer wheel now visits a session in the tick after its input or output,
and at its timeout. A channel lists its own sessions. These were not timed alone. A FIX thread still ticks each of its connections, which are at most 1,024 by default.

## Session records are not freed

A login now creates none on unused pairs, except once after an upgrade or a restore. Each kind that remains is still needed:

| Record | Why it stays |
|---|---|
| With a chain | A resume checks its cursor against the chain's end. |
| With only a fence | It refuses a delayed command of a login that recorded no pairs, and no clock may bound that delay. |
| Of a revoked key | A resent command would otherwise get a second result. |

## Measurements

2,000 keys with two pairs each, among 4,000, logged in without state. That took 3.0 entries per login instead of 4,001, and added no memory to the pairs.
In one run on an idle 32-core machine, all had logged in within 0.4 s. The slowest of a bystander's 30 to 38 orders took 64 and 111 ms in the two rounds, so the bound of 50 ms is missed.
It was 22 ms during first logins and 19 ms during resumes, which write at least as many entries. The cause of that difference is not known.

`many-sessions` ran once on that machine, with heavy steal time, and failed. The cluster was ready after 38 s, the 200,000 logins took 40 s, and one takeover was ordered. 1,100 commands
had no result 30 s after the load.

24,000 sessions on two gateways showed the same twice on an overloaded machine, with 43,597 and 33,228 pending commands. A client thread queues its connects, and still runs those that have timed out
in that queue, so the retries can keep it full. With abandoned connects skipped, one run left no command pending.

That fix had no test, and applied only to host names, while the scenarios use numeric addresses. Its apparent gain was chance. It now covers both.

With that, and an [acceptor that keeps up](gateway-failover.md#the-acceptor), these runs followed on a machine with other load. The changes were not measured separately.

| Measure | Result |
|---|---|
| `many-sessions`, two runs: start, and logins | 20.6 and 15.0 s; 23.2 and 18.6 s. No command was unresolved |
| The bystander's slowest order during 2,000 logins without state, two rounds of one run | 25 and 23 ms |
| The same during the keys' first logins and orders | 52 ms |
