# One `accept-loss` also covered other losses

- **Found by:** model-run code review of `JournalLosses`.
- **Symptom:** With one clock ahead, a second loss was accepted without an operator until that time had passed. An acceptance also covered every other group.
- **Cause:** The acceptance was one timestamp for the whole cluster, and never decreased.
- **Fix:** It applies only to the groups with evidence. Its timestamp is lowered below the first entry that a later owner reports.
- **Test:** `LostEntriesTest.shouldNotCoverSecondLossByAcceptanceWithFutureTimestamp`.
- **Format:** the record `accepted-losses` replaces `accepted-loss`, which is still read.
