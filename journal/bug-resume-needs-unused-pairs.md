# A resume waits for pairs that the session never used

- **Found by:** independent model-run check, protocols2-4
- **Symptom:** A gateway was killed with one order unread, while another journal group had no quorum. The resume ended with
  `LOGIN_TIMEOUT`; release 0.2.0 accepts it in 0.04 s. Without the outage, 900 such resumes with 400 pairs took 1.6 s instead of
  0.3 s (one run each, on a busy machine).
- **Cause:** [The search before a refusal](bug-resume-trusts-cursor-list.md) fences every pair.
- **Fix:** FIX skips the search, because the gateway derives its cursors from the session's log. Open for the other protocols,
  where the search prevents a false `NOT_SEQUENCED` for a client that omits a cursor.
- **Test:** `LostLoginTest.shouldRefuseAnUnsequencedOrderWhileAnUnusedPairHasNoOwner`;
  `ResumeTest.shouldRefuseACommandWhileAnUnusedPairIsUnavailable` is expected to fail.
