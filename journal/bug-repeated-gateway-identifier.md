# A repeated gateway identifier can hide a gateway's loss (open)

- **Found by:** the project's notes (K17).
- **Symptom:** the predecessor's cancel-on-disconnect orders stay in the book. It was seen only in the test, which forces both conditions.
- **Cause:** an owner recognizes a restarted shard with the same identifier by its subscription without a cursor. A replaced owner can give it one first.
- **Fix:** none was built. It needs the shard's incarnation in the pair's state; [the review](review.md) compares the other options.
- **Test:** `StaleNodeTest.shouldCancelOnDisconnectWhenShardWithRepeatedIdentifierFirstReachesReplacedOwner`, which is expected to fail.
