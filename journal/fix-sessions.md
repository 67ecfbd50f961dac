# Durable FIX sessions

## Problem

A FIX client resumes with two sequence numbers and nothing else. The session core needs a generation, the unresolved
commands and a cursor per pair. A client that reconnects to another gateway also expects the same `MsgSeqNum` to mean the
same message, and its string `ClOrdID`s on reports about old orders. The core stores 64-bit identifiers, and forgets them
when an order closes. Gateways have no disk.

## Options

| Option | Commits per answer | Why not |
|---|---|---|
| Reset sequence numbers at each logon | 1 | The gateway cannot know which reports arrived, and a resent order that has been filled trades again. |
| Derive the numbers from the outcome chains | 1 | Reports of different pairs have no common order, and heartbeats, rejects and refusals are in no chain. `ClOrdID`s do not fit an entry. |
| A data entry type on the session registry | 3 | It changes both matchers and the checker. All FIX bytes would pass through the partition thread that serves logins, and be stored again by the feeds. |
| Log the request in parallel with its command | 2 | Either write can survive alone. Recovery would have to match an ack without a `ClOrdID` to a message that the client may or may not resend. |
| **One journal log per session** | 3 | Chosen. |

The journal already offers what a FIX store needs: a takeover that fences the previous writer, quorum commits and reads
from any position. It does not interpret entries or consult the catalog, so neither it nor the matchers changed.

## Choice

The adapter is a client of the session core whose state is in the log. Two rules make it correct:

1. A request commits, with its inbound sequence number, before its command is submitted. A message is therefore either in
   the log and resolved by the core's resume, or absent and requested again. It cannot be both.
2. A result commits, with the message that reports it, before that message is sent. An outcome is therefore either behind
   the cursor and available for a resend, or ahead of it and replayed by the core.

Removing either wait makes `RandomFaultTest` fail, at seed 5 and seed 8. With both, 200 seeds of 12 faults each passed.

- **QuickFIX/J's `Session` without its acceptor.** The acceptor has its own threads, reads a store synchronously, has no
  message size limit, and logs whole `Logon` messages. The session state machine runs on a Beacon environment instead,
  which also lets the tests run in the simulator.
- **Resends stream from the log.** Keeping sent messages in memory would bound how much a client may miss. A slow
  consumer can miss 48 MiB.
- **Client order identifiers are allocated, not hashed or parsed.** They are `2^62 + sessionId * 2^32 + counter`. Two
  sessions of one account often both count their `ClOrdID`s from 1, and the matcher would reject the second.
- **A FIX thread has its own gateway shard.** Calls into the core need no queue, and QuickFIX/J's work delays no binary
  session. The shard starts at the first valid logon, from the newest catalog of the process, so that a revoked key
  cannot use the interval before the coordinator answers.

## Failures and limits

- A `Logout` that cannot be stored has `MsgSeqNum` 0. With 1, a new client would count it, and then reject the next
  `Logon` answer as too low.
- `PossResend` has a new sequence number, so only the `ClOrdID` identifies it. Remembering all of them is unbounded. Once a
  session has forgotten one, it refuses an unknown `PossResend`. Comparing `TransactTime` would refuse fewer, but a client
  may set a new one on the copy.
- A checkpoint is encoded in one step on the FIX thread, so a session with many open orders delays the others there.
- A session's log is never truncated. Its entries share archive files with the pairs' logs, which are permanent. Dropping them
  needs a first retained sequence in the journal's formats, in replica recovery and in archive repair, and a rewrite of closed
  files. That was not built. A logon reads only from the last checkpoint, so the cost is disk space.
- A gateway's first FIX sessions load the dictionary and run uncompiled code.
