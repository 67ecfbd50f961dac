# A FIX checkpoint delayed the other sessions of its thread

- **Found by:** the project's own notes, K21
- **Symptom:** The thread served no other session while it encoded and appended a checkpoint, about 20 MB for 100,000 open orders.
- **Cause:** Both happened in one poll.
- **Fix:** `CheckpointWriter` handles 256 KiB per poll. That session's input and reports wait meanwhile, so the state needs no copy. A thread
  writes one checkpoint at a time.
- **Test:** `StoredSessionTest.shouldWriteALargeCheckpointInBoundedParts` and `SessionCheckpointTest.shouldKeepTheFillsThatArriveDuringALargeCheckpoint`
- **Limit:** A logon still decodes its checkpoint in one step.
