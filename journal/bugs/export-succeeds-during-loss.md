# `export` exited with 0 during an unaccepted loss

- **Found by:** a lead of an independent model-run check.
- **Symptom:** The output lacked acknowledged orders.
- **Cause:** Only a checkpoint of a lost entry revealed the loss to the command.
- **Fix:** After printing, the command exits with 1 if the leader reports a loss for an exported pair.
- **Test:** `LostEntriesIT`.
- **Cost and limits:** Without a leader, the command still exports what the journal holds.
  It then exits with 0. This is open, and has no test.
