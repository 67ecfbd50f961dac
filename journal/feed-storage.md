# Feed storage

## Problem

A feed must store 2.5M outcomes/s (290 MB/s raw) of 400 pairs, on a disk that the journal may share. It must never serve a
wrong outcome, although it does not sync before serving.

## Layout

A file per pair would mean 400 open files and 400 small writes per interval. All pairs therefore append to one segment.
A block names its pair and range under its checksum, and the content of a range never changes, so any intact block is
right, whatever power loss did around it. The index is only a hint. It costs 12 bytes of memory per block.

## Encoding

`FeedBenchmark`, blocks of 512 outcomes of synthetic cancel-heavy flow from 6,000 sessions, four runs on a loaded 32-core VM:

| Encoding | Bytes per outcome | ns per outcome |
|---|---|---|
| Raw | 116 | |
| LZ4 | 46.9 | 194 to 207 |
| Columns of differences | 41.7 | 57 to 67 |
| Columns, then LZ4, with the checksum (chosen) | 21.2 | 111 to 134 |

Columns give LZ4 long runs and a third of the input, so both together are smaller and faster than LZ4 alone.

## A slow disk

The first version skipped all writes for 1 s when its queue of 1,024 blocks was full. At 3M outcomes/s, one stall lost
3.1M of 24M outcomes to regeneration. With 2,048 blocks, and skipping only until the queue is half empty, three runs lost
0, 1.2M and 0. The two changes were not measured separately.

The first version also paused regeneration while the queue was half full. A simulated disk with 2 s syncs showed that a
reader then waits for the disk, although its outcomes need none. Regeneration now never waits for the disk.

## Regeneration

- **Fill every gap before continuing.** Not built: live subscribers would wait for a replay of the whole history.
- **Stream a replay directly to its reader.** Not built: a session chain is read backward, and thousands of sessions
  resume at once after a gateway fails.
- **Regenerate on demand into the store.** Chosen. Readers share the result. The cost is that a subscriber who reads old
  history pushes other segments out of retention.

A gateway repeats an unanswered request after 200 ms. Restarting the read each time would never finish a long chain, so
an identical request keeps the progress of the first.

## Readers that restart a regeneration

A simulated resume [timed out](simulation.md#a-resume-that-spans-more-than-the-feeds-retain). The store was the only path from
a replay to its reader, so a reader that lost an outcome to retention restarted the replay. There were four causes:

| Cause | Change |
|---|---|
| A chain is walked backward, and each step needs an outcome that the previous replay has evicted | After two misses, `SessionScan` selects the chain in one forward replay |
| The feed sent the whole chain, and the gateway discarded what exceeded its buffer and asked again | The request has `maxOutcomeCount` (internal protocol version 3) |
| A replay ran 1M outcomes ahead of its reader, and expired after 5 to 10 s | It advances on demand, pins its last two slices in memory, and waits 60 s for a slow reader |
| Any idle replay could lose its slot, and an on-demand replay is idle after every slice | It keeps the slot until its reader has left it idle for as long as it took to start |

Replays in `RegenerationWorkTest`, on a feed that retains about 200 outcomes. The changes were not measured separately.

| Readers | Before | After |
|---|---|---|
| One resume over 6,000 entries | 204 | 3 |
| 40 resumes with different cursors | 297 | 3 |
| A subscriber that pauses three times for 12 s | 5 | 1 |
| Two subscribers, one slot | 3 | 2 |

The first version of the test passed on the old code, with 3 replays: a write queue of 1,024 blocks held the chain in memory.
The first slot rule counted busy time too. Two fast subscribers then alternated, and `shouldKeepRegenerationThatWaitsForDisk`
failed with 13 replays against its limit of 6. The second failed with 7: it counted the feed's own polling as idle time, and
released the slot while a reader crossed a stored range between two gaps.

With real processes (50,000 commands/s, no checkpoint, two segments of 256 KiB, 40 resumes over up to 150,000 outcomes), the
two feeds ran 7 and 5 replays before, and 3 each after. That is one run each, with the first slot rule; both passed.

Rejected, and not built:

- **Always scan.** Each of thousands of resuming sessions would read every outcome of the range. The walk reads only its own.
- **Scan from the cursor.** A session that was idle for a day would replay that day. The scan starts at the checkpoint before
  a known outcome of the chain, and moves to an earlier one only if the chain's link points there.
- **A private replay per reader.** Memory allows only a few books, so the resumes after a gateway's loss would run in series.

The cost: with more slow subscribers than slots, a replay no longer stores 1M outcomes ahead before it loses its slot.

## A resume whose outcomes have expired

400 sessions, each with one fill that had to be regenerated, took 81 s to resume at 8d37aaa, and unrelated resumes timed out.
The changes below replaced `SessionScan`. They were not measured separately.

| Cause | Change |
|---|---|
| Thinned checkpoints made a replay up to three times as long as the outcome's age | Old checkpoints are archived at even distances |
| After two misses, a scan replayed everything between the first and last missed outcome | Each miss replays one checkpoint interval |
| A replay ran on the event loop, and stored every outcome, which expired newer ones | It runs on one of four workers, and keeps only the waiting sessions' outcomes |
| A read kept its slot while it waited, and after its login had ended | It gives up the slot, and the gateway cancels it |

With real processes, 400 sessions each missed one fill, spread evenly over 40M entries of a small book. Both feeds were emptied, and
all sessions resumed at once. One run each:

| Version | Median | Last |
|---|---|---|
| 8d37aaa | 5.4 s | 11.2 s |
| With these changes | 1.7 s | 2.7 s |

A first run of the new version took 0.3 s and was void: its checkpoints had an older format, so the feeds had followed the whole
journal while the owner started.

Keeping only the sessions' outcomes would cost one replay per 8,192 outcomes of a long chain, so such a chain still goes to the store.

Rejected, and not built: a second log with a long retention for undelivered reports. It needs no replay, but it must guess what was
delivered, and it is gone with the feed's disk. Archiving checkpoints in the server's memory instead of in directories would
have grown with the history.

## The link's encoding on disk

The encoder took as much CPU per command as the matcher. `OutcomeCodec`, which was written later for the link, is as compact and twice as fast, so block version 2 uses it.
`FeedBenchmark`, three runs on a loaded 32-core VM, with the checksum:

| Encoding | Bytes per outcome | ns per outcome |
|---|---|---|
| Columns, then LZ4 | 21.2 | 94, 95, 87 |
| `OutcomeCodec` | 21.0 | 41, 56, 42 |

Not built: storing the received payloads without encoding them again. It would save the rest, but blocks would have to end where the owner's batches do.
