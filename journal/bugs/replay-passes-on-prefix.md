# `replay` passed on the prefix that a lagging replica held

**Found by:** independent model-run check, as a suspicion.

**How it showed:** In a simulation with only a lagging replica running, the check passed without the last 100 entries.

**Cause:** It ended at the highest committed sequence that any replica had reported after 200 ms.

**Fix:** It ends only after it has reached the log ends of two voters, as `export` does.

**Tests:** `ReplayCheckTest.shouldFailIfOnlyALaggingReplicaAnswers`.

**Cost:** `replay` needs two voting replicas.
