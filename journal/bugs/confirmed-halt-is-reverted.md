# A confirmed `pair halt` was reverted

- **Found by:** independent model-run check, admin-2, and a suspicion about a deposed leader's entry.
- **Symptom:** after a `pair resume` that timed out, `pair halt` succeeded at once, and the pair then opened.
- **Cause:** the leader confirmed from the last reported status, and an owner sequenced any leader's entry at any time.
- **Fix:** each request first commits a catalog version, which becomes the entry's revision. The owner discards a revision that is not
  above its log's, and the leader responds once the owner reports that revision. A wall-clock identifier would depend on the leaders'
  clocks, and the reported revision plus one would let a deposed leader overtake its successor.
- **Tests:** `ConfirmedRestrictionTest.shouldNotConfirmHaltWhileAnEarlierResumeAwaitsItsCommit`, `RevisionOrderTest`.
- **Cost:** a status change needs a quorum of group 0 too. A halt that is sent during a loss of that quorum is usually dropped,
  instead of waiting in the owner's queue.
