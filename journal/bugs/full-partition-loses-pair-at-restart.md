# A restart of a full partition left a pair without an owner

- **Found by:** a model's rerun of the script of control6-3.
- **Symptom:** The only partition used 97% of its share. After its restart, a pair of 11 MiB stayed at `no ready partition has enough memory`.
- **Cause:** A placement requires headroom for the snapshots of the pair and of the largest copy, but books may grow into it.
- **Fix:** A pair that fits nowhere else returns to its last owner if it fits there without headroom, one pair at a time. That
  [did not suffice](full-partitions-lose-pair-at-restart.md) for two partitions.
- **Test:** `OrderCreditTest.shouldServeEveryPairAfterARestart`.
- **Limits:** Another partition of the same size still requires the headroom.
