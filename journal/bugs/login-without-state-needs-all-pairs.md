# A login without state waits for pairs that its key never used

- **Status:** Fixed by the registry's [record of used pairs](../session-pairs.md). The rest of this note precedes it.
- **Found by:** independent model-run check, protocols5-3.
- **Symptom:** While another journal group had no quorum, a restarted client got `LOGIN_TIMEOUT` every 10 s.
- **Cause:** Only a pair knows whether a session has used it, so such a login fences every pair before `LoginAccepted`.
- **Why no fix exists within the protocol:** `LoginAccepted` is the only message with the chains' ends. If it omitted a pair that the key has used, released clients
  would take that pair's next report for a broken chain. Without the fence, an earlier login's command could also be sequenced after `LoginAccepted`.
  An unused pair cannot be told from a used one while it is unavailable, unless [cancels depend on the registry](resume-needs-unused-pairs.md).
  A new message for a late cursor, and a weaker guarantee for clients that request it, would avoid the wait. That was not attempted.
- **Failed attempts:** Both passed the open test on the scripted cluster, and both were unsafe for a key that had used the pair.
  `LoginWithoutStateTest` has the three cases.

  | Attempt | The pair recovers | The gateway is killed first | An earlier order is uncommitted |
  |---|---|---|---|
  | Accept after 0.3 s, and leave the fence queued ahead of the login's commands | The next fill breaks the chain. | The resume omits the pair, and its fill never arrives. | It commits after `LoginAccepted`. |
  | The same, and disconnect if the late fence shows a chain | The resume omits the pair, and its fill never arrives. | As above | As above |

- **Considered, not attempted:** The previous login's gateway could report the pairs that it used. That needs this gateway to run, and a record per key there.
  After a resume it knows only the pairs that the client named, and after a restore another login can have the record's generation.
- **Test:** `ResumeTest.shouldAcceptALoginWithoutStateWhileAnUnusedPairIsUnavailable` failed before the fix.
