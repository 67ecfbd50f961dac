# With `completeCursors`, an executed order was refused

- **Found by:** independent model-run check, suspicions 5.
- **Symptom:** A resume declared complete cursors, and omitted the pair of an unresolved order. The order got the retryable `NOT_SEQUENCED`, and its retry traded again.
- **Cause:** The flag skipped the search of the other pairs, although the registry had recorded the pair before the order left the gateway.
- **Fix:** [Every resume covers the recorded pairs](resume-misses-pair-without-cursor.md). The separate search before a refusal is deleted, and the flag is ignored. The shipped clients
  still send it, for gateways of 0.4.0.
- **Test:** `ResumeCursorTest.shouldNotRefuseAnExecutedOrderWhoseCursorIsOmitted`.
