# A partition's memory budget

**Problem.** In `memory-limit`, one book grew until `ByteBuffer.allocateDirect` failed. That ended the owner, then the
standby, and then each partition that took the pair over.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| The matcher rejects an order when no page is free | Outcomes would depend on local memory, and a replay would differ |
| The owner lowers `max_resting_order_count` with a journal entry | Deterministic, but a rejection is not retryable, and each one still costs an entry |
| Refuse on every pair when the partition is nearly full | Stops the pairs that did not cause it, and leaves no room for the snapshot that would move the book |
| A consumer may grow while it is smaller than the free remainder | The largest stops first, the others keep growing, and the free half covers its copy-on-write |

The same rule divides the entry queues and the retained outcomes. Its cost: one book uses at most 11/32 of the limit.

**Two traps.** A book never returns pages, so a limit on its size would never lift; `GrowthLimit` converts it to a count of
resting orders. And a partition must accept a pair with less room (1.25 times its size) than the pair needs to grow (twice),
or a full pair could not be taken over by an equal partition.

**Result.** `memory-limit`, one run on a busy machine: no process exits, no violation, and nothing refused on other pairs.
The worst windows are 6.2 ms (`colocated`) and 6.4 ms (`other`), while the gateways refuse 1.4M orders and retries per second.
At ten times the limit (3,840 MiB), the book stopped at 18.6M orders, also with no exit and no violation.
