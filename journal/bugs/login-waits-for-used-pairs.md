# A login waits for each pair that the session has used

- **Status:** Open. Each attempt ends with the retryable `LOGIN_TIMEOUT`.
- **Found by:** the project's own notes, K11.
- **Symptom:** While one used pair has no owner, the key cannot log in, so it cannot trade or cancel on the others.
- **Cause:** A login fences each used pair. Only the fence stops the earlier login's delayed commands there, and tells the end of the session's chain, which `LoginAccepted` gives the client as its cursor.
- **Attempt:** A login without state left out the pairs that had no owner or could not commit. The test below then passed. The random simulation stopped at its limit of five violations, with seeds 3, 7, 11, 12
  and 19, each a broken chain: the client had no cursor, and the pair's next report named a predecessor that it had never received. It was not kept.
- **What a fix needs:** A fence that is sent later can restore the order on the pair, but the cursor then has to reach the client after `LoginAccepted`. The protocols have no such message, and released clients
  reject the chain without it. So it would be a new login option in each protocol and client. A resume with an unresolved command on that pair [has to wait in any design](unavailable-pair-holds-back-results.md).
- **Test:** `PairIsolationTest.shouldAcceptALoginWhileAUsedPairHasNoOwner` is expected to fail.
