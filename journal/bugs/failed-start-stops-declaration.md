# A failed `cluster start` stopped the replicas that `declare-lost` needs

- **Found by:** a lead of an independent model-run check.
- **Symptom:** With two lost disks, the start's error named `declare-lost --accept-data-loss`, which then reached no replica.
- **Cause:** A failed start of the whole cluster stopped it, except for lost entries.
- **Fix:** It also leaves the members running for that declaration.
- **Test:** `LostEntriesIT.shouldKeepRunningForDeclarationAfterStartWithTwoLostDisks`.
