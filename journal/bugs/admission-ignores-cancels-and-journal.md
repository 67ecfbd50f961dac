# Admission bounds neither cancels nor the queues of journals and gateways

- **Status:** Open.
- **Found by:** the project's own notes, K19.
- **Symptom:** Cancels alone exceed a pair's capacity, or its journal group or a gateway is saturated. Commands wait for over 50 ms,
  also during a cutover, and so do their sessions' later results on other pairs.
- **Cause:** Credits bound only the orders that a partition has to match.
- **Test:** `CutoverLatencyTest.shouldMeetBoundWhileCancelsSaturateTheSource`,
  `CutoverLatencyTest.shouldMeetBoundWithASaturatedJournal`, expected to fail. The p99 is 174 and 285 ms, against 3 and 16 ms at lower
  rates. A saturated gateway has no test, because simulated work takes no time there.
- **Correction of the test:** At 100 commands/ms the journal was not always saturated. It now gets 200, and six seeds are checked.
- **Cancels:** No fix keeps both promises. Cancels that arrive faster than they are matched, and are never refused, wait without a bound.
- **Failed attempt for the journal:** Entries that the writer could not stream to a quorum counted as a backlog. The p99 fell from
  132 to 160 ms to 32 to 102 ms, but 12 of 14 seeds still missed, and about a quarter fewer commands were accepted. It was undone.
- **Second failed attempt:** Each shard had one order credit while a commit took 12 ms more than twice the epoch's shortest one. In three seeds, the slowest result of each 50 ms fell
  from 68 to 130 ms to 22 to 52, but the first 200 ms still had 97 to 99, and the cutover test still missed. A quarter fewer commands were accepted, and every stall of a disk would
  have stopped a steady flow. It was undone.
