# A mass status listed another session's cancelled order

- **Found by:** independent model-run check, fix-11 C
- **Symptom:** The order stayed open in the session for ever.
- **Cause:** The ack of the key's binary replace created it, and its later reports went to its own session.
- **Fix:** An ack stores an unknown order only if it placed it.
- **Test:** `OtherProtocolTest.shouldNotListAnotherSessionsOrderThatTheKeyReplaced`
- **Cost and limits:** Such an order that is already in a checkpoint of 0.2.0 stays there.
