# `export` failed on restarted replicas without an owner

**Found by:** independent model-run check, restore-6.

**How it showed:** Three voting replicas served 2 of 3 trades, and the command reported that no quorum answered.

**Cause:** The committed sequence is stored only with later entries, so after a restart no replica knew that the last batch was
committed.

**Fix:** Comparisons between replicas carry the end of the log. A voter commits the entries that it loaded at startup if a voting
peer holds them too, and both still promise their epoch (`LoadedEntries`). After an interrupted append or takeover, only a new
owner can decide; the error now says so.

**Tests:** `ReplicationTest.shouldServeLastEntriesFromRestartedReplicasWithoutWriter` and
`shouldNotCommitEntriesOfOneRestartedReplica`.

**Open:** `ReplicationTest.shouldServeLastEntriesFromRestartedReplicasAfterInterruptedTakeover` is expected to fail. After 60 s, a
reader has 21 of 26 committed entries. The interrupted append has no test.
