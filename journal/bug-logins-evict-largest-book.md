# Logins make a full partition drop its largest pair

- **Status:** Open. The options below were examined in the code, and none was built.
- **Found by:** a model's reading of the code; reproduced in the simulator, not on real processes.
- **Symptom:** Eight books filled a partition of 6 MiB. At the 256th key that logged in twice without state, the largest pair lost its
  owner. When three of the pairs had no session yet, the second key sufficed. The pair's journal is unaffected.
- **Cause:** Such a login fences every pair, and a fence adds the session to the pair's table. A table starts at 64 KiB and never shrinks,
  and all tables add their pages at about the same key. Admission refuses only orders, and `PageAccounting.enforceBudget` drops a pair
  once the share is exceeded.
- **Tests:** `FullPartitionTest.shouldKeepEveryPairWhenManyNewKeysLogIn`, expected to fail. `shouldKeepEveryPairWhenFewNewKeysLogIn` is its control.

| Option | Why it was not built |
|---|---|
| Do not store the fence of an unknown session | The record is what rejects a delayed command of the previous login |
| Keep the pair, and exceed the share | The tables would grow until an allocation ends the process, with all its pairs |
| A larger reserve | It only raises the number of keys |
| The owner holds back the batch with the fence | A gateway thread's commands are one stream, so its cancels would wait too |
| Refuse the fence of an unknown session | It removes the cause, but needs a refusal by the owner, which the protocol lacks. Only gateways refuse, and they do not know a pair's sessions |
