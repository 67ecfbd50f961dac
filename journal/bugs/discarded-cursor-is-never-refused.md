# A discarded cursor got only retryable disconnects

- **Found by:** independent model-run check, suspicions 15. The journal had recorded it as a limit of [the earlier fix](subscriber-continues-after-restore.md).
- **Symptom:** The owner's clock was ahead before a restore. A subscriber at a lost outcome was disconnected every 3 s, and never got the final refusal.
- **Cause:** The feed refused a position beyond the end only if the pair's last outcome had a later timestamp. That was its test for "no feed is ahead of this owner".
- **Fix:** `OwnerConfirmed` has the owner's applied and committed entries. The position is absent once the owner has applied what had committed at its first response.
- **Test:** `SubscriberHistoryTest.shouldEndADropCopyBeyondTheEndWhoseTimestampIsFromAFasterClock`. `shouldLetASubscriberRetryIfItsPositionMayStillArrive` now models the slow owner by
  its unapplied entries, and no longer by a timestamp.
- **Cost:** 16 bytes in that message. While the owner still runs 0.4.0, the disconnect stays retryable.
