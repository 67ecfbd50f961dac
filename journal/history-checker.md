# The history checker

## Problem

Every benchmark and simulation run must be checked against every promise, with up to hundreds of millions of commands.
The history has two orders. Client records are in the order of each load generator thread, with all pairs mixed. Streams
are in sequence order per pair. The central check is a join of the two: each delivery to a session must equal the
stream's outcome with that pair and sequence, and each command in a stream must have been sent. A resume can deliver an
outcome arbitrarily late, so no fixed window aligns the two orders.

## Options for the join

Only the last was built. The sizes of the others are estimates for 100M commands and 120M deliveries.

| Option | Cost | Verdict |
|---|---|---|
| A hash table of all deliveries | 14 GB of outcomes, before overhead | Too large. |
| Sort deliveries by pair and sequence on disk | Writes and reads the history again; needs scratch space and a second code path for the simulation | Slow. |
| The writer splits client records by pair | The order of results across pairs needs a second copy, written by the threads whose latency is measured | Disturbs the benchmark. |
| Digests of chain segments | One small object per client, pair and 4,096 deliveries | Chosen: 100M commands in 28.7 s with a 1 GiB heap. |

The protocol makes digests sufficient. Each outcome names its predecessor in the session's chain, so a client's
deliveries on a pair are one contiguous range of that chain, which the client's records alone prove. The pass over a
writer's records checks that, checks the order of results, and compares each ack with the command that was sent. It
leaves segments: start cursor, last sequence, and the sum of the outcomes' hashes. The pass over a stream subtracts its
own hashes. An ack inside a segment of its own client needs no lookup. Any other must be one of the few unresolved
commands, which are kept. Refusals take one bit per command.

A digest cannot say what differs. The checker therefore reads both sides of a failed segment again and compares
fields. Segments end after 4,096 outcomes to bound that, and only 32 are read, because a broken run fails thousands.

## Other decisions

- **The stream drives the reference matcher.** Using the journal would make the checker trust the code under test and
  need the cluster's disks. A head outcome repeats its entry, and the join proves that the entry is what the client sent.
  `SESSION_SUPERSEDED` hides its entry, but every old generation has the same effect, so the replay uses generation 0.
- **Replay and join are separate tasks that each decode the stream.** Decoding 12.5M outcomes takes 2 s. In exchange, the
  replay, which is the critical path, does not wait for the client pass and does none of the join's work.
- **One file per process, not per thread.** With a file per thread, a lost file would make its sessions look foreign, and
  the history would pass. Each file names the process count and ends with a trailer.
- **Redeliveries need no table.** With blocks sorted by first sequence, all that a block repeats is in the one block that
  reaches furthest so far.
- **Columns before LZ4.** A command with its reports and stream outcomes is 442 bytes of records in the benchmark, and 81
  to 88 bytes on disk. LZ4 without the column transform was not measured.

## Speed of the reference matcher

The goal was 10M commands in about 10 s. All runs below verify 10M commands on one pair with 2M orders, on a machine that
other work loaded unevenly (load average 6 to 22), and all but the last row are single runs. Small differences mean
nothing.

| Version | Cancels of any order | Cancels of recent orders |
|---|---|---|
| `LinkedHashSet` levels, `LinkedHashMap` per account | 23.8 s (G1), 29.3 s (parallel collector) | |
| Orders linked directly, primitive-key maps per account | 18.9 s (G1) | 15.4 s |
| `Arrays.fill` instead of `UnsafeBuffer.setMemory` | | 15.9 s |
| Primitive-key session map; an order refers to its level | 14.5 s | 11.5 s (10.0 to 16.1) |

Two guesses were wrong. Garbage collection pauses were only 0.2 s of the 18.9 s. `setMemory` was suspected because the
profiler lost most samples of the replay thread; replacing it gained nothing. The next profile put three quarters of the
replay in five lines that look up or update sessions, levels and orders, which points to cache misses: a random load
costs 330 ns on this machine. Prefetching across entries would be the next step. It was not taken, because the reference
must stay obviously right. With the same commands on 40 pairs, verification takes 5.2 s.

## Evidence that it can fail

`StreamViolationTest` and `SessionViolationTest` add one fault at a time to a valid history and check the kind and the message.
`RandomMutationTest` looks for faults that nobody thought of: it flips each of an outcome's 928 bits in a random
delivery, and removes or repeats each command and result in turn. `HistoryFileTest` truncates a file at every length and
changes every byte.

## Recordings that end at a timeout

**Problem.** Overloaded runs of `long-tail` reported thousands of violations. The feeds had fallen behind, so the verifier
compared the sessions' reports with streams that ended too early. Release 0.3.0 only hid these findings in the printed text,
which would have hidden a real loss too.

| Option | Result |
|---|---|
| Wait longer for the feeds | Not tried: a dead feed gives no bound. |
| Ignore deliveries beyond the end of a stream | Rejected: a lost tail looks the same. |
| Read only the missing part from the journal | Rejected: it does not compare the feeds' part with the journal. |
| Read every stream from the journal, from sequence 1 | Chosen. 12.2M outcomes of 4,000 pairs took 22 s and 245 MB on 12 busy cores. |

The journal continues after the recording has ended, so a `JOURNAL_END` record says up to which outcome the clients were owed
reports. A pair without that record was not read to its end, and makes the history incomplete.

**Result.** With the control of 0.3.0, `long-tail` on 12 cores timed out with 12,159,149 reports at the sessions and 1,992,629
in the streams. The journal supplied 10,170,451 outcomes, and no violation of any kind remained.

**A control.** Two earlier runs on 12 cores had reported over 100,000 violations. Seed 12500697 was repeated on 30f209a8, and timed out with 12.3M
reports at the sessions and 6.8M in the streams. That one recording was verified twice:

| Input | Violations |
|---|---|
| Without `journal.history` | 114,714 |
| With it | 0, and all 12,322,837 outcomes replayed |

`ACK_NOT_IN_STREAM` and `REPORT_NOT_IN_STREAM` were deliveries beyond the end of a stream. `WRONG_EMITTER` was an epoch whose `EPOCH_START` the
stream had not reached, and `INCOMPLETE_HISTORY` a stream that ended inside an entry.

**A second artefact.** An attached run holds back the reports beyond its streams' ends. After a timeout it discarded them, and the journal's copy
then showed them as `UNDELIVERED_REPORT`, 121 times in one run. They are now recorded. The cause is deduced from the code and from that run's
cursors; no test covers it.

## Funds

The reference matcher would accept any error that it shares with the real one, such as a rule that creates money. `FundsChecker` therefore
keeps a second ledger from the outcomes alone. It sees the real state only in queries and recalls, so a workload should query every account at its
end. `FundsViolationTest` makes each of its three kinds fail.

The reference was written from the rules, without reading the matcher. The first random comparison found one difference, and the error was the
reference's: a replace that kept its priority released no funds.
