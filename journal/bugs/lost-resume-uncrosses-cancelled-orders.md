# An accepted loss repeated a `pair resume`, and the uncross filled cancelled orders

- **Found by:** independent model-run check of the operator's tools.
- **Symptom:** Journal group 1 lost a cancellation and the later resume of an auction. `journal accept-loss` returned the pair to the auction and opened it at once. The order traded 32 s after its login had ended.
- **Cause:** The owner and the leader journaled any status of the catalog whose revision the log lacked, including `OPEN`.
- **Fix:** Both use `LostStatuses`. In place of a lost `OPEN`, the pair journals its log's status with the catalog's revision and no end time, and the catalog then copies that status.
  This includes a halted or cancel-only pair, whose book may be crossed too.
- **Cost:** The operator repeats a lost resume. `LateCatalogCopyTest` expected the repetition, and now expects the halt in the log and in the catalog. An owner or leader of release 0.4.0 can still repeat it.
- **Test:** `TradesAfterAcceptedLossTest.shouldNotRepeatALostResume` and `LateCatalogCopyTest.shouldNotRepeatAResumeThatThePairLogLacks`.
