# A full partition cannot regenerate outcomes

- **Status:** Fixed for the gateway and for sessions that missed nothing. Open for a session that missed a report.
- **Found by:** the project's own notes, K27.
- **Symptom:** A gateway had missed outcomes while all feeds of the pair were down, and a second copy of the book did not fit in the
  owner's memory. None of its sessions got a result on that pair until a feed returned.
- **Cause:** `OutcomeRegeneration` replays into a second book. `PageAccounting` ends it when twice the book plus the other owned pairs
  exceed the page budget. The gateway was not told, and requested it again and again.
- **Fix:** The owner rejects the request. The gateway skips the gap and disconnects the pair's sessions, as its restart would. The fence
  of each resume shows whether that session has missed a report. The others trade again.
- **Test:** `MemoryLimitTest.shouldRegenerateOutcomesWithoutAFeedOnAFullPartition`.
- **Still open:** A missed report can come only from a feed or a second book. A pair grows to half of what the others leave, and the
  others may then use the other half. `MemoryLimitTest.shouldDeliverAMissedAckWithoutAFeedOnAFullPartition` is expected to fail.
- **Attempt:** A book was limited to a third of what the others leave, with room for a second copy of the largest. That test then passed,
  and two others failed, because an emptied book refused orders too early. It was not kept: every book loses a third of its capacity, and
  existing ones would refuse orders without any fault, to shorten a wait that needs all feeds of the pair to be down.
- **Second attempt:** Migrating the pair to an empty partition during the wait, as an operator or the policy could. The migration completed, and the resume still waited: the book had
  1,455,616 of 2,883,584 bytes, so a book at its limit does not fit twice even alone. A partition that does not own the pair would need only one copy, but only an epoch's owner and the feeds
  may send its outcomes. That partition would have to become a feed.
