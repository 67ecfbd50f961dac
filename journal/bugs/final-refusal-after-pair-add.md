# An order got the final `UNKNOWN_PAIR` after a confirmed `pair add`

- **Found by:** independent model-run check, core4-2.
- **Symptom:** In 1 of 10 additions, without a fault, an immediate order was refused as not retryable.
- **Cause:** The command responded once the catalog was committed. The session registry's owner still confirmed the pairs of its older catalog.
- **Fix:** While any partition runs, the response waits until that owner reports the catalog's version.
- **Test:** `PairAdditionsTest`.
- **Cost:** The command takes a report longer, and waits for a takeover of the registry.
