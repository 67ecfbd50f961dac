# Skipped messages filled the queue of early messages

- **Found by:** the project's own notes, K23
- **Symptom:** A session that had filled every gap was logged out with "no resend of MsgSeqNum".
- **Cause:** Skipped messages could not be removed from QuickFIX/J's queue, so they stayed charged.
- **Fix:** `EarlyMessages` owns the queue, and releases them.
- **Test:** `SequenceGapTest.shouldReleaseTheMemoryOfSkippedMessages`
