# A login without state waits for pairs that its key never used

- **Found by:** independent model-run check, protocols5-3.
- **Symptom:** While another journal group had no quorum, a restarted client got `LOGIN_TIMEOUT` every 10 s.
- **Cause:** Only a pair knows whether a session has used it, so such a login fences every pair before `LoginAccepted`.
- **Why no fix exists within the protocol:** `LoginAccepted` is the only message with the chains' ends. If it omitted a pair that the key has used, released clients
  would take that pair's next report for a broken chain. Without the fence, an earlier login's command could also be sequenced after `LoginAccepted`.
  An unused pair cannot be told from a used one while it is unavailable, unless [cancels depend on the registry](bug-resume-needs-unused-pairs.md).
  A new message for a late cursor, and a weaker guarantee for clients that request it, would avoid the wait. That was not attempted.
- **Test:** `ResumeTest.shouldAcceptALoginWithoutStateWhileAnUnusedPairIsUnavailable` is expected to fail.
