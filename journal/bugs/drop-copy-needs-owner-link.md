# A feed that is cut off from the owner starts no drop copy from 0

- **Found by:** independent model-run check, protocols4-1; a regression of 8c3f0ec5.
- **Symptom:** The feed followed the journal but refused the request, and a client without `ageMillis` skipped the reports until
  its next feed.
- **Cause:** Without the owner's response, `DropCopyStart` found a start only on an idle pair.
- **Fix:** It searches back from the arrival of the stream's last outcome, from the journal or a relay.
- **Test:** `DropCopyStartTest.shouldStartOnATradingPairWhoseOwnerIsUnreachable`, for the journal. The relay has no test.
- **Cost:** Such a start can be early by the feed's lag.
