# A replica that was replaced after a restore blocked the catalog merge

- **Found by:** a model-run review of the catalog merge, then reproduced in the simulator.
- **Symptom:** `member replace` ran on a restored cluster. With the newer directories of the other two replicas back, the cluster never became ready.
- **Cause:** Those replicas kept their diverged `.catalog` until a merge, and so waited for the old address. The merge needs their quorum.
- **Fix:** A replica applies the replacements of a later, diverged catalog at once, and still keeps the rest of its copy.
- **Test:** `RestoredCatalogTest.shouldMergeAfterAReplicaOfTheRestoredClusterWasReplaced`.
