# A sequence reset dropped a request, or executed a withdrawn one

- **Found by:** independent model-run check, fix-2
- **Symptom:** After a gap fill and a later `ResetSeqNumFlag=Y` on the same connection, one request was never answered, or an
  order that the gap fill had skipped executed.
- **Cause:** Skipped messages stayed in QuickFIX/J's queue, which processed them under the new numbering.
- **Fix:** `EarlyMessages` holds the messages itself, and QuickFIX/J never sees a gap. A gap fill or a reset discards them.
- **Test:** `SequenceGapTest.shouldDiscardEarlyMessagesAtAReset`
