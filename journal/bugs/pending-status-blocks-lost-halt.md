# An uncommitted trading status kept a stored halt from an owner

- **Found by:** a model-run reading of `TradingStatusPublisher`; reproduced with the real coordinator and journal and scripted partitions, not on real processes.
- **Symptom:** Journal group 0 could not commit, and an auction ended. The owner of a pair in another group then lacked the halt that the catalog had, and did not receive it during the outage.
- **Cause:** The publisher compared nothing while one of its changes was uncommitted, and the same comparison sends a status to an owner that lacks it.
  A new owner [applies the status of its own copy of the catalog](../../server/partition/src/main/java/io/beacon/partition/ingress/Ingress.java) before its first command, so this needs a pair's log
  that has lost the halt, and an owner that started before its copy had it, as before an import.
- **Fix:** Only the next change waits for the commit. If a comparison finds a difference meanwhile, all pairs are compared again afterwards.
- **Test:** `LostHaltTest`.
