# A resume waits while all feeds of a pair are down

- **Found by:** the project's own notes, K9.
- **Symptom:** With one missed fill, each login ends with `LOGIN_TIMEOUT`, although the pair trades.
- **Cause:** Only feeds serve `ReadSessionOutcomes`. An owner regenerates outcomes by `gatewayId`, and missed reports carry that
  of an earlier login, which the new gateway does not know.
- **Fix:** A gateway that no feed answers sends the read to the pair's owner too (`SessionRegeneration`). The owner follows the chain backward
  from checkpoint to checkpoint, so an old cursor does not make it replay the intervals in which the session was idle.
- **Test:** `ResumeWithoutFeedsTest`.
- **Cost and limits:** One second copy of a book per partition, matched on a worker. If it does not fit, the resume still waits for a feed.
  With paused feeds, each request first waits 3 s for them.
