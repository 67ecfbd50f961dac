# Journal replication: lagging replicas copy from their peers

## Problem

Four situations leave a replica without entries: it was slow, it was down, it lost its disk, or a takeover adopted a log
that only another replica holds. The writer is a partition, whose memory and thread belong to matching.

## Options

1. **The writer repairs the replica**, as a Raft leader does. It must retain or fetch history, on the matcher's thread.
2. **The replica copies from a peer.** An entry's (sequence, epoch) identifies the whole log up to it, so any peer that
   holds that entry is as good a source as the writer.

The second was built. One mechanism covers all four situations, and the writer's memory is bounded by 65,536 committed
entries. A copy must stop when the promise changes, or it would truncate the new writer's entries.

## Smaller decisions

- **The promise names a writer, not a process.** With the process incarnation alone, a partition that closes a writer and
  takes over again could obtain the same epoch twice, and write two different logs in it.
- **A takeover reports its start only when `EPOCH_START` has committed.** Reporting it at the fence quorum saves one sync,
  but if the only holder of the adopted log then dies, the writer can neither commit nor retract its sequence numbers.
- **One rejection fences a writer after 100 ms.** It could continue on two replicas, but without redundancy and unnoticed.
- **A learner waits for both peers**, as designed. [A restart mark](restart-mark.md) later allowed one exception.

## What the simulation found

The first 1,500 seeds passed. Of the next 20,000, three failed. One was a defect of the test, which appended from a process
that still had deferred callbacks. Two were a deadlock: the only replica that knew a range to be committed had a flipped
bit in it. Its peers, both learners, asked it for that range although one of them held it, and it could not repair its
file because they served only what they knew to be committed. A failed read now reports the committed range. Those 20,000
seeds and 20,000 more then passed (10,000 to 49,999).

Each safety check was then removed in turn. Every removal fails a named test; the 200 default seeds miss four.

| Removed | Failing seeds of 200 |
|---|---|
| Fence check | 199 |
| Owner in the promise | 185 |
| Commit only from `EPOCH_START` on | 154 |
| Second acknowledgement | 70 |
| Learner does not vote | 57 |
| Readers get only committed entries | 15 |
| Sync of a batch | 14 |
| Predecessor's epoch | 13 |
| Recovery from both peers | 6 |
| Highest epoch before longest log | 4 |
| Learner adopts promises | 4 |
| Commit notice's epoch | 3 |
| Equal incarnation vectors | 0 |
| Copy stops at a new promise | 0 |
| Stop after a failed sync | 0 |
| Committed range in a failed read | 0 |
