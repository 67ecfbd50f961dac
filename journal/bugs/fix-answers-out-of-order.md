# Requests behind a gap were answered out of order

- **Found by:** independent model-run check, fix-11 E
- **Symptom:** A cancel's answer preceded that of an earlier list request.
- **Cause:** QuickFIX/J's queue bypassed `canAcceptMessage`.
- **Fix:** Early messages pass the same flow control as new input.
- **Test:** `SequenceGapTest.shouldAnswerEarlyRequestsInOrder`
