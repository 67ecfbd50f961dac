# One large command stalls its pair

- **Status:** Open; no fix was attempted.
- **Found by:** the project's own notes, K21.
- **Symptom:** One order trades with, or passes over, hundreds of thousands of orders. The pair's later commands wait for it, about 100
  ms, and longer on a larger book.
- **Cause:** A pair applies commands in sequence, an order has no limit on its trades, and commands are admitted before that cost is
  known.
- **Test:** `LargeCommandTest.shouldRespondWithinBoundToAnOrderBehindASweep`, expected to fail. On a slowed partition, an order waits
  650 ms behind a sweep of 10,000 orders. The encoding of a FIX checkpoint in one step has no test.
