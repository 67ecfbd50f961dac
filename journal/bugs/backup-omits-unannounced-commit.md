# A backup omitted the last acknowledged orders

- **Found by:** independent model-run check, operator 1.
- **Symptom:** The source was paused, and the partitions were killed just after an ack. `journal backup` exited with 0, and the restore lacked the last order of each
  pair. `status` named no replica.
- **Cause:** `PeerComparison` compared only the peers' committed sequences, and the peers learn of a commit from the writer.
- **Fix:** The command [proves completeness](../backup-proof.md) from two voters' log ends. A replica is redundant only once it has reached every log end of one
  voting peer, and copies the missing entries itself (`PeerLogEnds`). The backup's catalog is now read with such entries too.
- **Test:** `BackupCompletenessTest.shouldHoldEntryWhoseCommitNoReplicaKnows`, `RedundancyTest.shouldHoldEntryWhoseCommitNoReplicaKnowsBeforeReportingRedundancy`
  and `JournalSimulationTest`.
- **Cost:** `JournalComparison` has 16 more bytes per changed log. Two scripted tests relied on a replica that stays behind its peers for seconds, and now cut its links
  to them: `ReplicaProtocolTest.shouldRejectOldAppendsOnEveryReplicaThatReportedItsLogEnd` and `StorageTest.shouldTakeOverWhenOnlyReplicaThatKnowsCommitHasDamagedArchive`.
