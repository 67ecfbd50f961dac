# Frequent logins prevented every backup from a distant replica

- **Found by:** independent model-run check, as a lead of the recovery report. A simulated test confirmed it.
- **Symptom:** With 1,000 logins per second and a source 10 ms from its peers, the backup ended with "no response within timeoutSeconds=30".
- **Cause:** `BackupCut` needs a peer whose session registry is no longer than the source's was when it closed the segment. A peer was always ahead by the time of its answer.
- **Fix:** After one such attempt, the source refuses entries of its other logs, asks the peers, and closes the segment once its registry and catalog have reached a voter's ends.
- **Test:** `BackupCutTest.shouldBackUpDistantSourceUnderFrequentLogins`.
- **Cost:** While a peer is down, that suspension delays the orders of group 0 by a round trip and a writer's probe. It ends after 0.5 s, and is repeated after 5 s at the earliest.
