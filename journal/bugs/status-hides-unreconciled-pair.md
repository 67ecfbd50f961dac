# `status` was ready while a funded pair rejected every order

- **Found by:** independent model-run checks, funds 8 and user 2.
- **Symptom:** After the restore runbook, `status` and `status --trading` exited with 0, and no runbook had a step for `funds reconcile`.
- **Cause:** The owners' reports lacked the pair's unreconciled state.
- **Fix:** They have it. `status`, the console, `beacon_pair_unreconciled` and an alert name each such pair, and a runbook has the steps. `cluster start` still succeeds, because the remedy needs the cluster.
- **Tests:** `FundsLossTest`, which used to wait for a ready cluster, and `FundsIT`.
- **Cost:** One byte in each row of a load report. A script that waits for `status` after a restore must reconcile first.
