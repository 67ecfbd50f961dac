# One unavailable pair holds back a session's results on all pairs

- **Status:** Open. No fix exists within promise 4.
- **Found by:** the project's own notes, J31.
- **Symptom:** A cancel or a forwarded order waits on a pair that cannot commit. The session's later commands on other pairs execute, but their results wait for the whole outage.
- **Why no fix exists:** Let command 1 be forwarded to such a pair, and command 2 be executed on another. Acks arrive in submission order, so the ack of 2 needs a final result of 1 first.
  - An ack of 1 needs a commit, which the pair cannot make.
  - A refusal must be definite. Command 1 may be on one replica's disk, or on two whose answers were lost, and the next owner then adopts it. Only a quorum of that group can exclude that.
  - A third result, "unknown", would let the true ack of 1 follow that of 2.
  - A disconnect ends the wait, but the resume needs the same result, and the session could no longer cancel on the other pairs.
- **Considered:** Holding cancels in the gateway once the pair is known to be unavailable, and refusing them after a timeout. That does not help a command from the outage's first second, which
  an active maker always has, and which the test sends. It would also leave the order open when the pair returns, unless the client's retry came before the first taker.
- **Test:** `PairIsolationTest.shouldAcknowledgeAnOrderOnAHealthyPairWhileAnEarlierCancelWaits` is expected to fail.
