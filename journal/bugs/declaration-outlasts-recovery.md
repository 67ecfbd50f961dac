# `declare-lost` outlasted its recovery

- **Found by:** model-run code review of `Recovery.restartRecovery`.
- **Symptom:** A voter that became a learner again, because another process had a higher incarnation number, voted without the replica
  that had been declared lost earlier.
- **Cause:** `restartRecovery` kept `Peer.lost`.
- **Fix:** It clears the declaration.
- **Test:** `DiscardedHistoryTest.shouldNotApplyDeclarationToLaterRecovery`.
