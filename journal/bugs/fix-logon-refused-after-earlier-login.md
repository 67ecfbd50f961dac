# A FIX logon was refused because of an earlier login over another protocol

- **Found by:** independent model-run check of FIX logons, as a regression of commit 0b66205d, which fixed [a closed logon that ended the next login](closed-fix-logon-ends-later-login.md).
- **Symptom:** A FIX thread's first `Logon` followed a binary login of its key at once. It was answered, and then ended with the retryable `UNAVAILABLE`. With 40 ms each way to the registry's healthy owner, that happened
  in 15 of 40 trials, and in 1 of 40 with the earlier commit d60de388.
- **Cause:** A nearer owner confirmed the key before the thread's new shard had a route to the registry. `LogonPosition` took that for an owner that is not connected, and used the binary shard's cursor, which trails.
- **Fix:** `LogonPosition` waits until the shard's first request to the registry is confirmed or 500 ms old. Asking whether the binary shard is connected would have needed state that both threads share.
- **Cost:** While the registry is unreachable, a FIX thread answers no `Logon` in the 500 ms after its first one.
- **Result:** The same script refused 1 of 40, 1 of 24, 6 of 40 and 8 of 40 logons, on 32 cores with a load average of up to 104. The last run logged each `Logon`'s age when its position was read, and all 8 were over 250 ms old.
  That is the first open case below. A first logon reaches it sooner, because it starts the shard and needs at least two round trips.
- **Still open, as a cost of 0b66205d:** In two cases the position is the gateway's cursor, which lacks the earlier login. A retry succeeds once the cursor has it.
  - The registry's response arrives over 250 ms after the `SendingTime`. With 140 ms each way, 20 of 20 logons right after a binary login were refused, and 0 of 8 with d60de388.
  - The gateway has not reached the registry's owner since its start, so even an old login is missing. 10 of 10 logons were refused, and 1 of 10 with d60de388, in one run each. In a burst of 150 logons, both commits refused 50 of 50.

  No fix was attempted for these. A late response can include a login that the client started after it had abandoned the `Logon`, or after the answer. Using it would end that working login, which is worse than a retry.
- **Test:** `ShortLogonTest.shouldAcceptAThreadsFirstLogonRightAfterAnotherProtocolsLogin`, and `shouldAnswerAThreadsFirstLogonIfTheRegistryIsUnreachable` for the bound of the wait.
  `shouldAcceptALogonRightAfterAnotherProtocolsLoginIfTheRegistryIsDistant` and `shouldAcceptALogonLongAfterAnotherProtocolsLoginIfTheGatewayStartsWithoutTheRegistry` are expected to fail.
