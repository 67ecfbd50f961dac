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

So two executions leave the same logs and promises on all three disks: the entries were committed and the takeover would adopt them, or one replica had them, and the takeover will truncate them.

A further design was worked out and rejected, without being built. Each replica would remember what it held in an epoch when it promised a higher one, and two such reports would prove a commit. That is wrong after an old disk:
A accepts an entry, loses its disk, and grants a shorter log together with C. B then accepts the delayed entry, and A returns to a copy that has its report. A sound report needs the incarnation vector of the
acceptance, for each log and in the archive files. An error there would serve entries that are truncated later, whereas today the command fails and names the remedy.
