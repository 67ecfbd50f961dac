# `declare-lost` lost acknowledged orders without `--accept-data-loss`

- **Found by:** independent model-run check, suspicions 10. The manual had a warning (J3).
- **Symptom:** Two replicas acknowledged 20 orders. One's machine returned to a snapshot with its witness, and the other stayed down. `declare-lost` exited with 0, and the
  sequences were reused. When the replica with the orders returned, it copied forever, and nothing reported a loss.
- **Cause:** The command took the absence of a later record for proof that a disk was current. A learner also retried a copy that conflicted with its own committed entries.
- **Fix:** A voter now always keeps its restart mark, without a sponsor while both peers respond. A learner accepts the declaration only if its disk matches the mark,
  no other incarnation has followed it, and the remaining peer has received no later write number (`DeclarationCheck`). `--accept-data-loss` already starts a new history,
  in which the lost replica's disk is refused.
- **A returning replica:** A learner compares the timestamp of its last committed entry with its peers', for its witness's log and for each copy that does not complete.
  If a peer has committed another entry and none has its own, it reports the loss and neither votes nor answers. Epochs do not suffice: both histories can use the same
  ones, and a peer forgets old ones, in which case the learner had appended the peers' entries to its own prefix.
- **Tests:** `DeclareLostTest`, `WitnessTest.shouldStopAReturningReplicaWhosePeersHaveCommittedOtherEntries`.
- **Changed tests:** `ReplicationTest` and `DiscardedHistoryTest` each declared a replica lost without a mark. They now add the flag, and `DeclareLostTest` has the first one's
  case with a mark.
- **Rejected:** A second flag, by which the operator states that no machine was rolled back. A wrong statement would lose orders with neither a new history nor a
  reconciliation of funds.
- **Cost:** After a reboot of a remaining replica, the command needs `--accept-data-loss`, and with it the reconciliation of funds and, for group 0, `access confirm`.
  Each batch writes the mark to tmpfs twice, which it did only during an outage before.
