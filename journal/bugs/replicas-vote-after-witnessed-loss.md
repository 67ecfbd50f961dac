# Replicas that had logged a loss still acknowledged orders and served exports

- **Found by:** independent model-run check, suspicions 8 and 9. The journal had recorded both as limits (J6, J17), and claimed that no node could tell.
- **Symptom:** With the coordinator stopped, three replicas restarted on old disks and logged `the journal has lost a committed entry`. A pair that had lost
  nothing acknowledged an order, which was gone once the newer disks were back. With only the replicas running, `export trades` printed 1 of 5 trades and exited with 0.
- **Cause:** A witness only reported to the coordinators. The replica voted, and only a leader stopped pairs.
- **Fix:** A learner sends its witness's entry with each recovery answer, and looks up all three before it votes (`LossCheck`). If one is missing, it refuses
  fences, appends, commit probes, reads and backups until the loss is accepted. One current witness thus stops all three replicas. Three things remain:
  - It votes for the catalog's log, because `accept-loss` needs a leader. That leader refuses new keys and pairs, and now also enables, resumes and removals of
    members, which no import would carry to the newer disks. A command that it had appended before the report arrived can still commit.
  - It serves its peers' copies, so that a replica can restart meanwhile.
  - It tells its log's end to a reader that is beyond it. Feeds and partitions therefore still report their own lost entries, which `accept-loss` prints.
- **Tests:** `WitnessTest`, `WitnessedLossTest`, `OldJournalDisksIT`. The random cluster simulation now has witnesses, so a false stop fails its liveness check.
- **Rejected:** Staying a learner is simpler, but then group 0 has no leader, and no command can accept the loss.
- **Cost:** A start reads up to three entries from the archive and one from each peer before it votes. A replica that was down during `accept-loss` needs a coordinator
  to vote again. A peer of release 0.4.0 neither sends its witness's entry nor stops.
