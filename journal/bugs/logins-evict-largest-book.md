# Logins make a full partition drop its largest pair

- **Status:** Fixed: a login [fences only the used pairs](../session-pairs.md). The rest of this note precedes that. [First logins](new-keys-evict-largest-book.md) can still fill the registry's partition.
- **Found by:** a model's reading of the code; reproduced in the simulator, not on real processes.
- **Symptom:** Eight books filled a partition of 6 MiB. At the 256th key that logged in twice without state, the largest pair lost its
  owner. When three of the pairs had no session yet, the second key sufficed. The pair's journal is unaffected.
- **Cause:** Such a login fences every pair, and a fence adds the session to the pair's table. A table starts at 64 KiB and never shrinks,
  and all tables add their pages at about the same key. Admission refuses only orders, and `PageAccounting.enforceBudget` drops a pair
  once the share is exceeded.
- **Tests:** `FullPartitionTest.shouldKeepEveryPairWhenManyNewKeysLogIn` failed before the fix. `shouldKeepEveryPairWhenFewNewKeysLogIn` is its control.
- **Failed attempt:** An owner that was short of memory marked each fence before sequencing it. The matcher answered a marked fence of an
  unknown session that needed a page by ending that login, so a replay stayed deterministic. The pair kept its owner, but the key whose record
  needed the page could not log in, and so could not cancel on any pair. Keys that logged in once and sent mass cancels still made the partition drop
  the pair, at the same key. Ending those logins too would apply their cancel-on-disconnect on all other pairs. It was not kept.
- **A fix needs** a refusal of single commands by the owner, and a fence that holds without a record.

| Option | Why it was not built |
|---|---|
| Do not store the fence of an unknown session | The record is what rejects a delayed command of the previous login |
| Keep the pair, and exceed the share | The tables would grow until an allocation ends the process, with all its pairs |
| A larger reserve | It only raises the number of keys |
| The owner holds back the batch with the fence | A gateway thread's commands are one stream, so its cancels would wait too |
| A gateway refuses the login | It does not know a pair's sessions, so it would also refuse the keys that have orders |
