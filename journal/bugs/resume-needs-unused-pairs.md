# A resume waits for pairs that the session never used

- **Status:** Fixed; see the last line.
- **Found by:** independent model-run check, protocols2-4
- **Symptom:** A gateway was killed with one order unread, while another journal group had no quorum. The resume ended with
  `LOGIN_TIMEOUT`; release 0.2.0 accepts it in 0.04 s. Without the outage, 900 such resumes with 400 pairs took 1.6 s instead of
  0.3 s (one run each, on a busy machine).
- **Cause:** [The search before a refusal](resume-trusts-cursor-list.md) fences every pair.
- **Fix:** FIX skips the search, because the gateway derives its cursors from the session's log. A binary or WebSocket login skips it by declaring
  complete cursors, as the Java client does. Other logins kept the search, which prevented a false `NOT_SEQUENCED`.
- **Why no general fix:** A command that never arrived and one that committed on an omitted, unavailable pair give the same login and the same
  reachable state. Only a record in the registry before each session's first command on a pair could separate them, and cancels would then
  depend on the registry. The login cannot be accepted with that result still open either: results arrive in submission order, and released
  clients treat a `LoginAccepted` before it as a protocol violation. The Java client of 0.2.0 has complete cursors, but its login does not identify it.
- **Test:** `ResumeTest.shouldNotWaitForAnUnusedPairIfTheClientDeclaresCompleteCursors`; `LostLoginTest.shouldRefuseAnUnsequencedOrderWhileAnUnusedPairHasNoOwner`;
  `ResumeTest.shouldRefuseACommandWhileAnUnusedPairIsUnavailable` failed until the change below.

The registry's record of used pairs has since [replaced the search and the declaration](complete-cursors-refuses-executed-order.md).
