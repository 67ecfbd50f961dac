# `export` exited with 0 during an unaccepted loss

- **Found by:** a lead of an independent model-run check.
- **Symptom:** The output lacked acknowledged orders.
- **Cause:** Only a checkpoint of a lost entry revealed the loss to the command.
- **Fix:** After printing, the command exits with 1 if the leader reports a loss for an exported pair.
- **Test:** `LostEntriesIT`.
- **Later:** Without a leader, the command still exited with 0. It now [needs a confirmation](../export-completeness.md), and replicas with a
  [witnessed loss](replicas-vote-after-witnessed-loss.md) serve no export.
