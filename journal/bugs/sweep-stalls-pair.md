# One large command stalls its pair

- **Status:** Open; no fix keeps both the matching rules and the throughput. Orders that arrive once the command's size is known [are refused](orders-forwarded-behind-large-command.md).
- **Found by:** the project's own notes, K21.
- **Symptom:** One order trades with, or passes over, hundreds of thousands of orders. The pair's later commands wait for it, about 100
  ms, and longer on a larger book.
- **Cause:** A pair applies commands in sequence, an order has no limit on its trades, and commands are admitted before that cost is
  known.
- **Test:** `LargeCommandTest.shouldRespondWithinBoundToAnOrderBehindASweep`, expected to fail. On a slowed partition, an order waits
  650 ms behind a sweep of 10,000 orders. The encoding of a FIX checkpoint in one step is [fixed](fix-checkpoint-stalls-thread.md).

## Why the wait remains

A command that is sequenced after the sweep is durable, so it can no longer be refused. Its result depends on the book that the sweep leaves,
and follows the sweep's two outcomes per trade in a gap-free sequence. So its wait grows with the trades, on any matcher.

Only two things avoid that. A limit on the trades of an order changes what a valid order does. Sequencing a command only after the previous one
is matched allows one command per journal round trip, far below 200,000 per second.
