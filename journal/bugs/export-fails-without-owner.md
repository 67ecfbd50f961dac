# `export` failed on restarted replicas without an owner

**Found by:** independent model-run check, restore-6.

**How it showed:** Three voting replicas served 2 of 3 trades, and the command reported that no quorum answered.

**Cause:** The committed sequence is stored only with later entries, so after a restart no replica knew that the last batch was
committed.

**Fix:** Comparisons between replicas carry the end of the log. A voter commits the entries that it loaded at startup if a voting
peer holds them too, and both still promise their epoch (`LoadedEntries`). Each promise also stores the committed
sequence, so an interrupted takeover forgets no commit.

**Tests:** `ReplicationTest.shouldServeLastEntriesFromRestartedReplicasWithoutWriter` and
`shouldNotCommitEntriesOfOneRestartedReplica`.

`shouldServeLastEntriesFromRestartedReplicasAfterInterruptedTakeover` covers the stored commit.

**Open:** if the owner fails before it announces a commit, and a takeover is then interrupted, only a new owner can decide, and the error says so
(`shouldServeUnannouncedCommitAfterInterruptedTakeover`, expected to fail). Committing an entry that all three replicas hold is unsafe: two of them
may have copied it in their recoveries, after they granted a shorter log to a writer that has yet to append.
