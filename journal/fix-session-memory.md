# FIX session memory

## Problem

A session kept its last 10,000 ClOrdIDs in hash maps, each with its order. A review found that about 90 such sessions with
UUID identifiers end a gateway, whose documented limit is 2,048 connections. Reading the module for the same kind of fault
found more limits that applied per session only: 100,000 open orders, 65,536 unanswered requests, 2,000 parsed messages after
a gap, 4 MiB of uncommitted log, 330 KB of retained buffers, a whole checkpoint per load or resend, and 4.4 MB of entries that
the journal writer keeps while a replica is down.

## Options

The sizes of the rejected options are computed, not measured.

| Option | At 2,048 sessions | Verdict |
|---|---|---|
| Serialize the retired identifiers and orders | 1.34 MB each (measured), 2.7 GB | Does not fit a default heap. Off the heap it needs the same budget. |
| Forget identifiers under pressure | About 1,400 of 10,000 remain | A duplicate within the documented range would trade twice. |
| Refuse logons at the budget | About 300 connections | Safe, but not the documented limit. |
| Keep a 64-bit fingerprint of every identifier, and discard only the order's state | 83 KB each | Chosen. |

A false duplicate has a probability of 10^4 / 2^64 per order, and rejects an order; it cannot execute one. Discarding is not
logged, because a replayed request carries its result and finds its order through the outcome.

`SessionCache` charges everything else to the same budget of 192 MiB per thread, and the default heap grew by 256 MiB per
FIX thread. The share of memory up to which heaps are pre-touched rose from a quarter to a third, so that `venue` still
pre-touches them on a 125 GiB machine.

My first version charged the writer's uncommitted entries during a takeover, when its committed sequence is still 0. The
whole log then counted, and a logon was refused. `SessionMemoryTest` found it.

## Result

One gateway with one shard and the default heap of 960 MiB. 2,040 session logs were written directly, each with a checkpoint
of 10,000 closed UUID orders, and then logged on at once over TCP. Heap is the total of `jcmd GC.class_histogram`. One run.

| Step | Live heap | Responses |
|---|---|---|
| Idle | 27 MB | |
| 2,040 logons, none refused; each resends its oldest order and asks for its newest | 424 MB | 233 statuses and 1,807 `DUPLICATE_CL_ORD_ID`; 2,040 statuses |
| 20 of them send 20,000 resting orders each, with 64-character identifiers | 384 MB | 243,842 accepted, 156,158 `SESSION_MEMORY_LIMIT`, none of the 20 disconnected |

## SequenceReset

QuickFIX/J 2.3.1 removes every number from 1 to `NewSeqNo` from its queue, also for an ordinary gap fill. It calls `fromAdmin`
after verifying the message and before that loop, so the session sets the number there and the loop is skipped. Messages that
the reset skips stay in the queue, and stay charged to its 2 MiB. Limiting the size of the jump would not have helped, since
the loop starts at 1.

## A reserve against logouts: tried and dropped

With two sessions at seven eighths of the budget, three small ones that then filled their own shares exceeded it, and the
largest was logged out. Rejecting every new order above fifteen sixteenths avoided that logout in a budget of 8 MiB, but a
later small session could then place no order at all. The logout stays: the session that uses the memory pays for it.

In a budget of 2 MiB the two large sessions and one order of a third also caused it. The suspected cause is the buffer of a
large session's periodic checkpoint, which is charged; writing checkpoints in parts would remove it.

## Logouts caused by other sessions: fixed

With five sessions in 2 MiB, `TenfoldLoadTest` lost the largest one. Three changes:

- The uncommitted entries of a checkpoint are direct memory, and were charged to the heap's budget. They have their own
  16 MiB per thread, above which the next checkpoint waits. Without this change the other two still left a logout.
- Above seven eighths, a session may grow only while its orders and buffers are less than a quarter of what is free, so orders
  never fill the budget. A first version compared all of its memory with half of what is free, and rejected the small session's order.
- A load that does not fit ends its own connection. Any other excess ends the session with the most buffered data, not the one
  with the most orders.
