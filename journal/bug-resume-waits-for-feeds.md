# A resume waits while all feeds of a pair are down

- **Found by:** the project's own notes, K9.
- **Symptom:** With one missed fill, each login ends with `LOGIN_TIMEOUT`, although the pair trades.
- **Cause:** Only feeds serve `ReadSessionOutcomes`. An owner regenerates outcomes by `gatewayId`, and missed reports carry that
  of an earlier login, which the new gateway does not know.
- **Fix:** Open, and not attempted. The owner needs a read that selects by `sessionId`, which `MissedOutcomes.onFeedsUnavailable`
  would use.
- **Test:** `ResumeWithoutFeedsTest.shouldDeliverAMissedFillWhileAllFeedsAreDown`, expected to fail.
