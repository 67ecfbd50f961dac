# A repeated gateway identifier can hide a gateway's loss

- **Found by:** the project's notes (K17).
- **Symptom:** the predecessor's cancel-on-disconnect orders stay in the book. It was seen only in the test, which forces both conditions.
- **Cause:** an owner recognizes a restarted shard with the same identifier by its subscription without a cursor. A replaced owner can give it one first.
- **Fix:** an owner admits a gateway's subscription without a cursor only after a journal quorum has accepted its epoch on that connection.
  [The review](../review.md) compares other options.
- **Test:** `StaleNodeTest.shouldCancelOnDisconnectWhenShardWithRepeatedIdentifierFirstReachesReplacedOwner`. Its first version gave the shard a
  cursor directly, as if from a replaced owner, and so bypassed the fix. It now has a real replaced owner, and fails without the fix.
- **Cost:** a gateway's first subscription to a pair takes a few milliseconds longer, and needs the pair's journal quorum.
