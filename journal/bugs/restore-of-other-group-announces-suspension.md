# `journal restore` of another group announced suspended logins

- **Found by:** an independent model-run check.
- **Symptom:** A restore of only the replicas of group 1 ended with "After the start, logins are suspended". Only a restore of group 0 suspends them.
- **Cause:** The command always printed that line.
- **Fix:** It prints the line only if it has restored a replica of group 0.
- **Test:** `JournalOperationsIT.shouldReplaceReplicaAndFeedAndAddJournalGroupWhileTrading` restores the two groups separately.
