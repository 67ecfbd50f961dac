# An unparsable field, or a gap after a gap fill, blocked a session

- **Found by:** independent model-run check, fix-9
- **Symptom:** Heartbeats continued, but no later request executed, and neither a Reject nor a ResendRequest was sent.
- **Cause:** Every parser exception counted as garbled, so each resent copy was ignored too. A gap fill did not clear QuickFIX/J's
  resend range.
- **Fix:** Only a wrong checksum or header order is garbled; any other parser error gets a Reject. `EarlyMessages` tracks the
  requested range, and the request is repeated while the gap does not shrink.
- **Test:** `SequenceGapTest.shouldRejectAnUnparsableMessageAndContinue`, `shouldRequestAGapThatDirectlyFollowsAGapFill` and
  `shouldRepeatAResendRequestThatHasNoEffect`
