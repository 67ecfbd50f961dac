# A delayed gateway gave the final `ACCOUNT_DISABLED` after a confirmed `account enable`

- **Found by:** independent model-run check, core4-1.
- **Symptom:** An account was enabled while its gateway was paused or cut off. An order sent after the response was refused as not retryable.
- **Cause:** The command waits for every pair, but only for running gateways. The gateway refused from its old access lists.
- **Fix:** The refusal waits for a confirmation by the pair's owner, which follows that owner's access lists. It becomes the retryable
  `PAIR_UNAVAILABLE` if the account is then enabled, or if no confirmation arrives.
- **Test:** `LoginTest.shouldNotGiveAFinalAccountRefusalWithoutTheOwnersConfirmation`.
- **Cost:** Each such refusal waits for a quorum round, which concurrent refusals share.
